package target

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// Selecting a member selects its transaction. A selector cannot tell a sibling that it does not name, nor find a member whose
// version is past its range. So each group has a list of those extra targets.

// With returns the set with a group's extra targets.
func (s *Set) With(ctx context.Context, rt *route.Router, r *replica.Replica, links *pb.Links) (*Set, error) {
	if links == nil {
		return s, nil
	}
	if err := rt.Reach(ctx, r, hlc.Timestamp(links.GetAt())); err != nil || !links.GetExtra() {
		return s, err
	}
	whole := *s
	whole.extra = nil
	for version, err := range table.Listed(r.Store().Rows(store.Rollbacks, table.ExtraRows(links), "")) {
		if err != nil {
			return s, err
		}
		whole.extra = append(whole.extra, version)
	}
	return &whole, nil
}

// SetIn returns all of a rollback's targets in a group.
func SetIn(ctx context.Context, rt *route.Router, r *replica.Replica, t *pb.Targets) (*Set, error) {
	return SetOf(t).With(ctx, rt, r, t.GetLinks())
}

// IsMember reports whether a change has to be undone in a unit. A transaction's only change does not.
func IsMember(c *change.Change) bool { return c.Members > 1 }

func (s *Set) isExtra(c *change.Change) bool {
	if !IsMember(c) {
		return false
	}
	_, found := slices.BinarySearch(s.extra, c.Version)
	return found
}

// withExtra merges the extra targets from after up to the cut into some candidates.
func (s *Set) withExtra(ctx context.Context, job *budget.Job, g *store.Group, holds func(string) bool, after hlc.Timestamp, named iter.Seq2[*change.Change, error]) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		next, _ := slices.BinarySearch(s.extra, after+1)
		through := func(version hlc.Timestamp) bool {
			for ; next < len(s.extra) && s.extra[next] <= version; next++ {
				c, err := Own(g, holds, s.extra[next])
				if err = cmp.Or(err, job.Step(ctx)); (c != nil || err != nil) && !yield(c, err) || err != nil {
					return false
				}
			}
			return true
		}
		for c, err := range named {
			if err != nil {
				yield(nil, err)
				return
			}
			if !through(c.Version) || (next == 0 || s.extra[next-1] != c.Version) && !yield(c, nil) {
				return
			}
		}
		through(s.cut)
	}
}

// Own returns the change with a listed version, or nil if it is another group's. A group that was made from another has all
// of that one's lists, and may or may not have all its history.
func Own(g *store.Group, holds func(key string) bool, version hlc.Timestamp) (*change.Change, error) {
	c, err := g.Change(version)
	if errors.Is(err, store.ErrNoVersion) || err == nil && !holds(c.Key) {
		return nil, nil
	}
	return c, err
}
