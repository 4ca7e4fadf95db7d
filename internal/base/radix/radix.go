// Package radix sorts many items for background work. Its sorts are stable, and call a pace function
// after every few tens of microseconds.
package radix

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Item stands for one of the caller's things. It carries a part of the key, so that sorting seldom leaves
// the slice: comparing the keys themselves would miss the cache twice for each comparison.
type Item struct {
	Digits uint64
	// Place is for the caller to find the thing by.
	Place uint32
	// Repeated is set by ByKeys if the next item has the same key.
	Repeated bool
}

const (
	// countingFrom is the fewest items that repay a radix sort's counting.
	countingFrom = 32
	itemsPerPace = 2048
	// keyDigits bytes of a key go in an item. The last digit is how many there were, or one more if the key goes on.
	keyDigits = 7
)

func (i Item) goesOn() bool { return byte(i.Digits) > keyDigits }

// ByDigits sorts items by their Digits.
func ByDigits(items []Item, pace func()) { newSorter(items, pace).byDigits(items) }

// ByKeys sorts items by the keys at their places, and overwrites their Digits.
func ByKeys(items []Item, keyAt func(place uint32) []byte, pace func()) {
	newSorter(items, pace).byKeys(items, 0, keyAt)
}

// A sorter divides the items by their highest digit that differs. So after a pass or two, each part fits the processor's cache.
type sorter struct {
	spare []Item
	pace  func()
	// unpaced counts the visits to items since pace was called.
	unpaced int
}

func newSorter(items []Item, pace func()) *sorter {
	s := &sorter{pace: pace}
	if len(items) >= countingFrom {
		s.spare = make([]Item, len(items))
	}
	return s
}

func (s *sorter) visit(items []Item) []Item {
	if s.unpaced += len(items); s.unpaced >= itemsPerPace {
		s.unpaced = 0
		s.pace()
	}
	return items
}

// byKeys takes items whose keys agree up to depth.
func (s *sorter) byKeys(items []Item, depth int, keyAt func(uint32) []byte) {
	for some := range slices.Chunk(items, itemsPerPace) {
		for i, item := range s.visit(some) {
			some[i] = Item{Digits: digitsOf(keyAt(item.Place), depth), Place: item.Place}
		}
	}
	for s.byDigits(items); len(items) > 0; {
		n := 1
		for n < len(items) && items[n].Digits == items[0].Digits {
			n++
		}
		if n > 1 && items[0].goesOn() {
			s.byKeys(items[:n], depth+keyDigits, keyAt)
		} else {
			for i := range n - 1 {
				items[i].Repeated = true
			}
		}
		items = items[n:]
	}
}

func digitsOf(key []byte, depth int) (digits uint64) {
	left := len(key) - depth
	switch {
	case left > keyDigits:
		return binary.BigEndian.Uint64(key[depth:])&^0xff | (keyDigits + 1)
	case len(key) > keyDigits:
		digits = binary.BigEndian.Uint64(key[len(key)-8:])
	default:
		for _, digit := range key {
			digits = digits<<8 | uint64(digit)
		}
	}
	return digits<<(64-8*left) | uint64(left)
}

func (s *sorter) byDigits(items []Item) {
	if len(items) < countingFrom {
		byInsertion(s.visit(items))
		return
	}
	var differ uint64
	for _, item := range items {
		differ |= item.Digits ^ items[0].Digits
	}
	if differ == 0 {
		return
	}
	shift := uint(max(bits.Len64(differ)-8, 0)) & 63
	var ends [256]int32
	for some := range slices.Chunk(items, itemsPerPace) {
		for _, item := range s.visit(some) {
			ends[byte(item.Digits>>shift)]++
		}
	}
	var start int32
	for digit := range ends {
		ends[digit], start = start, start+ends[digit]
	}
	for some := range slices.Chunk(items, itemsPerPace) {
		for _, item := range s.visit(some) {
			end := &ends[byte(item.Digits>>shift)]
			s.spare[*end] = item
			*end++
		}
	}
	copy(items, s.spare)
	start = 0
	for _, end := range &ends {
		if end-start > 1 {
			s.byDigits(items[start:end])
		}
		start = end
	}
}

func byInsertion(items []Item) {
	for i, item := range items {
		for ; i > 0 && items[i-1].Digits > item.Digits; i-- {
			items[i] = items[i-1]
		}
		items[i] = item
	}
}

// Compare orders items by their Digits.
func Compare(a, b Item) int { return cmp.Compare(a.Digits, b.Digits) }
