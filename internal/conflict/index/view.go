package index

import (
	"context"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// View reads a group's own conflicts within a scope, on its leader, for the length of one call.
type View struct {
	review.Reader
	Replica *replica.Replica
	Pass    *pb.Pass
	AsOf    trace.Moment
	Filter  review.Filter

	state  *state
	rows   trace.Rows
	merges Merges
	// headsAdvanced is set at the first profile. Most pages need none.
	headsAdvanced bool
}

// Open returns a view. It works in the job, which the caller must pause.
func (s *Index) Open(ctx context.Context, r *replica.Replica, scope *pb.Scope, job *budget.Job) (*View, error) {
	st, err := s.states.Of(r)
	if err != nil {
		return nil, err
	}
	rows, asOf, err := s.Rows(ctx, r, scope.GetPass(), hlc.Timestamp(scope.GetAsOf()))
	if err != nil {
		return nil, err
	}
	e, err := review.NewReader(ctx, job, s.rt, s.rollbacks, r, scope.GetTargets())
	if err != nil {
		return nil, err
	}
	return &View{Reader: e, Replica: r, Pass: scope.GetPass(), AsOf: asOf, Filter: review.NewFilter(scope.GetFilter()), state: st, rows: rows, merges: s.merges(scope)}, nil
}

// Keys yields, in order, the listed keys that have the filter's prefix, among a few others.
func (d *View) Keys(from string) iter.Seq2[*trace.History, error] {
	return d.paced(trace.Listed(d.rows, d.Filter.GetPrefix(), from, d.AsOf))
}

// Traced yields, in order, all the keys with a prefix that the trace knows of, listed or not.
func (d *View) Traced(prefix, from string) iter.Seq2[*trace.History, error] {
	return d.paced(trace.Histories(d.rows, prefix, from, d.AsOf))
}

func (d *View) paced(histories iter.Seq2[*trace.History, error]) iter.Seq2[*trace.History, error] {
	return func(yield func(*trace.History, error) bool) {
		for h, err := range histories {
			if err == nil {
				err = d.Job.Step(d.Ctx)
			}
			if !yield(h, err) {
				return
			}
		}
	}
}

// History returns one key's.
func (d *View) History(key string) (*trace.History, error) {
	if err := d.Job.Step(d.Ctx); err != nil {
		return nil, err
	}
	return trace.HistoryOf(d.rows, key, d.AsOf)
}

// CaseAt returns the case of a conflict, given the version of its key.
func (d *View) CaseAt(h *trace.History, c *recantpb.Conflict, head hlc.Timestamp) review.Case {
	return review.Case{Conflict: c, Head: head, Onset: h.Onset(d.AsOf.For(h.Key)), Flagged: h.Flagged(d.AsOf.For(h.Key))}
}

// Admit returns the key's conflict if it passes the filter, and otherwise nil. The profile is
// there if the facets or the filter need it.
func (d *View) Admit(h *trace.History, by review.Facets) (*recantpb.Conflict, *review.Profile, error) {
	c := h.Conflict(d.AsOf.For(h.Key))
	if c == nil || !d.Filter.PassesEntry(c) {
		return nil, nil, nil
	}
	if !by.NeedProfile() && !d.Filter.NeedsProfile() {
		return c, nil, nil
	}
	p, err := d.profile(h, c, d.Filter.Mergeable != nil || slices.Contains(by, recantpb.Facet_FACET_MERGEABLE))
	if err != nil || !d.Filter.PassesProfile(p) {
		return nil, nil, err
	}
	return c, p, nil
}

// headOf returns the version of a key that the view shows.
func (d *View) headOf(key string) (hlc.Timestamp, error) {
	if late := d.AsOf.Late[key]; late != 0 {
		return late, nil
	}
	if !d.headsAdvanced {
		if err := d.state.heads.Advance(d.Floor(), d.AsOf.At, d.Changes); err != nil {
			return 0, err
		}
		d.headsAdvanced = true
	}
	return d.state.heads.At(key, d.AsOf.At, d.Group.VersionAt)
}

// profile fails with needsMerge if it cannot tell whether a merge is offered.
func (d *View) profile(h *trace.History, conflict *recantpb.Conflict, needsMerge bool) (*review.Profile, error) {
	head, err := d.headOf(h.Key)
	if err != nil {
		return nil, err
	}
	c := d.CaseAt(h, conflict, head)
	p, err := d.ownProfile(c, needsMerge)
	if err != nil || !needsMerge {
		return p, err
	}
	return d.withItsSet(c, p)
}

// ownProfile goes by the key's history alone.
func (d *View) ownProfile(c review.Case, needsMerge bool) (*review.Profile, error) {
	if p := d.state.profiles.Get(d.Pass.GetId(), c); p != nil {
		return p, nil
	}
	found, err := d.Analyze(c)
	switch {
	case err != nil:
		return nil, err
	case found.Undecided == nil:
		return d.state.profiles.Put(d.Pass.GetId(), c, found.Profile), nil
	case needsMerge:
		return nil, found.Undecided
	default:
		return new(found.Profile), nil
	}
}
