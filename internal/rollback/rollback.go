// Package rollback undoes a chosen set of changes while traffic goes on, lists what was built on
// them, resolves those conflicts, and suspends actors.
//
// A rollback is a system record. The leader of that record's group, its home, drives it and keeps
// nothing that it cannot read back. Each group decides its own keys in small chunks. The trace runs
// at the home and never holds up a write. A courier copies its conflicts to a docket in each key's
// own group, where they are filtered, counted and resolved in bulk.
//
// The packages below this one hold the rules, and know nothing of other nodes: target (what is aimed
// at, and a key's outcome), decide (a group's reverts), trace (taint), review (a conflict's actors,
// fields and merge), marks (the warning on reads) and table (the stored rows). This one has the calls:
//
//	Requests     create, control, status, operators, suspend
//	Records      record, system
//	Driving      home, drive
//	Tracing      tracer, events
//	Lists        list, conflicts, outcomes, path
//	Dockets      courier, docket
//	Reviewing    survey, preview, examine
//	Resolving    resolve (one key), resolution (a job), settle (a group's part of it)
package rollback

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/route"
	"github.com/harbor-mutual/recant/recantpb"
)

// Rollbacks is one node's part in every rollback. Its callers have already been authorized.
type Rollbacks struct {
	rt      *route.Router
	records *records.Records
	budget  *budget.Budget
	log     *slog.Logger

	// Calls to a rollback's or a suspension's home.
	put       *route.Method[*pb.PutRequest, *pb.Stamp]
	progress  *route.Method[*pb.TraceRequest, *pb.TraceResponse]
	conflicts *route.Method[*pb.ConflictsRequest, *pb.ConflictsResponse]
	conflict  *route.Method[*pb.ConflictRequest, *pb.ConflictResponse]
	outcomes  *route.Method[*pb.OutcomesRequest, *pb.OutcomesResponse]
	// Calls to any group's leader.
	decide  *route.Method[*pb.DecideRequest, *pb.Tally]
	tally   *route.Method[*pb.TallyRequest, *pb.Tally]
	suspend *route.Method[*recantpb.Suspension, *pb.Stamp]
	// Leaders serve pull, since they are spread evenly. But the node that sweeps has the most to do,
	// so for its own groups it asks a follower.
	pull, pullElsewhere *route.Method[*pb.PullRequest, *pb.PullResponse]
	// Calls that read history on any replica.
	firstTarget *route.Method[*pb.Targets, *pb.Stamp]
	nextChange  *route.Method[*pb.Stamp, *pb.Stamp]
	missing     *route.Method[*pb.Refs, *pb.Refs]
	expand      *route.Method[*pb.ExpandRequest, *pb.ExpandResponse]
	resolving

	homes sync.Map // cluster.GroupID to *home, for the groups that this node leads
	// warnings has a *rate.Sometimes for each piece of work that has ever been delayed here.
	warnings sync.Map
	// followTurn is held by the one complete rollback on this node that is being followed.
	followTurn chan struct{}
	// tracedKeys is how many keys all the node's traces hold in memory.
	tracedKeys atomic.Int64
	// decidedAt is when this node last took up deciding some rollback's keys, in Unix nanoseconds.
	decidedAt atomic.Int64
}

// New registers the node's handlers, and drives the rollbacks of the groups that it comes to lead.
func New(rt *route.Router, host *replica.Host, recs *records.Records, b *budget.Budget, log *slog.Logger) *Rollbacks {
	s := &Rollbacks{rt: rt, records: recs, budget: b, log: log, followTurn: make(chan struct{}, 1)}
	s.put = route.Register(rt, "rollback.put", route.Leader|route.Writes, s.handlePut)
	s.progress = route.Register(rt, "rollback.progress", route.Leader, s.handleProgress)
	s.conflicts = route.Register(rt, "rollback.conflicts", route.Leader, s.handleConflicts)
	s.conflict = route.Register(rt, "rollback.conflict", route.Leader, s.handleConflict)
	s.decide = route.Register(rt, "rollback.decide", route.Leader, s.handleDecide)
	s.tally = route.Register(rt, "rollback.tally", route.Leader, s.handleTally)
	s.outcomes = route.Register(rt, "rollback.outcomes", route.Leader, s.handleOutcomes)
	s.suspend = route.Register(rt, "rollback.suspend", route.Leader, handleSuspend)
	s.firstTarget = route.Register(rt, "rollback.firstTarget", route.AnyReplica, s.handleFirstTarget)
	s.nextChange = route.Register(rt, "rollback.nextChange", route.AnyReplica, handleNextChange)
	s.pull = route.Register(rt, "rollback.pull", route.Leader, s.handlePull)
	s.pullElsewhere = route.Register(rt, "rollback.pullElsewhere", route.OtherReplica, s.handlePull)
	s.missing = route.Register(rt, "rollback.missing", route.AnyReplica, s.handleMissing)
	s.expand = route.Register(rt, "rollback.expand", route.AnyReplica, s.handleExpand)
	s.registerResolving()
	recs.MarkWith(s.markConflicts)
	host.OnLead(s.lead)
	return s
}

// resolving is the calls behind reviews and resolves.
type resolving struct {
	// Calls to a rollback's home.
	filed *route.Method[*pb.TraceRequest, *pb.TraceResponse]
	taint *route.Method[*pb.TaintRequest, *pb.TaintResponse]
	// Calls to any group's leader.
	file    *route.Method[*pb.FileRequest, *pb.Stamp]
	survey  *route.Method[*pb.SurveyRequest, *pb.SurveyResponse]
	sample  *route.Method[*pb.SampleRequest, *pb.SampleResponse]
	resolve *route.Method[*pb.ResolveOneRequest, *pb.Stamp]
	settle  *route.Method[*pb.SettleRequest, *pb.Settled]
	settled *route.Method[*pb.SettledRequest, *pb.Settled]
	skips   *route.Method[*pb.SkipsRequest, *pb.SkipsResponse]
	// Calls that read history on any replica.
	examine *route.Method[*pb.ExamineRequest, *recantpb.ConflictDetail]
	retrace *route.Method[*pb.RetraceRequest, *pb.RetraceResponse]
}

func (s *Rollbacks) registerResolving() {
	s.filed = route.Register(s.rt, "rollback.filed", route.Leader, s.handleFiled)
	s.taint = route.Register(s.rt, "rollback.taint", route.Leader, s.handleTaint)
	s.file = route.Register(s.rt, "rollback.file", route.Leader, s.handleFile)
	s.survey = route.Register(s.rt, "rollback.survey", route.Leader, s.handleSurvey)
	s.sample = route.Register(s.rt, "rollback.sample", route.Leader, s.handleSample)
	s.resolve = route.Register(s.rt, "rollback.resolve", route.Leader|route.Writes, s.handleResolve)
	s.settle = route.Register(s.rt, "rollback.settle", route.Leader, s.handleSettle)
	s.settled = route.Register(s.rt, "rollback.settled", route.Leader, handleSettled)
	s.skips = route.Register(s.rt, "rollback.skips", route.Leader, s.handleSkips)
	s.examine = route.Register(s.rt, "rollback.examine", route.AnyReplica, s.handleExamine)
	s.retrace = route.Register(s.rt, "rollback.retrace", route.AnyReplica, s.handleRetrace)
}

// callWork is how long a handler works or waits before it replies with how far it got. Its caller
// then calls again, so no call is long enough to be mistaken for a dead node.
const callWork = 500 * time.Millisecond

// toEach addresses one request to several groups.
func toEach[Req any](groups []cluster.GroupID, req Req) map[cluster.GroupID]Req {
	reqs := make(map[cluster.GroupID]Req, len(groups))
	for _, g := range groups {
		reqs[g] = req
	}
	return reqs
}

func pageRows(limit uint32) uint32 {
	return min(cmp.Or(limit, recantpb.DefaultPageRows), recantpb.MaxPageRows)
}

// unfinished is for a failure after something was recorded, which "unavailable" would deny.
func unfinished(err error, done string) error {
	cause := recantpb.AsError(err, recantpb.Code_CODE_OUTCOME_UNKNOWN)
	return recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "%s, but %s; it is safe to ask again", done, cause.GetMessage())
}
