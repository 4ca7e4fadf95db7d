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
	copies []*wantedKits
	// apart is work in several steps, each of which names the next. One group's runs beside the others'.
	apart []func(readAll direct.Reader)
}

// usualGroups is how many a node leads, if its data is cold.
const usualGroups = 8

// wantedKits is one group's share of a wave.
type wantedKits struct {
	group *Group
	seeds headSeeds
	// copies are those that the kits name, if withCopies is set.
	withCopies bool
	copies     []hlc.Timestamp
}

func (k *wantedKits) take(version hlc.Timestamp, encoded []byte) {
	k.group.store.kits.putRecord(k.seeds, version, encoded)
	k.noteCopy(version, encoded)
}

func (k *wantedKits) noteCopy(version hlc.Timestamp, encoded []byte) {
	if !k.withCopies {
		return
	}
	if named := namedCopy(version, encoded); named > k.group.Floor() && !k.group.store.copies.has(k.seeds.hashVersion(named), named, 0) {
		k.copies = append(k.copies, named)
	}
}

func (k *wantedKits) isCached(version hlc.Timestamp) (cached bool) {
	k.group.store.kits.lend(k.seeds.hashVersion(version), version, 0, func(_, encoded []byte) {
		cached = !outdated(k.group, version, encoded)
		k.noteCopy(version, encoded)
	})
	return cached
}

// ToRead adds what reading the newest values of a batch's first PrefetchBatch keys would wait for. It never waits itself.
func (w *Wave) ToRead(b Batch) { w.add(b, false) }

// ToWrite is ToRead for a job's writes. A write needs its key's newest revisions even if the value is cached, but only an
// outgrown store is likely to lack them.
func (w *Wave) ToWrite(b Batch) { w.add(b, b.group.store.outgrown.Load()) }

// ToSkim adds the change records of some versions, apart from those in the archive. It overwrites the slice.
func (w *Wave) ToSkim(g *Group, versions []hlc.Timestamp) {
	local := g.columns[metaColumn].LocalFrom()
	versions = slices.DeleteFunc(versions, func(v hlc.Timestamp) bool { return v == 0 || v < local })
	w.apart = append(w.apart, func(direct.Reader) { g.columns[metaColumn].Prefetch(versions) })
}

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
	k, wanted := &wantedKits{group: g, seeds: g.seeds(), withCopies: withCopies}, versions[:0]
	for i, version := range versions {
		if i%keysAhead == 0 {
			g.store.kits.fetchRecords(k.seeds, versions[i:min(i+keysAhead, len(versions))])
		}
		switch {
		case version == 0:
		case !g.covers(version):
			rest = append(rest, version)
		case !k.isCached(version):
			wanted = append(wanted, version)
		}
	}
	if len(wanted) > 0 {
		slices.Sort(wanted)
		w.kits = append(slices.Grow(w.kits, usualGroups-min(len(w.kits), usualGroups)), live.Wanted{Dir: g.live.files, Versions: wanted, Bypass: g.store.outgrown.Load(), Visit: k.take})
	}
	if withCopies && len(wanted)+len(k.copies) > 0 {
		w.copies = append(slices.Grow(w.copies, usualGroups-min(len(w.copies), usualGroups)), k)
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
		if len(c.copies) > 0 {
			copies = append(copies, copiesToCache(c.group, c.copies))
		}
	}
	column.GatherAll(readAll, copies)
	if len(w.apart) > 0 {
		w.apart[0](readAll)
	}
	others.Wait()
}
