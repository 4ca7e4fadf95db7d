package store

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/hlc"
)

// PrefetchBatch is the most keys or versions that are worth prefetching at once. More could push
// each other out of the caches.
const PrefetchBatch = 256

// Prefetch gets ready to read some keys' newest values.
func (g *Group) Prefetch(keys []string) { g.PrefetchValues(g.Uncached(keys)) }

// PrefetchEdits is Prefetch for keys that are about to be written. That reads their links, even if
// their values are cached.
func (g *Group) PrefetchEdits(keys []string) {
	uncached, cached := g.sortHeads(keys, true)
	g.prefetchChains(uncached, true)
	g.prefetchChains(cached, false)
}

// Uncached returns the heads of those keys whose newest values are not cached.
func (g *Group) Uncached(keys []string) []hlc.Timestamp {
	uncached, _ := g.sortHeads(keys, false)
	return uncached
}

func (g *Group) sortHeads(keys []string, wantCached bool) (uncached, cached []hlc.Timestamp) {
	hashes := make([]keyHash, 0, PrefetchBatch)
	g.mu.RLock()
	for _, key := range keys {
		hashes = append(hashes, g.headSeeds.hash(key))
	}
	trusted := g.trusted
	g.mu.RUnlock()
	g.store.heads.preload(hashes)
	g.store.values.preload(hashes)

	for i, key := range keys {
		switch head, _ := g.head(key); {
		case head == 0:
		case !g.store.values.has(hashes[i], head, trusted):
			uncached = append(uncached, head)
		case wantCached:
			cached = append(cached, head)
		}
	}
	return uncached, cached
}

// PrefetchValues gets ready to read some versions' values. Each takes several reads of the disk, and
// each of those names the next. It takes a step for all the versions at once, so that they wait
// together. It reports no error, since the reads will.
func (g *Group) PrefetchValues(versions []hlc.Timestamp) {
	g.prefetchChains(slices.Clone(versions), true)
}

// prefetchChains brings each version's links into the cache, and the copy under them into the system's. It overwrites versions.
func (g *Group) prefetchChains(versions []hlc.Timestamp, withCopies bool) {
	r := g.borrowReader()
	defer r.giveBack()
	var copies []hlc.Timestamp
	for len(versions) > 0 {
		g.columns[dataColumn].Prefetch(versions)
		bases := versions[:0]
		for _, version := range versions {
			switch l, _ := r.link(version); l.form {
			case formDelta:
				bases = append(bases, l.base)
			case formDeltaOnCopy:
				copies = append(copies, l.base)
			case formCopy:
				copies = append(copies, version)
			case formAbsent, formInline:
			}
		}
		versions = bases
	}
	if withCopies && len(copies) > 0 {
		g.columns[copyColumn].Prefetch(copies)
		r.spare, _ = g.record(r.spare[:0], copyColumn, copies[len(copies)-1]) // the others were asked for first
	}
}
