package kv

import (
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/radix"
)

// sortDeferred sorts all the rows that are not in the tree.
func (l *Layer) sortDeferred(pace func()) iter.Seq[textRef] {
	return l.sort(slices.Concat(l.deferred, l.scattered.refs, l.logged.refs), pace)
}

// sort returns each key's last row, in order.
func (l *Layer) sort(list refList, pace func()) iter.Seq[textRef] {
	count := 0
	for _, refs := range list {
		count += len(refs)
	}
	items := make([]radix.Item, 0, count)
	for chunk, refs := range list {
		for i := range refs {
			items = append(items, radix.Item{Place: uint32(chunk*refsPerChunk + i)})
		}
	}
	keyAt := func(place uint32) []byte {
		ref := list.at(place)
		return l.chunks[ref.chunk][ref.offset:][:ref.keyBytes]
	}
	radix.ByKeys(items, keyAt, pace)
	return func(yield func(textRef) bool) {
		for _, item := range items {
			if !item.Repeated && !yield(list.at(item.Place)) {
				return
			}
		}
	}
}
