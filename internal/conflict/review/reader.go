package review

import (
	"cmp"
	"context"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// Reader is a group's history as a History, read under the budget for the length of one call.
type Reader struct {
	Ctx     context.Context
	Job     *budget.Job
	Group   *store.Group
	Targets *target.Set

	rollbacks *record.Store
	goesBack  map[string]bool
	past      *store.Past
	buffers   *Buffers
	memory    *admit.Buffers
}

// NewReader returns a reader that charges its work to a job.
func NewReader(ctx context.Context, job *budget.Job, rt *route.Router, rollbacks *record.Store, r *replica.Replica, targets *pb.Targets) (Reader, error) {
	g := r.Store()
	set, err := target.SetIn(ctx, rt, r, targets)
	return Reader{ctx, job, g, set, rollbacks, map[string]bool{}, g.Past(), new(Buffers), &admit.Buffers{Meter: admit.MeterOf(ctx)}}, err
}

// Change implements History.
func (e Reader) Change(version hlc.Timestamp) (*change.Change, error) {
	if err := e.Job.Step(e.Ctx); err != nil {
		return nil, err
	}
	return e.Group.Change(version)
}

// Floor implements History.
func (e Reader) Floor() hlc.Timestamp { return e.Group.Floor() }

// Value returns a version's value.
func (e Reader) Value(version hlc.Timestamp) ([]byte, error) { return e.ValueIn(nil, version) }

// ValueIn implements History.
func (e Reader) ValueIn(buf []byte, version hlc.Timestamp) ([]byte, error) {
	if err := e.Job.Step(e.Ctx); err != nil {
		return nil, err
	}
	value, err := e.past.ValueIn(buf, version)
	e.Job.Handled(len(value))
	return value, cmp.Or(err, e.memory.Fit(len(value)))
}

// Changes yields the group's changes in a range.
func (e Reader) Changes(r store.Range) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		for c, err := range e.Group.Changes(r) {
			if !yield(c, cmp.Or(err, e.Job.Step(e.Ctx))) {
				return
			}
		}
	}
}

// Analyze returns findings whose values last until its next call.
func (e Reader) Analyze(c Case) (*Findings, error) {
	return Analyze(e, e.Targets.Contains, c, e.buffers)
}

// Withdrawn is the function of that name.
func (e Reader) Withdrawn(c Case) ([]hlc.Timestamp, error) {
	return Withdrawn(e, e.Targets.Contains, c)
}

// Stranded is the function of that name.
func (e Reader) Stranded(c Case) ([]hlc.Timestamp, error) {
	return Stranded(e, e.Targets.Contains, c)
}

// CaseOf returns the case of an entry in the list, given its key's version.
func CaseOf(entry *pb.ConflictResponse, head hlc.Timestamp) Case {
	c := Case{Conflict: entry.GetConflict(), Head: head, Onset: hlc.Timestamp(entry.GetOnset())}
	for _, r := range entry.GetFlagged() {
		c.Flagged = append(c.Flagged, store.Range{After: hlc.Timestamp(r.GetAfter()), UpTo: hlc.Timestamp(r.GetUpTo())})
	}
	return c
}

// Survey is the function of that name.
func (e Reader) Survey(c Case) (*Findings, error) {
	return Survey(e, e.Targets.Contains, c, e.buffers)
}
