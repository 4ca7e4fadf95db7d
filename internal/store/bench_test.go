package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
)

const (
	mixKeys = 20_000
	// jobKeys is one group's share of a job's 500 neighbouring keys, with 12 groups.
	jobKeys = 42
	// checkpointChanges is one group's share of 10 s at 75,000 changes a second.
	checkpointChanges = 60_000
	mixSeed           = policy.Seed(1)
)

// mix runs one group's share of the Harbor mix on a real disk, and times the store's parts of it.
type mix struct {
	b *testing.B
	dice
	group  *Group
	writer *Writer
	keys   []string
	now    hlc.Timestamp

	changes, fragmentBytes          int
	read, append, apply, checkpoint time.Duration
	patch, edit, value              []byte
}

// newMix loads the keys, and then makes some changes for each.
func newMix(b *testing.B, opts Options, changesPerKey int) *mix {
	return newMixOn(b, vfs.Default, opts, changesPerKey)
}

func newMixOn(b *testing.B, fs vfs.FS, opts Options, changesPerKey int) *mix {
	s := must(Open(fs, b.TempDir(), testGroups, opts))(b)
	b.Cleanup(func() { check(b, s.Close()) })
	m := &mix{b: b, dice: newDice(1), group: s.Group(testGroups[0]), now: 1_800_000_000e9}
	m.writer = m.group.NewWriter()
	m.writer.Begin(m.now)
	for n := range uint32(mixKeys) {
		m.keys = append(m.keys, fmt.Sprintf("policy/%08d", 12*n+m.Uint32N(12)))
		record := mixSeed.Record(n)
		m.value = record.AppendJSON(m.value[:0])
		check(b, m.writer.Append(&change.Change{Key: m.keys[n], Op: change.Put, Actor: "importer"}, Content{Value: m.value}))
		if (n+1)%jobKeys == 0 {
			m.commit()
		}
	}
	m.run(changesPerKey * mixKeys)
	m.changes, m.fragmentBytes, m.read, m.append, m.apply, m.checkpoint = 0, 0, 0, 0, 0, 0
	return m
}

func (m *mix) commit() {
	start := time.Now()
	fragment, _ := m.writer.Commit()
	m.append += time.Since(start)
	start = time.Now()
	check(m.b, m.group.Apply(m.group.Applied().Index+1, 1, fragment))
	m.apply += time.Since(start)
	m.fragmentBytes += len(fragment)
	m.now += hlc.Timestamp(m.IntN(4_000_000))
	m.writer.Begin(m.now)
}

func (m *mix) run(changes int) {
	for end := m.changes + changes; m.changes < end; {
		for stop := min(end, m.changes+checkpointChanges); m.changes < stop; {
			job, first := m.IntN(600), m.IntN(mixKeys-jobKeys)
			c := change.Change{Actor: fmt.Sprintf("job-%03d", job), Via: "scheduler", Run: fmt.Sprintf("run-%03d", job)}
			for n := range jobKeys {
				m.change(first+n, c)
			}
			m.commit()
			for range 2 {
				n := m.IntN(mixKeys)
				if m.oneIn(2) {
					n -= n % 100
				}
				m.change(n, change.Change{Actor: fmt.Sprintf("staff-%05d", m.IntN(40_000)), Via: "app-server"})
				m.commit()
			}
		}
		start := time.Now()
		check(m.b, m.group.store.Checkpoint())
		m.checkpoint += time.Since(start)
	}
	check(m.b, m.group.store.Checkpoint())
}

func (m *mix) change(n int, c change.Change) {
	c.Key, c.Op = m.keys[n], change.Patch
	if m.IntN(100) < 15 {
		for range 1 + m.IntN(4) {
			c.Reads = append(c.Reads, change.Ref{Key: m.keys[m.IntN(mixKeys)], Version: m.now - hlc.Timestamp(m.Int64N(60e9))})
		}
	}
	if m.IntN(100) < 15 {
		table := m.IntN(64)
		c.Reads = append(c.Reads, change.Ref{Key: fmt.Sprintf("tariff/%08d", table), Version: 1_700_000_000e9 + hlc.Timestamp(table)})
	}
	start := time.Now()
	old, err := m.writer.Record(c.Key, hlc.Max)
	m.read += time.Since(start)
	if err != nil {
		m.b.Fatal(err)
	}
	m.patch = mixSeed.AppendPatch(m.patch[:0], uint32(n), policy.Edit(m.Uint32()))
	m.edit = jsondoc.Patch(m.edit, old.Value, m.patch)
	if m.value, err = delta.Apply(m.value[:0], old.Value, m.edit); err == nil {
		start = time.Now()
		err = m.writer.Append(&c, Content{m.value, m.edit})
		m.append += time.Since(start)
	}
	if err != nil {
		m.b.Fatal(err)
	}
	m.changes++
}

// sizes returns the bytes of each column, and then of the rows.
func (m *mix) sizes() (sizes [columnCount + 1]int64) {
	for i, col := range m.group.columns {
		sizes[i] = col.StoredBytes()
	}
	sizes[columnCount] = m.group.store.db.StoredBytes()
	return sizes
}

// BenchmarkMix reports the cost of one change. Run it with -benchtime=640000x for 32 changes a key.
// The small cache holds about as much of the data as the default does of the standard drill's.
func BenchmarkMix(b *testing.B) {
	for _, bench := range []struct {
		name          string
		cacheBytes    int64
		changesBefore int
	}{{"fresh", 10 << 20, 0}, {"steady", 10 << 20, 16}, {"steady-cached", 0, 16}} {
		b.Run(bench.name, func(b *testing.B) {
			m := newMix(b, Options{CacheBytes: bench.cacheBytes}, bench.changesBefore)
			before := m.sizes()
			b.ResetTimer()
			m.run(b.N)
			report := func(total int64, unit string) { b.ReportMetric(float64(total)/float64(m.changes), unit) }
			var total int64
			for i, size := range m.sizes() {
				report(size-before[i], append(columnNames[:], "rows")[i]+"-B")
				total += size - before[i]
			}
			report(total, "disk-B")
			report(int64(m.fragmentBytes), "fragment-B")
			report(int64(m.read), "read-ns")
			report(int64(m.append), "append-ns")
			report(int64(m.apply), "apply-ns")
			report(int64(m.checkpoint), "checkpoint-ns")
		})
	}
}

func BenchmarkReads(b *testing.B) {
	m := newMix(b, Options{CacheBytes: 10 << 20}, 24)
	g, all := m.group, Range{UpTo: hlc.Max}
	past := func() hlc.Timestamp { return m.now - hlc.Timestamp(m.Int64N(60e9)) }
	count := func(_ []change.Change, err error) error { return err }
	for _, bench := range []struct {
		name string
		read func(key string) error
	}{
		{"newest", func(key string) error { _, err := g.Record(key, hlc.Max); return err }},
		{"as-of", func(key string) error { _, err := g.Record(key, past()); return err }},
		{"head", func(key string) error { _, err := g.VersionAt(key, hlc.Max); return err }},
		{"key-versions", func(key string) error { _, err := collect(g.KeyVersions(key, all)); return err }},
		{"suspension-miss", func(key string) error { _, err := g.Row(Suspensions, key); return err }},
		{"row-miss", func(key string) error { _, err := g.Row(Retries, key); return err }},
		{"actor-miss", func(key string) error { return count(collectChanges(g.Changes(all, Term{ByActor, key}))) }},
		{"one-job", func(string) error { return count(collectChanges(g.Changes(all, Term{ByActor, "job-007"}))) }},
	} {
		b.Run(bench.name, func(b *testing.B) {
			for b.Loop() {
				if err := bench.read(m.keys[m.IntN(mixKeys)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("scan", func(b *testing.B) {
		changes := 0
		for b.Loop() {
			for _, err := range g.Changes(all) {
				if changes++; err != nil {
					b.Fatal(err)
				}
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(changes), "ns/change")
	})
	b.Run("scrub", func(b *testing.B) {
		for b.Loop() {
			check(b, g.Scrub(noStep))
		}
		b.ReportMetric(float64(b.N)*float64(g.store.StoredBytes())/1e6/b.Elapsed().Seconds(), "MB/s")
	})
}

// BenchmarkRandomKeys writes small values under new random keys in 12 groups, which is the worst
// case for the heads, and then restarts. Run it with -benchtime=4000000x.
func BenchmarkRandomKeys(b *testing.B) {
	const checkpointDirtyBytes, entryChanges = 64 << 20, 100
	groups, dir, d := make([]cluster.GroupID, 12), b.TempDir(), newDice(1)
	for i := range groups {
		groups[i] = cluster.GroupID(i)
	}
	s := must(Open(vfs.Default, dir, groups, Options{}))(b)
	content := Content{Value: d.text(300)}
	var slowest time.Duration
	for n := 0; n < b.N; n += entryChanges {
		w := s.Group(groups[d.IntN(len(groups))]).NewWriter()
		w.Begin(1)
		for range entryChanges {
			if err := w.Append(&change.Change{Key: fmt.Sprintf("%016x", d.Uint64()), Op: change.Put, Actor: "importer"}, content); err != nil {
				b.Fatal(err)
			}
		}
		flush(b, w)
		if s.DirtyBytes() >= checkpointDirtyBytes || n+entryChanges >= b.N {
			start := time.Now()
			check(b, s.Checkpoint())
			slowest = max(slowest, time.Since(start))
		}
	}
	b.StopTimer()
	check(b, s.Close())
	start := time.Now()
	s = must(Open(vfs.Default, dir, groups, Options{}))(b)
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-checkpoint-ms")
	check(b, s.Close())
}
