package store

import (
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/direct"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// Wave gets keys of several groups ready, with one wait for the disk. It only fills caches, so whatever it leaves out or
// fails to read is read again by whoever wants it. The zero value is empty. It is for one goroutine, and one use.
type Wave struct {
	kits []live.Wanted
	// apart is work in several steps, each of which names the next. One group's runs beside the others'.
	apart []func(readAll direct.Reader)
}

// ToRead adds what reading the newest values of a batch's first PrefetchBatch keys would wait for. It never waits itself.
func (w *Wave) ToRead(b Batch) {
	g := b.group
	_, trusted := g.cacheKey("")
	w.add(b, func(hash keyHash, head hlc.Timestamp) bool { return !g.store.values.has(hash, head, trusted) })
}

// ToWrite is ToRead for a job's writes. A write needs its key's newest revisions even if the value is cached, but only an
// outgrown store is likely to lack them.
func (w *Wave) ToWrite(b Batch) {
	s := b.group.store
	if !s.outgrown.Load() {
		w.ToRead(b)
		return
	}
	w.add(b, func(_ keyHash, head hlc.Timestamp) bool { return !s.kits.has(b.seeds.hashVersion(head), head, 0) })
}

func (w *Wave) add(b Batch, isCold func(keyHash, hlc.Timestamp) bool) {
	g := b.group
	var cold []hlc.Timestamp
	var unknown []string
	for i, hash := range b.hashes[:min(len(b.hashes), PrefetchBatch)] {
		b.fetchEntries(i)
		if head, known, _ := g.store.heads.get(hash); !known {
			unknown = append(unknown, b.keys[i])
		} else if head != 0 && isCold(hash, head) {
			cold = append(cold, head)
		}
	}
	if unknown == nil {
		w.addHeads(g, cold)
		return
	}
	w.apart = append(w.apart, func(readAll direct.Reader) {
		var own Wave
		own.addHeads(g, append(cold, g.headsOf(unknown, g.hashKeys(unknown))...))
		own.read(readAll)
	})
}

// addHeads overwrites heads.
func (w *Wave) addHeads(g *Group, heads []hlc.Timestamp) {
	if len(heads) == 0 {
		return
	}
	if g.store.outgrown.Load() {
		g.store.spare.noteWanted(len(heads))
	}
	if rest := w.addKits(g, heads); len(rest) > 0 {
		w.apart = append(w.apart, func(direct.Reader) { g.prefetchValues(rest, g.Floor()) })
	}
}

// addKits adds the kits of some versions, and returns the versions that have none. It overwrites versions.
func (w *Wave) addKits(g *Group, versions []hlc.Timestamp) (rest []hlc.Timestamp) {
	var wanted []hlc.Timestamp
	cache, seeds := g.store.kits, g.seeds()
	rest = versions[:0]
	for i, version := range versions {
		switch {
		case version == 0:
		case !g.covers(version):
			rest = append(rest, version)
		case !cache.has(seeds.hashVersion(version), version, 0):
			if wanted == nil {
				wanted = make([]hlc.Timestamp, 0, len(versions)-i)
			}
			wanted = append(wanted, version)
		}
	}
	if len(wanted) > 0 {
		slices.Sort(wanted)
		w.kits = append(w.kits, live.Wanted{Dir: g.live.files, Versions: wanted, Bypass: g.store.outgrown.Load(), Visit: func(version hlc.Timestamp, encoded []byte) {
			cache.put(seeds.hashVersion(version), Record{Version: version, Value: encoded}, 0)
		}})
	}
	return rest
}

// Empty reports whether Read has nothing to do.
func (w *Wave) Empty() bool { return len(w.kits) == 0 && len(w.apart) == 0 }

// Read waits for the disk.
func (w *Wave) Read() { w.read(direct.ReadAll) }

// ReadFirst is Read for people. It goes ahead of all work that is waiting for the disk.
func (w *Wave) ReadFirst() { w.read(direct.ReadFirst) }

func (w *Wave) read(readAll direct.Reader) {
	steps := w.apart
	if len(w.kits) > 0 {
		steps = append(steps, func(readAll direct.Reader) { live.ReadAll(readAll, w.kits) })
	}
	if len(steps) == 0 {
		return
	}
	var others sync.WaitGroup
	for _, step := range steps[1:] {
		others.Go(func() { step(readAll) })
	}
	steps[0](readAll)
	others.Wait()
}
