package radix

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func samePlace(a, b Item) bool { return a.Place == b.Place }

func TestSortsAreStableAndAgreeWithComparisons(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		items, keys := make([]Item, rng.IntN(1<<rng.IntN(13))), [][]byte{}
		for i := range items {
			items[i] = Item{Digits: rng.Uint64() >> rng.IntN(64) << (seed % 40), Place: uint32(i)}
			key := bytes.Repeat([]byte{0, 0xff, 0}, rng.IntN(7))
			for range rng.IntN(5) {
				key = append(key, []byte{0, 1, 8, 0xff}[rng.IntN(4)])
			}
			keys = append(keys, key)
		}
		got, want := slices.Clone(items), slices.Clone(items)
		ByDigits(got, func() {})
		slices.SortStableFunc(want, func(a, b Item) int { return cmp.Compare(a.Digits, b.Digits) })
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: the order by digits is wrong", seed)
		}
		got, want = slices.Clone(items), slices.Clone(items)
		ByKeys(got, func(place uint32) []byte { return keys[place] }, func() {})
		slices.SortStableFunc(want, func(a, b Item) int { return bytes.Compare(keys[a.Place], keys[b.Place]) })
		if !slices.EqualFunc(got, want, samePlace) {
			t.Fatalf("seed %d: the order by keys is wrong", seed)
		}
	}
}
