package trace

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const plenty = 1 << 30

func open(t testing.TB, c Config) *Trace {
	t.Helper()
	trace, err := Open(c)
	if err != nil {
		t.Fatal(err)
	}
	return trace
}

func saveThrough(ctx context.Context, trace *Trace, upTo hlc.Timestamp) error {
	if err := trace.Advance(ctx, upTo, func() {}); err != nil {
		return err
	}
	return trace.Save(ctx)
}

// checkList compares the saved rows with the model.
func checkList(t *testing.T, m *model, prefix, from string, asOf hlc.Timestamp) {
	t.Helper()
	var got, want []*recantpb.Conflict
	outcomes := map[string]recantpb.Outcome{}
	for h, err := range Histories(m, prefix, from, asOf) {
		if err != nil {
			t.Fatal(err)
		}
		if c := h.Conflict(asOf); c != nil {
			got = append(got, c)
		}
		if outcome := h.Outcome(asOf); outcome != 0 {
			outcomes[h.Key] = outcome
		}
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
	h, err := HistoryOf(m, key, asOf)
	if err != nil {
		t.Fatal(err)
	}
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
func TestSweepMatchesModel(t *testing.T) {
	for seed := range uint64(600) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			m := newModel(seed, []int{20, 60, 400}[seed%3])
			config := m.config([]int{0, 300, plenty}[rng.IntN(3)])
			if seed%10 == 0 {
				config.MaxKeys = 1 + rng.IntN(4)
			}
			config.PackFrom = []int{0, 20, plenty}[seed/3%3]
			m.failOneIn = 40 * rng.IntN(2)
			trace := open(t, config)
			for upTo := hlc.Timestamp(1); upTo < m.end; {
				upTo += 1 + hlc.Timestamp(rng.IntN(int(m.end)/3))
				for err := errInjected; err != nil; {
					if err = saveThrough(t.Context(), trace, upTo); err != nil && !errors.Is(err, errInjected) {
						t.Fatal(err)
					}
					if err != nil && rng.IntN(2) == 0 {
						trace, upTo = open(t, config), upTo-hlc.Timestamp(rng.IntN(int(min(upTo, 30))))
					}
				}
				saved := trace.Saved()
				if want := m.counts(saved.Through); saved.Through < upTo || saved.Counts != want {
					t.Fatalf("asked for %d, saved %+v, want %+v", upTo, saved, want)
				}
				checkList(t, m, "", "", saved.Through)
				checkList(t, m, []string{"", "a", "c"}[rng.IntN(3)], modelKeys[rng.IntN(len(modelKeys))], hlc.Timestamp(rng.IntN(int(upTo))))
			}
		})
	}
}

func TestQuietSweepWritesNothing(t *testing.T) {
	m := newModel(1, 60)
	trace := open(t, m.config(plenty))
	if err := saveThrough(t.Context(), trace, m.end); err != nil {
		t.Fatal(err)
	}
	saves := m.saves
	if err := saveThrough(t.Context(), trace, m.end+100); err != nil {
		t.Fatal(err)
	}
	if m.saves != saves || trace.Saved().Through != m.end+100 {
		t.Errorf("%d more saves and readable through %d, want none and %d", m.saves-saves, trace.Saved().Through, m.end+100)
	}
}

func TestHotKeyIsTwoSpans(t *testing.T) {
	w := newWorld(1, 1000, 0)
	w.add(&entry{Change: change.Change{Key: "hot", Version: 2}, kind: Target})
	const end = 50_000
	for v := hlc.Timestamp(3); v <= end; v++ {
		w.add(&entry{Change: change.Change{Key: "hot", Version: v, Prev: v - 1}})
	}
	if err := saveThrough(t.Context(), open(t, w.config(plenty)), end); err != nil {
		t.Fatal(err)
	}
	h, err := HistoryOf(w, "hot", end)
	if err != nil || len(h.spans) != 2 || h.Flagged(end)[1] != (store.Range{After: 2, UpTo: end}) {
		t.Errorf("got %+v, %v", h, err)
	}
}

// Enough keys for many blocks and for the radix sort, with long shared prefixes, in packs that overlap.
func TestPacksReadLikeLooseRows(t *testing.T) {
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
		config := w.config(200_000)
		config.PackFrom = packFrom
		if err := saveThrough(t.Context(), open(t, config), end); err != nil {
			t.Fatal(err)
		}
	}
	if names, err := listPacks(packs); len(names) < 3 || packs.rows.Len() > plain.rows.Len()/20 || err != nil {
		t.Fatalf("%d packs in %d rows, against %d loose rows; %v", len(names), packs.rows.Len(), plain.rows.Len(), err)
	}
	read := func(w *world, prefix, from string) (keys, spans []string) {
		for h, err := range Histories(w, prefix, from, end) {
			if err != nil {
				t.Fatal(err)
			}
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

// canned is a source whose batches were encoded beforehand, by group and start.
type canned struct {
	*world
	batches []map[hlc.Timestamp]Batch
}

func (c canned) Pull(_ context.Context, g cluster.GroupID, r store.Range) (Batch, error) {
	return c.batches[g][r.After], nil
}

func FuzzEvents(f *testing.F) {
	m := newModel(5, 60)
	batch, _ := m.Pull(f.Context(), 0, store.Range{UpTo: m.end})
	f.Add(batch.Events)
	f.Fuzz(func(t *testing.T, events []byte) {
		const end = 1 << 20
		w := newWorld(1, 0, 0)
		config := w.config(plenty)
		config.Source = canned{w, []map[hlc.Timestamp]Batch{{1: {events, end}}}}
		trace := open(t, config)
		if err := trace.Advance(t.Context(), end, func() {}); (err == nil) != (trace.Progress().Through == end) {
			t.Errorf("came to %d with the error %v", trace.Progress().Through, err)
		}
	})
}

func FuzzRows(f *testing.F) {
	row := encodeRun([]byte("k"), []span{{from: 5, state: flagged, because: change.Ref{Key: "j", Version: 2}}, {from: 9, jumps: true, restores: 5}})
	f.Add(row.Key, row.Value)
	for block := range packed("p", func(yield func(name, value []byte) bool) { yield([]byte(row.Key), row.Value) }) {
		f.Add(block.Key, block.Value)
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		w := newWorld(1, 0, 0)
		w.rows.Set(key, value)
		w.rows.Set(directoryRows+"p", []byte{1})
		for h, err := range Histories(w, "", "", hlc.Max) {
			if err == nil && len(h.Flagged(hlc.Max)) > len(h.spans) {
				t.Errorf("%+v has more flagged ranges than spans", h)
			}
		}
	})
}

// BenchmarkSweep has the drill's shape: a million records in 12 groups, 300,000 targets among the
// first 3 million changes, their reverts, and a declared read on 30% of changes.
// In the late case there are 10,000 targets, and 50 times as much history after them as among them.
func BenchmarkSweep(b *testing.B) {
	b.Run("drill", func(b *testing.B) { benchmarkSweep(b, 3_000_000, 3_000_000, 3_600_000) })
	b.Run("late", func(b *testing.B) { benchmarkSweep(b, 100_000, 5_100_000, 5_120_000) })
}

func benchmarkSweep(b *testing.B, jobEnd, undoStart, changes int) {
	const records = 1_000_000
	end := hlc.Timestamp(changes + 1)
	rng := rand.New(rand.NewPCG(1, 1))
	w := newWorld(12, 8000, 0)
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
		heads[i], w.groups[i%12] = e.Version, append(w.groups[i%12], e)
	}
	source := canned{world: w}
	for g := range w.groups {
		batches := map[hlc.Timestamp]Batch{}
		for r := (store.Range{After: 1, UpTo: end}); r.After < r.UpTo; r.After = batches[r.After].Through {
			batches[r.After], _ = w.Pull(b.Context(), cluster.GroupID(g), r)
		}
		source.batches = append(source.batches, batches)
	}
	config := w.config(plenty)
	config.Source, w.groups = source, nil
	for b.Loop() {
		w.rows.Clear()
		if err := open(b, config).Advance(b.Context(), end, func() {}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*changes)/b.Elapsed().Seconds(), "changes/s")
}

// Deliveries are loose or packed, and some are cut short and then repeated to a later moment.
func TestACopyHasTheSpansOfEveryKeyEverListed(t *testing.T) {
	for seed := range uint64(100) {
		rng, m, docket := rand.New(rand.NewPCG(seed, 4)), newModel(seed, 400), newWorld(1, 1, seed)
		if err := saveThrough(t.Context(), open(t, m.config(plenty)), m.end); err != nil {
			t.Fatal(err)
		}
		for filed := hlc.Timestamp(0); filed < m.end; {
			span := store.Range{After: filed, UpTo: filed + 1 + hlc.Timestamp(rng.IntN(30))}
			var rows []store.Row
			var want []string
			for h, err := range Histories(m, "", "", span.UpTo) {
				if rows = append(rows, h.CopyAfter(filed)...); err != nil {
					t.Fatal(err)
				}
				if len(h.CopyAfter(0)) > 0 {
					want = append(want, fmt.Sprint(h))
				}
			}
			whole := rng.IntN(4) > 0
			for round := range slices.Chunk(rows, 3) {
				var err error
				if seed%4 > 0 {
					round, err = PackCopies(docket, span, round)
				}
				if whole || rng.IntN(2) == 0 {
					err = errors.Join(err, docket.Save(t.Context(), round))
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			if !whole {
				continue
			}
			var got []string
			for h, err := range Histories(docket, "", "", span.UpTo) {
				if err != nil {
					t.Fatal(err)
				}
				if len(h.CopyAfter(0)) > 0 { // an unfinished delivery may have brought a key that is listed later
					got = append(got, fmt.Sprint(h))
				}
			}
			if packs, _ := listPacks(docket); !slices.Equal(got, want) || len(packs) > maxPacks {
				t.Fatalf("seed %d: as of %d, %d packs hold\n%v, want\n%v", seed, span.UpTo, len(packs), got, want)
			}
			filed = span.UpTo
		}
	}
}

// Each hop is in a group that the sieve has already been through, so each needs another sifting.
func TestAChainOfAnyLengthInOneWindowIsFollowed(t *testing.T) {
	for hops := range 3 * maxSiftings {
		w := newWorld(3*maxSiftings, plenty, 0)
		var last change.Ref
		for hop := range hops + 1 {
			e := &entry{Change: change.Change{Key: string(rune(2*len(w.groups) - 1 - hop)), Version: hlc.Timestamp(2 + 2*hop)}, kind: Target}
			if hop > 0 {
				e.kind, e.Reads = Overwrite, []change.Ref{last}
			}
			w.add(e)
			w.add(&entry{Change: change.Change{Key: fmt.Sprint("other", hop), Version: e.Version + 1, Reads: []change.Ref{{Key: "rates", Version: 1}}}})
			last = e.ref()
		}
		trace := open(t, w.config(plenty))
		if err := saveThrough(t.Context(), trace, last.Version); err != nil || trace.Saved().Derived != uint64(hops) {
			t.Errorf("after %d hops: %+v, %v", hops, trace.Saved(), err)
		}
	}
}
