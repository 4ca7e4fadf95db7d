package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func newWriter(t testing.TB) *Writer {
	w := openStore(t, vfs.NewMem(), Options{CacheBytes: 8 << 20}).Group(testGroups[0]).NewWriter()
	w.Begin(1)
	return w
}

// flush applies the open fragment, and begins another.
func flush(t testing.TB, w *Writer) {
	fragment, _ := w.Commit()
	check(t, w.group.Apply(w.group.Applied().Index+1, 1, fragment))
	w.Begin(0)
}

func TestSeedGivesEmptyGroupsAtIndexOneOnlyOnce(t *testing.T) {
	disk := newDisk(t)
	nobody := func(cluster.GroupID) []byte { return nil }
	check(t, Seed(disk, testDir, testGroups, nobody))
	same(t, "a second Seed fails", Seed(disk, testDir, testGroups, nobody) != nil, true)
	s := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), tiny)
	for _, id := range testGroups {
		same(t, "Durable", s.Group(id).Durable(), Position{Index: 1, Term: 1})
		newDice(1).checkAll(t, s.Group(id), model{})
	}
}

func TestStamps(t *testing.T) {
	w := newWriter(t)
	commit := func() hlc.Timestamp { _, stamp := w.Commit(); return stamp }
	w.Begin(100)
	same(t, "an empty fragment", commit(), 100)
	w.Begin(50)
	same(t, "a floor in the past", commit(), 101)
	w.Begin(200)
	same(t, "ticks", []hlc.Timestamp{w.Tick(), w.Tick(), commit()}, []hlc.Timestamp{200, 201, 201})
	w.Begin(0)
	w.Tick()
	w.Raise(300)
	same(t, "a late Raise", commit(), 301)
	w.Begin(900)
	w.Tick()
	w.Discard()
	w.Begin(0)
	same(t, "after Discard", commit(), 302)
}

func TestApplyRefusesABadEntryWhole(t *testing.T) {
	w := newWriter(t)
	var fragments [][]byte
	for range 3 {
		check(t, w.Append(&change.Change{Key: "k", Op: change.Put}, Content{Value: []byte("{}")}))
		fragment, _ := w.Commit()
		fragments = append(fragments, fragment)
		w.Begin(0)
	}
	g := w.group
	check(t, g.Apply(5, 1, fragments[0]))
	before := g.Applied()
	for name, err := range map[string]error{
		"an old index":          g.Apply(5, 1, fragments[1]),
		"a repeated fragment":   g.Apply(6, 1, fragments[0]),
		"fragments out of turn": g.Apply(6, 1, slices.Concat(fragments[2], fragments[1])),
		"a cut fragment":        g.Apply(6, 1, slices.Concat(fragments[1], fragments[2][:len(fragments[2])-1])),
	} {
		same(t, name+" is refused", err != nil, true)
	}
	same(t, "Applied", g.Applied(), before)
	check(t, g.Apply(6, 1, slices.Concat(fragments[1:]...)))
	same(t, "versions", must(collect(g.KeyVersions("k", Range{UpTo: hlc.Max})))(t), []KeyVersion{{Version: 1}, {Version: 2}, {Version: 3}})
}

func TestARefusedAppendAddsNothing(t *testing.T) {
	w := newWriter(t)
	same(t, "no operation", w.Append(&change.Change{Key: "k"}, Content{}) != nil, true)
	same(t, "an empty value", w.Append(&change.Change{Key: "k", Op: change.Put}, Content{Value: []byte{}}) != nil, true)
	err := w.Append(&change.Change{Key: "k", Op: change.Revert, Restores: 77}, Content{})
	same(t, "a revert to no version", errors.Is(err, ErrNoVersion), true)
	same(t, "Size and Damaged", w.Size() == 0 && !w.group.Damaged(), true)
}

func TestTheOverlayIsForgottenOnceApplied(t *testing.T) {
	w, d, m := newWriter(t), newDice(1), model{}.clone()
	for range 100 {
		d.write(t, w, &m)
	}
	flush(t, w)
	same(t, "what the overlay holds", len(w.pending)+len(w.heads)+len(w.rows), 0)
}

func TestTheLargestValuesAndChanges(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	w, d := newWriter(t), newDice(1)
	var m model
	content := Content{Value: d.text(recantpb.MaxValueBytes - 1000)}
	for range 40 {
		c := change.Change{Key: string(d.text(recantpb.MaxKeyBytes)), Op: change.Put, Reason: string(d.text(recantpb.MaxReasonBytes))}
		if len(m.changes) > 0 {
			first := m.changes[0]
			c.Key = first.Key
			c.Reads = slices.Repeat([]change.Ref{{Key: first.Key, Version: first.Version}}, recantpb.MaxReads)
		}
		if len(m.changes) == 2 {
			c.Reads, c.Scans = nil, slices.Repeat([]change.Scan{{Prefix: c.Key, After: c.Key, Through: c.Key, AsOf: 1}}, recantpb.MaxReads)
		}
		check(t, w.Append(&c, content))
		m.changes = append(m.changes, modelChange{c, content.Value})
		content = d.edit(content.Value)
	}
	flush(t, w)
	check(t, w.group.store.Checkpoint())
	d.checkAll(t, w.group, m)
	if stored := w.group.columns[copyColumn].StoredBytes(); stored > recantpb.MaxValueBytes {
		t.Errorf("small edits to one value left %d bytes of copies", stored)
	}
}

// countingSource counts the records that a reader asks for.
type countingSource struct {
	source
	records int
}

func (c *countingSource) record(dst []byte, column int, version hlc.Timestamp) ([]byte, error) {
	c.records++
	return c.source.record(dst, column, version)
}

func TestReadsOfALongHistoryTakeFewRecords(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const versions, bits = 1 << 14, 14
	w, d := newWriter(t), newDice(1)
	values := [][]byte{nil} // by version
	for n := 1; n <= versions; n++ {
		c, content := change.Change{Key: "k", Op: change.Put}, Content{Value: d.text(2000)}
		switch {
		case n%1000 > 900: // reverts of reverts
			c.Op, c.Restores = change.Revert, hlc.Timestamp(n-2)
			content.Value = values[c.Restores]
		case n > 1:
			content = d.edit(values[n-1])
		}
		check(t, w.Append(&c, content))
		values = append(values, content.Value)
	}
	flush(t, w)
	for version := hlc.Timestamp(1); version <= versions; version += 3 {
		counter := &countingSource{source: w.group}
		r := reader{source: counter}
		at, _, err := r.seek("k", version)
		check(t, err)
		toSeek := counter.records
		value := must(r.valueOf(at))(t)
		if toRead := counter.records - toSeek; !bytes.Equal(value, values[version]) || toSeek > bits*(bits+1)/2+1 || toRead > maxDepth+1 {
			t.Fatalf("version %d: %d records to find, %d to read, right value: %v", version, toSeek, toRead, bytes.Equal(value, values[version]))
		}
	}
}
