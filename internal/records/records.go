// Package records reads and writes records, on whichever nodes hold them. Its callers have already
// checked who may do what, and that the input is within the limits.
package records

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// Author is who makes a call, and what it comes after.
type Author struct {
	// Subject holds the token. A write that names another actor is recorded with Subject as its via.
	Subject string
	// FormerSubjects are Subject's names before the identity provider's users were renamed. Only the control of a rollback has them.
	FormerSubjects []string
	// Prefixes are the token's, for work that a transaction may lead to keys which the call does not name.
	Prefixes []string
	// Actor is who a delegate acts for in this call, if anyone.
	Actor          string
	After          hlc.Timestamp
	IdempotencyKey string
	// Ticket gives a page its memory. It is nil for the node's own calls.
	Ticket *admit.Ticket
	// Refusal, if set, becomes the outcome of each write that has had none.
	Refusal *recantpb.Error
	// Places is set by Sending.
	Places map[int]int
}

// Caller returns whose share of a node the call's pages take.
func (a Author) Caller() string { return budget.CallerFor(a.Subject, a.Actor) }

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
	readAside             *route.Method[*wire.Reads, *recantpb.GetResponse]
	scan                  *route.Method[*wire.ScanPart, *wire.ScanRows]
	marks                 *route.Method[*wire.Reads, *wire.MarkedStamp]
	markedScans           *route.Method[*wire.DeclaredScans, *wire.MarkedScans]
	across                *txn.Coordinator
	// sweptPeriod is, by group, the last retry period in which this node dropped the older ones.
	sweptPeriod []atomic.Uint32
	// readSizes is for reads, and rewrites for writes.
	readSizes, rewrites readSizes
	usualSizes          usualSizes
	turns               turns
	readLoad            readLoad
	aside               asideReads
	// shared has a *sharedReads for each node that single reads have been passed on to.
	shared sync.Map
	marker Marker
	// judged has the races that this node has decided, and told those that its callers have lost.
	judged, told races
	losers       losers
}

// New registers the record methods with a router.
func New(rt *route.Router, b *budget.Budget, hub *txn.Hub) *Records {
	s := &Records{router: rt, budget: b, marker: noMarks{}, sweptPeriod: make([]atomic.Uint32, cluster.MaxGroups)}
	s.writeKeyed = route.RegisterInSteps(rt, "records.WriteKeyed", route.Leader|route.Writes, s.startWrite).Brief(isBriefWrite)
	s.writeOnce = route.RegisterInSteps(rt, "records.WriteOnce", route.Leader|route.Once, s.startWrite).Brief(isBriefWrite)
	s.readNow = route.RegisterInSteps(rt, "records.ReadNow", route.Leader, s.startRead).Metered(needOfReads).Brief(isBriefRead).ByKeys((*wire.Reads).GetKeys)
	s.writeKeyed.Together(keysToWriteTogether, s.startWrites)
	s.writeOnce.Together(keysToWriteTogether, s.startWrites)
	s.readNow.Together(keysToReadTogether, s.startReads)
	s.readAside = route.RegisterInSteps(rt, "records.ReadAside", route.AnyReplica, s.startAside).Metered(needOfReads).Brief(isBriefRead).ByKeys((*wire.Reads).GetKeys)
	s.readNow.OrAside(s.readAside, mayReadAside)
	s.readPast = route.RegisterInSteps(rt, "records.ReadPast", route.AnyReplica, s.startRead).Metered(needOfReads).ByKeys((*wire.Reads).GetKeys)
	s.scan = route.Register(rt, "records.Scan", route.AnyReplica, s.scanGroup).Metered(needOfScan)
	s.marks = route.Register(rt, "records.Marks", route.Leader, s.findMarks).Brief(isBriefRead).ByKeys((*wire.Reads).GetKeys)
	s.markedScans = route.Register(rt, "records.MarkedScans", route.Leader, s.findMarkedScans)
	s.across = hub.Register("records", acrossKind{s})
	s.across.Watch(s.turns.isHeld)
	return s
}

func isBriefWrite(req *wire.Writes) bool { return !req.Bulk }

// isBriefRead leaves out a read for an update, which must not take a turn once its caller has gone.
func isBriefRead(req *wire.Reads) bool { return !req.Bulk && !req.ForUpdate && req.TurnMs == 0 }
