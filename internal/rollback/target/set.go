// Package target says which changes a rollback aims at, and judges what becomes of each key that
// has one. Both answers depend on history alone.
package target

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/audit"
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Set is a rollback's targets: the changes committed by its cut that its selector names, and their transactions' other members.
type Set struct {
	cut    hlc.Timestamp
	window store.Range // the selector's from and to

	// Either the targets are listed, by key, or they match.
	listed  map[string][]hlc.Timestamp
	matcher *audit.Matcher
	// reverts and others say which of the matches are picked.
	reverts, others bool
	// extra are one group's targets that the selector does not find, ascending.
	extra []hlc.Timestamp
}

// None selects nothing.
var None = &Set{listed: map[string][]hlc.Timestamp{}}

// IncludesReverts reports whether a selector is a filter that takes reverts like any other change.
func IncludesReverts(sel *recantpb.Selector) bool {
	return sel.GetReverts() == recantpb.Reverts_REVERTS_INCLUDE
}

// NamesWriter reports whether a selector asks who or what made a change.
func NamesWriter(sel *recantpb.Selector) bool {
	return len(sel.GetActors()) > 0 || sel.GetVia() != "" || sel.GetRun() != ""
}

// NewSet returns the targets of a selector that has passed Validate.
func NewSet(sel *recantpb.Selector, cut hlc.Timestamp) *Set {
	s := &Set{cut: cut, window: store.Range{UpTo: hlc.Max}, others: sel.GetRollback() == ""}
	s.reverts = !s.others || IncludesReverts(sel)
	if from := sel.GetFrom(); from != 0 {
		s.window.After = hlc.Timestamp(from - 1)
	}
	if to := sel.GetTo(); to != 0 {
		s.window.UpTo = hlc.Timestamp(to - 1)
	}
	if len(sel.GetChanges())+len(sel.GetGaps()) == 0 && sel.SizeVT() > 0 { // an empty one stands for one that is lost
		filter := audit.Filter{
			Actors: sel.GetActors(), Via: sel.GetVia(), Run: sel.GetRun(), Rollback: sel.GetRollback(),
			Keys: sel.GetKeys(), Prefix: sel.GetPrefix(),
		}
		s.matcher = filter.Compile()
		return s
	}
	s.listed = map[string][]hlc.Timestamp{}
	for _, ref := range sel.GetChanges() {
		s.listed[ref.GetKey()] = append(s.listed[ref.GetKey()], hlc.Timestamp(ref.GetVersion()))
	}
	for key, versions := range s.listed {
		slices.Sort(versions)
		s.listed[key] = slices.Compact(versions)
	}
	return s
}

// CutAt returns the same selector's targets at another cut.
func (s *Set) CutAt(cut hlc.Timestamp) *Set {
	other := *s
	other.cut = cut
	return &other
}

// Selects reports whether the selector names c, on whichever side of the cut.
func (s *Set) Selects(c *change.Change) bool {
	if s.isExtra(c) {
		return true
	}
	if s.listed != nil {
		_, found := slices.BinarySearch(s.listed[c.Key], c.Version)
		return found
	}
	if c.Op == change.Revert {
		return s.reverts && s.Passes(c)
	}
	return s.others && s.Passes(c)
}

func (s *Set) takesAll() bool { return s.reverts && s.others }

// Passes reports whether c passes the selector's filter, whatever its operation. A list has no filter.
func (s *Set) Passes(c *change.Change) bool {
	return s.matcher != nil && c.Commit() > s.window.After && c.Commit() <= s.window.UpTo && s.matcher.Matches(c)
}

// Contains reports whether c is a target.
func (s *Set) Contains(c *change.Change) bool { return c.Commit() <= s.cut && s.Selects(c) }

// End returns the last moment at which a target can have been committed.
func (s *Set) End() hlc.Timestamp { return min(s.cut, s.window.UpTo) }

// Groups returns the groups that can hold a target.
func (s *Set) Groups(layout *cluster.Layout) []cluster.GroupID {
	if s.listed == nil {
		return s.matcher.Groups(layout)
	}
	groups := map[cluster.GroupID]bool{}
	for key := range s.listed {
		groups[layout.GroupOf(key)] = true
	}
	return slices.Sorted(maps.Keys(groups))
}

// Candidates yields a group's targets above after, in ascending order, among other changes that no
// index rules out: a caller gets to note its progress even where targets are far apart. The group
// must have reached the cut, and holds says which keys are its own. The Change is reused between steps.
func (s *Set) Candidates(ctx context.Context, job *budget.Job, g *store.Group, holds func(key string) bool, after hlc.Timestamp) iter.Seq2[*change.Change, error] {
	var named iter.Seq2[*change.Change, error]
	if s.listed != nil {
		named = s.listedChanges(g, holds, after)
	} else {
		named = s.matcher.Candidates(ctx, job, g, store.Range{After: min(max(after, s.window.After), s.End()), UpTo: s.End()})
	}
	if len(s.extra) == 0 {
		return named
	}
	return s.withExtra(ctx, job, g, holds, after, named)
}

func (s *Set) listedChanges(g *store.Group, holds func(key string) bool, after hlc.Timestamp) iter.Seq2[*change.Change, error] {
	var own []hlc.Timestamp
	for key, versions := range s.listed {
		if holds(key) {
			own = append(own, versions...)
		}
	}
	slices.Sort(own)
	return func(yield func(*change.Change, error) bool) {
		for _, version := range own {
			if version <= after {
				continue
			}
			if c, err := Own(g, holds, version); (c != nil || err != nil) && !yield(c, err) { // a recovery may have lost it
				return
			}
		}
	}
}
