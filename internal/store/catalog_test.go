package store

import (
	"errors"
	"flag"
	"fmt"
	"path"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// catalogued leaves nearly all segments to the catalog.
func catalogued() Options {
	opts := untended
	opts.SegmentBytes, opts.RecentSegments = 400, 2
	return opts
}

func TestTheStateRowDoesNotGrowWithHistory(t *testing.T) {
	t.Parallel()
	d, h := newDice(1), newHistory()
	g := openStore(t, newDisk(t), catalogued()).Group(testGroups[0])
	w := g.NewWriter()
	for range 400 {
		d.propose(t, w, &h)
		if h.catchUp(t, g); d.oneIn(20) {
			check(t, g.store.Checkpoint())
			for _, col := range must(g.storedState())(t).columns {
				same(t, "at most two segments are described", len(col.Segments) <= 2, true)
			}
		}
	}
	if sealed := len(slices.Concat(g.manifest()[metaColumn], g.manifest()[dataColumn])); sealed < 100 {
		t.Errorf("there are only %d segments", sealed)
	}
	d.checkAll(t, g, h.last().after)
}

func TestHarmToOldSegmentsOrTheCatalogIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		for _, file := range []string{"data-000003-0.seg", "meta-000000-0.seg", "data-list-0.cat", "copy-list-0.cat"} {
			t.Run(name+" "+file, func(t *testing.T) {
				t.Parallel()
				d, disk, h := newDice(7), newDisk(t), newHistory()
				peer, g := openStore(t, newDisk(t), catalogued()).Group(testGroups[0]), openStore(t, disk, catalogued()).Group(testGroups[0])
				for w := peer.NewWriter(); len(h) < 100; h.catchUp(t, peer) {
					d.propose(t, w, &h)
				}
				h.catchUp(t, g)
				check(t, errors.Join(g.store.Checkpoint(), g.store.Close()))
				harm(t, d, disk, path.Join(g.dir, file))
				check(t, must(disk.Create(path.Join(g.dir, "data-000001-7.seg"), vfs.WriteCategoryUnspecified))(t).Close())

				g = openStore(t, disk, catalogued()).Group(g.id)
				if g.store.tidy(); name == "remove" || path.Ext(file) == ".cat" {
					same(t, "Damaged once the folder has been looked through", g.Damaged(), true)
				}
				checkRightOrDamaged(t, g, h.last().after)
				same(t, "the scrub finds it", errors.Is(g.Scrub(noStep), ErrDamaged), true)
				check(t, g.Import(exportFor(t, peer, g), 0))
				d.checkAll(t, g, h.last().after)
				same(t, "the files", len(filesOf(t, g, "data-")), len(filesOf(t, peer, "data-")))
			})
		}
	}
}

func TestAScrubGoesOnAfterARestart(t *testing.T) {
	d, disk, h := newDice(3), newDisk(t), newHistory()
	g := openStore(t, disk, catalogued()).Group(testGroups[0])
	for w := g.NewWriter(); len(h) < 400; h.catchUp(t, g) {
		d.propose(t, w, &h)
	}
	check(t, g.store.Checkpoint())
	whole, stop := 0, errors.New("stop")
	check(t, g.Scrub(func() error { whole++; return nil }))
	// Each run has a fifth of the steps that a pass takes.
	scrubInRuns := func() error {
		for range 10 {
			check(t, g.store.Close())
			g = openStore(t, disk, catalogued()).Group(g.id)
			left := whole / 5
			err := g.ScrubOn(func() error {
				if left--; left < 0 {
					return stop
				}
				return nil
			}, func() time.Duration { return time.Second })
			if !errors.Is(err, stop) || errors.Is(err, ErrDamaged) {
				return err
			}
		}
		return stop
	}
	check(t, scrubInRuns())
	ended := g.Scrubbed()
	same(t, "the pass has ended", time.Since(ended.Since) < time.Hour && !ended.UnderWay, true)
	same(t, "the work of all its runs is added up", ended.Last >= 5*time.Second && ended.Worked == 0, true)
	sealed := g.manifest()[copyColumn]
	harms["flip"](t, d, disk, path.Join(g.dir, fmt.Sprintf("copy-%06d-0.seg", len(sealed)-5)))
	same(t, "the next pass finds late damage", errors.Is(scrubInRuns(), ErrDamaged), true)
}

var manySegments = flag.Int("segments", 20_000, "how many segments BenchmarkManySegments makes")

// BenchmarkManySegments reports what a restart and a checkpoint cost in a store of tiny segments.
func BenchmarkManySegments(b *testing.B) {
	dir, opts := b.TempDir(), Options{CacheBytes: 8 << 20, BlockBytes: 32, SegmentBytes: 1, SettleTime: -1}
	s := must(Open(vfs.Default, dir, testGroups, opts))(b)
	value := []byte(`"a value that takes a block of its own, and so a segment"`)
	write := func(changes int) {
		for _, g := range s.Groups() {
			w := g.NewWriter()
			w.Begin(1)
			for i := range changes {
				check(b, w.Append(&change.Change{Key: fmt.Sprint("policy/with/a/key/of/some/length/", i), Op: change.Put}, Content{Value: value}))
			}
			fragment, _ := w.Commit()
			check(b, g.Apply(g.Applied().Index+1, 1, fragment))
		}
		check(b, s.Checkpoint())
	}
	for range *manySegments / 2000 { // each change makes a segment in two columns of two groups
		write(500)
	}
	check(b, s.Close())
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / 1e6
	}
	var opening, checkpointing, reading time.Duration
	var held float64
	for b.Loop() {
		s = nil
		before, began := heap(), time.Now()
		s = must(Open(vfs.Default, dir, testGroups, opts))(b)
		opening += time.Since(began)
		s.tidy()
		time.Sleep(3 * time.Second) // the store's own call ends too
		held, began = heap()-before, time.Now()
		write(1)
		checkpointing += time.Since(began)
		g := s.Groups()[0]
		d, began := newDice(1), time.Now()
		for range 1000 {
			must(g.Record(fmt.Sprint("policy/with/a/key/of/some/length/", d.IntN(500)), hlc.Timestamp(d.Uint64N(uint64(g.Applied().Stamp)))))(b)
		}
		reading += time.Since(began)
		b.ReportMetric(float64(len(must(g.storedRow(stateKey))(b))), "state-bytes")
		check(b, s.Close())
	}
	b.ReportMetric(opening.Seconds()*1000/float64(b.N), "open-ms")
	b.ReportMetric(checkpointing.Seconds()*1000/float64(b.N), "checkpoint-ms")
	b.ReportMetric(reading.Seconds()*1000/float64(b.N), "past-read-µs")
	b.ReportMetric(held, "heap-MB")
}

// This is verify's check. The entries of segments that have left the disk are never read again, so it leaves those out.
func TestACheckOfTheFilesNoticesHarmToTheCatalogOfAnOpenStore(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		d, disk, h := newDice(7), newDisk(t), newHistory()
		g := openStore(t, disk, catalogued()).Group(testGroups[0])
		for w := g.NewWriter(); len(h) < 100; h.catchUp(t, g) {
			d.propose(t, w, &h)
		}
		check(t, errors.Join(g.store.Checkpoint(), g.CheckStored(Range{UpTo: hlc.Max}, noStep)))
		harm(t, d, disk, path.Join(g.dir, "data-list-0.cat"))
		same(t, name+" is damage", errors.Is(g.CheckStored(Range{UpTo: hlc.Max}, noStep), ErrDamaged), true)
	}
}
