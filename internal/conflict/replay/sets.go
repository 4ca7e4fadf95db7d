package replay

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// membership is a key's place among the sets, once its graph has finished.
type membership struct {
	joined *line
	set    *set
	final  value
}

// set is keys that are settled together, or left together.
type set struct {
	// lines are those that get a resolve: the open conflicts.
	lines    []*line
	obstacle *obstacle
	upsets   []*line
	basis
}

func (l *line) root() *line {
	for l.joined != nil {
		if l.joined.joined != nil {
			l.joined = l.joined.joined
		}
		l = l.joined
	}
	return l
}

func (l *line) join(other *line) {
	if a, b := l.root(), other.root(); a != b {
		b.joined = a
	}
}

func (l *line) head() []byte { return l.actual(uint64(hlc.Max)).Value }

func (l *line) changed() bool { return !bytes.Equal(l.final.json, l.head()) }

// joinKeys joins those of a step's keys that have yet to be settled for it. It returns one, or nil.
func (s *step) joinKeys() (first *line) {
	for _, l := range s.keys {
		if l.obstacle != nil || s.isOpenIn(l) {
			first = cmp.Or(first, l)
			first.join(l)
		}
	}
	return first
}

// sets divides a graph that has finished.
func (g *graph) sets() (sets []*set) {
	homes := make([]*line, len(g.order))
	for i, s := range g.order {
		homes[i] = s.joinKeys()
	}
	setOf := func(l *line) *set {
		root := l.root()
		if root.set == nil {
			root.set = &set{}
			sets = append(sets, root.set)
		}
		return root.set
	}
	for i, s := range g.order {
		if homes[i] != nil {
			into := setOf(homes[i])
			if into.obstacle = cmp.Or(into.obstacle, s.failure); g.surveyed && g.outrunsSurvey(s) {
				into.obstacle = cmp.Or(into.obstacle, tooBusy)
			}
			if into.upsets = append(into.upsets, s.upsets...); s.addsReads() {
				into.origins = append(into.origins, origin{s, false})
			}
		}
	}
	for _, l := range g.all {
		if l.obstacle != nil || l.onset != 0 {
			setOf(l).add(g, l)
		}
	}
	return slices.DeleteFunc(sets, func(s *set) bool { return len(s.lines) == 0 })
}

func (s *set) add(g *graph, l *line) {
	if l.final = g.good(l, g.scope.AsOf, new(delay)); l.obstacle == nil && l.overruled >= l.onset {
		l.final.unknown = otherRollback
	}
	s.obstacle = cmp.Or(s.obstacle, l.final.unknown, g.doubts.awaited[l.key])
	if l.final.detached && l.final.source != 0 {
		s.sources = append(s.sources, change.Ref{Key: l.key, Version: hlc.Timestamp(l.final.source)})
	}
	if l.final.detached && l.final.by != nil {
		s.origins = append(s.origins, origin{l.final.by, true})
	}
	if l.onset != 0 {
		s.lines = append(s.lines, l)
	}
}
