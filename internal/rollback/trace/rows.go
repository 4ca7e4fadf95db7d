package trace

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"strings"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Rows is the durable, ordered space that one trace has to itself.
type Rows interface {
	// Scan yields the rows that have the prefix and are at or above from, in order.
	Scan(prefix, from string) iter.Seq2[store.Row, error]
	// Save returns once all the rows are durable and visible to Scan. If it fails, any of them may be.
	Save(ctx context.Context, rows []store.Row) error
}

// A span row holds a run of consecutive spans of one key, and is named by the key, the first
// span's version and the run's length. Spans depend on history alone, so a name always has the
// same content. That is why saving needs no atomicity and no fence: whatever an interrupted or
// deposed sweep leaves behind is true, and readers only have to skip the overlap between runs.
const (
	checkpointRow = "c"
	spanRows      = "s"
	maxRunSpans   = 64
	runSuffixLen  = 1 + 8 + 1
)

// The shapes of a stored span.
const (
	plainSpan byte = iota
	jumpSpan
	becauseSpan
)

// appendRowKey adds one to each byte of key. UTF-8 has no 0xff, so that frees zero to end the key,
// and rows sort as their keys do.
func appendRowKey[T string | []byte](buf []byte, key T) []byte {
	buf = append(buf, spanRows...)
	for i := range len(key) {
		buf = append(buf, key[i]+1)
	}
	return buf
}

func recordKey(escaped []byte) string {
	var key strings.Builder
	key.Grow(len(escaped))
	for _, b := range escaped {
		key.WriteByte(b - 1)
	}
	return key.String()
}

// appendRun appends the name and the value of the row for a run of one key's spans.
func appendRun(name, value []byte, run []unsaved) (_, _ []byte) {
	name = append(appendRowKey(name, run[0].key), 0)
	name = append(binary.BigEndian.AppendUint64(name, uint64(run[0].from)), byte(len(run)))
	last := run[0].from
	for i := range run {
		s := &run[i]
		value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(s.from-last)), uint64(s.state))
		switch {
		case s.jumps:
			value = binary.AppendUvarint(append(value, jumpSpan), uint64(s.from-s.other))
		case s.other != 0:
			because := s.because
			if bytes.Equal(because, s.key) {
				because = nil
			}
			value = codec.AppendBytes(binary.AppendUvarint(append(value, becauseSpan), uint64(s.from-s.other)), because)
		default:
			value = append(value, plainSpan)
		}
		last = s.from
	}
	return name, value
}

func encodeRun(key []byte, spans []span) store.Row {
	run := make([]unsaved, len(spans))
	for i, s := range spans {
		run[i] = unsaved{from: s.from, other: max(s.restores, s.because.Version), state: s.state, jumps: s.jumps, key: key, because: []byte(s.because.Key)}
	}
	name, value := appendRun(nil, nil, run)
	return store.Row{Key: string(name), Value: value}
}

// addRun appends those of a row's spans that are new and at or below asOf.
func (h *History) addRun(first hlc.Timestamp, value []byte, asOf hlc.Timestamp) error {
	r := codec.NewReader(value)
	for from := first; r.More(); {
		from += hlc.Timestamp(r.Uvarint())
		s := span{from: from, state: state(r.Uvarint())}
		switch r.Byte() {
		case plainSpan:
		case jumpSpan:
			s.jumps, s.restores = true, from-hlc.Timestamp(r.Uvarint())
		case becauseSpan:
			s.because = change.Ref{Key: h.Key, Version: from - hlc.Timestamp(r.Uvarint())}
			if other := r.Bytes(); len(other) > 0 {
				s.because.Key = string(other)
			}
		default:
			r.Fail()
		}
		if s.restores >= from {
			r.Fail()
		}
		if !r.Failed() && from <= asOf && (len(h.spans) == 0 || from > h.spans[len(h.spans)-1].from) {
			h.spans = append(h.spans, s)
		}
	}
	return malformed(&r)
}

// Histories yields, in key order, each key with the prefix and at or above from that has a span at
// or below asOf. The trace must have been saved through asOf. The History is reused between steps.
func Histories(rows Rows, prefix, from string, asOf hlc.Timestamp) iter.Seq2[*History, error] {
	return func(yield func(*History, error) bool) {
		packs, err := listPacks(rows)
		if err != nil {
			yield(nil, err)
			return
		}
		histories(rows, packs, appendRowKey(nil, prefix), appendRowKey(nil, max(prefix, from)), asOf)(yield)
	}
}

// HistoryOf returns one key's spans, on the same terms as Histories.
func HistoryOf(rows Rows, key string, asOf hlc.Timestamp) (*History, error) {
	packs, err := listPacks(rows)
	if err != nil {
		return nil, err
	}
	return historyOf(rows, packs, key, asOf)
}

func historyOf(rows Rows, packs []string, key string, asOf hlc.Timestamp) (*History, error) {
	prefix := append(appendRowKey(nil, key), 0)
	for h, err := range histories(rows, packs, prefix, prefix, asOf) {
		return h, err
	}
	return &History{Key: key}, nil
}

// splitName takes a span row's name apart.
func splitName(name []byte) (escapedKey []byte, first hlc.Timestamp, err error) {
	end := len(name) - runSuffixLen
	if end < len(spanRows) {
		return nil, 0, errMalformed
	}
	return name[len(spanRows):end], hlc.Timestamp(binary.BigEndian.Uint64(name[end+1:])), nil
}

func histories(rows Rows, packs []string, prefix, from []byte, asOf hlc.Timestamp) iter.Seq2[*History, error] {
	return func(yield func(*History, error) bool) {
		var h History
		var current []byte
		var malformed error
		wanted := true
		err := scanSpans(rows, packs, prefix, from, func(name, value []byte) bool {
			escaped, first, err := splitName(name)
			if err == nil && !bytes.Equal(escaped, current) {
				if wanted = len(h.spans) == 0 || yield(&h, nil); !wanted {
					return false
				}
				current, h.Key, h.spans = append(current[:0], escaped...), recordKey(escaped), h.spans[:0]
			}
			if malformed = err; err == nil {
				malformed = h.addRun(first, value, asOf)
			}
			return malformed == nil
		})
		if err = cmp.Or(err, malformed); err != nil {
			yield(nil, err)
		} else if wanted && len(h.spans) > 0 {
			yield(&h, nil)
		}
	}
}

// Progress is how far a trace has come.
type Progress struct {
	// Through is the watermark: every event at or below it is accounted for, and no other.
	Through hlc.Timestamp
	// LastFlag is the newest tainted change that is not a target.
	LastFlag hlc.Timestamp
	Counts
}

// Checkpoint returns the saved progress, which is zero if the trace has never been saved.
func Checkpoint(rows Rows) (p Progress, err error) {
	for row, err := range rows.Scan(checkpointRow, checkpointRow) {
		if err == nil {
			_, err = binary.Decode(row.Value, binary.BigEndian, &p)
		}
		return p, err
	}
	return p, nil
}

func saveCheckpoint(ctx context.Context, rows Rows, p Progress) error {
	value, err := binary.Append(nil, binary.BigEndian, p)
	if err != nil {
		return err
	}
	return rows.Save(ctx, []store.Row{{Key: checkpointRow, Value: value}})
}
