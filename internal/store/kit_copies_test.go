package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// namingCopies returns options under which kits hold only the copies of up to some size.
func namingCopies(o Options, copyBytes int) Options {
	o.KitCopyBytes = copyBytes
	return o
}

// kitsNamingCopies returns the versions of those that do.
func kitsNamingCopies(t *testing.T, g *Group) []hlc.Timestamp {
	must(g.claim(0))(t) // finishes the tip
	kits, versions := kitsOf(t, g)
	return slices.DeleteFunc(versions, func(v hlc.Timestamp) bool { return namedCopy(v, kits[v]) == 0 })
}

// wholeKits is a KitCopyBytes under which every kit holds its copy.
const wholeKits = 1 << 30

var roomy = Options{CacheBytes: 16 << 20, MemoryBytes: 1, SegmentBytes: 1 << 20, SettleTime: -1}

func TestOnlyALargeCopyIsLeftOutAndOnlyInTheNewestFormat(t *testing.T) {
	t.Parallel()
	previous := roomy
	previous.ActiveFormat = func() format.Number { return format.Number(format.KitsWithoutCopies) - 1 }
	for _, c := range []struct {
		opts              Options
		valueBytes, named int
	}{{roomy, 20_000, 5}, {roomy, 2000, 0}, {roomy, 120, 0}, {previous, 20_000, 0}} {
		g := openStore(t, newDisk(t), c.opts).Group(testGroups[0])
		newDice(1).scatter(t, g, 5, c.valueBytes)
		followAll(t, g)
		same(t, fmt.Sprint("kits with no copy, for values of ", c.valueBytes), len(kitsNamingCopies(t, g)), c.named)
	}
}

// liveMeter counts what is written to the live state's parts.
type liveMeter struct {
	vfs.FS
	parts *meteredDisk
}

func (m liveMeter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(m.PathBase(name), "live-") {
		return m.parts.Create(name, category)
	}
	return m.FS.Create(name, category)
}

func TestEditsOfLargeRecordsWriteLittleAndTakeNoMoreRoom(t *testing.T) {
	t.Parallel()
	const keys, rounds = 600, 12
	run := func(copyBytes int) (written, mostStored int64) {
		disk := &meteredDisk{FS: vfs.NewMem()}
		g := openStore(t, liveMeter{disk.FS, disk}, namingCopies(roomy, copyBytes)).Group(testGroups[0])
		s := newDice(2).scatter(t, g, keys, 20_000)
		followAll(t, g)
		before := disk.writtenBytes.Load()
		for range rounds {
			s.run(t, keys/4)
			followAll(t, g)
			sweepUpTo(t, g, hlc.Max, busyShare)
			mostStored = max(mostStored, g.live.files.Bytes())
		}
		written = disk.writtenBytes.Load() - before
		requireNoForgery(t, g)
		check(t, g.scrubLive(noStep))
		same(t, "a part is bad", slices.ContainsFunc(g.live.files.Parts(), func(p live.Part) bool { return p.Bad }), false)
		return written / (rounds * keys / 4), mostStored
	}
	written, stored := run(0)
	wholeWritten, wholeStored := run(wholeKits)
	t.Logf("a change wrote %d bytes of kits and they took %d, against %d and %d with their copies", written, stored, wholeWritten, wholeStored)
	if written > wholeWritten/10 || stored > wholeStored/10 {
		t.Error("that is over a tenth")
	}
}

func TestAFloorGivesItsKitsTheirCopies(t *testing.T) {
	t.Parallel()
	const keys = 40
	d, fs, opts := newDice(3), watch(newDisk(t)), roomy
	opts.SegmentBytes, opts.BlockBytes = 16<<10, 256
	g := openStore(t, fs, opts).Group(testGroups[0])
	s := d.scatter(t, g, keys, 10_000)
	floor, old := s.run(t, keys), sealedHistory(t, g)
	followAll(t, g)
	must(g.claim(0))(t) // so that the later kits are in a part that the floor leaves alone
	s.run(t, keys/2)
	followAll(t, g)
	must(g.claim(0))(t)
	before, _ := kitsOf(t, g)
	check(t, g.RaiseFloor(floor, noStep))
	g.store.values.forget()
	g.store.kits.forget()
	for version, kit := range before { // the cache has the kits as they were, and no copies
		g.store.kits.putKit(g.seeds(), version, kit)
	}
	named := kitsNamingCopies(t, g)
	same(t, "some kits have no copy, and all of those are above the floor", len(named) > 0 && named[0] > floor, true)

	for _, path := range old {
		fs.forbidden.Store(path, true)
	}
	for range 2 {
		for k, want := range s.values {
			same(t, "the value", must(g.Record(fmt.Sprint("k", k), hlc.Max))(t).Value, want)
		}
		s.run(t, keys)
		followAll(t, g)
	}
}

func TestAHealingReplicaIsSentKitsWithTheirCopies(t *testing.T) {
	t.Parallel()
	opts := namingCopies(catalogued(), 1)
	peer, g, h := openStore(t, newDisk(t), opts).Group(testGroups[0]), openStore(t, newDisk(t), opts).Group(testGroups[0]), newHistory()
	for range 100 {
		h.editAll(t, peer)
	}
	followAll(t, peer)
	same(t, "the peer's kits with no copy", len(kitsNamingCopies(t, peer)), agedKeys)
	must(shortCopy(peer, g))(t)
	onlyKits := linkTo(peer)
	onlyKits.refuses = "sr"
	same(t, "healing fails", g.Heal(t.Context(), onlyKits.ask) != nil, true)
	same(t, "it has fetched the live state", g.Floor(), peer.Applied().Stamp)
	same(t, "kits with no copy", len(kitsNamingCopies(t, g)), 0)
	for _, key := range []string{"policy/0", "policy/19"} {
		same(t, "the record", must(g.Record(key, hlc.Max))(t), must(peer.Record(key, hlc.Max))(t))
	}
}
