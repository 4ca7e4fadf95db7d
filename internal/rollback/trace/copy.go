package trace

import (
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// Touches returns the key whose spans a saved row holds, or "". A row of a pack has many, and names none.
func Touches(row store.Row) (key string, many bool) {
	if !strings.HasPrefix(row.Key, spanRows) {
		return "", row.Key != checkpointRow
	}
	escaped, _, err := splitName([]byte(row.Key))
	return recordKey(escaped), err != nil
}

// CopyAfter returns the rows that bring a copy of the conflict list, which Histories can read, from
// one moment up to the end of h. A copy has all the spans of each key that has ever been listed.
func (h *History) CopyAfter(copied hlc.Timestamp) (rows []store.Row) {
	first := slices.IndexFunc(h.spans, func(s span) bool { return s.state.listed() })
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

// PackCopies returns what to save in a copy of the conflict list for some rows from CopyAfter, which
// are in order. All the calls for one span of history add to one pack, so any two of them must have
// the same rows or ones that do not overlap. A pack that is never finished holds nothing untrue.
func PackCopies(into Rows, span store.Range, rows []store.Row) ([]store.Row, error) {
	pack := packName(span.After, span.UpTo)
	if packs, err := listPacks(into); err != nil || len(packs) >= maxPacks && !slices.Contains(packs, pack) {
		return rows, err
	}
	return slices.AppendSeq([]store.Row{directoryRow(pack)}, packed(pack, func(yield func(name, value []byte) bool) {
		for _, row := range rows {
			if !yield([]byte(row.Key), row.Value) {
				return
			}
		}
	})), nil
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
