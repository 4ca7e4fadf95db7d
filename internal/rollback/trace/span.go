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
// reads or, where the trail leaps, at the version that it leaps to. The bits are stored.
//
// A key's trail is its line, except at another rollback's resolve that read a tainted version of the key. There it
// goes on at that version, so that a conflict is judged by where its values came from.
type state uint16

const (
	tainted     state = 1 << iota // the version itself is tainted
	flagged                       // the trail has a tainted change that is not a target
	targeted                      // the trail has a target
	unsettled                     // the trail has one of those two with no resolve after it
	aimed                         // the key has had a target, and this rollback has not reverted it
	edited                        // the key's outcome is conflict
	overtaken                     // ... because a later rollback went further back than a targeted revert
	resolved                      // the trail has a resolve of this rollback
	reverted                      // the key's outcome is reverted
	undone                        // the key's outcome is already_undone
	returned                      // a target that this rollback found undone, and so left alone, is on the trail again
	withdrawing                   // the line has a targeted resolve, so this rollback's next one has to read what that replaced
	linked                        // the outcome conflict is only for the sake of the key's unit

	// ofKey are the bits that belong to the key and not to its trail, so no revert brings old ones back.
	ofKey = aimed | edited | overtaken | reverted | undone | linked
)

func (s state) has(bits state) bool { return s&bits != 0 }

func (s state) listed() bool { return s.has(edited | flagged | returned) }

func (s state) open() bool {
	return s.has(unsettled) || s.has(overtaken) && !s.has(resolved)
}

// adrift reports whether the key is overtaken, and has had neither its target back nor a resolve.
func (s state) adrift() bool { return s.has(overtaken) && !s.has(targeted|resolved) }

// shape says how a span begins. The numbers are stored.
type shape byte

const (
	plainSpan   shape = iota
	jumpSpan          // with a revert that is not a target: the line and the trail go on at source
	becauseSpan       // only in a row: a plain span with a cause
	drawSpan          // with another rollback's resolve that read the tainted source: the trail goes on there
)

// span says that a key has one state from a version until its next span.
type span struct {
	from   hlc.Timestamp
	state  state
	shape  shape
	source hlc.Timestamp
	// because is set on the plain span that puts the first flagged change on the trail.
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
func (h *History) line(asOf hlc.Timestamp) iter.Seq2[span, store.Range] { return h.walk(asOf, false) }

// trail is line for the key's trail.
func (h *History) trail(asOf hlc.Timestamp) iter.Seq2[span, store.Range] { return h.walk(asOf, true) }

func (h *History) walk(asOf hlc.Timestamp, draws bool) iter.Seq2[span, store.Range] {
	return func(yield func(span, store.Range) bool) {
		for n := h.upTo(asOf); n > 0; n = h.upTo(asOf) {
			s := h.spans[n-1]
			versions := store.Range{After: s.from - 1, UpTo: asOf}
			switch {
			case s.shape == jumpSpan:
				versions.After, asOf = s.from, s.source
			case s.shape == drawSpan && draws:
				asOf = s.source
			default:
				asOf = s.from - 1
			}
			if !yield(s, versions) {
				return
			}
		}
	}
}

// firstTainted returns the first flagged change on the trail that is tainted and the version that it is blamed on, or zeros.
func (h *History) firstTainted(asOf hlc.Timestamp) (hlc.Timestamp, change.Ref) {
	for s := range h.trail(asOf) {
		switch {
		case s.because.Version != 0:
			return s.from, s.because
		case s.shape == drawSpan && !h.at(s.source).has(flagged):
			return s.from, change.Ref{Key: h.Key, Version: s.source}
		}
	}
	return 0, change.Ref{}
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

// RevertedAt returns when the key got the outcome reverted, or zero.
func (h *History) RevertedAt() hlc.Timestamp {
	for _, s := range h.spans {
		if s.state.has(reverted) {
			return s.from
		}
	}
	return 0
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
	if now.has(linked) {
		c.Kind = recantpb.ConflictKind_CONFLICT_KIND_LINKED
	} else if now.has(edited) {
		c.Kind = recantpb.ConflictKind_CONFLICT_KIND_EDITED
	}
	if now.open() {
		c.State = recantpb.ConflictState_CONFLICT_STATE_OPEN
	}
	if version, because := h.firstTainted(asOf); version != 0 {
		c.Because = because.Proto()
	}
	return c
}

// Flagged returns ascending ranges of the key's versions. Those in them that are not targets are
// exactly its flagged changes.
func (h *History) Flagged(asOf hlc.Timestamp) []store.Range {
	now := h.at(asOf)
	var ranges []store.Range
	for s, versions := range h.trail(asOf) {
		if s.state.has(tainted) || now.has(edited) && s.state.has(targeted) && !s.state.has(resolved) {
			ranges = append(ranges, versions)
		}
	}
	if now.open() {
		// A restore would discard all of these, whatever they read.
		onset := h.Onset(asOf)
		for _, versions := range h.line(asOf) {
			if versions.UpTo < onset {
				break
			}
			ranges = append(ranges, store.Range{After: max(versions.After, onset-1), UpTo: versions.UpTo})
		}
	}
	return union(ranges)
}

// union sorts ranges, and joins those that meet.
func union(ranges []store.Range) []store.Range {
	slices.SortFunc(ranges, func(a, b store.Range) int { return cmp.Compare(a.After, b.After) })
	joined := ranges[:0]
	for _, r := range ranges {
		if last := len(joined) - 1; last >= 0 && r.After <= joined[last].UpTo {
			joined[last].UpTo = max(joined[last].UpTo, r.UpTo)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// Onset returns the first target or tainted change on the trail since the last resolve, or for a settled key the
// one that was settled last. For a key that has none, or is adrift, it is no later than the key's first target.
func (h *History) Onset(asOf hlc.Timestamp) hlc.Timestamp {
	var onset hlc.Timestamp
	now := h.at(asOf)
	for s := range h.trail(asOf) {
		if s.state.has(unsettled) {
			onset = s.from
		} else if onset != 0 {
			break
		}
	}
	if first := h.FirstTarget(); first != 0 && (onset == 0 || now.adrift() && first < onset) {
		return first
	}
	return onset
}

// FirstChanged returns when the key first took a state. It must have had one.
func (h *History) FirstChanged() hlc.Timestamp { return h.spans[0].from }

// Began returns when the key first took a state, or zero.
func (h *History) Began() hlc.Timestamp {
	if len(h.spans) == 0 {
		return 0
	}
	return h.spans[0].from
}

// LastChanged returns when the key last took a new state, or zero.
func (h *History) LastChanged() hlc.Timestamp {
	if len(h.spans) == 0 {
		return 0
	}
	return h.spans[len(h.spans)-1].from
}

// FirstTarget returns the key's first target, or zero.
func (h *History) FirstTarget() hlc.Timestamp {
	if i := slices.IndexFunc(h.spans, func(s span) bool { return s.state.has(targeted) }); i >= 0 {
		return h.spans[i].from
	}
	return 0
}

// Adrift reports whether the key is open for being overtaken. A restore would then bring back what another rollback undid.
func (h *History) Adrift(asOf hlc.Timestamp) bool { return h.at(asOf).adrift() }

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

func (c Counts) plus(other Counts) Counts {
	return Counts{
		c.Targets + other.Targets, c.AfterCut + other.AfterCut,
		c.Derived + other.Derived, c.Open + other.Open, c.Resolved + other.Resolved, c.Undecided + other.Undecided,
	}
}

// count takes in an event, which took its key from one state to another.
func (c *Counts) count(kind Kind, from, to state) {
	if kind&AfterCut != 0 {
		c.AfterCut++
	}
	if kind.plain() == Target {
		c.Targets++
	}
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

// Damaged reports whether the key has an open conflict at a moment, or a target that has yet to be reverted.
func (h *History) Damaged(asOf hlc.Timestamp) bool { return h.at(asOf).open() }

// FirstTainted returns the first flagged change on the trail that is tainted, or zero.
func (h *History) FirstTainted(asOf hlc.Timestamp) hlc.Timestamp {
	version, _ := h.firstTainted(asOf)
	return version
}

// TaintedSince returns the start of the unbroken run of tainted versions that a version is in, or
// zero if it is not tainted.
func (h *History) TaintedSince(version hlc.Timestamp) (since hlc.Timestamp) {
	for n := h.upTo(version); n > 0 && h.spans[n-1].state.has(tainted); n-- {
		since = h.spans[n-1].from
	}
	return since
}
