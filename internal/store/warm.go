package store

import (
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

const (
	// A leader that has had to look up warmAfterMisses heads in the rows reads all the others, in order.
	// That takes a thirtieth of the time for each.
	warmAfterMisses = 2048
	// It reads warmRows at a time, in about half a millisecond, and then rests.
	warmRows = 1024
	warmRest = time.Millisecond
)

// countMisses has a leader's heads read in once it has missed enough of them. That happens once for each Writer.
func (g *Group) countMisses(misses int) {
	if n := g.headMisses.Add(int64(misses)); n >= warmAfterMisses && n-int64(misses) < warmAfterMisses && g.leads() {
		select {
		case g.store.warm <- g:
		default:
		}
	}
}

// leads reports whether this replica has a Writer of the term that it last applied.
func (g *Group) leads() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.trusted != 0
}

func (s *Store) runWarming() {
	for {
		select {
		case <-s.closing:
			return
		case g := <-s.warm:
			for from := headPrefix; from != "" && g.leads(); {
				select {
				case <-s.closing:
					return
				case <-time.After(warmRest):
					from = g.warmHeads(from)
				}
			}
		}
	}
}

// warmHeads offers the cache some heads from a row on, and returns the next row. It returns "" at
// the end, on an error, and once the cache is mostly full of heads that are wanted.
func (g *Group) warmHeads(from string) (next string) {
	cache := g.store.heads
	seeds, phases := g.seeds(), cache.phases()
	rows, err := g.cursor()
	if err != nil {
		return ""
	}
	defer rows.Close()
	hashes, heads := make([]keyHash, 0, warmRows), make([]hlc.Timestamp, 0, warmRows)
	for ok := rows.Seek(from); ok && strings.HasPrefix(rows.Key, headPrefix); ok = rows.Next() {
		if len(heads) == warmRows {
			next = rows.Key
			break
		}
		hashes, heads = append(hashes, seeds.hash(rows.Key[len(headPrefix):])), append(heads, versionOf(rows.Value))
	}
	cache.preload(hashes)
	refused := 0
	for i, hash := range hashes {
		if !cache.offer(hash, heads[i], phases) {
			refused++
		}
	}
	if refused > warmRows/2 {
		return ""
	}
	return next
}

// Warm reads the group's heads and current values into the caches, in key order, for a replica that is about
// to lead. It stops once it has filled its part of them, as one of so many groups, or step fails.
func (g *Group) Warm(groups int, step func() error) error {
	left := len(g.store.values[0].data) * valueRings * 3 / 4 / groups
	count := func(value []byte) []byte {
		left -= len(value) + entryBytes
		return []byte{}
	}
	for from := ""; left > 0; {
		keys, err := g.someKeys(from)
		if len(keys) == 0 {
			return err
		}
		g.Prefetch(keys)
		for _, key := range keys {
			if _, err := g.RecordIn(count, key, hlc.Max); err != nil {
				return err
			}
			if err := step(); err != nil || left <= 0 {
				return err
			}
		}
		from = keys[len(keys)-1] + "\x00"
	}
	return nil
}

// someKeys returns a batch of keys, so that no cursor stays open while its caller waits.
func (g *Group) someKeys(from string) (keys []string, _ error) {
	for key, err := range g.Keys("", from) {
		if err != nil {
			return nil, err
		}
		if keys = append(keys, key); len(keys) == PrefetchBatch {
			break
		}
	}
	return keys, nil
}

// Trust has the group read the values that this Writer caches. It must be the last one made, and have committed nothing.
func (w *Writer) Trust() {
	w.group.mu.Lock()
	defer w.group.mu.Unlock()
	w.group.trusted = w.id
}
