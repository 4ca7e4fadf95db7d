package trace

import (
	"cmp"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// state sums up a key at one version. It follows from the state at the version's prev and at its
// reads or, for a revert that is not a target, at the version it restores. The bits are stored.
type state uint16

const (
	tainted   state = 1 << iota // the version itself is tainted
	flagged                     // the line has a tainted change that is not a target
	targeted                    // the line has a target
	unsettled                   // the line has one of those two with no resolve after it
	aimed                       // the key has had a target, and this rollback has not reverted it
	edited                      // the key's outcome is conflict
	overtaken                   // ... because a later rollback went further back than a targeted revert
	resolved                    // the line has a resolve of this rollback
	trailing                    // the line has no resolve, and a change made after a target that is off it
	reverted                    // the key's outcome is reverted
	undone                      // the key's outcome is already_undone

	// ofKey are the bits that belong to the key and not to its line, so no revert brings old ones back.
	ofKey = aimed | edited | overtaken | reverted | undone
)

func (s state) has(bits state) bool { return s&bits != 0 }

func (s state) listed() bool { return s.has(edited | flagged) }

func (s state) open() bool {
	return s.has(unsettled) || s.has(edited) && s.has(trailing) || s.has(overtaken) && !s.has(resolved)
}

// marker returns the bit that shows, on the line of a key that is now in state s, that a version
// is flagged for coming after the oldest target, unless it also comes after a resolve.
func (s state) marker() state {
	switch {
	case !s.has(edited):
		return 0
	case s.has(targeted):
		return targeted
	default:
		return trailing
	}
}

// span says that a key has one state from a version until its next span.
type span struct {
	from  hlc.Timestamp
	state state
	// jumps marks a revert that is not a target: the line goes on at restores.
	jumps    bool
	restores hlc.Timestamp
	// because is set on the span that puts the first flagged change on the line.
	because change.Ref
}

// History is one key's spans in ascending order. Before the first, the state is zero.
type History struct {
	Key   string
	spans []span
}

// upTo returns how many spans begin at or below t.
func (h *History) upTo(t hlc.Timestamp) int {
	n, found := slices.BinarySearchFunc(h.spans, t, func(s span, t hlc.Timestamp) int { return cmp.Compare(s.from, t) })
	if found {
		n++
	}
	return n
}

func (h *History) at(t hlc.Timestamp) state {
	if n := h.upTo(t); n > 0 {
		return h.spans[n-1].state
	}
	return 0
}

// line yields the spans on the key's line, newest first, each with the versions of it that are on the line.
func (h *History) line(asOf hlc.Timestamp) iter.Seq2[span, store.Range] {
	return func(yield func(span, store.Range) bool) {
		for n := h.upTo(asOf); n > 0; n = h.upTo(asOf) {
			s := h.spans[n-1]
			versions := store.Range{After: s.from - 1, UpTo: asOf}
			asOf = s.from - 1
			if s.jumps {
				versions.After, asOf = s.from, s.restores
			}
			if !yield(s, versions) {
				return
			}
		}
	}
}

// Outcome returns what had been decided for the key at a moment, which is zero if nothing had.
func (h *History) Outcome(asOf hlc.Timestamp) recantpb.Outcome {
	switch now := h.at(asOf); {
	case now.has(edited):
		return recantpb.Outcome_OUTCOME_CONFLICT
	case now.has(reverted):
		return recantpb.Outcome_OUTCOME_REVERTED
	case now.has(undone):
		return recantpb.Outcome_OUTCOME_ALREADY_UNDONE
	default:
		return 0
	}
}

// Conflict returns the key's entry in the conflict list at a moment, or nil if it has none.
func (h *History) Conflict(asOf hlc.Timestamp) *recantpb.Conflict {
	now := h.at(asOf)
	if !now.listed() {
		return nil
	}
	c := &recantpb.Conflict{
		Key:   h.Key,
		Kind:  recantpb.ConflictKind_CONFLICT_KIND_DERIVED,
		State: recantpb.ConflictState_CONFLICT_STATE_RESOLVED,
	}
	if now.has(edited) {
		c.Kind = recantpb.ConflictKind_CONFLICT_KIND_EDITED
	}
	if now.open() {
		c.State = recantpb.ConflictState_CONFLICT_STATE_OPEN
	}
	for s := range h.line(asOf) {
		if s.because.Version != 0 {
			c.Because = s.because.Proto()
			break
		}
	}
	return c
}

// Flagged returns ascending ranges of the key's versions. Those in them that are not targets are
// exactly its flagged changes.
func (h *History) Flagged(asOf hlc.Timestamp) []store.Range {
	marker := h.at(asOf).marker()
	var ranges []store.Range
	for s, versions := range h.line(asOf) {
		if s.state.has(tainted) || s.state.has(marker) && !s.state.has(resolved) {
			ranges = append(ranges, versions)
		}
	}
	slices.Reverse(ranges)
	return ranges
}

// Onset returns the first target or flagged change on the line since the last resolve. For a
// settled key it returns the one that was settled last, and failing that the key's first target.
func (h *History) Onset(asOf hlc.Timestamp) hlc.Timestamp {
	var onset hlc.Timestamp
	marker := h.at(asOf).marker() & trailing
	for s := range h.line(asOf) {
		if s.state.has(unsettled | marker) {
			onset = s.from
		} else if onset != 0 {
			break
		}
	}
	if first := slices.IndexFunc(h.spans, func(s span) bool { return s.state.has(targeted) }); onset == 0 && first >= 0 {
		return h.spans[first].from
	}
	return onset
}

// Counts are what a trace has met so far.
type Counts struct {
	Targets, AfterCut       uint64 // changes
	Derived, Open, Resolved uint64 // keys in the conflict list
	// Undecided of the derived keys have a target and no outcome yet. Nearly all will turn out edited.
	Undecided uint64
}

// tally returns the counts that a key in the given state is part of, followed by nils.
func (c *Counts) tally(s state) (counts [3]*uint64) {
	if !s.listed() {
		return counts
	}
	in := &c.Resolved
	if s.open() {
		in = &c.Open
	}
	switch {
	case s.has(edited):
		return [3]*uint64{in}
	case s.has(aimed) && !s.has(reverted|undone):
		return [3]*uint64{in, &c.Derived, &c.Undecided}
	default:
		return [3]*uint64{in, &c.Derived}
	}
}

func (c *Counts) move(from, to state) {
	if !(from | to).listed() {
		return
	}
	for _, n := range c.tally(from) {
		if n != nil {
			*n--
		}
	}
	for _, n := range c.tally(to) {
		if n != nil {
			*n++
		}
	}
}

// Open reports whether the key has an open conflict at a moment.
func (h *History) Open(asOf hlc.Timestamp) bool {
	now := h.at(asOf)
	return now.listed() && now.open()
}

// FirstTainted returns the first flagged change on the line that is tainted, or zero.
func (h *History) FirstTainted(asOf hlc.Timestamp) hlc.Timestamp {
	for s := range h.line(asOf) {
		if s.because.Version != 0 {
			return s.from
		}
	}
	return 0
}

// TaintedSince returns the start of the unbroken run of tainted versions that a version is in, or
// zero if it is not tainted.
func (h *History) TaintedSince(version hlc.Timestamp) (since hlc.Timestamp) {
	for n := h.upTo(version); n > 0 && h.spans[n-1].state.has(tainted); n-- {
		since = h.spans[n-1].from
	}
	return since
}
