package trace

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/radix"
)

// backlog holds the spans that have not been saved, packed into pages that never move. A span's
// number is its offset plus one.
type backlog struct {
	pages [][]byte
	spans int
}

const pageBytes = 256 << 10

// unsaved is a span in the backlog, or on its way to a row.
type unsaved struct {
	from         hlc.Timestamp
	other        hlc.Timestamp // the span's source, or the cause's version
	older        uint32        // the number of a span of the key before this one, or zero
	state        state
	shape        shape
	key, because []byte
}

// In a page, a span is its fields in the order above, with the lengths of the last two before them.
const (
	keyLenAt     = 8 + 8 + 4 + 2 + 1
	unsavedBytes = keyLenAt + 2 + 2
)

func (b *backlog) bytes() int {
	if len(b.pages) == 0 {
		return 0
	}
	return (len(b.pages)-1)*pageBytes + len(b.pages[len(b.pages)-1])
}

// add returns the new span's number.
func (b *backlog) add(u *unsaved) uint32 {
	if n := len(b.pages); n == 0 {
		b.pages = append(b.pages, nil) // most backlogs stay small
	} else if len(b.pages[n-1])+unsavedBytes+len(u.key)+len(u.because) > pageBytes {
		b.pages = append(b.pages, make([]byte, 0, pageBytes))
	}
	number, le := uint32(b.bytes()+1), binary.LittleEndian
	page := le.AppendUint32(le.AppendUint64(le.AppendUint64(b.pages[len(b.pages)-1], uint64(u.from)), uint64(u.other)), u.older)
	page = append(le.AppendUint16(page, uint16(u.state)), byte(u.shape))
	page = le.AppendUint16(le.AppendUint16(page, uint16(len(u.key))), uint16(len(u.because)))
	b.pages[len(b.pages)-1] = append(append(page, u.key...), u.because...)
	b.spans++
	return number
}

func (b *backlog) record(offset uint32) []byte { return b.pages[offset/pageBytes][offset%pageBytes:] }

func (b *backlog) key(offset uint32) []byte {
	record := b.record(offset)
	return record[unsavedBytes:][:binary.LittleEndian.Uint16(record[keyLenAt:])]
}

func (b *backlog) read(u *unsaved, offset uint32) {
	record, le := b.record(offset), binary.LittleEndian
	u.from, u.other, u.older = hlc.Timestamp(le.Uint64(record)), hlc.Timestamp(le.Uint64(record[8:])), le.Uint32(record[16:])
	u.state, u.shape, u.key = state(le.Uint16(record[20:])), shape(record[22]), b.key(offset)
	u.because = record[unsavedBytes+len(u.key):][:le.Uint16(record[keyLenAt+2:])]
}

// at finds the state at version among the numbered span and those of its key before it.
func (b *backlog) at(number uint32, version hlc.Timestamp) (state, bool) {
	for u := (unsaved{older: number}); u.older != 0; {
		if b.read(&u, u.older-1); u.from <= version {
			return u.state, true
		}
	}
	return 0, false
}

// all yields the spans in the order in which they were added, each with its offset. The span is reused.
func (b *backlog) all(pace func()) iter.Seq2[uint32, *unsaved] {
	return func(yield func(uint32, *unsaved) bool) {
		var u unsaved
		for i, page := range b.pages {
			pace()
			for at := 0; at < len(page); at += unsavedBytes + len(u.key) + len(u.because) {
				offset := uint32(i*pageBytes + at)
				b.read(&u, offset)
				if !yield(offset, &u) {
					return
				}
			}
		}
	}
}

// rows yields the backlog's rows in order, each as a name and a value that last until the next.
func (b *backlog) rows(pace func()) iter.Seq2[[]byte, []byte] {
	order := make([]radix.Item, 0, b.spans)
	for offset := range b.all(pace) {
		order = append(order, radix.Item{Place: offset})
	}
	radix.ByKeys(order, b.key, pace)
	return func(yield func(name, value []byte) bool) {
		var name, value []byte
		ahead := make([]unsaved, 4*maxRunSpans)
		for len(order) > 0 {
			// Reading many spans in one loop lets their cache misses overlap.
			spans := ahead[:min(len(ahead), len(order))]
			for i := range spans {
				b.read(&spans[i], order[i].Place)
			}
			for atEnd := len(spans) == len(order); len(spans) > maxRunSpans || atEnd && len(spans) > 0; {
				n := 1
				for n < min(maxRunSpans, len(spans)) && bytes.Equal(spans[n].key, spans[0].key) {
					n++
				}
				if name, value = appendRun(name[:0], value[:0], spans[:n]); !yield(name, value) {
					return
				}
				spans, order = spans[n:], order[n:]
			}
		}
	}
}

func (b *backlog) clear() { *b = backlog{} }
