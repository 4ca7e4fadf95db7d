package rollback

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/btree"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/readers"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// site is one replica of each of twelve groups in a real store, with no Raft and no network.
type site struct {
	t        testing.TB
	store    *store.Store
	ids      []cluster.GroupID
	groups   []*store.Group
	writers  []*store.Writer
	indexed  bool
	now      hlc.Timestamp
	logBytes int
}

func newSite(t testing.TB, fs vfs.FS, dir string, cacheBytes int64, indexed bool) *site {
	s := &site{t: t, indexed: indexed, now: 1 << 60}
	for g := range cluster.GroupID(12) {
		s.ids = append(s.ids, g)
	}
	var err error
	s.store, err = store.Open(fs, dir, s.ids, store.Options{CacheBytes: cacheBytes})
	s.must(err)
	t.Cleanup(func() { s.must(s.store.Close()) })
	for _, id := range s.ids {
		s.groups, s.writers = append(s.groups, s.store.Group(id)), append(s.writers, s.store.Group(id).NewWriter())
	}
	return s
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) groupOf(key string) int { return int(xxhash.Sum64String(key) % uint64(len(s.groups))) }

// write gives each group one entry, above all earlier ones.
func (s *site) write(changes []*change.Change) {
	var calls errgroup.Group
	sizes, own := make([]int, len(s.groups)), make([][]*change.Change, len(s.groups))
	for _, c := range changes {
		own[s.groupOf(c.Key)] = append(own[s.groupOf(c.Key)], c)
	}
	for i, w := range s.writers {
		calls.Go(func() error {
			w.Begin(s.now + 1_000_000)
			for _, c := range own[i] {
				if err := w.Append(c, store.Content{Value: []byte(`{"premium":100}`)}); err != nil {
					return err
				}
				if s.indexed {
					readers.Index(w, c)
				}
			}
			entry, _ := w.Commit()
			sizes[i] = len(entry)
			return s.groups[i].Apply(s.groups[i].Applied().Index+1, 1, entry)
		})
	}
	s.must(calls.Wait())
	for i, g := range s.groups {
		s.now, s.logBytes = max(s.now, g.Applied().Stamp), s.logBytes+sizes[i]
	}
	if s.store.DirtyBytes() > 64<<20 {
		s.must(s.store.Checkpoint())
	}
}

// inquiry is one trace of a site. It is the sweep's trace.Source, and keeps the rows in memory.
type inquiry struct {
	*site
	run       string
	cut, upTo hlc.Timestamp
	set       *target.Set
	rows      btree.Map[string, []byte]
}

func (s *site) inquire(run string, cut, upTo hlc.Timestamp) *inquiry {
	return &inquiry{site: s, run: run, cut: cut, upTo: upTo, set: target.NewSet(&recantpb.Selector{Run: run}, cut)}
}

func (q *inquiry) kindOf(c *change.Change) trace.Kind { return kindOf(c, q.set, q.cut, "this") }

func (q *inquiry) candidates(g *store.Group) iter.Seq2[*change.Change, error] {
	return g.Changes(store.Range{UpTo: q.cut}, store.Term{Field: store.ByRun, Name: q.run})
}

func (q *inquiry) Start(context.Context) (hlc.Timestamp, error) {
	start := q.cut
	for _, g := range q.groups {
		for c, err := range q.candidates(g) {
			if err != nil {
				return 0, err
			}
			start = min(start, c.Version-1)
			break
		}
	}
	return start, nil
}

func (q *inquiry) Pull(_ context.Context, g cluster.GroupID, r store.Range) (trace.Batch, error) {
	var events trace.Encoder
	for c, err := range q.groups[g].Skim(r) {
		if err != nil {
			return trace.Batch{}, err
		}
		if events.Add(q.kindOf(c), c); len(events.Bytes()) >= maxBatchBytes {
			r.UpTo = c.Version
			break
		}
	}
	return trace.Batch{Events: events.Bytes(), Through: r.UpTo}, nil
}

func (q *inquiry) Exists(_ context.Context, ref change.Ref) (bool, error) {
	c, err := q.groups[q.groupOf(ref.Key)].Change(ref.Version)
	if errors.Is(err, store.ErrNoVersion) {
		return false, nil
	}
	return err == nil && c.Key == ref.Key, err
}

func (q *inquiry) Scan(prefix, from string) iter.Seq2[store.Row, error] {
	return func(yield func(store.Row, error) bool) {
		q.rows.Ascend(max(prefix, from), func(key string, value []byte) bool {
			return strings.HasPrefix(key, prefix) && yield(store.Row{Key: key, Value: value}, nil)
		})
	}
}

func (q *inquiry) Save(_ context.Context, rows []store.Row) error {
	for _, row := range rows {
		q.rows.Set(row.Key, row.Value)
	}
	return nil
}

func (q *inquiry) Step(context.Context) error { return nil }

func (q *inquiry) Pause() {}

func (q *inquiry) traceFrom(source trace.Source) trace.Counts {
	t, err := trace.Open(trace.Config{
		Groups: q.ids, Source: source, Rows: q, Pacer: q, MaxKeys: maxTracedKeys, MaxBacklogBytes: maxBacklogBytes, PackFrom: packFrom,
	})
	q.must(err)
	q.must(errors.Join(t.Advance(q.t.Context(), q.upTo, func() {}), t.Save(q.t.Context())))
	return t.Saved().Counts
}

// found is the source that a search of the index leaves.
type found struct {
	*inquiry
	events [][]readers.Event
}

func (f found) Pull(_ context.Context, g cluster.GroupID, r store.Range) (trace.Batch, error) {
	var events trace.Encoder
	own := f.events[g]
	for _, e := range own[sort.Search(len(own), func(i int) bool { return own[i].Version > r.After }):] {
		if events.Add(e.Kind, e.Change); len(events.Bytes()) >= maxBatchBytes {
			r.UpTo = e.Version
			break
		}
	}
	return trace.Batch{Events: events.Bytes(), Through: r.UpTo}, nil
}

func (q *inquiry) bySweep() (counts trace.Counts, rounds int) { return q.traceFrom(q), 0 }

func (q *inquiry) byIndex() (counts trace.Counts, rounds int) {
	events, rounds, err := (&readers.Search{Groups: q.groups, UpTo: q.upTo, Candidates: q.candidates, KindOf: q.kindOf}).Run()
	q.must(err)
	return q.traceFrom(found{q, events}), rounds
}

// digest sums up every span of every key.
func (q *inquiry) digest() uint64 {
	sum := xxhash.New()
	for h, err := range trace.Histories(q, "", "", q.upTo) {
		q.must(err)
		_, _ = fmt.Fprint(sum, *h)
	}
	return sum.Sum64()
}

func TestIndexOfReadersAgreesWithTheSweep(t *testing.T) {
	var derived uint64
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 4))
		s, versions := newSite(t, vfs.NewMem(), "store", 1<<20, true), map[string][]hlc.Timestamp{}
		someRef := func() change.Ref {
			key := fmt.Sprint("k", rng.IntN(10+5*int(seed)))
			all := append([]hlc.Timestamp{0}, versions[key]...)
			return change.Ref{Key: key, Version: all[len(all)-1-rng.IntN(1+rng.IntN(len(all)))]}
		}
		var cut hlc.Timestamp
		targeted := map[string]bool{}
		for batch := range 60 {
			changes := make([]*change.Change, 10)
			for i := range changes {
				own := someRef()
				c := &change.Change{Key: own.Key, Op: change.Patch, Overwrite: rng.IntN(4) == 0}
				switch roll, by := rng.IntN(20), []string{"this", "other"}[rng.IntN(2)]; {
				case roll < 1 && batch <= 20:
					c.Run, targeted[c.Key] = "job", true
				case roll < 4:
					c.Op, c.Restores, c.Rollback = change.Revert, own.Version, by
				case roll < 7 && (by == "other" || targeted[c.Key]): // a rollback resolves no key that it has never met
					c.Op, c.Rollback = change.Resolve, by
				}
				for range rng.IntN(3) {
					if read := someRef(); read.Version != 0 {
						read.Version += hlc.Timestamp(rng.IntN(5) / 4 * 500) // a version that never was
						c.Reads = append(c.Reads, read)
					}
				}
				changes[i] = c
			}
			s.write(changes)
			for _, c := range changes {
				versions[c.Key] = append(versions[c.Key], c.Version)
			}
			if batch == 20 {
				cut = s.now
				s.must(s.store.Checkpoint())
			}
		}
		upTo := s.now - hlc.Timestamp(rng.Int64N(int64(s.now-cut)/2))
		swept, searched := s.inquire("job", cut, upTo), s.inquire("job", cut, upTo)
		want, _ := swept.bySweep()
		if got, _ := searched.byIndex(); got != want || searched.digest() != swept.digest() {
			t.Errorf("seed %d: the index gives %+v and the sweep %+v, or their spans differ", seed, got, want)
		}
		derived += want.Derived
	}
	if derived < 500 {
		t.Errorf("only %d derived keys in all", derived)
	}
}

// traffic edits a million policies at random. As in the drill, 30% of the changes declare a read:
// half of another policy, and half of a rate table.
type traffic struct {
	*site
	rng   *rand.Rand
	heads map[string]hlc.Timestamp
}

const policies, batchChanges = 1_000_000, 2000

func policy(i int) string { return fmt.Sprintf("policy/%08d", i) }

func newTraffic(b *testing.B, indexed bool) *traffic {
	t := &traffic{newSite(b, vfs.Default, b.TempDir(), 0, indexed), rand.New(rand.NewPCG(1, 1)), map[string]hlc.Timestamp{}}
	t.each(64, func(i int) *change.Change { return &change.Change{Key: fmt.Sprint("rates/", i)} })
	t.each(policies, func(i int) *change.Change { return &change.Change{Key: policy(i)} })
	return t
}

func (t *traffic) each(n int, nth func(i int) *change.Change) {
	for from := 0; from < n; from += batchChanges {
		changes := make([]*change.Change, min(batchChanges, n-from))
		for i := range changes {
			changes[i] = nth(from + i)
			changes[i].Op, changes[i].Actor = change.Patch, "billing"
		}
		t.write(changes)
		for _, c := range changes {
			t.heads[c.Key] = c.Version
		}
	}
}

func (t *traffic) read(key string) []change.Ref {
	return []change.Ref{{Key: key, Version: t.heads[key]}}
}

func (t *traffic) edit(int) *change.Change {
	c := &change.Change{Key: policy(t.rng.IntN(policies))}
	switch roll := t.rng.IntN(20); {
	case roll < 3:
		c.Reads = t.read(policy(t.rng.IntN(policies)))
	case roll < 6:
		c.Reads = t.read(fmt.Sprint("rates/", t.rng.IntN(64)))
	}
	return c
}

func processCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDesignsWrite includes making the traffic up, which is the same on both sides.
func BenchmarkDesignsWrite(b *testing.B) {
	for _, design := range []string{"sweep", "index"} {
		b.Run(design, func(b *testing.B) {
			const changes = 3_000_000
			t := newTraffic(b, design == "index")
			t.must(t.store.Checkpoint())
			cpu, logged, stored := processCPU(b), t.logBytes, t.store.StoredBytes()
			for b.Loop() {
				t.each(changes, t.edit)
				t.must(t.store.Checkpoint())
			}
			all := float64(b.N * changes)
			b.ReportMetric(float64((processCPU(b)-cpu).Microseconds())/all, "cpu-µs/change")
			b.ReportMetric(float64(t.logBytes-logged)/all, "log-B/change")
			b.ReportMetric(float64(t.store.StoredBytes()-stored)/all, "disk-B/change")
		})
	}
}

// BenchmarkDesignsTrace has three jobs in a window of 200,000 changes, and 10 million changes after it.
func BenchmarkDesignsTrace(b *testing.B) {
	const window, hops, letters = 200_000, 1000, 2_000_000
	t := newTraffic(b, true)
	t.each(window, func(i int) *change.Change {
		switch {
		case i == 1:
			return &change.Change{Key: "chain/0", Run: "chain"}
		case i%10 == 0:
			return &change.Change{Key: policy(t.rng.IntN(policies)), Run: "busy"}
		case i%10 == 5:
			return &change.Change{Key: fmt.Sprintf("archive/%08d", i), Run: "quiet"}
		}
		return t.edit(i)
	})
	cut := t.now
	t.each(window, t.edit)
	t.compare(b, "soon", "busy", cut)
	t.each(hops*batchChanges, func(i int) *change.Change {
		if hop := i / batchChanges; i%batchChanges == 0 {
			return &change.Change{Key: fmt.Sprint("chain/", hop+1), Reads: t.read(fmt.Sprint("chain/", hop))}
		}
		return t.edit(i)
	})
	t.compare(b, "chain", "chain", cut)
	t.each(49*window-hops*batchChanges, t.edit)
	t.compare(b, "late-busy-keys", "busy", cut)
	t.compare(b, "late-quiet-keys", "quiet", cut)
	t.each(1, func(int) *change.Change { return &change.Change{Key: "factors/1", Run: "rate"} })
	t.each(1, func(int) *change.Change { return &change.Change{Key: "rates/motor", Reads: t.read("factors/1")} })
	t.each(letters, func(i int) *change.Change {
		return &change.Change{Key: fmt.Sprintf("quote/%08d", i), Reads: t.read("rates/motor")}
	})
	t.compare(b, "rate-table", "rate", t.now)
}

// compare traces a run up to the present in both ways.
func (t *traffic) compare(b *testing.B, name, run string, cut hlc.Timestamp) {
	t.must(t.store.Checkpoint())
	time.Sleep(10 * time.Second) // so that compaction is not charged to the first design
	var digests []uint64
	for i, design := range []func(*inquiry) (trace.Counts, int){(*inquiry).bySweep, (*inquiry).byIndex} {
		b.Run(name+"/"+[]string{"sweep", "index"}[i], func(b *testing.B) {
			var q *inquiry
			var counts trace.Counts
			var rounds int
			cpu := processCPU(b)
			for b.Loop() {
				q = t.inquire(run, cut, t.now)
				counts, rounds = design(q)
			}
			b.ReportMetric(float64((processCPU(b)-cpu).Milliseconds())/float64(b.N), "cpu-ms")
			b.ReportMetric(float64(counts.Derived), "derived")
			b.ReportMetric(float64(rounds), "rounds")
			digests = append(digests, q.digest())
		})
	}
	if len(slices.Compact(digests)) > 1 {
		b.Errorf("%s: the designs disagree", name)
	}
}
