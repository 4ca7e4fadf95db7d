package store

import (
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/direct"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// Wave gets keys of several groups ready, with one wait for the disk for all their kits, and one for the copies that those name. It only fills
// caches, so whatever it leaves out or fails to read is read again by whoever wants it. The zero value is empty. It is for one goroutine, and one use.
type Wave struct {
	kits   []live.Wanted
	copies []*wantedCopies
	// apart is work in several steps, each of which names the next. One group's runs beside the others'.
	apart []func(readAll direct.Reader)
}

// wantedCopies are those that some of a group's kits name.
type wantedCopies struct {
	group    *Group
	seeds    headSeeds
	versions []hlc.Timestamp
}

func (c *wantedCopies) noteKit(version hlc.Timestamp, encoded []byte) {
	named := namedCopy(version, encoded)
	if named > c.group.Floor() && !c.group.store.copies.has(c.seeds.hashVersion(named), named, 0) {
		c.versions = append(c.versions, named)
	}
}

// ToRead adds what reading the newest values of a batch's first PrefetchBatch keys would wait for. It never waits itself.
func (w *Wave) ToRead(b Batch) { w.add(b, false) }

// ToWrite is ToRead for a job's writes. A write needs its key's newest revisions even if the value is cached, but only an
// outgrown store is likely to lack them.
func (w *Wave) ToWrite(b Batch) { w.add(b, b.group.store.outgrown.Load()) }

func (w *Wave) add(b Batch, needsKits bool) {
	g, s := b.group, b.group.store
	_, trusted := g.cacheKey("")
	var cold, kitless []hlc.Timestamp
	var unknown []string
	for i, hash := range b.hashes[:min(len(b.hashes), PrefetchBatch)] {
		b.fetchEntries(i)
		switch head, known, _ := s.heads.get(hash); {
		case !known:
			unknown = append(unknown, b.keys[i])
		case head == 0:
		case !s.values.has(hash, head, trusted):
			cold = append(slices.Grow(cold, min(len(b.hashes), PrefetchBatch)-i), head)
		case needsKits && !s.kits.has(b.seeds.hashVersion(head), head, 0):
			kitless = append(kitless, head)
		}
	}
	w.addHeads(g, kitless, false)
	if unknown == nil {
		w.addHeads(g, cold, true)
		return
	}
	heads := cold
	w.apart = append(w.apart, func(readAll direct.Reader) {
		var own Wave
		own.addHeads(g, append(heads, g.Uncached(unknown)...), true)
		own.read(readAll)
	})
}

// addHeads is addKits, and follows history for the heads that have none.
func (w *Wave) addHeads(g *Group, heads []hlc.Timestamp, withCopies bool) {
	if len(heads) == 0 {
		return
	}
	if g.store.outgrown.Load() {
		g.store.spare.noteWanted(len(heads))
	}
	if rest := w.addKits(g, heads, withCopies); len(rest) > 0 {
		w.apart = append(w.apart, func(direct.Reader) { g.prefetchValues(rest, g.Floor()) })
	}
}

// addKits adds the kits of some versions, and returns the versions that have none. It overwrites versions.
func (w *Wave) addKits(g *Group, versions []hlc.Timestamp, withCopies bool) (rest []hlc.Timestamp) {
	var wanted []hlc.Timestamp
	cache, copies := g.store.kits, &wantedCopies{group: g, seeds: g.seeds()}
	note := func(version hlc.Timestamp, encoded []byte) {
		if withCopies {
			copies.noteKit(version, encoded)
		}
	}
	isCached := func(version hlc.Timestamp) (cached bool) {
		cache.lend(copies.seeds.hashVersion(version), version, 0, func(_, encoded []byte) {
			cached = !outdated(g, version, encoded)
			note(version, encoded)
		})
		return cached
	}
	rest = versions[:0]
	for i, version := range versions {
		switch {
		case version == 0:
		case !g.covers(version):
			rest = append(rest, version)
		case !isCached(version):
			if wanted == nil {
				wanted = make([]hlc.Timestamp, 0, len(versions)-i)
			}
			wanted = append(wanted, version)
		}
	}
	if len(wanted) > 0 {
		slices.Sort(wanted)
		w.kits = append(w.kits, live.Wanted{Dir: g.live.files, Versions: wanted, Bypass: g.store.outgrown.Load(), Visit: func(version hlc.Timestamp, encoded []byte) {
			cache.put(copies.seeds.hashVersion(version), Record{Version: version, Value: encoded}, 0)
			note(version, encoded)
		}})
	}
	if withCopies && len(wanted)+len(copies.versions) > 0 {
		w.copies = append(w.copies, copies)
	}
	return rest
}

// Empty reports whether Read has nothing to do.
func (w *Wave) Empty() bool { return len(w.kits)+len(w.copies)+len(w.apart) == 0 }

// Read waits for the disk.
func (w *Wave) Read() { w.read(direct.ReadAll) }

// ReadFirst is Read for people. It goes ahead of all work that is waiting for the disk.
func (w *Wave) ReadFirst() { w.read(direct.ReadFirst) }

func (w *Wave) read(readAll direct.Reader) {
	if w.Empty() {
		return
	}
	var others sync.WaitGroup
	for _, work := range w.apart[min(1, len(w.apart)):] {
		others.Go(func() { work(readAll) })
	}
	if len(w.kits) > 0 {
		live.ReadAll(readAll, w.kits)
	}
	var copies []column.Wanted
	for _, c := range w.copies {
		if len(c.versions) > 0 {
			copies = append(copies, copiesToCache(c.group, c.versions))
		}
	}
	column.GatherAll(readAll, copies)
	if len(w.apart) > 0 {
		w.apart[0](readAll)
	}
	others.Wait()
}
