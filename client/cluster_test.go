package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func startReal(t testing.TB) (*nodetest.Cluster, *client.Client) {
	nodes := nodetest.Start(t, 3)
	return nodes, dial(t, client.Config{Addrs: []string{nodes.Layout.Nodes[0].GRPC}, Token: nodes.Token})
}

func collect[Row any](t testing.TB, rows iter.Seq2[Row, error]) (all []Row) {
	t.Helper()
	for row, err := range rows {
		wantCode(t, err, 0)
		all = append(all, row)
	}
	return all
}

func history(t testing.TB, c *client.Client, key string) []*recantpb.Change {
	t.Helper()
	return collect(t, c.Audit(t.Context(), &recantpb.AuditRequest{Keys: []string{key}}))
}

func increment(e *client.Editor, key string) error {
	record, err := e.Get(key)
	if err != nil && client.CodeOf(err) != client.CodeNotFound {
		return err
	}
	n, _ := strconv.Atoi(string(record.Value))
	_, err = e.Put(key, fmt.Append(nil, n+1))
	return err
}

// leaderMoved reports whether a save was refused because its turn came from an earlier leader.
// Leaders may move at any time, and a new cluster's do, so a test that counts an edit's runs leaves that run out.
func leaderMoved(err error) bool {
	return client.CodeOf(err) == client.CodeVersionMismatch && strings.Contains(err.Error(), "the leader that gave this turn has been replaced")
}

func TestRecords(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	ctx := client.ActingFor(t.Context(), "José")
	first, err := c.Put(ctx, client.Write{Key: "k", Value: []byte(`{"a": 1}`), IdempotencyKey: "create"})
	wantCode(t, err, 0)
	again, err := c.Put(ctx, client.Write{Key: "k", Value: []byte(`{"a": 1}`), IdempotencyKey: "create"})
	if err != nil || again != first {
		t.Errorf("the repeat got %v (%v), want %v", again, err, first)
	}
	second, err := c.Patch(ctx, client.Write{Key: "k", Value: []byte(`{"b":2}`), IfVersion: first})
	wantCode(t, err, 0)
	deleted, err := c.Delete(ctx, client.Write{Key: "k", IfVersion: second})
	wantCode(t, err, 0)

	record, err := c.Get(ctx, "k")
	wantCode(t, err, client.CodeNotFound)
	if record.Version != deleted || c.After() < deleted {
		t.Errorf("read %+v with the token %v, want the deletion %v", record, c.After(), deleted)
	}
	snapshot, err := c.Read(ctx, []string{"k", "never"}, second)
	wantCode(t, err, 0)
	want := []client.Record{{Key: "k", Version: second, Actor: "José", Value: []byte(`{"a":1,"b":2}`)}, {Key: "never"}}
	if diff := cmp.Diff(want, snapshot.Records); diff != "" {
		t.Error(diff)
	}

	// One bad call does not fail those that share its request.
	var calls sync.WaitGroup
	for i := range 200 {
		calls.Go(func() {
			key, want := fmt.Sprint("shared/", i), client.Code(0)
			if i%2 == 0 {
				key, want = "\xff", client.CodeInvalid
			}
			_, putErr := c.Put(ctx, overwrite(key, "1"))
			_, getErr := c.Get(ctx, key)
			if client.CodeOf(putErr) != want || client.CodeOf(getErr) != want {
				t.Errorf("%q: %v, then %v", key, putErr, getErr)
			}
		})
	}
	calls.Wait()
}

func TestEditDeclaresWhatItRead(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	rate, policy := mustPut(t, c, "rate", "3"), mustPut(t, c, "policy", `{"base":10}`)
	mustPut(t, c, "discount", "1")
	gone, err := c.Delete(t.Context(), client.Write{Key: "discount", Overwrite: true})
	wantCode(t, err, 0)

	runs := 0
	err = c.Edit(t.Context(), func(e *client.Editor) error {
		e.Run = "repricing"
		if _, err := e.GetMany([]string{"rate", "policy", "discount", "never", "rate"}); err != nil {
			return err
		}
		if runs++; runs == 1 {
			policy = mustPut(t, c, "policy", `{"base":20}`)
		}
		_, err := e.Patch("policy", []byte(`{"premium":60}`))
		if leaderMoved(err) {
			runs--
		}
		return err
	})

	wantCode(t, err, 0)
	changes := history(t, c, "policy")
	var reads []client.Ref
	for _, read := range changes[len(changes)-1].Reads {
		reads = append(reads, client.Ref{Key: read.Key, Version: client.Version(read.Version)})
	}
	slices.SortFunc(reads, func(x, y client.Ref) int { return int(x.Version - y.Version) })
	if diff := cmp.Diff([]client.Ref{{"never", recantpb.NeverExisted}, {"rate", rate}, {"discount", gone}, {"policy", policy}}, reads); diff != "" {
		t.Error(diff)
	}
	if runs != 2 || len(changes) != 3 || changes[2].Run != "repricing" {
		t.Errorf("%d runs left the history %v", runs, changes)
	}
}

func TestEditRunsAgainOnlyWhenThatIsSafeAndCanHelp(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	mustPut(t, c, "taken", "1")
	for name, test := range map[string]struct {
		edit func(*client.Editor) error
		want client.Code
	}{
		"a save was applied already": {func(e *client.Editor) error {
			_, err := e.Get("taken")
			err = errors.Join(err, increment(e, "counter"))
			mustPut(t, c, "taken", "2")
			return errors.Join(err, increment(e, "taken"))
		}, client.CodePartlyApplied},
		"a create of a key that it never read": {func(e *client.Editor) error {
			_, err := e.Put("taken", []byte("3"))
			return err
		}, client.CodeExists},
		"a patch of a key that it never read": {func(e *client.Editor) error {
			_, err := e.Patch("taken", []byte("3"))
			return err
		}, client.CodeInvalid},
	} {
		runs := 0
		err := c.Edit(t.Context(), func(e *client.Editor) error {
			runs++
			return test.edit(e)
		})
		if runs != 1 || client.CodeOf(err) != test.want {
			t.Errorf("%s: %d runs ended with %v", name, runs, err)
		}
	}
}

func TestIteratorsFollowARollback(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	ctx := t.Context()
	const records, edited = 50, 20
	var keys []string
	var writes []client.Write
	for i := range records {
		key := fmt.Sprintf("p/%02d", i)
		bad := client.Write{Op: client.OpPatch, Key: key, Value: []byte(`{"n":2}`), Unconditional: true, Actor: "job"}
		keys, writes = append(keys, key), append(writes, overwrite(key, `{"n":1}`), bad)
		if i < edited {
			writes = append(writes, client.Write{Op: client.OpPatch, Key: key, Value: []byte(`{"m":3}`), Unconditional: true})
		}
	}
	for _, result := range c.Write(ctx, writes) {
		wantCode(t, result.Err, 0)
	}

	req := &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}}
	once := client.WithIdempotencyKey(client.ActingFor(ctx, "ann"), "undo")
	for range 2 {
		_, err := c.CreateRollback(once, req)
		wantCode(t, err, 0)
	}
	rollbacks := collect(t, c.Rollbacks(ctx))
	status, err := c.WaitRollback(ctx, rollbacks[0].Id, nil)
	if err != nil || len(rollbacks) != 1 || status.StartedBy != "ann" || status.Counts.Reverted != records-edited {
		t.Fatalf("%d rollbacks, the first %v (%v)", len(rollbacks), status, err)
	}

	var scanned, conflicts []string
	for _, record := range collect(t, c.Scan(ctx, client.ScanQuery{Prefix: "p/", Limit: 7})) {
		scanned = append(scanned, record.Key)
	}
	for _, conflict := range collect(t, c.Conflicts(ctx, &recantpb.ListConflictsRequest{Id: status.Id, Limit: 7})) {
		conflicts = append(conflicts, conflict.Key)
	}
	outcomes := collect(t, c.RollbackKeys(ctx, &recantpb.ListRollbackKeysRequest{Id: status.Id, Limit: 7}))
	changes := collect(t, c.Audit(ctx, &recantpb.AuditRequest{Actors: []string{"job"}, Limit: 7}))
	if !slices.Equal(scanned, keys) || !slices.Equal(conflicts, keys[:edited]) || len(outcomes) != records || len(changes) != records {
		t.Errorf("scanned %v, conflicts %v, %d outcomes, %d changes", scanned, conflicts, len(outcomes), len(changes))
	}
	var errs []error
	for _, err := range c.Conflicts(ctx, &recantpb.ListConflictsRequest{Id: "rb-unknown"}) {
		errs = append(errs, err)
	}
	wantCode(t, errors.Join(errs...), client.CodeNotFound)
}

// Callers see no error while each node in turn crashes or stops, and history has each of their
// writes exactly once. The patches are unconditional, so only idempotency keys prevent repeats.
func TestLoadRidesThroughFailures(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	nodes, c := startReal(t)
	const counters, jobs, jobKeys = 4, 3, 100
	running, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var increments, rounds atomic.Int64
	for i := range 3 * counters {
		callers.Go(func() {
			for ; running.Err() == nil; increments.Add(1) {
				if err := c.Edit(t.Context(), func(e *client.Editor) error { return increment(e, fmt.Sprint("counter/", i%counters)) }); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	acknowledged := make([][]uint64, jobs)
	for job := range jobs {
		callers.Go(func() {
			writes := make([]client.Write, jobKeys)
			for i := range writes {
				writes[i] = overwrite(fmt.Sprint("job/", job, "/", i), "{}")
			}
			for ; running.Err() == nil; rounds.Add(1) {
				for i, result := range c.Write(t.Context(), writes) {
					if result.Err != nil {
						t.Error(result.Err)
						return
					}
					acknowledged[job] = append(acknowledged[job], uint64(result.Version))
					writes[i].Op, writes[i].Overwrite, writes[i].Unconditional = client.OpPatch, false, true
				}
			}
		})
	}
	for i, fail := range []func(int){nodes.Kill, nodes.Stop, nodes.Kill} {
		progress := func() {
			for goal := rounds.Load() + 10*jobs; rounds.Load() < goal && !t.Failed(); {
				time.Sleep(time.Millisecond)
			}
		}
		progress()
		fail(i)
		progress()
		nodes.Restart(i)
		nodes.AwaitReady(i)
	}
	stop()
	callers.Wait()

	var recorded []uint64
	for _, change := range collect(t, c.Audit(t.Context(), &recantpb.AuditRequest{Prefix: "job/"})) {
		recorded = append(recorded, change.Version)
	}
	if want := slices.Sorted(slices.Values(slices.Concat(acknowledged...))); !slices.Equal(recorded, want) {
		t.Errorf("history has %d changes, which differ from the %d acknowledged", len(recorded), len(want))
	}
	total := 0
	for _, record := range collect(t, c.Scan(t.Context(), client.ScanQuery{Prefix: "counter/"})) {
		n, _ := strconv.Atoi(string(record.Value))
		total += n
	}
	if total != int(increments.Load()) {
		t.Errorf("the counters add up to %d after %d increments", total, increments.Load())
	}
}

func TestAnExpiredTokenIsARefusalNotAnUnknownOutcome(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	nodes, admin := startReal(t)
	var clients []*client.Client // the last one has been used
	var expiry time.Time
	prepare := func(ttl uint64) error {
		token, err := admin.Service().IssueToken(t.Context(), &recantpb.IssueTokenRequest{Subject: "brief", Roles: []string{"writer"}, TtlS: ttl})
		wantCode(t, err, 0)
		clients, expiry = make([]*client.Client, 2), time.Unix(token.ExpiresUnixS, 0)
		for i := range clients {
			c, err := client.Dial(t.Context(), client.Config{Addrs: []string{nodes.Layout.Nodes[0].GRPC}, Token: token.Token})
			if err != nil {
				return err
			}
			t.Cleanup(func() { _ = c.Close() })
			clients[i] = c
		}
		_, err = clients[1].Put(t.Context(), overwrite("k", "1"))
		return err
	}
	err := prepare(3)
	if err != nil && time.Now().After(expiry) { // a slow machine needs a longer-lived token
		err = prepare(30)
	}
	wantCode(t, err, 0)
	time.Sleep(time.Until(expiry.Add(time.Second)))
	for _, c := range clients {
		_, err = c.Put(t.Context(), overwrite("k", "2"))
		wantCode(t, err, client.CodeUnauthenticated)
	}
}
