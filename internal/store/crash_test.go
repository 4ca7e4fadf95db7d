package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// crashRecorder keeps what a power loss would leave before each write to a disk.
type crashRecorder struct {
	vfs.FS
	disk *vfs.MemFS
	dice dice

	mu      sync.Mutex
	on      bool
	crashes []*vfs.MemFS
}

func newCrashRecorder(t *testing.T) *crashRecorder {
	c := &crashRecorder{disk: newDisk(t), dice: newDice(9)}
	c.FS = errorfs.Wrap(c.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.on && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			c.crashes = append(c.crashes, c.dice.crash(c.disk))
		}
		return nil
	}))
	return c
}

// during returns the crashes while do runs, and last one that loses all unsynced writes after it.
func (c *crashRecorder) during(do func()) []*vfs.MemFS {
	c.mu.Lock()
	c.on, c.crashes = true, nil
	c.mu.Unlock()
	do()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.on = false
	var kept []*vfs.MemFS
	for some := range slices.Chunk(c.crashes, orShort(1, 5)) {
		kept = append(kept, some[0])
	}
	return append(kept, c.disk.CrashClone(vfs.CrashCloneCfg{}))
}

// checkRecovery requires each crash to leave the groups all at the old index or all at the end of
// the log, and to be able to go on from there.
func (d dice) checkRecovery(t *testing.T, crashes []*vfs.MemFS, groups int, log history, old uint64) {
	end, seen := uint64(len(log)-1), map[uint64]bool{}
	for n, disk := range crashes {
		s := openStore(t, disk, tiny)
		index := s.Group(testGroups[0]).Applied().Index
		if index != end && (index != old || n == len(crashes)-1) {
			t.Fatalf("crash %d of %d left entry %d; the old state is at %d and the new at %d", n, len(crashes), index, old, end)
		}
		seen[index] = true
		for _, id := range testGroups[:groups] {
			g := s.Group(id)
			same(t, "the index of each group", g.Applied().Index, index)
			d.checkAll(t, g, log.stateOf(g))
			log.catchUp(t, g)
			check(t, g.Scrub(noStep))
		}
		check(t, s.Close())
	}
	same(t, "the states seen", len(seen), 2)
}

func TestACrashAtAnyWriteOfACheckpointLeavesAllGroupsOldOrNew(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	d, disk := newDice(1), newCrashRecorder(t)
	_, log := d.lead(t, newDisk(t), 40)
	s := openStore(t, disk, tiny)
	checkpointAt := func(index int) {
		for _, id := range testGroups {
			log.applyTo(t, s.Group(id), index)
		}
		check(t, s.Checkpoint())
	}
	checkpointAt(20)
	d.checkRecovery(t, disk.during(func() { checkpointAt(40) }), len(testGroups), log, 20)
	same(t, "the writes of an idle checkpoint", len(disk.during(func() { checkpointAt(40) }))-1, 0)
	same(t, "DirtyBytes", s.DirtyBytes(), 0)
}

func TestACrashAtAnyWriteOfAnImportLeavesTheOldStateOrTheCopy(t *testing.T) {
	t.Parallel()
	d, disk := newDice(2), newCrashRecorder(t)
	from, log := d.lead(t, newDisk(t), 50)
	to := openStore(t, disk, tiny).Group(from.id)
	log.applyTo(t, to, 15)
	check(t, to.store.Checkpoint())
	log.applyTo(t, to, 35) // the copy will rely on segments that are not synced yet
	stream := exportFor(t, from, to)
	d.checkRecovery(t, disk.during(func() { check(t, to.Import(stream, 50)) }), 1, log, 15)
}

func TestACrashAtAnyWriteOfOpenLosesNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	d, disk := newDice(7), newCrashRecorder(t)
	g, log := d.lead(t, disk, 10)
	check(t, g.store.Close())
	for range 40 { // each crash keeps a different part of what was not synced
		for _, crashed := range disk.during(func() { check(t, openStore(t, disk, tiny).Close()) }) {
			s := openStore(t, crashed, tiny)
			same(t, "the position", s.Group(g.id).Applied(), Position{10, 1, log.last().stamp})
			check(t, s.Close())
		}
	}
}

func TestACrashInWipeLeavesNoHalfStore(t *testing.T) {
	t.Parallel()
	d, disk := newDice(3), newCrashRecorder(t)
	g, log := d.lead(t, disk, 20)
	check(t, g.store.Close())
	crashes := disk.during(func() { check(t, Wipe(disk, testDir)) })
	for _, crashed := range crashes {
		s, err := Open(crashed, testDir, testGroups, tiny)
		if !errors.Is(err, ErrDamaged) {
			check(t, err)
			d.checkAll(t, s.Group(g.id), log.stateOf(s.Group(g.id)))
			check(t, s.Close())
		}
	}
	same(t, "the position after Wipe", openStore(t, crashes[len(crashes)-1], tiny).Group(g.id).Applied(), Position{})
}

func TestAFailedWriteOrSyncIsReturnedAndStopsAllWrites(t *testing.T) {
	t.Parallel()
	d := newDice(4)
	_, log := d.lead(t, newDisk(t), 30)
	for failAt := int32(1); ; failAt++ {
		var countdown atomic.Int32
		disk := newDisk(t)
		s := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			ours := strings.Contains(op.Path, historyDir) || strings.Contains(op.Path, "incoming")
			if ours && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt ||
				op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && countdown.Add(-1) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})), tiny)
		g := s.Group(testGroups[0])
		log.applyTo(t, g, 10)
		check(t, s.Checkpoint())

		countdown.Store(failAt)
		var err error
		for i := 11; i < len(log) && err == nil; i++ {
			err = g.Apply(uint64(i), 1, log[i].data)
		}
		if err == nil {
			err = s.Checkpoint()
		}
		if countdown.Load() > 0 {
			check(t, err)
			same(t, "enough writes were failed", failAt > 10, true)
			return
		}
		for _, err := range []error{err, s.Checkpoint(), s.Group(testGroups[1]).Apply(1, 1, nil)} {
			if !errors.Is(err, errorfs.ErrInjected) {
				t.Fatalf("after write %d failed, got %v", failAt, err)
			}
		}
		same(t, "the durable index", g.Durable().Index, 10)
		d.checkAll(t, openStore(t, d.crash(disk), tiny).Group(g.id), log[10].after)
		check(t, s.Close())
	}
}

func TestApplyAndReadsGoOnWhileACheckpointWaitsForTheDisk(t *testing.T) {
	for _, stallAt := range []string{historyDir, "incoming", "MANIFEST"} {
		synctest.Test(t, func(t *testing.T) {
			d := newDice(5)
			_, log := d.lead(t, newDisk(t), 60)
			var stalling atomic.Bool
			resume, done := make(chan struct{}), make(chan error, 1)
			s := openStore(t, errorfs.Wrap(newDisk(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, stallAt) && stalling.Load() {
					<-resume
				}
				return nil
			})), tiny)
			g := s.Group(testGroups[0])
			log.applyTo(t, g, 30)
			stalling.Store(true)
			go func() { done <- s.Checkpoint() }()
			synctest.Wait()
			same(t, "the checkpoint is stalled", len(done), 0)

			log.catchUp(t, g)
			d.checkAll(t, g, log.last().after)
			close(resume)
			check(t, <-done)
			same(t, "the durable index", g.Durable().Index, 30)
			d.checkAll(t, g, log.last().after)
		})
	}
}

func TestABadCopyLeavesTheGroupAsItWas(t *testing.T) {
	t.Parallel()
	t.Run("then all of it", func(t *testing.T) { badCopiesThenAGoodOne(t, false) })
	t.Run("then the rest", func(t *testing.T) { badCopiesThenAGoodOne(t, true) })
}

// A good copy that resumes relies on the segments that the bad ones left, and so shows that those are sound.
func badCopiesThenAGoodOne(t *testing.T, resume bool) {
	d, disk := newDice(6), newDisk(t)
	from, log := d.lead(t, newDisk(t), 40)
	to := openStore(t, disk, tiny).Group(from.id)
	log.applyTo(t, to, 20)
	stream := exportFor(t, from, to).Bytes()
	check(t, to.writeBack()) // so that its own files are all there before they are counted
	// Whole segments are kept for the next copy. Nothing else may be left behind.
	countFiles := func() int {
		count := len(slices.DeleteFunc(must(disk.List(to.dir))(t), func(name string) bool { return name == arrivalsFile }))
		for _, segments := range to.arrived.Load() {
			count -= len(segments)
		}
		return count
	}
	files := countFiles()
	refused := func(g *Group, r io.Reader, atLeast uint64) {
		t.Helper()
		before := g.Applied()
		if err := g.Import(r, atLeast); err == nil || errors.Is(err, ErrDamaged) {
			t.Fatalf("Import = %v, want a refusal", err)
		}
		same(t, "the position", g.Applied(), before)
		same(t, "the files", countFiles(), files)
	}
	for range 100 {
		refused(to, bytes.NewReader(stream[:d.IntN(len(stream))]), 0)
		flipped := bytes.Clone(stream)
		flipped[d.IntN(len(flipped))] ^= 1 << d.IntN(8)
		refused(to, bytes.NewReader(flipped), 0)
	}
	refused(to, bytes.NewReader(stream[:len(stream)-chunkHeaderBytes]), 0)
	refused(to, bytes.NewReader(stream), 41)
	refused(to.store.Group(testGroups[1]), bytes.NewReader(stream), 0)
	refused(openStore(t, newDisk(t), tiny).Group(from.id), bytes.NewReader(stream), 0) // it lacks what was left out
	refused(from, exportFor(t, to, from), 0)                                           // older than its own
	d.checkAll(t, to, log[20].after)

	if resume {
		rest := exportFor(t, from, to).Bytes()
		same(t, "less is left to send", len(rest) < len(stream), true)
		stream = rest
	}
	check(t, to.Import(bytes.NewReader(stream), 40))
	d.checkAll(t, to, log.last().after)
	check(t, to.Scrub(func() error { return nil }))
	same(t, "Chain", must(to.Chain(hlc.Max))(t), must(from.Chain(hlc.Max))(t))
}
