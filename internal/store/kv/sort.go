package kv

import (
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	wordBytes = 8
	// stepsPerPace take about 100 µs.
	stepsPerPace = 8192
)

// sortItem carries one word of its key, so that comparing two reads no other memory.
type sortItem struct {
	word uint64
	ref  textRef
}

// sorter sorts by one word of the keys at a time, and then each run that shares it by the next.
type sorter struct {
	layer *Layer
	pace  func()
	steps int
}

// sortDeferred returns each deferred key's last row, in order.
func (l *Layer) sortDeferred(pace func()) []sortItem {
	items := make([]sortItem, 0, len(l.deferred)*refsPerChunk)
	for _, refs := range l.deferred {
		for _, ref := range refs {
			items = append(items, sortItem{ref: ref})
		}
	}
	s := sorter{layer: l, pace: pace}
	return s.appendSorted(items[:0], items, 0)
}

func (s *sorter) step() {
	if s.steps++; s.steps%stepsPerPace == 0 {
		s.pace()
	}
}

// appendSorted takes items whose keys share their first depth bytes. done may end where they begin.
func (s *sorter) appendSorted(done, items []sortItem, depth int) []sortItem {
	for i := range items {
		s.step()
		var word [wordBytes]byte
		copy(word[:], s.layer.key(items[i].ref)[depth:])
		items[i].word = binary.BigEndian.Uint64(word[:])
	}
	// Zeros pad a key that ends within the word, so its length counts too.
	length := func(item sortItem) int { return min(int(item.ref.keyBytes)-depth, wordBytes+1) }
	compare := func(a, b sortItem) int {
		if s.step(); a.word != b.word {
			return cmp.Compare(a.word, b.word)
		}
		return length(a) - length(b)
	}
	slices.SortFunc(items, compare)
	for len(items) > 0 {
		n := 1
		for n < len(items) && compare(items[0], items[n]) == 0 {
			n++
		}
		if n > 1 && length(items[0]) > wordBytes {
			done = s.appendSorted(done, items[:n], depth+wordBytes)
		} else {
			done = append(done, slices.MaxFunc(items[:n], inWritingOrder))
		}
		items = items[n:]
	}
	return done
}

func inWritingOrder(a, b sortItem) int {
	return cmp.Or(cmp.Compare(a.ref.chunk, b.ref.chunk), cmp.Compare(a.ref.offset, b.ref.offset))
}
