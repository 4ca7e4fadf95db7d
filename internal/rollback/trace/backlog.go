package trace

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// backlog holds the spans that have not been saved. They are numbered from 1 and the numbers are
// never reused, so a slot's reference to a saved span simply falls out of range.
type backlog struct {
	saved uint64 // how many spans have left the backlog
	spans []unsaved
	text  []byte // each span's key, followed by its cause's
}

// unsaved is a span without pointers.
type unsaved struct {
	from               hlc.Timestamp
	other              hlc.Timestamp // the version restored, or the cause's
	older              uint64        // the number of the key's span before this one
	textAt             uint32
	keyLen, becauseLen uint16
	state              state
	jumps              bool
}

const unsavedBytes = 40

func (b *backlog) bytes() int { return len(b.spans)*unsavedBytes + len(b.text) }

// add returns the new span's number.
func (b *backlog) add(u unsaved, key, because []byte) uint64 {
	u.textAt, u.keyLen, u.becauseLen = uint32(len(b.text)), uint16(len(key)), uint16(len(because))
	b.text = append(append(withRoom(b.text, len(key)+len(because)), key...), because...)
	b.spans = append(withRoom(b.spans, 1), u)
	return b.saved + uint64(len(b.spans))
}

// withRoom doubles a slice that is full. Growing by a quarter, as append does, spent a quarter of the sweep on copying.
func withRoom[T any](s []T, n int) []T {
	if len(s)+n > cap(s) {
		return slices.Grow(s, cap(s)+n)
	}
	return s
}

// at finds the state at version among the numbered span and those of its key before it.
func (b *backlog) at(number uint64, version hlc.Timestamp) (state, bool) {
	for number > b.saved {
		u := &b.spans[number-b.saved-1]
		if u.from <= version {
			return u.state, true
		}
		number = u.older
	}
	return 0, false
}

func (b *backlog) key(u *unsaved) []byte { return b.text[u.textAt:][:u.keyLen] }

func (b *backlog) span(u *unsaved) span {
	s := span{from: u.from, state: u.state, jumps: u.jumps}
	if u.jumps {
		s.restores = u.other
	} else {
		s.because = change.Ref{Key: string(b.text[u.textAt+uint32(u.keyLen):][:u.becauseLen]), Version: u.other}
	}
	return s
}

// rows yields the backlog as rows, in key order, which is the cheapest for the store to take.
func (b *backlog) rows() iter.Seq[store.Row] {
	order := make([]uint32, len(b.spans))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(i, j uint32) int {
		return cmp.Or(bytes.Compare(b.key(&b.spans[i]), b.key(&b.spans[j])), cmp.Compare(i, j))
	})
	return func(yield func(store.Row) bool) {
		var run []span
		for n, i := range order {
			key := b.key(&b.spans[i])
			run = append(run, b.span(&b.spans[i]))
			if len(run) < maxRunSpans && n+1 < len(order) && bytes.Equal(key, b.key(&b.spans[order[n+1]])) {
				continue
			}
			if !yield(encodeRun(key, run)) {
				return
			}
			run = run[:0]
		}
	}
}

func (b *backlog) clear() { *b = backlog{saved: b.saved + uint64(len(b.spans))} }
