package store

import (
	"slices"
	"strings"
)

// LoadHeads brings some keys' heads into the cache, at far less cost than a look-up for each.
func (g *Group) LoadHeads(keys []string) error {
	type miss struct {
		row   string
		hash  keyHash
		phase uint64
	}
	var misses []miss
	cache := g.store.heads
	g.mu.RLock()
	for _, key := range keys {
		hash := g.headSeeds.hash(key)
		if _, known, phase := cache.get(hash); !known {
			misses = append(misses, miss{headPrefix + key, hash, phase})
		}
	}
	g.mu.RUnlock()
	if len(misses) == 0 {
		return nil
	}
	slices.SortFunc(misses, func(a, b miss) int { return strings.Compare(a.row, b.row) })
	rows := make([]string, len(misses))
	for i, m := range misses {
		rows[i] = m.row
	}
	values, err := g.store.db.GetMany(g.space(), rows)
	if g.dropped.Load() {
		return errDropped
	}
	if err != nil {
		return g.notice(err)
	}
	g.mu.RLock()
	defer g.mu.RUnlock()
	for i, m := range misses {
		cache.fill(m.hash, versionOf(values[i]), m.phase)
	}
	return nil
}
