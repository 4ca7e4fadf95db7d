// Package rollback undoes a chosen set of changes while traffic goes on.
//
// This package takes an operator's requests: it creates a rollback, changes its state, and reports
// its status and outcomes. A request only writes the rollback's system record. The leader of that
// record's group, the driver, does the rest: each group decides its own keys in small chunks, while
// the trace finds what was built on the targets and lists it as conflicts.
//
// Of the packages below, each imports only those after it. Package node puts them together.
//
//	drive             takes a rollback from its record to its end
//	plan              previews, and the findings behind warnings
//	undone            which rollbacks have undone another's reverts
//	conflict/resolve  settles conflicts, singly and in bulk
//	conflict/list     pages, counts, details and paths of conflicts
//	conflict/linked   the conflicts that transactions join
//	tracer            runs the trace on the cluster, and serves its results
//	conflict/index    each group's part of the list, for its own keys
//	conflict/review   a conflict's actors, fields and merge
//	conflict/marks    the warning on reads
//	decide            a group's reverts and outcomes
//	link              finds the transactions among the targets
//	unit              sorts those into units
//	lookup            small questions about history
//	record            the system record
//	trace             the rules of taint, and the steps of a trace
//	watch             which rollbacks a group's new changes may concern
//	target            what is aimed at, and a key's outcome
//	table             the stored rows
//	warnings          a status's warnings, in words
//	names             bounded counts
package rollback

import (
	"context"
	"log/slog"

	"github.com/harbor-mutual/recant/internal/conflict/list"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/link"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/plan"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/tracer"
	"github.com/harbor-mutual/recant/internal/rollback/undone"
	"github.com/harbor-mutual/recant/internal/suspension"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// Deps are what Rollbacks is built on.
type Deps struct {
	Router      *route.Router
	Log         *slog.Logger
	System      *system.Records
	Rollbacks   *record.Store
	Suspensions *suspension.Suspensions
	Lookup      *lookup.Lookup
	Linker      *link.Linker
	Decider     *decide.Decider
	Trace       *tracer.Tracer
	Lists       *list.Lists
	Planner     *plan.Planner
	Undone      *undone.Registry
	// SetMarks begins or ends a plan's marks.
	SetMarks func(context.Context, *pb.MarkOrder) error
}

// Rollbacks answers requests about rollbacks. It has no state, and its callers have already been authorized.
type Rollbacks struct {
	rt          *route.Router
	log         *slog.Logger
	system      *system.Records
	rollbacks   *record.Store
	suspensions *suspension.Suspensions
	lookup      *lookup.Lookup
	linker      *link.Linker
	decider     *decide.Decider
	trace       *tracer.Tracer
	lists       *list.Lists
	planner     *plan.Planner
	undone      *undone.Registry
	setMarks    func(context.Context, *pb.MarkOrder) error
	survey      *route.Method[*recantpb.ListRollbacksRequest, *recantpb.ListRollbacksResponse]
}

// New returns a node's Rollbacks.
func New(d Deps) *Rollbacks {
	s := &Rollbacks{d.Router, d.Log, d.System, d.Rollbacks, d.Suspensions, d.Lookup, d.Linker, d.Decider, d.Trace, d.Lists, d.Planner, d.Undone, d.SetMarks, nil}
	s.survey = route.Register(d.Router, "rollback.survey", route.Leader, s.handleSurvey)
	return s
}
