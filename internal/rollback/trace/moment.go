package trace

import (
	"iter"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Moment is a time as one group's spans are read at it. Spans go by version, and a moment shows each change whose
// commit time it has reached. So a key with a late change, one that is stored past the moment, is read up to that change.
type Moment struct {
	At hlc.Timestamp
	// Late has the versions of those changes. A key has one at most, as it is locked from the commit until it is written.
	Late map[string]hlc.Timestamp
}

// MomentOf takes store.Group's Late, for a group that has settled the time.
func MomentOf(at hlc.Timestamp, late func(hlc.Timestamp) iter.Seq2[*change.Change, error]) (Moment, error) {
	m := Moment{At: at}
	for c, err := range late(at) {
		if err != nil {
			return m, err
		}
		if m.Late == nil {
			m.Late = map[string]hlc.Timestamp{}
		}
		m.Late[strings.Clone(c.Key)] = c.Version
	}
	return m, nil
}

// For returns the time up to which the moment shows a key's versions and spans.
func (m Moment) For(key string) hlc.Timestamp { return max(m.At, m.Late[key]) }

// dropDecision takes out of a history, read up to a late change, a decision that came between the moment and that change.
// Decisions do not wait for locks, and nothing else can come there. See journal/bugs/conflict-list-shows-decision-early.md.
func (h *History) dropDecision(moment, late hlc.Timestamp) {
	if late == moment {
		return
	}
	i := h.upTo(moment)
	if i == len(h.spans) || h.spans[i].from == late {
		return
	}
	decided := h.spans[i].state &^ h.at(moment)
	if decided.has(undone) {
		decided |= returned
	}
	if h.spans = slices.Delete(h.spans, i, i+1); i < len(h.spans) {
		h.spans[i].state &^= decided
	}
}

// Through returns how far the trace must have been saved.
func (m Moment) Through() hlc.Timestamp {
	through := m.At
	for _, version := range m.Late {
		through = max(through, version)
	}
	return through
}
