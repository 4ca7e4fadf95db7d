package store

import (
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/direct"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// Wave gets keys of several groups ready, with one wait for the disk for all their kits, one for each step through the history of those that have none, and one
// for the copies. It only fills caches, so whatever it leaves out or fails to read is read again by whoever wants it. The zero value is empty. It is for one goroutine, and one use.
type Wave struct {
	kits   []live.Wanted
	walks  []walk
	copies []*waveShare
	// apart is work that cannot share a wait. It runs beside the rest.
	apart []func(readAll direct.Reader)
}

// usualGroups is how many a node leads, if its data is cold.
const usualGroups = 8

// waveShare is one group's part of a wave.
type waveShare struct {
	group *Group
	seeds headSeeds
	// copies are those on which its values rest and that are not cached, if withCopies is set.
	withCopies bool
	copies     []hlc.Timestamp
}

func (k *waveShare) takeKit(version hlc.Timestamp, encoded []byte) {
	k.group.store.kits.putKit(k.seeds, version, encoded)
	k.noteKit(version, encoded)
}

func (k *waveShare) takeCopy(version hlc.Timestamp, record []byte) {
	k.group.store.kits.putCopy(k.seeds, version, record)
}

func (k *waveShare) noteKit(version hlc.Timestamp, encoded []byte) {
	if k.withCopies {
		k.noteCopy(above(namedCopy(version, encoded), k.group.Floor()))
	}
}

func (k *waveShare) noteCopy(version hlc.Timestamp) {
	if k.withCopies && version != 0 && !k.group.store.kits.hasCopy(k.seeds, version) {
		k.copies = append(k.copies, version)
	}
}

func (k *waveShare) isCached(version hlc.Timestamp) (cached bool) {
	k.group.store.kits.lend(k.seeds.hashVersion(version), version, 0, func(_, encoded []byte) {
		cached = !outdated(k.group, version, encoded)
		k.noteKit(version, encoded)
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
	k := &waveShare{group: g, seeds: g.seeds(), withCopies: withCopies}
	rest, reads := w.addKits(k, heads)
	if reads += len(rest); reads > 0 && g.store.outgrown.Load() {
		g.store.spare.noteWanted(reads)
	}
	w.addHistory(k, rest, g.Floor())
}

// addHistory adds the records above a floor on which some versions' values rest. It overwrites versions.
func (w *Wave) addHistory(k *waveShare, versions []hlc.Timestamp, floor hlc.Timestamp) {
	if versions = slices.DeleteFunc(versions, func(v hlc.Timestamp) bool { return v <= floor }); len(versions) == 0 {
		return
	}
	w.walks = append(w.walks, walk{k.group, versions, func(l revision, _ int) hlc.Timestamp {
		if l.form == formDelta {
			return above(l.base, floor)
		}
		k.noteCopy(above(l.copyVersion(), floor))
		return 0
	}})
	w.addCopies(k)
}

// addKits adds the kits of some versions. It returns the versions that have none, and how many kits are not cached. It overwrites versions.
func (w *Wave) addKits(k *waveShare, versions []hlc.Timestamp) (rest []hlc.Timestamp, reads int) {
	g, wanted := k.group, versions[:0]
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
		w.kits = append(slices.Grow(w.kits, usualGroups-min(len(w.kits), usualGroups)), live.Wanted{Dir: g.live.files, Versions: wanted, Bypass: g.store.outgrown.Load(), Visit: k.takeKit})
	}
	if len(wanted)+len(k.copies) > 0 {
		w.addCopies(k)
	}
	return rest, len(wanted)
}

// addCopies has the wave read the copies that a share will have noted. A share is added to in one go.
func (w *Wave) addCopies(k *waveShare) {
	if n := len(w.copies); k.withCopies && (n == 0 || w.copies[n-1] != k) {
		w.copies = append(slices.Grow(w.copies, usualGroups-min(n, usualGroups)), k)
	}
}

// Empty reports whether Read has nothing to do.
func (w *Wave) Empty() bool { return len(w.kits)+len(w.walks)+len(w.copies)+len(w.apart) == 0 }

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
	prefetchWalks(readAll, w.walks)
	w.readCopies(readAll)
	if len(w.apart) > 0 {
		w.apart[0](readAll)
	}
	others.Wait()
}

func (w *Wave) readCopies(readAll direct.Reader) {
	var wanted []column.Wanted
	for _, k := range w.copies {
		if len(k.copies) > 0 {
			wanted = append(wanted, column.Wanted{Column: k.group.columns[copyColumn], Versions: k.copies, Found: k.takeCopy})
		}
	}
	column.GatherAll(readAll, wanted)
	for _, k := range w.copies {
		// The caller may go on to take the write lock. So wait for the last of those that GatherAll has only asked for.
		if n := len(k.copies); n > 0 && !k.group.store.kits.hasCopy(k.seeds, k.copies[n-1]) {
			_, _ = k.group.record(nil, copyColumn, k.copies[n-1]) // the read reports any error
		}
	}
}
