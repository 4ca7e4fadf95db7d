package trace

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Rows is the durable, ordered space that one part, or one driver, has to itself.
type Rows interface {
	// Scan yields the rows that have the prefix and are at or above from, in order.
	Scan(prefix, from string) iter.Seq2[store.Row, error]
	// Save returns once all the rows are durable and visible to Scan. If it fails, any of them may be.
	Save(ctx context.Context, rows []store.Row) error
	// Raise saves one row, unless it is there with a value that sorts no lower.
	Raise(ctx context.Context, row store.Row) error
	// LacksRoom reports whether a save has failed for want of disk space.
	LacksRoom(err error) bool
}

// A span row holds a run of consecutive spans of one key, and is named by the key, the first
// span's version and the run's length. Spans depend on history alone, so a name always has the
// same content. That is why saving needs no atomicity and no fence: whatever an interrupted or
// deposed leader leaves behind is true, and readers only have to skip the overlap between runs.
const (
	checkpointRow = "c"
	cutRow        = "k" // a plan's checkpoint at the cut
	spanRows      = "s"
	maxRunSpans   = 64
	runSuffixLen  = 1 + 8 + 1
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
	key := make([]byte, len(escaped))
	for i, b := range escaped {
		key[i] = b - 1
	}
	return unsafe.String(unsafe.SliceData(key), len(key))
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
		case s.shape != plainSpan:
			value = binary.AppendUvarint(append(value, byte(s.shape)), uint64(s.from-s.other))
		case s.other != 0:
			because := s.because
			if bytes.Equal(because, s.key) {
				because = nil
			}
			value = codec.AppendBytes(binary.AppendUvarint(append(value, byte(becauseSpan)), uint64(s.from-s.other)), because)
		default:
			value = append(value, byte(plainSpan))
		}
		last = s.from
	}
	return name, value
}

// runEncoder turns histories back into rows. The zero value is ready for use.
type runEncoder struct {
	name, value, text []byte
	run               []unsaved
}

// each yields a key's rows, each as a name and a value that last until the next, and reports whether to go on.
func (e *runEncoder) each(h *History, yield func(name, value []byte) bool) bool {
	for spans := range slices.Chunk(h.spans, maxRunSpans) {
		e.text, e.run = append(e.text[:0], h.Key...), e.run[:0]
		for _, s := range spans {
			at := len(e.text)
			e.text = append(e.text, s.because.Key...)
			e.run = append(e.run, unsaved{
				from: s.from, other: max(s.source, s.because.Version), state: s.state, shape: s.shape, key: e.text[:len(h.Key)], because: e.text[at:],
			})
		}
		if e.name, e.value = appendRun(e.name[:0], e.value[:0], e.run); !yield(e.name, e.value) {
			return false
		}
	}
	return true
}

// addRun appends those of a row's spans that are new and at or below asOf. A cause on the key itself is left with no key.
func (h *History) addRun(first hlc.Timestamp, value []byte, asOf hlc.Timestamp) error {
	r := codec.NewReader(value)
	for from := first; r.More(); {
		from += hlc.Timestamp(r.Uvarint())
		s := span{from: from, state: state(r.Uvarint())}
		switch stored := shape(r.Byte()); stored {
		case plainSpan:
		case jumpSpan, drawSpan:
			s.shape, s.source = stored, from-hlc.Timestamp(r.Uvarint())
		case becauseSpan:
			s.because.Version = from - hlc.Timestamp(r.Uvarint())
			s.because.Key = string(r.Bytes())
		default:
			r.Fail()
		}
		if s.source >= from {
			r.Fail()
		}
		if !r.Failed() && from <= asOf && (len(h.spans) == 0 || from > h.spans[len(h.spans)-1].from) {
			h.spans = append(h.spans, s)
		}
	}
	return malformed(&r)
}

// Histories yields, in key order, each key with the prefix and at or above from that has a span at
// a moment. The trace must have been saved up to its Through. The History is reused between steps.
func Histories(rows Rows, prefix, from string, asOf Moment) iter.Seq2[*History, error] {
	return historiesWith(rows, prefix, from, asOf, false)
}

// Listed is Histories for the keys in the conflict list. It also yields one in every keysPerLook of the others,
// so that its caller can rest or stop.
func Listed(rows Rows, prefix, from string, asOf Moment) iter.Seq2[*History, error] {
	return historiesWith(rows, prefix, from, asOf, true)
}

// keysPerLook take a few microseconds to pass over.
const keysPerLook = 32

func historiesWith(rows Rows, prefix, from string, asOf Moment, onlyListed bool) iter.Seq2[*History, error] {
	return func(yield func(*History, error) bool) {
		packs, err := listPacks(rows)
		if err != nil {
			yield(nil, err)
			return
		}
		histories(rows, packs, appendRowKey(nil, prefix), appendRowKey(nil, max(prefix, from)), asOf, onlyListed)(yield)
	}
}

// HistoryOf returns one key's spans, on the same terms as Histories.
func HistoryOf(rows Rows, key string, asOf Moment) (*History, error) {
	packs, err := PacksOf(rows)
	if err != nil {
		return nil, err
	}
	h, err := packs.HistoryOf(rows, key, asOf.For(key))
	if err == nil {
		h.dropDecision(asOf.At, asOf.For(key))
	}
	return h, err
}

// Packs serve many look-ups, as of any moment that had been saved when they were listed.
type Packs []string

// PacksOf lists them.
func PacksOf(rows Rows) (Packs, error) { return listPacks(rows) }

// HistoryOf returns one key's spans.
func (p Packs) HistoryOf(rows Rows, key string, asOf hlc.Timestamp) (*History, error) {
	return historyOf(rows, p, key, asOf)
}

func historyOf(rows Rows, packs []string, key string, asOf hlc.Timestamp) (*History, error) {
	prefix := append(appendRowKey(nil, key), 0)
	for h, err := range histories(rows, packs, prefix, prefix, Moment{At: asOf}, false) {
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

func histories(rows Rows, packs []string, prefix, from []byte, asOf Moment, onlyListed bool) iter.Seq2[*History, error] {
	return func(yield func(*History, error) bool) {
		var h History
		var current []byte
		var malformed error
		wanted, passed, upTo := true, 0, asOf.At
		flush := func() bool {
			h.dropDecision(asOf.At, upTo)
			if passed++; len(h.spans) == 0 || onlyListed && !h.spans[len(h.spans)-1].state.listed() && passed%keysPerLook != 0 {
				return true
			}
			h.Key = recordKey(current)
			for i := range h.spans {
				if because := &h.spans[i].because; because.Version != 0 && because.Key == "" {
					because.Key = h.Key
				}
			}
			return yield(&h, nil)
		}
		err := scanSpans(rows, packs, prefix, from, func(name, value []byte) bool {
			escaped, first, err := splitName(name)
			if err == nil && !bytes.Equal(escaped, current) {
				if wanted = flush(); !wanted {
					return false
				}
				current, h.spans = append(current[:0], escaped...), h.spans[:0]
				if len(asOf.Late) > 0 {
					upTo = asOf.For(recordKey(current))
				}
			}
			if malformed = err; err == nil {
				malformed = h.addRun(first, value, upTo)
			}
			return malformed == nil
		})
		if err = cmp.Or(err, malformed); err != nil {
			yield(nil, err)
		} else if wanted {
			flush()
		}
	}
}

// historiesOf visits the spans of n ascending keys, which may have none, in one pass over all the rows.
func historiesOf(rows Rows, packs []string, n int, keyAt func(i int) []byte, asOf hlc.Timestamp, pace func(), visit func(i int, spans []span)) error {
	if n == 0 {
		return nil
	}
	var h History
	var malformed error
	i, visits, wanted := 0, 0, append(appendRowKey(nil, keyAt(0)), 0)
	next := func() {
		visit(i, h.spans)
		if i, h.spans = i+1, h.spans[:0]; i < n {
			wanted = append(appendRowKey(wanted[:0], keyAt(i)), 0)
		}
	}
	err := scanSpans(rows, packs, []byte(spanRows), bytes.Clone(wanted), func(name, value []byte) bool {
		if visits++; visits%visitsPerPace == 0 {
			pace()
		}
		for ; i < n && bytes.Compare(name, wanted) >= 0; next() {
			if bytes.HasPrefix(name, wanted) {
				var first hlc.Timestamp
				if _, first, malformed = splitName(name); malformed == nil {
					malformed = h.addRun(first, value, asOf)
				}
				break
			}
		}
		return i < n && malformed == nil
	})
	for err = cmp.Or(err, malformed); err == nil && i < n; {
		next()
	}
	return err
}
