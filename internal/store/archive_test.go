package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

var unpaced = archive.Job{Step: noStep, Pause: func() {}}

// archived is a group's log, a shelf, and an author who writes the log and lets go of nothing.
type archived struct {
	t *testing.T
	dice
	log    history
	shelf  *archivetest.Memory
	author *Group
	writer *Writer
}

// member is a replica that uses the archive.
type member struct {
	*Group
	fs   *vfs.MemFS
	work *Archiving
}

func newArchived(t *testing.T, seed uint64) *archived {
	a := &archived{t: t, dice: newDice(seed), log: newHistory(), shelf: &archivetest.Memory{}}
	a.shelf.Replace("markers/m", []byte("m"))
	a.author = openStore(t, newDisk(t), catalogued()).Group(testGroups[0])
	a.writer = a.author.NewWriter()
	return a
}

func (a *archived) options(shelf *archivetest.Memory) Options {
	opts := catalogued()
	opts.Archive = archive.New(archive.Options{Settings: func() cluster.Archive { return cluster.Archive{Locations: []string{"/mnt/vault"}, Marker: "m"} }, Open: shelf.Open, CacheBytes: 8 << 10})
	return opts
}

func (a *archived) open(fs *vfs.MemFS) *member {
	g := openStore(a.t, fs, a.options(a.shelf)).Group(testGroups[0])
	return &member{g, fs, g.Archiving()}
}

func (a *archived) catchUp(m *member) {
	a.log.catchUp(a.t, m.Group)
	m.proveOnce()
}

func (a *archived) grow(entries int) {
	for range entries {
		a.propose(a.t, a.writer, &a.log)
		a.log.catchUp(a.t, a.author)
	}
}

func (a *archived) commit(write func(*Writer) error) {
	a.writer.Begin(1)
	check(a.t, write(a.writer))
	fragment, stamp := a.writer.Commit()
	a.log = append(a.log, entry{fragment, stamp, a.log.last().after})
	a.log.catchUp(a.t, a.author)
}

func (a *archived) upload(m *member) (count int, _ error) {
	a.catchUp(m)
	check(a.t, m.store.Checkpoint())
	bundles, err := m.work.Upload(a.t.Context(), unpaced, hlc.Max)
	a.commit(func(w *Writer) error { return w.AddBundles(bundles) })
	return len(bundles), err
}

// prepare takes a member's history up to a floor through every step but the last.
func (a *archived) prepare(m *member, floor hlc.Timestamp) {
	for must(a.upload(m))(a.t) > 0 {
		continue
	}
	a.catchUp(m)
	check(a.t, m.RaiseFloor(floor, noStep))
	for last := (SegmentCounts{-1}); last != m.work.readBack; a.catchUp(m) {
		last = m.work.readBack
		counts := must(m.work.ReadBack(a.t.Context(), unpaced, floor))(a.t)
		a.commit(func(w *Writer) error { return w.Release(counts) })
	}
}

// evicted returns a member that has let go of most of its history, and its floor.
func (a *archived) evicted() (*member, hlc.Timestamp) {
	a.grow(120)
	m, floor := a.open(newDisk(a.t)), a.log.last().stamp
	a.grow(20)
	a.prepare(m, floor)
	before := len(filesOf(a.t, m.Group, "data-"))
	check(a.t, m.work.Evict(floor))
	if after := len(filesOf(a.t, m.Group, "data-")); after > before/3 {
		a.t.Fatalf("of %d files, %d are left", before, after)
	}
	return m, floor
}

func requireUnavailable(t *testing.T, g *Group, err error) {
	t.Helper()
	if recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "/mnt/vault") || errors.Is(err, ErrDamaged) || g.Damaged() {
		t.Fatalf("got %v with Damaged() = %v, want unavailable and the archive's name", err, g.Damaged())
	}
}

// Two replicas take the steps in any order, between crashes, copies and an archive that fails and lies.
func TestArchivingThroughCrashesAndCopiesMatchesTheModel(t *testing.T) {
	slow.Test(t)
	for seed := range orShort[uint64](6, 1) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runArchiving(newArchived(t, seed)) })
		})
	}
}

func runArchiving(a *archived) {
	t, members := a.t, []*member{a.open(newDisk(a.t)), a.open(newDisk(a.t))}
	mostEvicted := 0
	for step := 0; step < 500 || mostEvicted < 20 && step < 2000; step++ {
		i := a.IntN(2)
		m, other := members[i], members[1-i]
		fault := archivetest.Sound
		if a.oneIn(4) {
			fault = archivetest.Faults[a.IntN(len(archivetest.Faults))]
		}
		var err error
		switch roll := a.IntN(100); {
		case roll < 25:
			a.grow(2)
		case roll < 40:
			a.shelf.Set(fault)
			_, err = a.upload(m)
		case roll < 48:
			a.catchUp(m)
			check(t, m.RaiseFloor(a.log[len(a.log)-1-a.IntN(min(len(a.log), 20))].stamp, noStep))
		case roll < 66:
			a.shelf.Set(fault)
			_, err = m.work.ReadBack(t.Context(), unpaced, m.Floor())
		case roll < 74:
			var all SegmentCounts
			for col := range all {
				all[col] = min(m.work.readBack[col], other.work.readBack[col])
			}
			a.commit(func(w *Writer) error { return w.Release(all) })
		case roll < 86:
			a.catchUp(m)
			check(t, m.work.Evict(m.Floor()))
			mostEvicted = max(mostEvicted, m.columns[dataColumn].Evicted())
		case roll < 89:
			disk := a.crash(m.fs)
			check(t, m.store.Close())
			members[i] = a.open(disk)
		case roll < 92 && len(a.log) > 1:
			if a.catchUp(other); a.oneIn(2) {
				m = a.open(newDisk(t))
				members[i] = m
			}
			check(t, m.Import(exportFor(t, other.Group, m.Group), 0))
		default:
			a.checkPoints(t, m.Group, a.log.stateOf(m.Group))
			a.checkScans(t, m.Group, a.log.stateOf(m.Group))
		}
		if a.shelf.Set(archivetest.Sound); err != nil && fault != archivetest.Sound {
			requireUnavailable(t, m.Group, err)
			time.Sleep(2 * time.Second)
		} else {
			check(t, err)
		}
	}
	if mostEvicted < 20 {
		t.Errorf("only %d segments of revisions were evicted", mostEvicted)
	}
	for _, m := range members {
		a.catchUp(m)
		a.checkAll(t, m.Group, a.log.last().after)
		requireNoForgery(t, m.Group)
	}
	time.Sleep(time.Minute)
}

func TestAPowerLossAtAnyWriteOfAnEvictionLosesNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	a, disk := newArchived(t, 1), newDisk(t)
	var images []*vfs.MemFS
	watching, crashes := false, newDice(2)
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.Contains(op.Path, rowsDir) && watching {
			images = append(images, crashes.crash(disk))
		}
		return nil
	}))
	g := openStore(t, fs, a.options(a.shelf)).Group(testGroups[0])
	m := &member{g, disk, g.Archiving()}
	a.grow(25)
	floor := a.log.last().stamp
	a.prepare(m, floor)
	watching = true
	check(t, m.work.Evict(floor))
	watching = false
	same(t, "there were many writes", len(images) > 20, true)
	for _, image := range append(images, a.crash(disk)) {
		after := a.open(image)
		after.store.tidy()
		a.catchUp(after)
		a.checkAll(t, after.Group, a.log.last().after)
		if after.LocalFrom() != 0 {
			same(t, "the files that were left are deleted", len(filesOf(t, after.Group, "data-")), len(filesOf(t, g, "data-")))
		}
		check(t, after.store.Close())
	}
}

func TestAReplicaKeepsWhatIsNotReleasedOrItHasNotReadBack(t *testing.T) {
	a := newArchived(t, 2)
	a.grow(60)
	floor, leader := a.log.last().stamp, a.open(newDisk(t))
	must(a.upload(leader))(t)
	a.catchUp(leader)
	check(t, leader.RaiseFloor(floor, noStep))
	same(t, "it has read some back", must(leader.work.ReadBack(t.Context(), unpaced, floor))(t)[dataColumn] > 0, true)
	check(t, leader.work.Evict(floor))
	same(t, "before the release, LocalFrom", leader.LocalFrom(), 0)

	a.prepare(leader, floor)
	// Its folder of that name is on its own machine.
	apart := openStore(t, newDisk(t), a.options(&archivetest.Memory{})).Group(leader.id)
	a.log.catchUp(t, apart)
	check(t, apart.RaiseFloor(floor, noStep))
	work := apart.Archiving()
	counts, err := work.ReadBack(t.Context(), unpaced, floor)
	requireUnavailable(t, apart, err)
	check(t, work.Evict(floor))
	same(t, "what it has read back", counts, SegmentCounts{})
	same(t, "LocalFrom", apart.LocalFrom(), 0)
}

func TestAnotherHistorysBundlesAreNotTakenForAReplicasOwn(t *testing.T) {
	a := newArchived(t, 2)
	a.grow(60)
	floor, leader := a.log.last().stamp, a.open(newDisk(t))
	a.prepare(leader, floor)
	diverged := a.open(newDisk(t))
	for i, e := range a.log[1:] {
		check(t, diverged.Apply(uint64(i+1), 1, bytes.ReplaceAll(e.data, []byte("\x02ab"), []byte("\x02ba"))))
	}
	check(t, diverged.store.Checkpoint())
	counts, err := diverged.work.ReadBack(t.Context(), unpaced, floor)
	if err == nil || counts[metaColumn] != 0 {
		t.Errorf("it has read back %v: %v", counts, err)
	}
}

func TestWithoutTheArchiveOnlyOldHistoryFails(t *testing.T) {
	for _, fault := range []archivetest.Fault{archivetest.Down, archivetest.Silent, archivetest.Garbling} {
		synctest.Test(t, func(t *testing.T) {
			a := newArchived(t, 3)
			m, floor := a.evicted()
			disk := a.crash(m.fs)
			check(t, m.store.Close())
			a.shelf.Set(fault)
			reads := a.shelf.Reads()
			m = a.open(disk)
			a.catchUp(m)
			a.useWithoutOldHistory(t, m.Group, m.NewWriter(), &a.log, floor)
			must(m.Chain(floor))(t)
			must(collectChanges(m.Changes(Range{floor, hlc.Max}, Term{ByActor, "a"})))(t)
			must(collectChanges(m.Changes(Range{0, hlc.Max}, Term{ByActor, "one who is new"})))(t)
			check(t, errors.Join(m.store.Checkpoint(), m.Scrub(noStep), m.RaiseFloor(m.Applied().Stamp, noStep)))
			same(t, "the reads of the archive", a.shelf.Reads(), reads)

			_, err := collectChanges(m.Changes(Range{UpTo: hlc.Max}))
			requireUnavailable(t, m.Group, err)
			_, err = collectChanges(m.Changes(Range{UpTo: hlc.Max}, Term{ByActor, "a"}))
			requireUnavailable(t, m.Group, err)
			_, _, err = m.History(Range{UpTo: floor}, 1e6, 1e9, noStep)
			requireUnavailable(t, m.Group, err)
			for _, c := range a.log.last().after.changes {
				if value, err := m.Value(c.Version); err != nil {
					requireUnavailable(t, m.Group, err)
				} else {
					same(t, "Value", value, c.value)
				}
			}
			a.shelf.Set(archivetest.Sound)
			time.Sleep(10 * time.Second)
			a.checkAll(t, m.Group, a.log.last().after)
			time.Sleep(time.Minute)
		})
	}
}

func TestATransactionNeverWaitsForTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newArchived(t, 4)
		m, _ := a.evicted()
		a.shelf.Latency = 30 * time.Millisecond
		w, attempts, old := m.NewWriter(), 0, a.log.last().after.changes[:30]
		check(t, Fetching(t.Context(), func() error {
			began := time.Now()
			defer func() { same(t, "the time under the lock", time.Since(began), 0) }()
			attempts++
			w.Begin(1)
			for _, c := range old {
				if err := w.Append(&change.Change{Key: c.Key, Op: change.Revert, Restores: c.Version}, Content{}); err != nil {
					return err
				}
			}
			return nil
		}))
		same(t, "it needed the archive", attempts > 1, true)
		fragment, _ := w.Commit()
		check(t, m.Apply(m.Applied().Index+1, 1, fragment))
		last := old[len(old)-1]
		same(t, "the value restored", must(m.Record(last.Key, hlc.Max))(t).Value, last.value)
		time.Sleep(time.Minute)
	})
}

func TestTheScrubFindsBadBundlesAndSeesThemPutBack(t *testing.T) {
	a := newArchived(t, 5)
	m, _ := a.evicted()
	good := a.shelf.Bundles()
	record := func(found *ArchiveFindings) {
		a.commit(func(w *Writer) error { w.RecordFindings(found); return nil })
		a.catchUp(m)
	}
	bad := func() (names []string) {
		for _, b := range must(m.BadBundles())(t) {
			names = append(names, b.Name())
		}
		return slices.Sorted(slices.Values(names))
	}
	var gone []string
	for i, b := range must(m.bundlesFrom("", 1e6))(t) {
		if a.shelf.Replace(b.Name(), [][]byte{nil, good[b.Name()][1:], bytes.ToUpper(good[b.Name()])}[i%3]); b.Number < m.columns[b.column].Evicted() {
			gone = append(gone, b.Name())
		}
	}
	for more := true; more; {
		found := must(m.ScrubArchive(t.Context(), unpaced, hlc.Timestamp(time.Hour), time.Minute, nil))(t)
		record(found)
		more = found.More
	}
	same(t, "the bad bundles, which are those that it could not upload again", bad(), slices.Sorted(slices.Values(gone)))
	same(t, "no new pass is due", must(m.ScrubArchive(t.Context(), unpaced, hlc.Timestamp(time.Hour+time.Second), time.Minute, nil))(t).Empty(), true)
	same(t, "one is due once the time is set back", must(m.ScrubArchive(t.Context(), unpaced, hlc.Timestamp(time.Minute), time.Minute, nil))(t).Empty(), false)

	// A cluster that is restored from a backup has the same segments, and so uploads the same bundles.
	restored, changes := a.open(newDisk(t)), must2(a.author.History(Range{UpTo: a.author.Applied().Stamp}, 1e6, 1e9, noStep))
	check(t, errors.Join(restored.Load(changes), restored.store.Checkpoint()))
	for bundles := []Bundle{{}}; len(bundles) > 0; {
		bundles = must(restored.work.Upload(t.Context(), unpaced, hlc.Max))(t)
		w := restored.NewWriter()
		w.Begin(1)
		check(t, w.AddBundles(bundles))
		fragment, _ := w.Commit()
		check(t, restored.Load(fragment))
	}
	for bad() != nil {
		found := must(m.RecheckArchive(t.Context(), unpaced))(t)
		same(t, "some are mended", len(found.Mended) > 0, true)
		record(found)
	}
	same(t, "the archive is as it was", maps.EqualFunc(a.shelf.Bundles(), good, bytes.Equal), true)
	a.checkAll(t, m.Group, a.log.last().after)
}

func must2[A, B any](a A, _ B, err error) A {
	if err != nil {
		panic(err)
	}
	return a
}

func TestAChangeAboveTheFloorKeepsTheChangeWhoseReadsItBorrows(t *testing.T) {
	a := newArchived(t, 6)
	a.grow(20)
	var reads []change.Ref
	for i := range 10 {
		reads = append(reads, change.Ref{Key: fmt.Sprint("rate/", i), Version: 1})
	}
	var versions []hlc.Timestamp
	a.commit(func(w *Writer) (err error) {
		for i := 0; i < 300 && err == nil; i++ {
			c := change.Change{Key: fmt.Sprint("policy/", i), Op: change.Put, Reads: reads}
			err = w.Append(&c, Content{Value: []byte("1")})
			versions = append(versions, c.Version)
		}
		return err
	})
	m, floor := a.open(newDisk(t)), versions[200]
	a.prepare(m, floor)
	check(t, m.work.Evict(floor))
	same(t, "some history has left", m.LocalFrom() > 0, true)
	a.shelf.Set(archivetest.Down)
	for _, c := range must(collectChanges(m.Changes(Range{floor, hlc.Max})))(t) {
		same(t, "the reads", c.Reads, reads)
	}
	must(m.Chain(floor))(t)
	check(t, m.Scrub(noStep))
}
