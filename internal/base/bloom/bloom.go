// Package bloom is a Bloom filter of hashes that sets three bits in one word, so that a look-up misses the cache once.
package bloom

import "math/bits"

// Filter may have hashes that were never added, and never lacks one that was. The nil Filter is empty, and takes none.
type Filter []uint64

// perWord hashes make a filter wrong for about 1 other in 125.
const perWord = 4

// New returns an empty filter with room for at least n hashes, in 2 to 4 bytes each.
func New(n int) Filter { return make(Filter, 1<<bits.Len(uint(max(n-1, 0)/perWord))) }

// Full returns a filter that may have every hash.
func Full() Filter { return Filter{^uint64(0)} }

// Room returns how many hashes the filter is meant for. With more it is wrong more often.
func (f Filter) Room() int { return len(f) * perWord }

func bitsOf(hash uint64) uint64 { return 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) }

// word leaves out the lowest bits, which choose a key's shard and so vary little within a group.
func (f Filter) word(hash uint64) *uint64 { return &f[hash>>16&uint64(len(f)-1)] }

// Add adds a hash.
func (f Filter) Add(hash uint64) { *f.word(hash) |= bitsOf(hash) }

// MayHave reports false only if the hash was never added.
func (f Filter) MayHave(hash uint64) bool { return len(f) > 0 && bitsOf(hash)&^*f.word(hash) == 0 }
