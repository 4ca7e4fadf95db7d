// Package servicetest runs the real service layer over a scripted backend, for tests that must see
// exactly what gets past it, or must hold a call at a chosen moment.
package servicetest

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// Present is the backend's time: later timestamps are in the future, and each write gets this version.
const Present hlc.Timestamp = 1_800_000_000_000_000_000

// Call is a request that reached the backend.
type Call struct {
	By  records.Author
	Req proto.Message
}

// Backend is everything behind the service.
type Backend struct {
	Service  *service.Service
	Signer   *auth.Signer
	Registry *prometheus.Registry
	// Elapsed is added to the time by which tokens expire.
	Elapsed atomic.Int64
	// Backlogged is a lane in which every call is refused.
	Backlogged budget.Lane
	// Layout is the node's.
	Layout cluster.Layout

	answer Answer
	mu     sync.Mutex
	calls  []Call
}

// Answer scripts the backend. If it returns neither a reply nor an error, the call gets the plainest
// success. A write's error goes to each of its items.
type Answer func(ctx context.Context, req proto.Message) (proto.Message, error)

// New returns a backend and the service over it. With a nil answer every call succeeds and is kept
// for Calls; with an answer, the answer alone sees them.
func New(answer Answer) *Backend {
	b := &Backend{answer: answer, Registry: prometheus.NewRegistry(), Layout: cluster.Layout{Format: cluster.Supported.Newest}}
	b.Signer = auth.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "test", func() time.Time {
		return Present.Time().Add(time.Duration(b.Elapsed.Load()))
	})
	p := parts{b}
	b.Service = service.New(service.Deps{
		Signer: b.Signer, SignIn: p, Repairs: p, Clock: p, Router: p, Records: p, Audits: p, Rollbacks: p, Cluster: p, Recoveries: newLoneNode(p), Registry: b.Registry,
	})
	return b
}

// Token returns an hour's token for "ann".
func (b *Backend) Token(t testing.TB, roles []auth.Role, prefixes ...string) string {
	t.Helper()
	token, _, err := b.Signer.Issue(auth.Grant{Subject: "ann", Roles: roles, Prefixes: prefixes, TTL: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	return token
}

// Calls returns the calls since it was last asked.
func (b *Backend) Calls() []Call {
	b.mu.Lock()
	defer b.mu.Unlock()
	calls := b.calls
	b.calls = nil
	return calls
}

// parts keeps the service's interfaces out of Backend's own methods.
type parts struct{ *Backend }

func call[Resp proto.Message](ctx context.Context, p parts, by records.Author, req proto.Message, plain Resp) (Resp, error) {
	if p.answer == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.calls = append(p.calls, Call{by, req})
		return plain, nil
	}
	resp, err := p.answer(ctx, req)
	if resp != nil {
		return resp.(Resp), err
	}
	return plain, err
}

func (parts) Confirm(context.Context, time.Time) error        { return nil }
func (parts) TryConfirm(context.Context, time.Time) error     { return nil }
func (parts) Replace(context.Context, string) (string, error) { return "", nil }
func (parts) AwaitRepair(context.Context) error               { return nil }
func (parts) Spread(context.Context) error                    { return nil }

// Doubtful is a version that the backend cannot place, as if it might be behind.
const Doubtful = Present + 12345

func (parts) Admit(_ context.Context, t hlc.Timestamp) error {
	if t == Doubtful {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this node may be behind")
	}
	if t > Present {
		return pb.Invalidf("%s is in the future", t)
	}
	return nil
}

func (parts) Latest() hlc.Timestamp { return Present }
func (parts) Now() hlc.Timestamp    { return Present }
func (parts) Epoch() uint64         { return 7 }
func (parts) Ready() error          { return nil }

func (p parts) Layout() *cluster.Layout { return &p.Backend.Layout }

func (parts) Routes() *pb.RoutesResponse {
	return &pb.RoutesResponse{Shards: 1, Nodes: []*pb.NodeAddress{{Name: "n1"}}, RoutesEpoch: 7}
}

func (p parts) Get(ctx context.Context, req *pb.GetRequest) (*pb.GetResponse, error) {
	absent := new(pb.GetResponse)
	for _, key := range req.Keys {
		absent.Records = append(absent.Records, &pb.Record{Key: key})
	}
	return call(ctx, p, records.Author{}, req, absent)
}

func (p parts) AdmitBatch(_ context.Context, lane budget.Lane, _ int) error {
	if lane == p.Backlogged {
		return pb.Errorf(pb.Code_CODE_OVERLOADED, "the lane is full")
	}
	return nil
}

func (p parts) Write(ctx context.Context, by records.Author, writes []*pb.Write) []*pb.WriteResult {
	req := &pb.WriteRequest{Writes: slices.DeleteFunc(slices.Clone(writes), func(w *pb.Write) bool { return w == nil })}
	results := make([]*pb.WriteResult, len(writes))
	if len(req.Writes) == 0 {
		return results
	}
	_, err := call(ctx, p, by, req, new(pb.WriteResponse))
	for i, w := range writes {
		if w != nil && err != nil {
			results[i] = &pb.WriteResult{Error: pb.AsError(err, pb.Code_CODE_OUTCOME_UNKNOWN)}
		} else if w != nil {
			results[i] = &pb.WriteResult{Version: uint64(Present)}
		}
	}
	return results
}

func (p parts) Transact(ctx context.Context, by records.Author, transactions []*pb.TransactRequest) []*pb.WriteResult {
	results := make([]*pb.WriteResult, len(transactions))
	for i, t := range transactions {
		if t != nil {
			_, err := call(ctx, p, by, t, new(pb.TransactResponse))
			results[i] = &pb.WriteResult{Versions: slices.Repeat([]uint64{uint64(Present)}, len(t.Writes)), Error: pb.AsError(err, pb.Code_CODE_OUTCOME_UNKNOWN)}
		}
	}
	return results
}

func (p parts) Read(ctx context.Context, after hlc.Timestamp, req *pb.ReadRequest) (*pb.ReadResponse, error) {
	return call(ctx, p, records.Author{After: after}, req, new(pb.ReadResponse))
}

func (parts) MarkedIn(_ context.Context, _ string, _ bool, scans []*pb.ScanRange) ([]*pb.Record, error) {
	return make([]*pb.Record, len(scans)), nil
}

func (p parts) Scan(ctx context.Context, by records.Author, req *pb.ScanRequest) (*pb.ScanResponse, error) {
	return call(ctx, p, by, req, new(pb.ScanResponse))
}

func (p parts) Page(ctx context.Context, by records.Author, req *pb.AuditRequest) (*pb.AuditResponse, error) {
	return call(ctx, p, by, req, new(pb.AuditResponse))
}

func (p parts) Feed(ctx context.Context, by records.Author, req *pb.FeedRequest) (*pb.AuditResponse, error) {
	return call(ctx, p, by, req, new(pb.AuditResponse))
}

func (parts) AddTorn(context.Context, records.Author, *pb.Verification) error { return nil }

func (p parts) Summarize(ctx context.Context, by records.Author, req *pb.SummarizeRequest) (*pb.Summary, error) {
	return call(ctx, p, by, req, new(pb.Summary))
}

func (p parts) CreateRollback(ctx context.Context, by records.Author, req *pb.CreateRollbackRequest) (*pb.Rollback, error) {
	return call(ctx, p, by, req, new(pb.Rollback))
}

func (p parts) ControlRollback(ctx context.Context, by records.Author, req *pb.ControlRollbackRequest) (*pb.Rollback, error) {
	return call(ctx, p, by, req, new(pb.Rollback))
}

func (p parts) GetRollback(ctx context.Context, by records.Author, req *pb.GetRollbackRequest) (*pb.Rollback, error) {
	return call(ctx, p, by, req, new(pb.Rollback))
}

func (p parts) ListRollbacks(ctx context.Context, by records.Author, req *pb.ListRollbacksRequest) (*pb.ListRollbacksResponse, error) {
	return call(ctx, p, by, req, new(pb.ListRollbacksResponse))
}

func (p parts) ListRollbackKeys(ctx context.Context, by records.Author, req *pb.ListRollbackKeysRequest) (*pb.ListRollbackKeysResponse, error) {
	return call(ctx, p, by, req, new(pb.ListRollbackKeysResponse))
}

func (p parts) ListConflicts(ctx context.Context, by records.Author, req *pb.ListConflictsRequest) (*pb.ListConflictsResponse, error) {
	return call(ctx, p, by, req, new(pb.ListConflictsResponse))
}

func (p parts) GetConflict(ctx context.Context, by records.Author, req *pb.GetConflictRequest) (*pb.ConflictDetail, error) {
	return call(ctx, p, by, req, new(pb.ConflictDetail))
}

func (p parts) SetSuspension(ctx context.Context, by records.Author, req *pb.SetSuspensionRequest) (*pb.Suspension, error) {
	return call(ctx, p, by, req, new(pb.Suspension))
}

func (p parts) ListSuspensions(ctx context.Context, by records.Author, req *pb.ListSuspensionsRequest) (*pb.ListSuspensionsResponse, error) {
	return call(ctx, p, by, req, new(pb.ListSuspensionsResponse))
}

func (p parts) Status(ctx context.Context) (*pb.StatusResponse, error) {
	return call(ctx, p, records.Author{}, new(pb.StatusRequest), new(pb.StatusResponse))
}

// ExamineWrites finds no conflict.
func (parts) ExamineWrites(context.Context, records.Author, string, []*pb.TransactRequest, bool) error {
	return nil
}
