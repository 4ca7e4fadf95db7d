package replay

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// membership is a key's place among the sets, once its graph has finished.
type membership struct {
	joined     *line
	set        *set
	everSwayed bool
	// newLinks are the keys from which a later replay can find how this one was swayed.
	newLinks []string
	final    value
}

// set is keys that are settled together, or left together.
type set struct {
	// lines are those that get a resolve.
	lines    []*line
	obstacle *obstacle
	basis
	swayed bool
	// One that was settled before is left alone, whatever the functions now say, unless it is due: it has a conflict or a late reader.
	settledBefore, due bool
	// replayed says that some of its swayed keys have been written. astray and witnesses are for its flags.
	replayed  bool
	astray    []*line
	witnesses []*recantpb.Ref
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

func (l *line) link(key string) {
	if key != l.key && !slices.Contains(l.links, key) && !slices.Contains(l.newLinks, key) && len(l.newLinks) <= recantpb.MaxReads {
		l.newLinks = append(l.newLinks, key)
	}
}

func (l *line) head() []byte { return l.actual(uint64(hlc.Max)).Value }

func (l *line) changed() bool { return !bytes.Equal(l.final.json, l.head()) }

// joinKeys joins those of a step's keys that have yet to be settled for it, or all if it has to do with a stray. It returns one, or nil.
func (s *step) joinKeys() (first *line) {
	swayed := len(s.swayedBy) > 0 || slices.ContainsFunc(s.outputs, func(out output) bool { return out.swayed })
	join := func(l *line) {
		first = cmp.Or(first, l)
		first.join(l)
	}
	for _, l := range s.keys {
		if swayed || l.obstacle != nil || l.onset != 0 && l.actual(s.commit).GetVersion() >= l.onset {
			join(l)
		}
	}
	for _, out := range s.outputs {
		if out.everSwayed = out.everSwayed || out.swayed; out.stray {
			join(out.line)
			out.link(s.keys[0].key)
		}
		for _, cause := range s.swayedBy {
			if join(cause); out.swayed || slices.ContainsFunc(s.outputs, func(out output) bool { return out.stray }) {
				out.link(cause.key)
			}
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
			if into.due = into.due || s.isLate(); s.addsReads() {
				into.origins = append(into.origins, origin{s, false})
			}
			for _, out := range s.outputs {
				if out.stray {
					into.origins = append(into.origins, origin{s, true})
					into.noteWitnesses(s)
				}
			}
			if len(s.swayedBy) > 0 || s.torn || !s.first.Tainted {
				into.obstacle = cmp.Or(into.obstacle, s.failure)
			}
		}
	}
	for _, l := range g.all {
		if l.obstacle != nil || l.onset != 0 || l.everSwayed || len(l.newLinks) > 0 {
			setOf(l).add(g, l)
		}
	}
	for _, l := range g.all {
		if s := l.root().set; s != nil && l.replayedAt != 0 {
			s.settledBefore = true
		}
	}
	return slices.DeleteFunc(sets, func(s *set) bool { return len(s.lines)+len(s.astray) == 0 || s.settledBefore && !s.due })
}

func (s *set) add(g *graph, l *line) {
	l.final = g.good(l, g.scope.AsOf, new(delay))
	s.obstacle, s.swayed = cmp.Or(s.obstacle, l.final.unknown), s.swayed || l.everSwayed
	s.due = s.due || l.onset != 0 || l.obstacle == tooMuch // a smaller batch may tell
	if s.replayed = s.replayed || l.everSwayed && l.replayedAt != 0; l.isAstray() {
		s.astray = append(s.astray, l)
	}
	for _, reader := range l.readers {
		if l.everSwayed {
			s.obstacle = cmp.Or(s.obstacle, reader.obstacle)
		}
	}
	if l.final.detached && l.final.source != 0 {
		s.sources = append(s.sources, change.Ref{Key: l.key, Version: hlc.Timestamp(l.final.source)})
	}
	if l.final.detached && l.final.by != nil {
		s.origins = append(s.origins, origin{l.final.by, true})
	}
	if l.onset != 0 || l.obstacle == nil && (l.changed() && l.final.swayed || len(l.newLinks) > 0) {
		s.lines = append(s.lines, l)
	}
}
