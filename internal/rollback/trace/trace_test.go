package trace

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// seeds are fewer under -short.
func seeds(n uint64) uint64 {
	if testing.Short() {
		return max(n/10, 4)
	}
	return n
}

// atWork leaves most cores to other packages' tests, whose clusters keep real time.
var atWork = make(chan struct{}, 3)

// beside runs a long test beside a few others.
func beside(t *testing.T) {
	t.Parallel()
	atWork <- struct{}{}
	t.Cleanup(func() { <-atWork })
}

func checkMarks(t *testing.T, w *world, asOf hlc.Timestamp) {
	t.Helper()
	want := map[string]bool{}
	for _, h := range w.histories(t, "", "", asOf) {
		if h.Open(asOf) {
			want[h.Key] = true
		}
	}
	if got := w.open(); !maps.Equal(got, want) {
		t.Fatalf("as of %d the marks are on %v, want %v", asOf, got, want)
	}
}

// checkList compares the saved rows with the model.
func checkList(t *testing.T, m *model, prefix, from string, asOf hlc.Timestamp) {
	t.Helper()
	var got, want []*recantpb.Conflict
	outcomes := map[string]recantpb.Outcome{}
	for _, h := range m.histories(t, prefix, from, asOf) {
		if c := h.Conflict(asOf); c != nil {
			got = append(got, c)
		}
		if outcome := h.Outcome(asOf); outcome != 0 {
			outcomes[h.Key] = outcome
		}
	}
	listed := 0
	for _, g := range m.groups {
		for h, err := range Listed(g.rows, prefix, from, Moment{At: asOf}) {
			if err != nil {
				t.Fatal(err)
			}
			if h.Conflict(asOf) != nil {
				listed++
			}
		}
	}
	if listed != len(got) {
		t.Fatalf("as of %d, %d keys are listed, of %v", asOf, listed, got)
	}
	for _, key := range m.keys() {
		if f := m.finding(key, asOf); f.conflict != nil && strings.HasPrefix(key, prefix) && key >= from {
			want = append(want, f.conflict)
			checkDetail(t, m, f, asOf)
		}
	}
	if !maps.Equal(outcomes, m.outcomes(prefix, from, asOf)) {
		t.Fatalf("as of %d the outcomes are\n%v, want\n%v", asOf, outcomes, m.outcomes(prefix, from, asOf))
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("as of %d the list is\n%v, want\n%v", asOf, got, want)
	}
}

func checkDetail(t *testing.T, m *model, want finding, asOf hlc.Timestamp) {
	t.Helper()
	key := want.conflict.GetKey()
	h := m.historyOf(t, key, asOf)
	var flagged []hlc.Timestamp
	for _, r := range h.Flagged(asOf) {
		for _, e := range m.past(key, r.UpTo) {
			if e.Version > r.After && !e.is(Target) && !e.isDecision() {
				flagged = append(flagged, e.Version)
			}
		}
	}
	if !slices.Equal(flagged, want.flagged) {
		t.Fatalf("as of %d, %q has the flagged changes %d, want %d", asOf, key, flagged, want.flagged)
	}
	if onset := h.Onset(asOf); onset == 0 || want.onset != 0 && onset != want.onset {
		t.Fatalf("as of %d, %q has the onset %d, want %d", asOf, key, onset, want.onset)
	}
}

// Whatever the memory, the batches, the failures and the restarts, the answers are the model's.
func TestWindowsMatchModel(t *testing.T) {
	slow.Test(t)
	beside(t)
	traceModels(t, 600, 0, 0)
}

func TestWindowsMatchModelWithScans(t *testing.T) {
	slow.Test(t)
	beside(t)
	t.Run("few", func(t *testing.T) { traceModels(t, 200, 5, 0) })
	t.Run("many", func(t *testing.T) { traceModels(t, 400, 70, 0) })
}

func traceModels(t *testing.T, n uint64, scanning int, length int64) {
	traceEach(t, n, length, func(seed uint64, events int) *model { return newScanningModel(seed, events, scanning) })
}

func traceEach(t *testing.T, n uint64, length int64, newModel func(seed uint64, events int) *model) {
	for seed := range seeds(n) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			m := newModel(seed, []int{20, 60, 400}[seed%3])
			m.length = length
			m.maxBacklogBytes, m.packFrom = []int{0, 300, plenty}[rng.IntN(3)], []int{0, 20, plenty}[seed/3%3]
			if seed%5 == 0 {
				m.memory.Keys = 1 + rng.Int64N(4)
			}
			m.failOneIn, m.loseOneIn = 40*rng.IntN(2), 100*rng.IntN(2)
			d := m.driver(t)
			for upTo := hlc.Timestamp(1); upTo < m.end; {
				upTo += 1 + hlc.Timestamp(rng.IntN(int(m.end)/3))
				if rng.IntN(8) == 0 {
					m.split(t, 2*rng.Uint32N(m.shards/2))
				}
				for err, drivers := errInjected, 0; err != nil; {
					if err = d.Advance(t.Context(), upTo, true, func() {}); err != nil && !errors.Is(err, errInjected) {
						t.Fatal(err)
					}
					if err != nil && rng.IntN(2) == 0 && (!m.unhurried || drivers < 5) { // slow groups take more calls than a driver would last
						d, upTo = m.driver(t), upTo-hlc.Timestamp(rng.IntN(int(min(upTo, 30))))
						d.Inherited, drivers = m.format == format.Newest, drivers+1
					}
				}
				saved := d.Saved()
				if want := m.counts(saved.Through); saved.Through < upTo || saved.Counts != want {
					t.Fatalf("asked for %d, saved %+v, want %+v", upTo, saved, want)
				}
				if got := d.Progress(); got.Counts != m.countsShown(got.Through) {
					t.Fatalf("the progress is %+v, want %+v", got, m.countsShown(got.Through))
				}
				checkList(t, m, "", "", saved.Through)
				checkList(t, m, []string{"", "a", "c"}[rng.IntN(3)], modelKeys[rng.IntN(len(modelKeys))], hlc.Timestamp(rng.IntN(int(upTo))))
			}
		})
	}
}

func TestAQuietTraceWritesNothing(t *testing.T) {
	m := newModel(1, 60)
	d := m.saveThrough(t, m.end)
	saves := m.saves
	if err := d.Advance(t.Context(), m.end+100, true, func() {}); err != nil {
		t.Fatal(err)
	}
	if m.saves != saves || d.Saved().Through != m.end+100 {
		t.Errorf("%d more saves and readable through %d, want none and %d", m.saves-saves, d.Saved().Through, m.end+100)
	}
	checkMarks(t, m.world, m.end)
}

func TestHotKeyIsTwoSpans(t *testing.T) {
	w := newWorld(1, 1000, 0)
	w.add(&entry{Change: change.Change{Key: "hot", Version: 2}, kind: Target})
	const end = 50_000
	for v := hlc.Timestamp(3); v <= end; v++ {
		w.add(&entry{Change: change.Change{Key: "hot", Version: v, Prev: v - 1}})
	}
	w.saveThrough(t, end)
	if h := w.historyOf(t, "hot", end); len(h.spans) != 2 || !slices.Equal(h.Flagged(end), []store.Range{{After: 1, UpTo: end}}) {
		t.Errorf("got %+v", h)
	}
}

// Enough keys for many blocks and for the radix sort, with long shared prefixes, in packs that overlap.
func TestPacksReadLikeLooseRows(t *testing.T) {
	beside(t)
	rng := rand.New(rand.NewPCG(1, 3))
	const end = 30_000
	packs, plain := newWorld(3, 500, 0), newWorld(3, 500, 0)
	targets := map[string]bool{}
	for v := hlc.Timestamp(2); v <= end; v++ {
		key := strings.Repeat("é/\x00", rng.IntN(6)) + fmt.Sprint(rng.IntN(1<<rng.IntN(14)))
		e := &entry{Change: change.Change{Key: key, Version: v}, kind: []Kind{Target, Overwrite, Revert}[rng.IntN(3)]}
		if e.kind == Target {
			targets[key] = true
		}
		packs.add(e)
		plain.add(e)
	}
	for w, packFrom := range map[*world]int{packs: 0, plain: plenty} {
		w.maxBacklogBytes, w.packFrom = 70_000, packFrom
		w.saveThrough(t, end)
	}
	if names, err := listPacks(packs.groups[0].rows); len(names) < 3 || packs.groups[0].rows.Len() > plain.groups[0].rows.Len()/20 || err != nil {
		t.Fatalf("%d packs in %d rows, against %d loose rows; %v", len(names), packs.groups[0].rows.Len(), plain.groups[0].rows.Len(), err)
	}
	read := func(w *world, prefix, from string) (keys, spans []string) {
		for _, h := range w.histories(t, prefix, from, end) {
			keys, spans = append(keys, h.Key), append(spans, fmt.Sprint(h))
		}
		return keys, spans
	}
	all := slices.Sorted(maps.Keys(targets))
	if keys, _ := read(packs, "", ""); !slices.Equal(keys, all) {
		t.Fatalf("the packs have %d keys, want the %d targeted ones in order", len(keys), len(all))
	}
	for range 40 {
		key := all[rng.IntN(len(all))]
		prefix, from := key[:rng.IntN(len(key)+1)], key[:rng.IntN(len(key)+1)]
		_, got := read(packs, prefix, from)
		if _, want := read(plain, prefix, from); len(want) == 0 || !slices.Equal(got, want) {
			t.Fatalf("with the prefix %q from %q, the packs' %d histories are not the loose rows' %d", prefix, from, len(got), len(want))
		}
	}
}

// With room for a few of the keys, they are read back both one at a time and in passes over the rows.
func TestLittleMemoryChangesNothing(t *testing.T) {
	beside(t)
	for _, windowEvents := range []int{4, 400} {
		const end = 8000
		ample, tight := newWorld(2, plenty, 0), newWorld(2, windowEvents, 0)
		rng := rand.New(rand.NewPCG(1, 6))
		for v := hlc.Timestamp(2); v <= end; v++ {
			key, read := claim(rng.IntN(3000)), claim(rng.IntN(3000))
			e := &entry{Change: change.Change{Key: key, Version: v, Prev: ample.versionAt(key, v)}, kind: []Kind{Target, Edit, Overwrite, Overwrite}[rng.IntN(4)]}
			e.Reads = []change.Ref{{Key: read, Version: ample.versionAt(read, v-hlc.Timestamp(rng.IntN(int(v))))}}
			ample.add(e)
			tight.add(e)
		}
		tight.memory.Keys, tight.loseOneIn = 200, 300
		tight.intercept = func(_ *group, req *pb.StepRequest) {
			if held := tight.memory.keys.Load(); req.GetDo() == pb.StepRequest_READ && held > 200 {
				t.Fatalf("%d keys are held between steps", held)
			}
		}
		if got, want := traced(t, tight, end), swept(t, ample, end); !slices.Equal(got, want) {
			t.Errorf("with windows of %d, the %d keys' spans are not the oracle's %d", windowEvents, len(got), len(want))
		}
	}
}

// FuzzRequests puts arbitrary bytes where a step has encoded ones.
func FuzzRequests(f *testing.F) {
	var some mentions
	some.add(12, hashOf("a"))
	f.Add(some.take(1))
	f.Add([]byte("\x0a\x00\x00\x00\x00\x00\x00\x00\x01a"))
	f.Add(checkpoint{unconditional: map[string]uint64{"ann": 1}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := decodeCheckpoint(data); err == nil {
			if again, err := decodeCheckpoint(c.encode()); err != nil || again.Progress != c.Progress {
				t.Errorf("%+v came back as %+v, %v", c, again, err)
			}
		}
		m := newScanningModel(5, 60, 30)
		m.roundBytes = plenty
		m.intercept = func(_ *group, req *pb.StepRequest) {
			if req.GetDo() == pb.StepRequest_BEGIN && len(data)%2 == 0 {
				req.Reads = []*pb.Reads{{Reads: data}}
			} else if len(req.GetTainted()) > 0 {
				req.Tainted = data
			}
		}
		d := m.driver(t)
		if err := d.Advance(t.Context(), m.end, true, func() {}); (err == nil) != (d.Saved().Through == m.end) {
			t.Errorf("came to %d with the error %v", d.Saved().Through, err)
		}
	})
}

func FuzzRows(f *testing.F) {
	row := (&History{"k", []span{{from: 5, state: flagged, because: change.Ref{Key: "j", Version: 2}}, {from: 9, shape: jumpSpan, source: 5}}}).Rows()[0]
	f.Add(row.Key, row.Value)
	for block := range packed("p", func(yield func(name, value []byte) bool) { yield([]byte(row.Key), row.Value) }) {
		f.Add(block.Key, block.Value)
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		w := newWorld(1, 0, 0)
		w.rows.Set(key, value)
		w.rows.Set(directoryRows+"p", []byte{1})
		for h, err := range Histories(w.rows, "", "", Moment{At: hlc.Max}) {
			if err == nil && len(h.Flagged(hlc.Max)) > len(h.spans) {
				t.Errorf("%+v has more flagged ranges than spans", h)
			}
		}
	})
}

// BenchmarkWindows has the drill's shape: a million records in 12 groups, 300,000 targets among the
// first 3 million changes, their reverts, and a declared read on 30% of changes.
// In the late case there are 10,000 targets, and 50 times as much history after them as among them.
func BenchmarkWindows(b *testing.B) {
	b.Run("drill", func(b *testing.B) { benchmarkWindows(b, 3_000_000, 3_000_000, 3_600_000) })
	b.Run("late", func(b *testing.B) { benchmarkWindows(b, 100_000, 5_100_000, 5_120_000) })
}

func benchmarkWindows(b *testing.B, jobEnd, undoStart, changes int) {
	const records = 1_000_000
	end := hlc.Timestamp(changes + 1)
	rng := rand.New(rand.NewPCG(1, 1))
	w := newWorld(12, 60_000, 0)
	heads, good := make([]hlc.Timestamp, records), map[int]hlc.Timestamp{}
	name := func(i int) string { return fmt.Sprintf("policy/%08d", i) }
	var toRevert []int
	for n := range changes {
		i := rng.IntN(records)
		e := &entry{}
		switch {
		case n < jobEnd && n%10 == 0:
			e.kind, good[i], toRevert = Target, heads[i], append(toRevert, i)
		case n >= undoStart && n%2 == 0:
			i, toRevert = toRevert[0], toRevert[1:]
			e.kind, e.Restores = Undo, good[i]
		case n%20 < 3:
			other := rng.IntN(records)
			e.Reads = []change.Ref{{Key: name(other), Version: heads[other]}}
		case n%20 < 7:
			e.Reads = []change.Ref{{Key: fmt.Sprint("rates/", n%64), Version: 1}}
		}
		e.Key, e.Version, e.Prev = name(i), hlc.Timestamp(2+n), heads[i]
		g := w.groupOf(e.Key)
		heads[i], g.entries = e.Version, append(g.entries, e)
	}
	for w.cut = end; b.Loop(); w.forget() {
		if err := w.driver(b).Advance(b.Context(), end, false, func() {}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*changes)/b.Elapsed().Seconds(), "changes/s")
}

// BenchmarkSpread has each of a tenth of the keys be a target, and all the others be built on one that is tainted.
// Every key is then edited once more. The nodes have room for a part of the keys.
func BenchmarkSpread(b *testing.B) {
	for _, keys := range []int{1_000_000, 4_000_000} {
		rng, w := rand.New(rand.NewPCG(1, 1)), newWorld(6, 80_000, 0)
		names, end := rng.Perm(keys), hlc.Timestamp(2*keys+1)
		for n := range 2 * keys {
			e := &entry{Change: change.Change{Key: claim(names[n%keys]), Version: hlc.Timestamp(2 + n)}}
			switch {
			case n >= keys:
				e.Prev = e.Version - hlc.Timestamp(keys)
			case n%10 == 0:
				e.kind = Target
			default:
				read := rng.IntN(n)
				e.kind, e.Reads = Overwrite, []change.Ref{{Key: claim(names[read]), Version: hlc.Timestamp(2 + read)}}
			}
			g := w.groupOf(e.Key)
			g.entries = append(g.entries, e)
		}
		for _, part := range []int{1, 2, 8} {
			b.Run(fmt.Sprintf("%d keys/room for 1 in %d", keys, part), func(b *testing.B) {
				for w.cut, w.memory.Keys, w.maxBacklogBytes, w.packFrom = end, int64(keys/part), 32<<20, 1<<12; b.Loop(); w.forget() {
					if d := w.saveThrough(b, end); d.Saved().Derived != uint64(keys) {
						b.Fatalf("%+v", d.Saved())
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keys), "ns/key")
			})
		}
	}
}

func TestAChainInOneWindowIsFollowed(t *testing.T) {
	const hops = 50
	w := newWorld(7, plenty, 0)
	var last change.Ref
	for hop := range hops + 1 {
		e := &entry{Change: change.Change{Key: claim(hop), Version: hlc.Timestamp(2 + 2*hop)}, kind: Target}
		if hop > 0 {
			e.kind, e.Reads = Overwrite, []change.Ref{last}
		}
		w.add(e)
		last = e.ref()
	}
	if d := w.saveThrough(t, last.Version); d.Saved().Derived != hops || w.calls > hops+5 {
		t.Errorf("after %d calls: %+v", w.calls, d.Saved())
	}
}
