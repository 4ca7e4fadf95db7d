package trace

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func claim(i int) string { return fmt.Sprintf("claim/%07d", i) }

func TestASearchPassesOverKeysThatWereCleanAtItsTime(t *testing.T) {
	const keys = 20_000
	tree := timelines{seed: maphash.MakeSeed()}
	for i := range keys {
		tree.update([]byte(claim(i)), func(n *timeline) {
			if n.add(mark{hlc.Timestamp(10 + i), true}); i != keys/2 {
				n.add(mark{hlc.Timestamp(2*keys + i), false})
			}
		})
	}
	for _, c := range []struct {
		scan change.Scan
		want string
	}{
		{change.Scan{Prefix: "claim/", AsOf: 9}, ""},
		{change.Scan{Prefix: "claim/", AsOf: 10}, claim(0)},
		{change.Scan{Prefix: "claim/", After: claim(100), AsOf: 110}, ""},
		{change.Scan{Prefix: "claim/", AsOf: 2*keys + 99}, claim(100)},
		{change.Scan{Prefix: "claim/", AsOf: 4 * keys}, claim(keys / 2)},
		{change.Scan{Prefix: "claim/", Through: claim(keys/2 - 1), AsOf: 4 * keys}, ""},
		{change.Scan{Prefix: "claim/", After: claim(keys / 2), AsOf: 4 * keys}, ""},
		{change.Scan{Prefix: "b", AsOf: 2 * keys}, ""},
		{change.Scan{Prefix: "d", AsOf: 2 * keys}, ""},
	} {
		visits := 0
		if got := tree.root.first(&c.scan, func() { visits++ }); got != c.want || visits > 200 {
			t.Errorf("%+v found %q in %d visits, want %q", c.scan, got, visits, c.want)
		}
	}
}

// BenchmarkScans has a job that spoils every claim, and an undo. Before, during and after those, as
// many other changes each declare a scan of all the claims, or of a page, at a time of their own.
func BenchmarkScans(b *testing.B) {
	for _, claims := range []int{10_000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(claims), func(b *testing.B) {
			rng, w, now := rand.New(rand.NewPCG(1, 1)), newWorld(12, 60_000, 0), hlc.Timestamp(10)
			add := func(kind Kind, c change.Change) {
				now++
				c.Version = now
				w.add(&entry{Change: c, kind: kind})
			}
			for _, kind := range []Kind{Target, Undo, Edit} {
				for n, i := range rng.Perm(claims) {
					add(kind, change.Change{Key: claim(i)})
					if scan := (change.Scan{Prefix: "claim/", AsOf: now}); n%3 == 0 {
						if n%2 == 0 {
							scan.After, scan.Through = claim(i), claim(i+1000)
						}
						add(Overwrite, change.Change{Key: fmt.Sprint("total/", now), Scans: []change.Scan{scan}})
					}
				}
			}
			for b.Loop() {
				w.forget()
				if err := w.driver(b).Advance(b.Context(), now, false, func() {}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N)*float64(now)/b.Elapsed().Seconds(), "changes/s")
		})
	}
}

// BenchmarkScansElsewhere has a job that spoils every claim while others scan a few rate tables.
func BenchmarkScansElsewhere(b *testing.B) {
	const claims = 1_000_000
	w := newWorld(12, 60_000, 0)
	for n, i := range rand.New(rand.NewPCG(1, 1)).Perm(claims) {
		now := hlc.Timestamp(10 + 2*n)
		w.add(&entry{Change: change.Change{Key: claim(i), Version: now}, kind: Target})
		if n%10 == 0 {
			w.add(&entry{Change: change.Change{Key: fmt.Sprint("policy/", n), Version: now + 1, Scans: []change.Scan{{Prefix: fmt.Sprint("rates/", n%7), AsOf: now}}}})
		}
	}
	for b.Loop() {
		w.forget()
		if err := w.driver(b).Advance(b.Context(), 10+2*claims, false, func() {}); err != nil {
			b.Fatal(err)
		}
	}
}

// Each total scans a prefix of its own, so the index comes to hold the whole backlog.
func TestScansOfManyPrefixes(t *testing.T) {
	const folders = 3 * fewPrefixes
	for _, maxBacklogBytes := range []int{0, 2000, plenty} {
		w, now := newWorld(3, 30, 0), hlc.Timestamp(10)
		add := func(kind Kind, key string, scans ...change.Scan) hlc.Timestamp {
			now++
			w.add(&entry{Change: change.Change{Key: key, Version: now, Scans: scans}, kind: kind})
			return now
		}
		var bad []hlc.Timestamp
		for i := range folders {
			bad = append(bad, add(Target, claim(i)+"/a"))
		}
		for i := range folders {
			scan := func(asOf hlc.Timestamp) change.Scan { return change.Scan{Prefix: claim(i), AsOf: asOf} }
			add(Overwrite, fmt.Sprint("early", i), scan(bad[i]-1))
			undone := add(Undo, claim(i)+"/a")
			add(Overwrite, fmt.Sprint("total", i), scan(undone-1))
			add(Overwrite, fmt.Sprint("late", i), scan(undone))
		}
		w.maxBacklogBytes = maxBacklogBytes
		if d := w.saveThrough(t, now); d.Saved().Derived != folders {
			t.Fatalf("with a backlog of %d: %+v", maxBacklogBytes, d.Saved())
		}
		for i := range folders {
			h := w.historyOf(t, fmt.Sprint("total", i), now)
			if because := h.Conflict(now).GetBecause(); because.GetKey() != claim(i)+"/a" || because.GetVersion() != uint64(bad[i]) {
				t.Errorf("with a backlog of %d, total %d is because of %v", maxBacklogBytes, i, because)
			}
		}
	}
}
