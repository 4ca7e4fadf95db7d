package rollback_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	planned   = recantpb.RollbackState_ROLLBACK_STATE_PLANNED
	paused    = recantpb.RollbackState_ROLLBACK_STATE_PAUSED
	cancelled = recantpb.RollbackState_ROLLBACK_STATE_CANCELLED
	complete  = recantpb.RollbackState_ROLLBACK_STATE_COMPLETE

	start  = recantpb.RollbackAction_ROLLBACK_ACTION_START
	pause  = recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE
	resume = recantpb.RollbackAction_ROLLBACK_ACTION_RESUME
	cancel = recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL

	patience = 2 * time.Minute
)

// harness is three nodes, and an operator who calls each in turn.
type harness struct {
	*nodetest.Cluster
	t     testing.TB
	ctx   context.Context
	nodes []recantpb.RecantClient
	turn  int
}

// scaled returns a size, or under -short a quarter of it. There are then a quarter of the groups too, so each has as much to do.
func scaled(n int) int {
	if testing.Short() {
		return n / 4
	}
	return n
}

func newHarness(t testing.TB, tune ...func(*node.Options)) *harness {
	create := func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = scaled(o.Groups)
		return node.Init(fs, o)
	}
	h := &harness{Cluster: nodetest.StartWith(t, 3, create, tune...), t: t}
	h.ctx = metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+h.Token, recantpb.AnyHeader, "actors,keys,fields")
	for _, n := range h.Layout.Nodes {
		conn, err := grpc.NewClient(n.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(recantpb.MaxMessageBytes)),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: 10 * time.Second}))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		h.nodes = append(h.nodes, recantpb.NewRecantClient(conn))
	}
	return h
}

type method[Req, Resp any] func(recantpb.RecantClient, context.Context, Req, ...grpc.CallOption) (Resp, error)

type api = recantpb.RecantClient

func passing(err error) bool {
	code := recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).GetCode()
	return code == recantpb.Code_CODE_UNAVAILABLE || code == recantpb.Code_CODE_OUTCOME_UNKNOWN || code == recantpb.Code_CODE_OVERLOADED
}

// try repeats a call through failovers.
func try[Req, Resp any](ctx context.Context, h *harness, m method[Req, Resp], req Req) (Resp, error) {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		h.turn++
		resp, err := m(h.nodes[h.turn%len(h.nodes)], ctx, req)
		if !passing(err) || time.Since(began) > patience {
			return resp, err
		}
	}
}

func call[Req, Resp any](h *harness, m method[Req, Resp], req Req) Resp {
	h.t.Helper()
	resp, err := try(h.ctx, h, m, req)
	if err != nil {
		h.t.Fatal(err)
	}
	return resp
}

func (h *harness) keyed(idempotencyKey string) context.Context {
	return metadata.AppendToOutgoingContext(h.ctx, "idempotency-key", idempotencyKey)
}

func (h *harness) eventually(what string, holds func() bool) {
	h.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			h.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func put(actor, key, value string, reads ...*recantpb.Ref) *recantpb.Write {
	return &recantpb.Write{Op: recantpb.Op_OP_PUT, Actor: actor, Key: key, Value: []byte(value), Overwrite: true, Reads: reads}
}

// patch is built on whatever the key holds. Its run has the name of its actor.
func patch(actor, key string) *recantpb.Write {
	return &recantpb.Write{Op: recantpb.Op_OP_PATCH, Actor: actor, Run: actor, Key: key, Value: fmt.Appendf(nil, `{"by":%q}`, actor), Unconditional: true}
}

// upon makes a patch conditional on the version that it would be built on anyway. A node then needs no
// look-up in Pebble to tell it from a repeat, and under the race detector each of those takes a stack trace.
func upon(seen *recantpb.Ref, w *recantpb.Write) *recantpb.Write {
	w.Unconditional, w.IfVersion = false, seen.GetVersion()
	return w
}

// send repeats a batch under one idempotency key, until each write has a result that is final.
func (h *harness) send(batch []*recantpb.Write) (results []*recantpb.WriteResult) {
	h.t.Helper()
	ctx := h.keyed(fmt.Sprint("turn ", h.turn))
	h.eventually("every write has its result", func() bool {
		resp, err := try(ctx, h, api.Write, &recantpb.WriteRequest{Writes: batch})
		if err != nil {
			h.t.Fatal(err)
		}
		results = resp.GetResults()
		return !slices.ContainsFunc(results, func(r *recantpb.WriteResult) bool { return r.GetError() != nil && passing(r.GetError()) })
	})
	return results
}

// write makes n writes, all of which must succeed, and returns their versions.
func (h *harness) write(n int, nth func(i int) *recantpb.Write) (refs []*recantpb.Ref) {
	h.t.Helper()
	writes := make([]*recantpb.Write, n)
	for i := range writes {
		writes[i] = nth(i)
	}
	for batch := range slices.Chunk(writes, 5000) {
		for i, result := range h.send(batch) {
			if result.GetError() != nil {
				h.t.Fatal(result.GetError())
			}
			refs = append(refs, &recantpb.Ref{Key: batch[i].GetKey(), Version: result.GetVersion()})
		}
	}
	return refs
}

func (h *harness) writeOne(w *recantpb.Write) *recantpb.Ref {
	h.t.Helper()
	return h.write(1, func(int) *recantpb.Write { return w })[0]
}

func (h *harness) create(req *recantpb.CreateRollbackRequest) string {
	h.t.Helper()
	status, err := try(h.keyed(fmt.Sprint("turn ", h.turn)), h, api.CreateRollback, req)
	if err != nil {
		h.t.Fatal(err)
	}
	return status.GetId()
}

func (h *harness) control(id string, action recantpb.RollbackAction) *recantpb.Rollback {
	h.t.Helper()
	return call(h, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: action})
}

func (h *harness) status(id string) *recantpb.Rollback {
	h.t.Helper()
	return call(h, api.GetRollback, &recantpb.GetRollbackRequest{Id: id})
}

func (h *harness) await(id string, state recantpb.RollbackState) (status *recantpb.Rollback) {
	h.t.Helper()
	h.eventually(fmt.Sprint(id, " is ", state), func() bool {
		status = h.status(id)
		return status.GetState() == state
	})
	return status
}

func (h *harness) audit(req *recantpb.AuditRequest) (changes []*recantpb.Change) {
	h.t.Helper()
	for req.Limit = recantpb.MaxPageRows; ; {
		page := call(h, api.Audit, req)
		if changes, req.Cursor = append(changes, page.GetChanges()...), page.GetCursor(); req.Cursor == "" {
			return changes
		}
	}
}

func (h *harness) conflicts(req *recantpb.ListConflictsRequest) (conflicts []*recantpb.Conflict) {
	h.t.Helper()
	for {
		page := call(h, api.ListConflicts, req)
		if conflicts, req.Cursor = append(conflicts, page.GetConflicts()...), page.GetCursor(); req.Cursor == "" {
			return conflicts
		}
	}
}

func (h *harness) outcomes(id string) (keys []*recantpb.KeyOutcome) {
	h.t.Helper()
	for req := (&recantpb.ListRollbackKeysRequest{Id: id, Limit: 3000}); ; {
		page := call(h, api.ListRollbackKeys, req)
		if keys, req.Cursor = append(keys, page.GetKeys()...), page.GetCursor(); req.Cursor == "" {
			return keys
		}
	}
}

// driverOf returns the node that leads the group of a rollback's record.
func (h *harness) driverOf(id string) (node int) {
	h.t.Helper()
	h.eventually("the rollback's group has a leader", func() bool {
		leader := call(h, api.Status, &recantpb.StatusRequest{}).GetGroups()[h.Layout.GroupOf("_rollback/"+id)].GetLeader()
		node = slices.Index([]string{"n1", "n2", "n3"}, leader)
		return node >= 0
	})
	return node
}

// badDay is a job's patch to each of n records. A clerk then edits every fifth, and every tenth has
// a letter built on it.
type badDay struct {
	job string
	n   int
	bad []*recantpb.Ref
}

func (d *badDay) key(i int) string { return fmt.Sprintf("%s/policy/%07d", d.job, i) }

func (d *badDay) letter(i int) string { return fmt.Sprintf("%s/letter/%07d", d.job, i) }

func (d *badDay) good(i int) string {
	return fmt.Sprintf(`{"n":%d,"holder":"somebody with a long name"}`, i)
}

func (d *badDay) request() *recantpb.CreateRollbackRequest {
	return &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: d.job}}
}

func (h *harness) badDay(job string, n int) *badDay {
	h.t.Helper()
	d := &badDay{job: job, n: n}
	good := h.write(n, func(i int) *recantpb.Write { return put("import", d.key(i), d.good(i)) })
	d.bad = h.write(n, func(i int) *recantpb.Write { return upon(good[i], patch(job, d.key(i))) })
	h.write(n/5, func(i int) *recantpb.Write { return upon(d.bad[5*i], patch("clerk", d.key(5*i))) })
	h.write(n/10, func(i int) *recantpb.Write { return put("clerk", d.letter(i), "{}", d.bad[10*i+1]) })
	return d
}
