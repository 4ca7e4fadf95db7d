package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func (d dice) reads(count int) (reads []change.Ref) {
	for range count {
		reads = append(reads, change.Ref{Key: fmt.Sprintf("policy/%08d", d.IntN(1e7)), Version: hlc.Timestamp(d.Uint64N(1e12))})
	}
	return reads
}

// appendBatch adds changes that each have the shared reads, but for one that they leave out and one of their own.
func (d dice) appendBatch(t testing.TB, w *Writer, shared []change.Ref, count int) (written []change.Change) {
	for n := range count {
		c := change.Change{Key: fmt.Sprint("total/", n), Op: change.Put, Actor: "job", Reads: slices.Clone(shared)}
		if len(shared) > 0 {
			i := d.IntN(len(shared))
			c.Reads = slices.Insert(slices.Delete(c.Reads, i, i+1), d.IntN(len(shared)), d.reads(1)...)
		}
		if err := w.Append(&c, Content{Value: []byte("1")}); err != nil {
			t.Fatal(err)
		}
		written = append(written, c)
	}
	return written
}

func wholeHistory(t testing.TB, g *Group) []byte {
	fragment, _, err := g.History(Range{UpTo: g.Applied().Stamp}, math.MaxInt, math.MaxInt, noStep)
	check(t, err)
	return fragment
}

func TestABatchStoresItsSharedReadsOnce(t *testing.T) {
	d, s := newDice(1), openStore(t, newDisk(t), Options{CacheBytes: 1 << 20})
	g, restored := s.Group(testGroups[0]), s.Group(testGroups[1])
	w := g.NewWriter()
	w.Begin(2e12)
	written := d.appendBatch(t, w, d.reads(1000), 100)
	const most = 35_000 // whole, the reads take 22,000 bytes for each change
	same(t, "the fragment is small", w.Size() < most, true)
	flush(t, w)
	changes, stamp, err := Unpack(wholeHistory(t, g), 0)
	check(t, errors.Join(err, restored.Load(Pack(changes, stamp))))
	for _, g := range []*Group{g, restored} {
		same(t, "the column is small", g.columns[metaColumn].StoredBytes() < most, true)
		sameChanges(t, must(collectChanges(g.Changes(Range{UpTo: hlc.Max})))(t), written)
	}
}

// Only then can a restored cluster make a lost bundle again.
func TestARestoreStoresChangeRecordsAsTheyWere(t *testing.T) {
	for _, changesInAPiece := range []int{1, 7, math.MaxInt} {
		d, s := newDice(1), openStore(t, newDisk(t), Options{CacheBytes: 1 << 20})
		g, restored := s.Group(testGroups[0]), s.Group(testGroups[1])
		w, shared := g.NewWriter(), d.reads(100)
		for range 4 {
			w.Begin(2e12)
			for _, reads := range [][]change.Ref{shared, nil, shared, d.reads(9)} {
				d.appendBatch(t, w, reads, 5)
			}
			flush(t, w)
		}
		for end := g.Applied().Stamp; restored.Applied().Stamp < end; {
			piece, _, err := g.History(Range{restored.Applied().Stamp, end}, changesInAPiece, math.MaxInt, noStep)
			check(t, err)
			changes, stamp, err := Unpack(piece, 0)
			check(t, errors.Join(err, restored.Load(restored.PackAsStored(changes, stamp))))
		}
		for _, c := range must(collectChanges(g.Changes(Range{UpTo: hlc.Max})))(t) {
			if was, is := must(g.record(nil, metaColumn, c.Version))(t), must(restored.record(nil, metaColumn, c.Version))(t); !bytes.Equal(was, is) {
				t.Fatalf("in pieces of %d changes, a record of %d bytes is restored as %d others", changesInAPiece, len(was), len(is))
			}
		}
		same(t, "the chain", must(restored.Chain(hlc.Max))(t), must(g.Chain(hlc.Max))(t))
	}
}

func TestAFalseLenderChangesNoRestoredHistory(t *testing.T) {
	d, s := newDice(1), openStore(t, newDisk(t), Options{CacheBytes: 1 << 20})
	g, restored := s.Group(testGroups[0]), s.Group(testGroups[1])
	w := g.NewWriter()
	w.Begin(2e12)
	written := d.appendBatch(t, w, d.reads(20), 200)
	flush(t, w)
	changes, _, err := Unpack(wholeHistory(t, g), 0)
	check(t, err)
	for _, c := range changes {
		c.lender = []hlc.Timestamp{0, 1, c.lender, written[d.IntN(len(written))].Version}[d.IntN(4)]
	}
	for piece := range slices.Chunk(changes, 50) {
		check(t, restored.Load(restored.PackAsStored(piece, piece[len(piece)-1].version)))
	}
	sameChanges(t, must(collectChanges(restored.Changes(Range{UpTo: hlc.Max})))(t), written)
}

func TestSharedReadsComeBackAsTheyWereDeclared(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		d, fs := newDice(seed), newDisk(t)
		s := openStore(t, fs, tiny)
		g := s.Group(testGroups[0])
		w, shared := g.NewWriter(), d.reads(5)
		var all []change.Change
		for range 30 {
			w.Begin(2e12)
			var written []change.Change
			for range 1 + d.IntN(3) {
				if d.oneIn(2) {
					shared = d.reads(d.IntN(50))
					shared = append(shared, shared[:d.IntN(min(len(shared), 3)+1)]...)
				}
				written = append(written, d.appendBatch(t, w, shared, 1+d.IntN(8))...)
			}
			last := written[len(written)-1]
			got := must(w.Change(last.Version))(t)
			got.Reads = must(w.ReadsOf(last.Version))(t)
			sameChanges(t, []change.Change{*got}, []change.Change{last})
			if d.oneIn(5) {
				w.Discard()
				continue
			}
			flush(t, w)
			all = append(all, written...)
		}
		check(t, s.Checkpoint())
		g = openStore(t, d.crash(fs), tiny).Group(testGroups[0])
		for range 20 {
			i := d.IntN(len(all))
			sameChanges(t, []change.Change{*must(g.Change(all[i].Version))(t)}, all[i:i+1])
			sameChanges(t, must(collectChanges(g.Changes(Range{all[i].Version - 1, hlc.Max}, Term{ByActor, "job"})))(t), all[i:])
		}
		d.checkReaders(t, g)
		check(t, g.Scrub(noStep))

		// Each half can be a group by itself, and the chain is that of the whole records.
		changes, stamp, err := Unpack(wholeHistory(t, g), 0)
		check(t, err)
		same(t, "the chain", Hash{}.Extend(changes, nil), must(g.Chain(hlc.Max))(t))
		half := slices.DeleteFunc(changes, func(c *Packed) bool { return c.Key()[len(c.Key())-1]%2 == 0 })
		heir := s.Group(testGroups[1])
		check(t, heir.Load(Pack(half, stamp)))
		same(t, "an heir's chain", must(heir.Chain(hlc.Max))(t), Hash{}.Extend(half, nil))
	}
}

func TestAChangeWithoutItsLenderIsRefused(t *testing.T) {
	d, g := newDice(1), openStore(t, newDisk(t), tiny).Group(testGroups[0])
	w := g.NewWriter()
	w.Begin(2e12)
	d.appendBatch(t, w, d.reads(20), 3)
	fragment, stamp := w.Commit()
	if _, _, err := Unpack(fragment, 0); err == nil {
		t.Error("a backup may hold a record that is not whole")
	}
	steps, _, err := parseEntry(fragment, 0)
	check(t, err)
	orphans := steps[2].append(steps[1].append(bytes.Clone(fragment[:fragmentHeaderBytes])))
	finishFragment(orphans, stamp)
	same(t, "the entry is malformed", errors.Is(g.Apply(1, 1, orphans), errMalformedFragment), true)
	check(t, g.Apply(1, 1, fragment))
}

// BenchmarkSharedReads writes one group's share of a batch of 500, and reports the cost of a change.
func BenchmarkSharedReads(b *testing.B) {
	for _, reads := range []int{5, 50, 1000} {
		b.Run(fmt.Sprint(reads), func(b *testing.B) {
			const batch = 83
			d, g := newDice(1), openStoreIn(b, b.TempDir()).Group(testGroups[0])
			w, logged := g.NewWriter(), 0
			for b.Loop() {
				w.Begin(2e12)
				c := change.Change{Op: change.Put, Actor: "job", Reads: d.reads(reads)}
				for n := range batch {
					c.Key = fmt.Sprint("total/", n)
					if err := w.Append(&c, Content{Value: []byte("1")}); err != nil {
						b.Fatal(err)
					}
				}
				logged += w.Size()
				flush(b, w)
			}
			changes := float64(b.N * batch)
			b.ReportMetric(float64(b.Elapsed())/changes, "ns/change")
			b.ReportMetric(float64(logged)/changes, "log-B/change")
			b.ReportMetric(float64(g.columns[metaColumn].StoredBytes())/changes, "meta-B/change")
		})
	}
}
