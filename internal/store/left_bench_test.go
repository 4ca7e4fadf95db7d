package store

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// BenchmarkLeftOnDisk reports what stays on a replica for each archived change, before and after Shrink. The changes
// have the Harbor mix's actors and reads. Run it with -benchtime=40000000x.
func BenchmarkLeftOnDisk(b *testing.B) {
	if b.N == 1 {
		return
	}
	vault, opts := &archivetest.Memory{}, Options{Unpaced: true}
	vault.Replace("markers/m", []byte("m"))
	opts.Archive = archive.New(archive.Options{Settings: func() cluster.Archive { return cluster.Archive{Locations: []string{"/v"}, Marker: "m"} }, Open: vault.Open})
	s := must(Open(vfs.Default, b.TempDir(), testGroups, opts))(b)
	defer s.Close()
	g, d := s.Group(testGroups[0]), newDice(1)
	w, now := g.NewWriter(), hlc.Timestamp(1_800_000_000e9)
	commit := func(err error) {
		fragment, _ := w.Commit()
		check(b, err)
		check(b, g.Apply(g.Applied().Index+1, 1, fragment))
		now += hlc.Timestamp(d.IntN(36_000_000)) // a sixtieth of 50,000 changes a second
		w.Begin(now)
	}
	key := func(n int) string { return fmt.Sprintf("policy/%08d", 12*n) }
	write := func(c change.Change, first, count int) {
		for n := range count {
			c.Key, c.Op, c.Reads = key(first+n), change.Put, nil
			if d.IntN(100) < 15 {
				for range 1 + d.IntN(4) {
					c.Reads = append(c.Reads, change.Ref{Key: key(d.IntN(mixKeys)), Version: now - hlc.Timestamp(d.Int64N(60e9))})
				}
			}
			if table := d.IntN(64); d.IntN(100) < 15 {
				c.Reads = append(c.Reads, change.Ref{Key: fmt.Sprintf("tariff/%08d", table), Version: 1_700_000_000e9 + hlc.Timestamp(table)})
			}
			check(b, w.Append(&c, Content{Value: []byte("1")}))
		}
		commit(nil)
	}
	began := now
	w.Begin(now)
	for round := range b.N / (jobKeys + 2) {
		job := d.IntN(600)
		write(change.Change{Actor: fmt.Sprintf("job-%03d", job), Via: "scheduler", Run: fmt.Sprintf("run-%03d", job)}, d.IntN(mixKeys-jobKeys), jobKeys)
		for range 2 {
			write(change.Change{Actor: fmt.Sprintf("staff-%05d", d.IntN(40_000)), Via: "app-server"}, d.IntN(mixKeys), 1)
		}
		if round%20_000 == 0 {
			check(b, s.Checkpoint())
			maintain(b, g)
		}
	}
	work := g.Archiving()
	for bundles := []Bundle{{}}; len(bundles) > 0; commit(w.AddBundles(bundles)) {
		bundles = must(work.Upload(b.Context(), unpaced, hlc.Max))(b)
	}
	floor := g.Applied().Stamp
	g.proveOnce()
	check(b, g.RaiseFloor(floor, noStep))
	for last := (SegmentCounts{-1}); last != work.readBack; check(b, work.Evict(floor)) {
		last = work.readBack
		commit(w.Release(must(work.ReadBack(b.Context(), unpaced, floor))(b)))
	}
	// The newest of the archived changes wait for a whole run, or part, which does not grow with history.
	run := packedSegments * s.blocksPerSegment()
	blocks := must(g.blocksFrom(0, g.EvictedUpTo()))(b)
	upTo := blocks[(len(blocks)-s.blocksPerSegment())/run*run-1]
	perChange := func(bytes int64, upTo hlc.Timestamp) float64 {
		return float64(bytes) / float64(b.N) * float64(now-began) / float64(upTo-began)
	}
	for i, when := range []string{"before", "after"} {
		b.ReportMetric(perChange(oldRowBytes(b, g, upTo, kv.Space(100+i)), upTo), "rows-B-"+when)
		var indexBytes int64
		var indexed hlc.Timestamp
		for _, file := range must(os.ReadDir(g.indexDir()))(b) {
			var after, end uint64
			if must(fmt.Sscanf(file.Name(), "%d-%d-", &after, &end))(b); hlc.Timestamp(end) <= g.EvictedUpTo() {
				indexBytes, indexed = indexBytes+must(file.Info())(b).Size(), max(indexed, hlc.Timestamp(end))
			}
		}
		b.ReportMetric(perChange(indexBytes, indexed), "index-B-"+when)
		start := time.Now()
		check(b, g.eachListedBlock(prefixesOf([]Term{{ByActor, "staff-00007"}}), 0, upTo, func(hlc.Timestamp) bool { return true }))
		b.ReportMetric(float64(time.Since(start).Microseconds()), "list-µs-"+when)
		for start = time.Now(); must(work.Shrink(b.Context(), unpaced))(b); {
			b.ReportMetric(float64(time.Since(start))/float64(b.N), "shrink-ns")
		}
	}
}

// oldRowBytes returns the size of the chain's and the index's rows up to a time, as a table of their own in a spare space.
func oldRowBytes(b *testing.B, g *Group, upTo hlc.Timestamp, spare kv.Space) int64 {
	rows, batch := must(g.cursor())(b), must(g.store.db.NewBatch())(b)
	defer rows.Close()
	defer batch.Close()
	for ok := rows.Seek(""); ok; ok = rows.Next() {
		if isOldRow(rows.Key, upTo) {
			check(b, batch.Set(spare, rows.Key, rows.Value))
		}
	}
	check(b, batch.Finish())
	check(b, batch.Commit())
	return must(g.store.db.SpaceBytes(spare))(b)
}
