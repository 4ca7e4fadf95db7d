package trace

import (
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// Touches returns the key whose entry in the conflict list a saved row may change, or "". Only a
// revert takes a key off the list, so any other such row has a span that is on it. A row of a pack
// may change many, and names none.
func Touches(row store.Row) (key string, many bool) {
	if !strings.HasPrefix(row.Key, spanRows) {
		return "", row.Key != checkpointRow
	}
	escaped, first, err := splitName([]byte(row.Key))
	h := History{Key: recordKey(escaped)}
	if err == nil && h.addRun(first, row.Value, hlc.Max) == nil && (h.spans[0].jumps || h.firstListed() >= 0) {
		return h.Key, false
	}
	return "", false
}

func (h *History) firstListed() int {
	return slices.IndexFunc(h.spans, func(s span) bool { return s.state.listed() })
}

// CopyAfter returns the rows that bring a copy of the conflict list, which Histories can read, from
// one moment up to the end of h. A copy has all the spans of each key that has ever been listed.
func (h *History) CopyAfter(copied hlc.Timestamp) (rows []store.Row) {
	first := h.firstListed()
	if first < 0 {
		return nil
	}
	spans := h.spans
	if spans[first].from <= copied {
		spans = spans[h.upTo(copied):]
	}
	for run := range slices.Chunk(spans, maxRunSpans) {
		rows = append(rows, encodeRun([]byte(h.Key), run))
	}
	return rows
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
