package kv

import (
	"bytes"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/radix"
)

// sortDeferred sorts the deferred rows, and returns each key's last, in order.
func (l *Layer) sortDeferred(pace func()) iter.Seq[textRef] {
	items := make([]radix.Item, 0, len(l.deferred)*refsPerChunk)
	for _, refs := range l.deferred {
		for range refs {
			items = append(items, radix.Item{Place: uint32(len(items))})
		}
	}
	refAt := func(place uint32) textRef { return l.deferred[place/refsPerChunk][place%refsPerChunk] }
	keyAt := func(place uint32) []byte {
		ref := refAt(place)
		return l.chunks[ref.chunk][ref.offset:][:ref.keyBytes]
	}
	radix.ByKeys(items, keyAt, pace)
	return func(yield func(textRef) bool) {
		for i, item := range items {
			replaced := i+1 < len(items) && bytes.Equal(keyAt(item.Place), keyAt(items[i+1].Place))
			if !replaced && !yield(refAt(item.Place)) {
				return
			}
		}
	}
}
