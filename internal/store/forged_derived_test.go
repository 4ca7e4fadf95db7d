package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/live"
)

func requireNoForgery(t testing.TB, g *Group) {
	t.Helper()
	same(t, "the forgeries", must(FindForgeries(g, noKeep, noStep))(t), Forgeries{})
}

// kitsOf returns a group's kits, and their versions in order.
func kitsOf(t *testing.T, g *Group) (kits map[hlc.Timestamp][]byte, versions []hlc.Timestamp) {
	kits = map[hlc.Timestamp][]byte{}
	check(t, g.live.files.Check(false, func(version hlc.Timestamp, kit []byte) error {
		kits[version], versions = slices.Clone(kit), append(versions, version)
		return nil
	}))
	return kits, versions
}

// plantKit makes the live state up to a time one part with one kit.
func plantKit(t *testing.T, g *Group, version, upTo hlc.Timestamp, kit []byte) *live.Builder {
	part := must(g.live.files.Build(0, false))(t)
	check(t, errors.Join(part.Add(version, kit), part.Show(upTo)))
	return part
}

func TestAForgedLivePartIsFoundAndChangesNoMoreValues(t *testing.T) {
	for _, where := range []string{"above the floor", "below the floor", "in the tip", "at a version that is yet to come"} {
		g := openStore(t, newDisk(t), untended).Group(testGroups[0])
		w := g.NewWriter()
		w.Begin(1)
		check(t, w.Append(&change.Change{Key: "k", Op: change.Put}, Content{Value: []byte("000100")}))
		flush(t, w)
		head := must(g.VersionAt("k", hlc.Max))(t)
		g.proveOnce()
		check(t, g.RaiseFloor(head, noStep))
		requireNoForgery(t, g)
		kits, _ := kitsOf(t, g)
		if where != "below the floor" {
			check(t, g.live.files.Clear())
		}
		at, reads := head, "999999"
		if where == "at a version that is yet to come" {
			at, reads = head+1000, "000100"
		}
		if part := plantKit(t, g, at, at, bytes.Replace(kits[head], []byte("000100"), []byte("999999"), 1)); where == "in the tip" {
			g.live.tip, g.live.next = part, at
		} else {
			check(t, part.Finish(at, g.proof))
		}
		g.store.values.forget()
		same(t, where+": the value at first", string(must(g.Record("k", hlc.Max))(t).Value), reads) // so the caches have it

		same(t, where+": the forgeries", must(FindForgeries(g, noKeep, noStep))(t), Forgeries{Live: Range{at - 1, at}})
		same(t, where+": the value", string(must(g.Record("k", hlc.Max))(t).Value), "000100")
		requireNoForgery(t, g)
	}
}

// A kit that passes may lack something, but has nothing that the right one does not.
func TestAnyWrongByteOfAKitOfArchivedHistoryIsFound(t *testing.T) {
	t.Parallel()
	m, floor := newArchived(t, 5).evicted()
	requireNoForgery(t, m.Group)
	kits, versions := kitsOf(t, m.Group)
	versions = slices.DeleteFunc(versions, func(v hlc.Timestamp) bool { return v > m.EvictedUpTo() || len(kits[v]) > 400 })
	version := slices.MaxFunc(versions, func(a, b hlc.Timestamp) int { return len(kits[a]) - len(kits[b]) })
	found := 0
	for i := range kits[version] {
		forged := kit{encoded: slices.Clone(kits[version])}
		forged.encoded[i] ^= 1 << (i % 8)
		check(t, plantKit(t, m.Group, version, floor, forged.encoded).Finish(floor, m.proof))
		if must(FindForgeries(m.Group, noKeep, noStep))(t).Live.UpTo == version {
			found++
		} else if forged.decode(version) {
			t.Fatalf("a kit that is altered at byte %d of %d is read, and passes", i, len(forged.encoded))
		}
	}
	same(t, "most are found, and none is damage", found > len(kits[version])/2 && !m.Damaged(), true)
}

// A pass stops at a bad block, and a reader takes the other blocks of that file.
func TestABadBlockHidesNoForgedKit(t *testing.T) {
	g := openStore(t, newDisk(t), untended).Group(testGroups[0])
	g.proveOnce()
	s := newDice(3).scatter(t, g, 40, 600)
	floor := s.run(t, 0)
	check(t, g.RaiseFloor(floor, noStep))
	kits, versions := kitsOf(t, g)
	last, part := versions[len(versions)-1], must(g.live.files.Build(0, false))(t)
	kits[last][len(kits[last])-1]++
	for _, version := range versions {
		check(t, part.Add(version, kits[version]))
	}
	check(t, part.Finish(floor, g.proof))
	file := must(g.store.fs.OpenReadWrite(filesOf(t, g, "live-")[0], ""))(t)
	must(file.WriteAt([]byte("junk"), 0))(t)
	check(t, file.Close())

	must(FindForgeries(g, noKeep, noStep))(t)
	same(t, "the forged kit is read", len(g.withoutKits([]hlc.Timestamp{last})) == 0, false)
}

// pagesOf returns where each page of a part begins and ends, without its checksum.
func pagesOf(part []byte) (pages [][2]int) {
	for from, to := 0, 1; to+4 <= len(part); to++ {
		if codec.Checksum(uint32(from), part[from:to]) == binary.LittleEndian.Uint32(part[to:]) {
			pages, from, to = append(pages, [2]int{from, to}), to+4, to+4
		}
	}
	return pages
}

func TestAForgedIndexPartIsFoundWhicheverPageIsWrong(t *testing.T) {
	t.Parallel()
	d, fs := newDice(1), newDisk(t)
	g := openStore(t, fs, Options{CacheBytes: 1 << 20, BlockBytes: 256, SegmentBytes: 8 << 10}).Group(testGroups[0])
	for range 4 {
		d.writeJobs(t, g, 30)
		check(t, g.store.Checkpoint())
		maintain(t, g)
	}
	requireNoForgery(t, g)
	path := indexFiles(g)[0]
	file := must(fs.Open(path))(t)
	sound := must(io.ReadAll(file))(t)
	check(t, file.Close())
	found, pages := 0, pagesOf(sound)
	for _, page := range pages {
		for range 6 {
			forged := slices.Clone(sound)
			forged[page[0]+d.IntN(page[1]-page[0])] ^= 1 << d.IntN(7)
			binary.LittleEndian.PutUint32(forged[page[1]:], codec.Checksum(uint32(page[0]), forged[page[0]:page[1]]))
			for _, other := range indexFiles(g) {
				check(t, fs.Remove(other))
			}
			check(t, durable.Write(fs, path, forged))
			g.index.Recheck()
			if must(FindForgeries(g, noKeep, noStep))(t).Index.UpTo != 0 {
				found++
			}
			if slices.Contains(indexFiles(g), path) { // the byte means nothing
				t.Logf("a change to the page at %d passes", page[0])
				d.checkReaders(t, g)
				d.checkCounts(t, g)
			}
		}
	}
	if t.Logf("%d forgeries of %d pages of %s were named", found, len(pages), path); found < 3*len(pages) || len(pages) < 10 {
		t.Error("most should be, and the rest be unreadable")
	}
}

func noKeep(Forgeries) error { return nil }
