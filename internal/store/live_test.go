package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// untended is tiny, with a live state that changes only when a test says so. About half of the dice's copies are left out of their kits.
var untended = func() Options { o := tiny; o.SettleTime, o.KitCopyBytes = -1, 600; return o }()

var errOldHistory = errors.New("old history was read")

// watchedDisk counts the reads of segments, and can refuse some.
type watchedDisk struct {
	vfs.FS
	reads     atomic.Int64
	forbidden sync.Map
}

func watch(fs vfs.FS) *watchedDisk {
	w := new(watchedDisk)
	w.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, ".seg") {
			return nil
		}
		w.reads.Add(1)
		if _, refused := w.forbidden.Load(op.Path); refused {
			return errOldHistory
		}
		return nil
	}))
	return w
}

func filesOf(t testing.TB, g *Group, prefix string) (paths []string) {
	fs := g.store.fs
	for _, name := range must(fs.List(g.dir))(t) {
		if strings.HasPrefix(name, prefix) {
			paths = append(paths, fs.PathJoin(g.dir, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// sealedHistory returns segments that will get no more changes.
func sealedHistory(t testing.TB, g *Group) (paths []string) {
	check(t, g.store.Checkpoint())
	for _, column := range columnNames {
		all := filesOf(t, g, column+"-")
		paths = append(paths, all[:max(len(all)-1, 0)]...)
	}
	return paths
}

func followAll(t testing.TB, g *Group) {
	g.live.following.take()
	defer g.live.following.give()
	if g.proveOnce(); g.canTend() {
		check(t, g.follow(g.Applied().Stamp))
	}
}

// proveOnce is prove, unless that has been done.
func (g *Group) proveOnce() {
	if !g.live.proven.Load() {
		g.prove()
	}
}

func sweepUpTo(t testing.TB, g *Group, fillUpTo hlc.Timestamp, share float64) {
	g.live.sweeping.take()
	defer g.live.sweeping.give()
	if g.canTend() {
		check(t, g.sweepHeads(sweep{span: Range{g.Floor(), g.Durable().Stamp}, fillUpTo: fillUpTo, share: share}, noStep))
	}
}

// tend does one random piece of upkeep.
func (d dice) tend(t testing.TB, g *Group, m model) {
	switch d.IntN(8) {
	case 0:
		check(t, g.store.Checkpoint())
	case 1:
		sweepUpTo(t, g, d.time(m), d.Float64())
	case 2:
		if d.oneIn(4) && g.live.proven.Load() {
			check(t, g.RaiseFloor(min(d.time(m), g.Applied().Stamp), noStep))
		}
	case 3:
		must(g.claim(g.Applied().Stamp))(t) // leaves a gap
	default:
		followAll(t, g)
	}
}

// checkKits checks that every head in a part has its kit.
func checkKits(t testing.TB, g *Group, m model) {
	t.Helper()
	var covered []hlc.Timestamp
	for _, c := range m.changes {
		if g.covers(c.Version) && m.record(c.Key, hlc.Max).Version == c.Version {
			covered = append(covered, c.Version)
		}
	}
	found := 0
	g.readKits(covered, func(version hlc.Timestamp, encoded []byte) {
		found++
		same(t, "a kit below the floor has no copy", version <= g.Floor() && namedCopy(version, encoded) != 0, false)
	})
	same(t, "heads with no kit", len(covered)-found, 0)
}

func (d dice) checkHeads(t testing.TB, g *Group, m model) {
	t.Helper()
	for i := range 24 {
		key := fmt.Sprint("k", i)
		same(t, "Record", must(g.Record(key, hlc.Max))(t), m.record(key, hlc.Max))
	}
}

func TestTheLiveStateAgreesWithHistoryThroughCrashes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range orShort[uint64](6, 1) {
		d, fs, h := newDice(seed), newDisk(t), newHistory()
		for range 5 {
			g := openStore(t, fs, untended).Group(testGroups[0])
			d.checkHeads(t, g, h.stateOf(g))
			h.catchUp(t, g)
			w := g.NewWriter()
			for range 40 {
				d.propose(t, w, &h)
				h.catchUp(t, g)
				d.tend(t, g, h.last().after)
				d.checkHeads(t, g, h.last().after)
				checkKits(t, g, h.last().after)
			}
			d.checkAll(t, g, h.last().after)
			for _, part := range g.live.files.Parts() {
				same(t, "the scrub found a bad part", part.Bad, false)
			}
			fs = d.crash(fs)
		}
	}
}

// A node that has lost the end of its log may give the same versions to other changes.
func TestALiveStateOfAnotherHistoryIsNotBelieved(t *testing.T) {
	d, fs := newDice(1), newDisk(t)
	put := func(g *Group, value string) hlc.Timestamp {
		w, c := g.NewWriter(), change.Change{Key: "k", Op: change.Put}
		w.Begin(100)
		check(t, w.Append(&c, Content{Value: []byte(value)}))
		flush(t, w)
		return c.Version
	}
	g := openStore(t, fs, untended).Group(testGroups[0])
	lost := put(g, "lost")
	followAll(t, g)
	must(g.claim(0))(t)

	g = openStore(t, d.crash(fs), untended).Group(testGroups[0])
	same(t, "the files outlast the crash", g.live.files.Covers(lost), true)
	same(t, "the version", put(g, "kept"), lost)
	g.store.values = newValueCache(0)
	same(t, "before the proof", string(must(g.Record("k", hlc.Max))(t).Value), "kept")
	g.prove()
	g.store.values = newValueCache(0)
	same(t, "after the proof", string(must(g.Record("k", hlc.Max))(t).Value), "kept")
	same(t, "files", filesOf(t, g, "live-"), nil)
}

func TestACopyKeepsOnlyALiveStateThatItExtends(t *testing.T) {
	for _, kind := range []string{"behind", "disowned", "other history"} {
		d := newDice(2)
		source, h := d.lead(t, newDisk(t), 80)
		own := h
		if kind == "other history" {
			_, own = newDice(3).lead(t, newDisk(t), 40)
		}
		g := openStore(t, newDisk(t), untended).Group(testGroups[0])
		own.applyTo(t, g, 40)
		followAll(t, g)
		if kind == "disowned" {
			check(t, g.Disown("node/evidence", "test"))
		}
		check(t, g.Import(exportFor(t, source, g), 0))
		same(t, kind+": it is kept", g.live.proven.Load() && g.store.LiveBytes() > 0, kind == "behind")
		d.checkHeads(t, g, h.last().after)
		followAll(t, g)
		d.checkAll(t, g, h.last().after)
	}
}

func TestACopyCarriesTheLiveStateUpToTheFloor(t *testing.T) {
	d := newDice(9)
	source, h := d.lead(t, newDisk(t), 80)
	floor, old, w := source.Applied().Stamp, sealedHistory(t, source), source.NewWriter()
	for range 20 {
		d.propose(t, w, &h)
	}
	h.catchUp(t, source)
	check(t, source.RaiseFloor(floor, noStep))

	disk := newDisk(t)
	g := openStore(t, disk, untended).Group(testGroups[0])
	stream := exportFor(t, source, g).Bytes()
	same(t, "a copy that is cut short is refused", g.Import(bytes.NewReader(stream[:len(stream)-20]), 0) != nil, true)
	same(t, "what it leaves", filesOf(t, g, "live"), nil)
	check(t, g.Import(exportFor(t, source, g), 0))

	fs := watch(d.crash(disk))
	g = openStore(t, fs, untended).Group(testGroups[0])
	same(t, "Floor", g.Floor(), floor)
	for _, path := range old {
		fs.forbidden.Store(strings.TrimSuffix(path, "0.seg")+"1.seg", true) // a copy's files are of the next generation
	}
	d.useWithoutOldHistory(t, g, g.NewWriter(), &h, floor)
}

func TestAHarmedLiveStateGivesNoWrongValueAndMends(t *testing.T) {
	t.Parallel()
	d, disk := newDice(4), newDisk(t)
	g, h := d.lead(t, disk, 120)
	m := h.last().after
	check(t, g.RaiseFloor(h[90].stamp, noStep))
	sweepUpTo(t, g, hlc.Max, 0)
	for _, path := range filesOf(t, g, "live") {
		for harm := range 5 {
			fs := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: d.Rand})
			data := must(io.ReadAll(must(fs.Open(path))(t)))(t)
			used := len(strings.TrimRight(string(data), "\x00"))
			switch check(t, fs.Remove(path)); {
			case harm == 0 || used == 0:
				data = nil
			case harm == 1:
				data = data[:d.IntN(used)]
			default:
				data[d.IntN(used)] ^= 1 << d.IntN(8)
			}
			if data != nil {
				must(must(fs.Create(path, vfs.WriteCategoryUnspecified))(t).Write(data))(t)
			}
			harmed := openStore(t, fs, untended).Group(testGroups[0])
			d.checkHeads(t, harmed, m)
			check(t, harmed.Scrub(noStep))
			for range 3 {
				check(t, harmed.sweepIfDue())
			}
			checkKits(t, harmed, m)
			check(t, harmed.Scrub(noStep))
			for _, part := range harmed.live.files.Parts() {
				same(t, "a part is still bad", part.Bad, false)
			}
			d.checkHeads(t, harmed, m)
			same(t, "Damaged", harmed.Damaged(), false)
		}
	}
}

func TestTheScrubFindsAWellFormedKitThatIsWrong(t *testing.T) {
	d := newDice(5)
	g, h := d.lead(t, newDisk(t), 20)
	m, r := h.last().after, g.borrowReader()
	last := m.changes[len(m.changes)-1]
	forged := must(r.appendKit(nil, last.Version, anyCopy))(t)
	forged[len(forged)-1] ^= 1
	part := must(g.live.files.Build(0, false))(t)
	check(t, errors.Join(part.Add(last.Version, forged), part.Finish(last.Version, g.proof), g.Scrub(noStep)))
	same(t, "Bad", g.live.files.Parts()[0].Bad, true)
	same(t, "it is still read", g.withoutKits([]hlc.Timestamp{last.Version}), []hlc.Timestamp{last.Version})
}

// age gives each of some keys a number of versions, in turn, so that no two of a key are neighbours.
func (d dice) age(t testing.TB, g *Group, keys, versions int) (values [][]byte) {
	w, values := g.NewWriter(), make([][]byte, keys)
	for range versions {
		w.Begin(1)
		for k, old := range values {
			content := Content{Value: d.text(3000)}
			if old != nil {
				content = d.edit(old)
			}
			check(t, w.Append(&change.Change{Key: fmt.Sprint("k", k), Op: change.Put, Actor: "a"}, content))
			values[k] = content.Value
		}
		flush(t, w)
	}
	return values
}

func TestAColdValueAndItsNextWriteTakeOneRead(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const keys = 200
	opts := Options{CacheBytes: 4 << 20, BlockBytes: 256, SettleTime: -1, KitCopyBytes: wholeKits}
	for _, versions := range orShort([]int{1, 15, 16, 200, 256}, []int{1, 15, 16}) {
		d, disk := newDice(6), newDisk(t)
		g := openStore(t, disk, opts).Group(testGroups[0])
		values := d.age(t, g, keys, versions)
		check(t, g.store.Checkpoint())
		sweepUpTo(t, g, hlc.Max, 0)

		fs := watch(d.crash(disk))
		g = openStore(t, fs, opts).Group(testGroups[0])
		w := g.NewWriter()
		w.Begin(1)
		must(g.Record("k0", hlc.Max))(t) // reads the part's index
		for k := 1; k < keys/2; k += 7 {
			key, before := fmt.Sprint("k", k), fs.reads.Load()
			same(t, "the value", must(g.Record(key, hlc.Max))(t).Value, values[k])
			same(t, fmt.Sprint("reads for a value at ", versions, " versions"), fs.reads.Load()-before, 1)
			g.PrefetchRevisions([]string{key})
			check(t, w.Append(&change.Change{Key: key, Op: change.Patch}, d.edit(values[k])))
			same(t, "reads for it and its next write", fs.reads.Load()-before, 1)
		}
	}
}

func TestNothingRecentNeedsHistoryBelowTheFloor(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range orShort[uint64](8, 2) {
		d, fs, h := newDice(seed), watch(newDisk(t)), newHistory()
		g := openStore(t, fs, untended).Group(testGroups[0])
		w := g.NewWriter()
		grow := func(entries int) {
			for range entries {
				d.propose(t, w, &h)
				h.catchUp(t, g)
				if d.oneIn(3) {
					followAll(t, g)
				}
			}
		}
		for range 4 {
			grow(50)
			floor, old := g.Applied().Stamp, sealedHistory(t, g)
			grow(d.IntN(30))
			check(t, g.RaiseFloor(floor, noStep))
			if d.oneIn(2) {
				sweepUpTo(t, g, hlc.Max, 1)
			}
			for _, path := range old {
				fs.forbidden.Store(path, true)
			}
			d.useWithoutOldHistory(t, g, w, &h, floor)
			fs.forbidden.Clear()
		}
		d.checkAll(t, g, h.last().after)
	}
}

// useWithoutOldHistory edits, reverts to the floor or later, and reads every value since the floor.
func (d dice) useWithoutOldHistory(t *testing.T, g *Group, w *Writer, h *history, floor hlc.Timestamp) {
	m := h.last().after.clone()
	since := func(key string) []modelChange {
		atFloor := m.record(key, floor).Version
		return slices.DeleteFunc(m.history(key), func(c modelChange) bool { return c.Version < atFloor })
	}
	for range 100 {
		w.Begin(1)
		key := d.key()
		old, recent := must(w.Record(key, hlc.Max))(t), since(key)
		same(t, "Record", old, m.record(key, hlc.Max))
		c, content := change.Change{Key: key, Op: change.Patch}, Content{Value: d.text(700)}
		if old.Value != nil {
			content = d.edit(old.Value)
		}
		if len(recent) > 0 {
			earlier := recent[d.IntN(len(recent))]
			same(t, "a repeat's first result", must(w.RecentNext(key, earlier.Prev))(t), earlier.Version)
			same(t, "its change", must(w.Change(earlier.Version))(t).Request, earlier.Request)
			if d.oneIn(4) {
				c.Op, c.Restores, content = change.Revert, earlier.Version, Content{Value: earlier.value}
			}
		}
		check(t, w.Append(&c, content))
		m.changes = append(m.changes, modelChange{c, content.Value})
		fragment, stamp := w.Commit()
		*h = append(*h, entry{fragment, stamp, m.clone()})
		if h.catchUp(t, g); d.oneIn(10) {
			followAll(t, g)
		}
	}
	past := g.Past()
	for i := range 24 {
		for _, c := range since(fmt.Sprint("k", i)) {
			same(t, "Value", must(g.Value(c.Version))(t), c.value)
			same(t, "Past", must(past.Value(c.Version))(t), c.value)
			same(t, "Record", must(g.Record(c.Key, max(c.Version, floor)))(t).Version, c.Version)
		}
	}
}

func TestAStaleWriteDoesNotSearchOldHistory(t *testing.T) {
	d, fs := newDice(7), watch(newDisk(t))
	g := openStore(t, fs, untended).Group(testGroups[0])
	d.age(t, g, 10, 100)
	w := g.NewWriter()
	w.Begin(1)
	first, old := must(w.Next("k3", 0))(t), sealedHistory(t, g)
	check(t, g.RaiseFloor(g.Applied().Stamp, noStep))
	same(t, "a young first result", must(w.RecentNext("k3", 0))(t), first)
	w.Begin(hlc.Timestamp(time.Hour))
	same(t, "one that only a jump of the time makes look old", must(w.RecentNext("k3", 0))(t), first)
	for _, path := range old {
		fs.forbidden.Store(path, true)
	}
	check(t, w.RaiseRetryHorizon(hlc.Timestamp(50*time.Minute)))
	same(t, "an old one", must(w.RecentNext("k3", 0))(t), 0)
	same(t, "an old head", must(w.RecentNext("k3", must(w.VersionAt("k3", hlc.Max))(t)-1))(t), 0)
}

func TestUpkeepBuildsTheLiveStateAndBoundsIt(t *testing.T) {
	const keys = 100
	for name, memory := range map[string]uint64{"in memory": 0, "outgrown": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, disk := newDice(8), newDisk(t)
				opts := Options{CacheBytes: 1 << 20, MemoryBytes: memory, SegmentBytes: 64 << 10, SettleTime: -1, KitCopyBytes: wholeKits}
				old := must(Open(disk, testDir, testGroups, opts))(t) // as a release with no live state leaves it
				d.age(t, old.Group(testGroups[0]), keys, 20)
				check(t, errors.Join(old.Checkpoint(), old.Close()))

				opts.SettleTime = 0
				s := openStore(t, disk, opts)
				g := s.Group(testGroups[0])
				settled := func() uint64 {
					check(t, s.Checkpoint())
					time.Sleep(12 * time.Minute)
					heads := must(g.storedHeads(noStep))(t)
					slices.Sort(heads)
					same(t, "heads with no kit", len(g.withoutKits(heads)), 0)
					return s.LiveBytes()
				}
				time.Sleep(5 * time.Minute)
				same(t, "bytes before anything has settled", s.LiveBytes(), 0)
				least := settled()
				for range 40 {
					d.age(t, g, keys/2, 1)
					check(t, s.Checkpoint())
					time.Sleep(3 * time.Second)
					head := must(g.VersionAt("k0", hlc.Max))(t)
					same(t, "a new change has a kit at once", g.covers(head), memory != 0)
					same(t, "the garbage is bounded", s.LiveBytes() < 3*least, true)
				}
				same(t, "a quiet group has little garbage", settled() < least*5/4, true)
				same(t, "the files are few", len(filesOf(t, g, "live-")) < 40, true)
			})
		})
	}
}

func FuzzKit(f *testing.F) {
	f.Add([]byte{3, 0, 1, 0, 2, 'a', 'b'}, uint64(9))
	f.Fuzz(func(t *testing.T, encoded []byte, version uint64) {
		b := kit{encoded: encoded}
		if b.decode(hlc.Timestamp(version)) && b.skips[len(b.skips)-1] != 0 {
			t.Fatal("the skip pointers do not end")
		}
	})
}

func TestReadsAreRightWhileTheLiveStateIsRewritten(t *testing.T) {
	d := newDice(10)
	source, h := d.lead(t, newDisk(t), 300)
	opts := tiny
	opts.SettleTime = time.Millisecond
	g := openStore(t, newDisk(t), opts).Group(source.id)
	var done atomic.Bool
	var work sync.WaitGroup
	defer work.Wait()
	defer done.Store(true)
	repeat := func(seed uint64, do func(d dice) error) {
		work.Go(func() {
			for d := newDice(seed); !done.Load(); runtime.Gosched() {
				if err := do(d); err != nil && !errors.Is(err, errInterrupted) {
					t.Error(err)
					return
				}
			}
		})
	}
	for seed := range uint64(2) {
		repeat(seed, func(d dice) error {
			key, least := d.key(), h.stateOf(g)
			g.Prefetch([]string{key, d.key()})
			got, err := g.Record(key, hlc.Max)
			if want := h.last().after.record(key, got.Version); err == nil && (!reflect.DeepEqual(got, want) || got.Version < least.record(key, hlc.Max).Version) {
				return fmt.Errorf("%s is %v, want %v or later", key, got, want)
			}
			return err
		})
	}
	repeat(2, func(d dice) error {
		return g.RaiseFloor(h[d.IntN(1+int(g.Applied().Index))].stamp, noStep)
	})
	for index := 1; index < 250; index++ {
		h.applyTo(t, g, index)
		if followAll(t, g); index%10 == 0 {
			sweepUpTo(t, g, hlc.Max, 1)
		}
	}
	check(t, g.Import(exportFor(t, source, g), 0))
	d.checkAll(t, g, h.last().after)
}
