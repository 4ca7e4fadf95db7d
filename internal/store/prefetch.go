package store

import (
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/hlc"
)

// PrefetchBatch is the most keys or versions that are worth prefetching at once. More could push
// each other out of the caches.
const PrefetchBatch = 256

// Prefetch gets ready to read some keys' newest values.
func (g *Group) Prefetch(keys []string) { g.PrefetchValues(g.Uncached(keys)) }

// PrefetchLinks gets ready to write some keys. That needs their heads and newest links, whether or
// not their values are cached.
func (g *Group) PrefetchLinks(keys []string) {
	g.prefetchLinks(g.headsOf(keys, g.hashKeys(keys)), func(l link, step int) hlc.Timestamp {
		if l.ordinal>>step&3 == 3 { // the next version's skip pointer goes past this one's
			return l.skip
		}
		return 0
	})
}

// PrefetchVersions gets ready for KeyVersions of some keys. It goes back through all their histories
// together, for at most steps links each.
func (g *Group) PrefetchVersions(keys []string, span Range, steps int) {
	g.prefetchLinks(g.headsOf(keys, g.hashKeys(keys)), func(l link, step int) hlc.Timestamp {
		switch {
		case step+1 >= steps || l.prev <= span.After:
			return 0
		case l.skip > span.UpTo:
			return l.skip
		}
		return l.prev
	})
}

// KeysToRead is Keys for a caller who reads each key. It looks up their heads a batch at a time.
func (g *Group) KeysToRead(prefix, from string, batch int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		keys := make([]string, 0, batch)
		flush := func() bool {
			g.headsOf(keys, g.hashKeys(keys))
			stopped := slices.ContainsFunc(keys, func(key string) bool { return !yield(key, nil) })
			keys = keys[:0]
			return !stopped
		}
		for key, err := range g.Keys(prefix, from) {
			if err != nil {
				yield("", err)
				return
			}
			if keys = append(keys, key); len(keys) == batch && !flush() {
				return
			}
		}
		flush()
	}
}

// Uncached returns the heads of those keys whose newest values are not cached.
func (g *Group) Uncached(keys []string) (uncached []hlc.Timestamp) {
	hashes := g.hashKeys(keys)
	g.store.values.preload(hashes)
	heads := g.headsOf(keys, hashes)
	_, trusted := g.cacheKey("")
	for i, head := range heads {
		if head != 0 && !g.store.values.has(hashes[i], head, trusted) {
			uncached = append(uncached, head)
		}
	}
	return uncached
}

// PrefetchValues gets ready to read some versions' values. Each takes several reads of the disk, and
// each of those names the next. It takes a step for all the versions at once, so that they wait
// together. It reports no error, since the reads will.
func (g *Group) PrefetchValues(versions []hlc.Timestamp) {
	var copies []hlc.Timestamp
	g.prefetchLinks(slices.Clone(versions), func(l link, _ int) hlc.Timestamp {
		switch l.form {
		case formDelta:
			return l.base
		case formDeltaOnCopy:
			copies = append(copies, l.base)
		case formCopy:
			copies = append(copies, l.version)
		case formAbsent, formInline:
		}
		return 0
	})
	if len(copies) > 1 {
		seeds := g.seeds()
		g.columns[copyColumn].Gather(copies, func(version hlc.Timestamp, record []byte) {
			g.store.copies.put(seeds.hashVersion(version), Record{Version: version, Value: record}, 0, 0)
		})
	}
	// The caller may go on to take the write lock. So wait for a lone copy too, or the last that Gather only asked for.
	if len(copies) > 0 {
		_, _ = g.record(nil, copyColumn, copies[len(copies)-1])
	}
}

// gathered appends a record of the copy column, if PrefetchValues has lately read it.
func (g *Group) gathered(dst []byte, version hlc.Timestamp) ([]byte, bool) {
	record, ok := g.store.copies.get(func(int) []byte { return dst }, g.seeds().hashVersion(version), version, 0, 0)
	return record.Value, ok
}

// prefetchLinks brings links into the cache, and then those that next names, until it names none. It
// overwrites versions.
func (g *Group) prefetchLinks(versions []hlc.Timestamp, next func(l link, step int) hlc.Timestamp) {
	r := g.borrowReader()
	defer r.giveBack()
	for step := 0; ; step++ {
		if versions = slices.DeleteFunc(versions, func(v hlc.Timestamp) bool { return v == 0 }); len(versions) == 0 {
			return
		}
		g.columns[dataColumn].Prefetch(versions)
		for i, version := range versions {
			l, _ := r.link(version)
			versions[i] = next(l, step)
		}
	}
}
