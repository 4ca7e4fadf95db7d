package store

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestMembersTravelWithCheckpointsAndCopies(t *testing.T) {
	d, disk := newDice(1), newDisk(t)
	from, _ := d.lead(t, disk, 5)
	check(t, from.ApplyMembers(6, 1, []byte("durable")))
	to := openStore(t, newDisk(t), tiny).Group(from.id)
	check(t, to.Import(exportFor(t, from, to), 0))
	check(t, from.ApplyMembers(7, 1, []byte("lost in the crash")))
	for _, g := range []*Group{to, openStore(t, d.crash(disk), tiny).Group(from.id)} {
		same(t, "the members", string(g.Members()), "durable")
		same(t, "the index", g.Applied().Index, 6)
	}
}

func TestABrokenCopyResumesAfterACrash(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(10) {
		d, disk := newDice(seed), newDisk(t)
		from, log := d.lead(t, newDisk(t), 150)
		to := openStore(t, disk, tiny).Group(from.id)
		whole := exportFor(t, from, to).Bytes()
		same(t, "half a copy fails", to.Import(bytes.NewReader(whole[:len(whole)/2]), 0) != nil, true)
		rest := exportFor(t, from, to).Len()
		same(t, "less is left to send", rest < len(whole)*9/10, true)
		same(t, "what is left after a restart", exportFor(t, from, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: d.Rand}), tiny).Group(from.id)).Len(), rest)

		to = openStore(t, d.crash(disk), tiny).Group(from.id)
		check(t, to.Import(exportFor(t, from, to), 0))
		d.checkAll(t, to, log.last().after)
		check(t, to.Scrub(func() error { return nil }))
	}
}

func TestADroppedGroupFailsItsReadersAndComesBackEmpty(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		d, disk := newDice(seed), newDisk(t)
		old, log := d.lead(t, disk, 40)
		s := old.store
		check(t, s.Drop(old))
		_, rowErr := old.Row(Rollbacks, "any")
		_, recordErr := old.Record("never written", hlc.Max)
		same(t, "reads fail", rowErr != nil && recordErr != nil && old.Export(io.Discard, nil) != nil, true)
		same(t, "the position after a crash", openStore(t, d.crash(disk), tiny).Group(old.id).Applied(), Position{})

		again := must(s.Add(old.id))(t)
		same(t, "the position", again.Applied(), Position{})
		log.applyTo(t, again, 10)
		check(t, s.Checkpoint())
		d.checkAll(t, again, log[10].after)
		unnamed := must(Open(d.crash(disk), testDir, nil, tiny))(t)
		d.checkAll(t, unnamed.Group(old.id), log[10].after)
		check(t, unnamed.Close())
	}
}

// slowReader makes the writing of a copy's rows take longer than a burst.
type slowReader struct{ io.Reader }

func (r slowReader) Read(p []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return r.Reader.Read(p)
}

func TestOnlyAnUrgentCopyIsWrittenWithNoRests(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			from, _ := newDice(1).lead(t, newDisk(t), 5)
			var rested atomic.Bool
			opts := tiny
			opts.Rest = func(time.Duration) { rested.Store(true) }
			to := openStore(t, newDisk(t), opts).Group(from.id)
			var stream io.Reader = slowReader{exportFor(t, from, to)}
			if urgent {
				stream = Urgent{stream}
			}
			check(t, to.Import(stream, 0))
			same(t, "the place", to.Applied(), from.Applied())
			same(t, "it rested", rested.Load(), !urgent)
		})
	}
}
