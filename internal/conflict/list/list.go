// Package list answers questions about a rollback's conflicts: pages of the list, counts in buckets,
// one conflict's detail, and the path from it back to a target.
//
// Each answer is as of one moment, up to which the Trace has been brought first. The groups then read their
// conflict indexes, which are their parts of it.
package list

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/conflict/linked"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// Trace is all that listing and resolving conflicts ask of the trace. Package tracer documents the methods.
type Trace interface {
	Await(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp) error
	AwaitReadable(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp) error
	Now(ctx context.Context, rec *record.Record, after hlc.Timestamp) (hlc.Timestamp, error)
	AwaitNow(ctx context.Context, rec *record.Record, after hlc.Timestamp) (*pb.Scope, error)
	Entry(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp, key string) (*pb.ConflictResponse, error)
	TaintedSince(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp, refs []*recantpb.Ref) ([]uint64, error)
	Tainted(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp, refs []change.Ref) ([]change.Ref, error)
	ScannedKeys(ctx context.Context, p *pb.Pass, scan *recantpb.ScanRange, most int, caller string) ([]string, error)
	ScannedVersions(ctx context.Context, p *pb.Pass, scans []*recantpb.ScanRange, key, caller string) ([]*recantpb.Ref, error)
	LateCause(ctx context.Context, p *pb.Pass, c *change.Change) (change.Ref, error)
	ScannedCause(ctx context.Context, p *pb.Pass, scans []*recantpb.ScanRange, caller string) ([]*recantpb.Ref, error)
}

// Lists is one node's part in every conflict list. Its callers have already been authorized.
type Lists struct {
	rt        *route.Router
	budget    *budget.Budget
	records   *records.Records
	rollbacks *record.Store
	trace     Trace
	index     *index.Index
	linked    *linked.Finder
	ahead     fanout.Shelf[*listing]

	query   *route.Method[*pb.QueryRequest, *pb.QueryResponse]
	detail  *route.Method[*pb.DetailRequest, *recantpb.ConflictDetail]
	expand  *route.Method[*pb.ExpandRequest, *pb.ExpandResponse]
	retrace *route.Method[*pb.RetraceRequest, *pb.RetraceResponse]
}

// New registers the node's handlers.
func New(rt *route.Router, b *budget.Budget, recs *records.Records, rollbacks *record.Store, trace Trace, indexes *index.Index, finder *linked.Finder) *Lists {
	s := &Lists{rt: rt, budget: b, records: recs, rollbacks: rollbacks, trace: trace, index: indexes, linked: finder}
	s.query = route.Register(rt, "rollback.query", route.Leader, s.handleQuery).Metered(needToQuery)
	s.detail = route.Register(rt, "rollback.detail", route.AnyReplica, s.handleDetail).Metered(needForDetail)
	s.expand = route.Register(rt, "rollback.expand", route.AnyReplica, s.handleExpand).Metered(needToExpand)
	s.retrace = route.Register(rt, "rollback.retrace", route.AnyReplica, s.handleRetrace)
	return s
}

// detailBytes is for the four values of a conflict's detail: before, bad, current and merged.
const detailBytes = 4 * recantpb.MaxValueBytes

// The need functions give the most memory that a call takes on the replica that serves it.

func needForDetail(req *pb.DetailRequest) route.Need {
	return route.Need{Caller: req.GetCaller(), ReplyBytes: detailBytes, Buffers: true}
}

func needToExpand(req *pb.ExpandRequest) route.Need {
	return route.Need{Caller: req.GetCaller(), ReplyBytes: recantpb.MaxPageBytes}
}

func needToQuery(req *pb.QueryRequest) route.Need {
	return route.Need{Caller: req.GetScope().GetCaller(), Buffers: true}
}

// Index returns the conflict indexes that the lists are read from.
func (s *Lists) Index() *index.Index { return s.index }
