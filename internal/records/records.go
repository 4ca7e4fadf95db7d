// Package records reads and writes records, on whichever nodes hold them. Its callers have already
// checked who may do what, and that the input is within the limits.
package records

import (
	"context"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/route"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// Author is who makes a call, and what it comes after.
type Author struct {
	// Subject holds the token. A write that names another actor is recorded with Subject as its via.
	Subject string
	// Actor is who a delegate acts for in this call, if anyone.
	Actor          string
	After          hlc.Timestamp
	IdempotencyKey string
}

type bulkKey struct{}

// InBulk returns a context whose calls are a job's, however small. In a large cluster, each node gets
// only a few items of a batch.
func InBulk(ctx context.Context) context.Context { return context.WithValue(ctx, bulkKey{}, true) }

func isBulk(ctx context.Context, items int) bool {
	return items > recantpb.MaxForegroundItems || ctx.Value(bulkKey{}) != nil
}

// Records serves the calls on records.
type Records struct {
	router *route.Router
	budget *budget.Budget

	// Writes that all have idempotency keys can be repeated through a failover. Others cannot.
	writeKeyed, writeOnce *route.Method[*wire.Writes, *recantpb.WriteResponse]
	readNow, readPast     *route.Method[*wire.Reads, *recantpb.GetResponse]
	scan                  *route.Method[*wire.ScanPart, *wire.ScanRows]
	// sweptPeriod is, by group, the last retry period in which this node dropped the older ones.
	sweptPeriod []atomic.Uint32
	appetites   appetites
	turns       turns
	mark        func(cluster.GroupID, []*recantpb.Record)
	calls       atomic.Uint64
}

// Calls rises with each read or write that this node takes or serves. Scans do not count.
func (s *Records) Calls() uint64 { return s.calls.Load() }

// MarkWith has mark add to the records of each linearizable read, on their group's leader. It must
// be called before the node runs.
func (s *Records) MarkWith(mark func(cluster.GroupID, []*recantpb.Record)) { s.mark = mark }

// New registers the record methods with a router.
func New(rt *route.Router, b *budget.Budget) *Records {
	s := &Records{router: rt, budget: b, sweptPeriod: make([]atomic.Uint32, len(rt.Layout().Groups))}
	s.writeKeyed = route.Register(rt, "records.WriteKeyed", route.Leader|route.Writes, s.writeToGroup)
	s.writeOnce = route.Register(rt, "records.WriteOnce", route.Leader|route.Once, s.writeToGroup)
	s.readNow = route.Register(rt, "records.ReadNow", route.Leader, s.readFromGroup)
	s.readPast = route.Register(rt, "records.ReadPast", route.AnyReplica, s.readFromGroup)
	s.scan = route.Register(rt, "records.Scan", route.AnyReplica, s.scanGroup)
	return s
}
