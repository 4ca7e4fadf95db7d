// Package radix sorts many items for background work. Its sorts are stable, and call a pace function
// after every few tens of microseconds.
package radix

import (
	"bytes"
	"cmp"
	"encoding/binary"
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
	countingFrom = 48
	itemsPerPace = 2048
	// keyDigits bytes of a key go in an item. The last digit is how many there were, or one more if the key goes on.
	keyDigits = 7
)

func (i Item) goesOn() bool { return byte(i.Digits) > keyDigits }

// ByDigits sorts items by their Digits.
func ByDigits(items []Item, pace func()) {
	if len(items) < countingFrom {
		slices.SortStableFunc(items, Compare)
		return
	}
	byDigits(items, make([]Item, len(items)), pace)
}

// ByKeys sorts items by the keys at their places, and overwrites their Digits.
func ByKeys(items []Item, keyAt func(place uint32) []byte, pace func()) {
	byKeys(items, make([]Item, len(items)), 0, keyAt, pace)
}

// byKeys takes items whose keys agree up to depth. spare is as long as items.
func byKeys(items, spare []Item, depth int, keyAt func(uint32) []byte, pace func()) {
	for i := range items {
		if i%itemsPerPace == 0 {
			pace()
		}
		rest := keyAt(items[i].Place)[depth:]
		var digits [keyDigits + 1]byte
		copy(digits[:], rest)
		digits[keyDigits] = byte(min(len(rest), keyDigits+1))
		items[i].Digits, items[i].Repeated = binary.BigEndian.Uint64(digits[:]), false
	}
	if len(items) < countingFrom {
		slices.SortStableFunc(items, func(a, b Item) int {
			if a.Digits != b.Digits || !a.goesOn() {
				return cmp.Compare(a.Digits, b.Digits)
			}
			return bytes.Compare(keyAt(a.Place)[depth:], keyAt(b.Place)[depth:])
		})
		for i := 1; i < len(items); i++ {
			a, b := &items[i-1], &items[i]
			a.Repeated = a.Digits == b.Digits && (!a.goesOn() || bytes.Equal(keyAt(a.Place)[depth:], keyAt(b.Place)[depth:]))
		}
		return
	}
	byDigits(items, spare, pace)
	for len(items) > 0 {
		n := 1
		for n < len(items) && items[n].Digits == items[0].Digits {
			n++
		}
		if n > 1 && items[0].goesOn() {
			byKeys(items[:n], spare[:n], depth+keyDigits, keyAt, pace)
		} else {
			for i := range n - 1 {
				items[i].Repeated = true
			}
		}
		items = items[n:]
	}
}

func byDigits(items, spare []Item, pace func()) {
	var differ uint64
	for _, item := range items {
		differ |= item.Digits ^ items[0].Digits
	}
	from, to := items, spare
	for shift := 0; shift < 64; shift += 8 {
		if byte(differ>>shift) != 0 {
			byDigit(from, to, shift, pace)
			from, to = to, from
		}
	}
	if &from[0] != &items[0] {
		copy(items, from)
	}
}

func byDigit(from, to []Item, shift int, pace func()) {
	var next [256]int
	for some := range slices.Chunk(from, itemsPerPace) {
		pace()
		for _, item := range some {
			next[byte(item.Digits>>shift)]++
		}
	}
	start := 0
	for digit, count := range next {
		next[digit], start = start, start+count
	}
	for some := range slices.Chunk(from, itemsPerPace) {
		pace()
		for _, item := range some {
			digit := byte(item.Digits >> shift)
			to[next[digit]] = item
			next[digit]++
		}
	}
}

// Compare orders items by their Digits.
func Compare(a, b Item) int { return cmp.Compare(a.Digits, b.Digits) }
