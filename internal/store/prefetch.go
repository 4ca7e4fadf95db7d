package store

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/hlc"
)

// PrefetchBatch is the most keys or versions that are worth prefetching at once. More could push
// each other out of the caches.
const PrefetchBatch = 256

// Prefetch gets ready to read some keys' newest values. A value that is not cached takes several
// reads of the disk, each of which names the next. Prefetch takes each step for all the keys at
// once, so that they wait together. It reports no error, since the reads will.
func (g *Group) Prefetch(keys []string) { g.prefetch(keys, false) }

// PrefetchEdits is Prefetch for keys that are about to be written. That reads their links, even if
// their values are cached.
func (g *Group) PrefetchEdits(keys []string) { g.prefetch(keys, true) }

func (g *Group) prefetch(keys []string, allLinks bool) {
	hashes := make([]keyHash, 0, PrefetchBatch)
	g.mu.RLock()
	for _, key := range keys {
		hashes = append(hashes, g.headSeeds.hash(key))
	}
	trusted := g.trusted
	g.mu.RUnlock()
	g.store.heads.preload(hashes)
	g.store.values.preload(hashes)

	var values, links []hlc.Timestamp
	for i, key := range keys {
		switch head, _ := g.head(key); {
		case head == 0:
		case !g.store.values.has(hashes[i], head, trusted):
			values = append(values, head)
		case allLinks:
			links = append(links, head)
		}
	}
	g.prefetchChains(values, true)
	g.prefetchChains(links, false)
}

// PrefetchValues is Prefetch for the values of some versions.
func (g *Group) PrefetchValues(versions []hlc.Timestamp) {
	g.prefetchChains(slices.Clone(versions), true)
}

// prefetchChains brings each version's links into the cache, and asks for the copy under them. It overwrites versions.
func (g *Group) prefetchChains(versions []hlc.Timestamp, withCopies bool) {
	r := g.borrowReader()
	defer r.giveBack()
	var copies []hlc.Timestamp
	for len(versions) > 0 {
		if len(versions) > 1 {
			g.columns[dataColumn].Prefetch(versions)
		}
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
	if withCopies {
		g.columns[copyColumn].Prefetch(copies)
	}
}
