// Package fuzztest gives a fuzz test a short run that is the same each time, which go test -fuzz cannot.
package fuzztest

import (
	"math/rand/v2"
	"slices"
)

// Mutants returns an input, and then count copies with a few bytes changed, dropped or repeated.
func Mutants(input []byte, count int) [][]byte {
	rng, all := rand.New(rand.NewPCG(1, uint64(len(input)))), [][]byte{input}
	for range count {
		m := slices.Clone(input)
		for edits := 1 + rng.IntN(3); edits > 0 && len(m) > 0; edits-- {
			from := rng.IntN(len(m))
			switch to := min(len(m), from+1+rng.IntN(20)); rng.IntN(4) {
			case 0:
				m = slices.Delete(m, from, to)
			case 1:
				m = slices.Concat(m[:to], m[from:])
			default:
				m[from] ^= 1 << rng.IntN(8)
			}
		}
		all = append(all, m)
	}
	return all
}
