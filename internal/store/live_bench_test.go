package store

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// meteredDisk counts what a disk with no page cache would be asked for.
type meteredDisk struct {
	vfs.FS
	reads, readBytes, writtenBytes atomic.Int64
}

type meteredFile struct {
	vfs.File
	disk *meteredDisk
}

func (d *meteredDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, opts...)
	return meteredFile{file, d}, err
}

func (d *meteredDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return meteredFile{file, d}, err
}

func (d *meteredDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, opts...)
	return meteredFile{file, d}, err
}

// Fd keeps reads from going around ReadAt.
func (meteredFile) Fd() uintptr { return vfs.InvalidFd }

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.reads.Add(1)
	f.disk.readBytes.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.disk.writtenBytes.Add(int64(len(p)))
	return f.File.Write(p)
}

func (f meteredFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.writtenBytes.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

// BenchmarkCold counts the disk's work for a leader whose records are seven times its caches, after each
// has been edited in no order. Run it with -benchtime=1x.
func BenchmarkCold(b *testing.B) {
	for _, versions := range []int{1, 15, 200} {
		for _, copyBytes := range []int{0, wholeKits, 4096, 2048, usualCopyLimit, 1024, 1} {
			b.Run(fmt.Sprintf("versions=%d/copies=%d", versions, copyBytes), func(b *testing.B) { benchmarkCold(b, versions, copyBytes) })
		}
	}
}

// benchmarkCold has kits hold the copies of up to some size, and builds none if that is zero.
func benchmarkCold(b *testing.B, versions, copyBytes int) {
	const changes, coldReads = 4 * mixKeys, 2000
	disk := &meteredDisk{FS: vfs.Default}
	opts := Options{CacheBytes: 10 << 20, MemoryBytes: 1, SegmentBytes: 4 << 20, SettleTime: -1}
	m, kits := newMixOn(b, disk, namingCopies(opts, copyBytes), 0), copyBytes > 0
	g, edit := m.group, change.Change{Actor: "job"}
	for range versions - 1 {
		for i, n := range m.Perm(mixKeys) {
			if m.change(n, edit); i%jobKeys == 0 {
				m.commit()
			}
		}
		m.commit()
	}
	sweep := func() {
		if check(b, g.store.Checkpoint()); kits {
			sweepUpTo(b, g, hlc.Max, busyShare)
		}
	}
	sweep()
	g.Prefetch(m.keys) // for the heads
	g.store.values = newValueCache(0)
	reads := disk.reads.Load()
	for _, n := range m.Perm(mixKeys)[:coldReads] {
		must(g.Record(m.keys[n], hlc.Max))(b)
	}
	readsForValue := float64(disk.reads.Load()-reads) / coldReads

	g.store.values = newValueCache(3 << 20)
	reads, readBytes, writtenBytes := disk.reads.Load(), disk.readBytes.Load(), disk.writtenBytes.Load()
	b.ResetTimer()
	for done := 0; done < changes; done += jobKeys {
		first := m.IntN(mixKeys - jobKeys)
		g.Prefetch(m.keys[first : first+jobKeys])
		for n := range jobKeys {
			m.change(first+n, edit)
		}
		for range jobKeys * 6 / 10 { // staff's and declared reads
			must(g.Record(m.keys[m.IntN(mixKeys)], hlc.Max))(b)
		}
		if m.commit(); kits {
			followAll(b, g)
		}
		if done%(mixKeys/4) < jobKeys {
			sweep()
		}
	}
	b.ReportMetric(readsForValue, "reads/value")
	b.ReportMetric(float64(disk.reads.Load()-reads)/changes, "reads/change")
	b.ReportMetric(float64(disk.readBytes.Load()-readBytes)/changes, "read-B/change")
	b.ReportMetric(float64(disk.writtenBytes.Load()-writtenBytes)/changes, "written-B/change")
	b.ReportMetric(float64(g.store.LiveBytes())/mixKeys, "live-B/key")
}

// BenchmarkUpkeep counts one replica's background reads with 35 days of history above its floor, at Harbor's 2.16
// changes a day for each key. Run it with -benchtime=1x.
func BenchmarkUpkeep(b *testing.B) {
	const day = mixKeys * 216 / 100
	disk := &meteredDisk{FS: vfs.Default}
	m := newMixOn(b, disk, Options{CacheBytes: 96 << 20, MemoryBytes: 1, SegmentBytes: 4 << 20, SettleTime: -1}, 40)
	g := m.group
	check(b, g.RaiseFloor(g.Applied().Stamp, noStep))
	m.run(day / 4)
	next := g.Applied().Stamp
	m.run(35 * day)
	sweepUpTo(b, g, hlc.Max, busyShare)
	report := func(name string, changes float64, work func()) {
		before := disk.reads.Load()
		work()
		b.ReportMetric(float64(disk.reads.Load()-before)/changes, name+"-reads/change")
	}
	report("raise", day/4, func() { check(b, g.RaiseFloor(next, noStep)) })
	m.run(day / 16)
	report("sweep", day/16, func() { sweepUpTo(b, g, hlc.Max, busyShare) })
	report("scrub", day, func() { check(b, g.scrubLive(noStep)) })
}
