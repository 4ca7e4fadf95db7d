package store

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/index"
)

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// writeReadingMix applies one group's share of the Harbor mix, with the smallest values. Most reads are of
// versions from anywhere in the history so far. It returns a sample of the versions that were read.
func writeReadingMix(b *testing.B, g *Group, changes int) (read []hlc.Timestamp) {
	const start = hlc.Timestamp(1_800_000_000e9)
	d, w, now := newDice(1), g.NewWriter(), start+1e9
	write := func(c change.Change, count int) {
		now += hlc.Timestamp(d.IntN(4_000_000))
		w.Begin(now)
		first := d.IntN(mixKeys)
		for n := range count {
			c.Key, c.Op, c.Reads = fmt.Sprintf("policy/%08d", first+n), change.Put, c.Reads[:0]
			if d.IntN(100) < 15 {
				for range 1 + d.IntN(4) {
					version := start + hlc.Timestamp(d.Int64N(int64(now-start)))
					c.Reads = append(c.Reads, change.Ref{Key: fmt.Sprintf("policy/%08d", d.IntN(1e7)), Version: version})
					if d.oneIn(4) {
						read = append(read, version)
					}
				}
			}
			if table := d.IntN(64); d.IntN(100) < 15 {
				c.Reads = append(c.Reads, change.Ref{Key: fmt.Sprintf("tariff/%08d", table), Version: start - hlc.Timestamp(table)})
			}
			if err := w.Append(&c, Content{Value: []byte("1")}); err != nil {
				b.Fatal(err)
			}
		}
		flush(b, w)
	}
	for n := 0; n < changes; n += jobKeys + 2 {
		job := d.IntN(600)
		write(change.Change{Actor: fmt.Sprintf("job-%03d", job), Via: "scheduler", Run: fmt.Sprintf("run-%03d", job)}, jobKeys)
		for range 2 {
			write(change.Change{Actor: fmt.Sprintf("staff-%05d", d.IntN(40_000)), Via: "app-server"}, 1)
		}
		if g.store.DirtyBytes() > 64<<20 {
			check(b, g.store.Checkpoint())
		}
	}
	check(b, g.store.Checkpoint())
	slices.Sort(read)
	return slices.Compact(read)
}

// BenchmarkIndex reports what the index of reads costs for each change, and what look-ups take, at three
// sizes of one group. A sixth of 100 million changes takes about 1 GB of disk.
func BenchmarkIndex(b *testing.B) {
	for _, changes := range []int{170_000, 1_700_000, 17_000_000} {
		b.Run(fmt.Sprint(changes), func(b *testing.B) {
			g, all := openStoreIn(b, b.TempDir()).Group(testGroups[0]), Range{UpTo: hlc.Max}
			read := writeReadingMix(b, g, changes)
			began := cpuTime(b)
			maintain(b, g)
			cpu := cpuTime(b) - began
			every := func(count int) (some []hlc.Timestamp) {
				for i := range min(count, len(read)) {
					some = append(some, read[i*len(read)/min(count, len(read))])
				}
				return some
			}
			for _, bench := range []struct {
				name     string
				versions []hlc.Timestamp
			}{
				{"unread", []hlc.Timestamp{read[0] + 1}}, {"one", read[:1]}, {"5000-together", read[:5000]},
				{"5000-apart", every(5000)}, {"dense", read},
			} {
				b.Run(bench.name, func(b *testing.B) {
					found := 0
					for b.Loop() {
						found = len(versionsOf(b, g.ReadersOf(bench.versions, all, noStep), nil))
					}
					b.ReportMetric(float64(found), "readers")
					if found == 0 {
						b.ReportMetric(float64(cpu)/float64(changes), "build-cpu-ns/change")
						b.ReportMetric(float64(g.index.StoredBytes())/float64(changes), "B/change")
						b.ReportMetric(float64(len(indexFiles(g))), "files")
					}
				})
			}
			b.Run("counts", func(b *testing.B) {
				for b.Loop() {
					for _, err := range g.Counts(all, index.HoursByVia, noStep) {
						if err != nil {
							b.Fatal(err)
						}
					}
				}
			})
			b.Run("skim", func(b *testing.B) {
				for b.Loop() {
					for _, err := range g.Skim(all) {
						if err != nil {
							b.Fatal(err)
						}
					}
				}
			})
		})
	}
}

func openStoreIn(b *testing.B, dir string) *Store {
	s := must(Open(vfs.Default, dir, testGroups, Options{Unpaced: true}))(b)
	b.Cleanup(func() { check(b, s.Close()) })
	return s
}
