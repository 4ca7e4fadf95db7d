package trace

import (
	"bytes"
	"slices"
)

// sortItem stands for a span. It carries eight bytes of the key, so that sorting seldom leaves the
// slice: comparing the keys themselves would miss the cache twice for each comparison.
type sortItem struct {
	digits uint64
	offset uint32
}

// radixFrom is the fewest items that repay a radix sort's counting.
const radixFrom = 48

// itemsPerPace is some tens of microseconds of any pass.
const itemsPerPace = 2048

type sorter struct {
	keyOf func(offset uint32) []byte
	pace  func()
}

// sort is a stable sort of items whose keys agree up to depth. spare is as long as items.
func (s sorter) sort(items, spare []sortItem, depth int) {
	keyOf := s.keyOf
	var differ uint64
	for i := range items {
		if i%itemsPerPace == 0 {
			s.pace()
		}
		items[i].digits = digitsOf(keyOf(items[i].offset)[depth:])
		differ |= items[i].digits ^ items[0].digits
	}
	if len(items) < radixFrom {
		slices.SortStableFunc(items, func(a, b sortItem) int { return bytes.Compare(keyOf(a.offset)[depth:], keyOf(b.offset)[depth:]) })
		return
	}
	for shift := 0; shift < 64; shift += 8 {
		if byte(differ>>shift) != 0 {
			s.sortByDigit(items, spare, shift)
		}
	}
	for len(items) > 0 {
		n := 1
		for n < len(items) && items[n].digits == items[0].digits {
			n++
		}
		if ended := byte(items[0].digits) == 0; n > 1 && !ended {
			s.sort(items[:n], spare[:n], depth+8)
		}
		items = items[n:]
	}
}

// digitsOf returns a key's first eight bytes as they are in a row's name, where zero is the end.
func digitsOf(key []byte) (digits uint64) {
	for i, b := range key[:min(len(key), 8)] {
		digits |= uint64(b+1) << (56 - 8*i)
	}
	return digits
}

func (s sorter) sortByDigit(items, spare []sortItem, shift int) {
	var next [256]int
	for some := range slices.Chunk(items, itemsPerPace) {
		s.pace()
		for _, item := range some {
			next[byte(item.digits>>shift)]++
		}
	}
	start := 0
	for digit, count := range next {
		next[digit], start = start, start+count
	}
	for some := range slices.Chunk(items, itemsPerPace) {
		s.pace()
		for _, item := range some {
			digit := byte(item.digits >> shift)
			spare[next[digit]] = item
			next[digit]++
		}
	}
	copy(items, spare)
}
