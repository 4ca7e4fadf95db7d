package store

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/packed"
)

// borrowPacked reads k0 as the Go client does, and reports whether it came packed.
func borrowPacked(t *testing.T, g *Group) (_ Record, came bool) {
	loans := Loans{PackIn: OnHeap}
	defer loans.Return()
	record := must(g.Batch([]string{"k0"}).Borrow(&loans, bytes.Clone, 0))(t)
	if record.Packed == nil {
		record.Value = bytes.Clone(record.Value)
		return record, false
	}
	value := must(new(packed.Unpacker).Unpack(record.Packed))(t)
	if record.Value != nil || len(record.Packed) >= len(value)*4/5 {
		t.Errorf("a value of %d bytes came as %d packed and %d whole", len(value), len(record.Packed), len(record.Value))
	}
	record.Value, record.Packed = value, nil
	return record, true
}

func TestAValueComesPackedUntilItIsNeededWholeIfItIsShorterSo(t *testing.T) {
	t.Parallel()
	for valueBytes, packs := range map[int]bool{120: false, 1200: true, 2000: true, 20_000: true} {
		d, g := newDice(1), openStore(t, newDisk(t), roomy).Group(testGroups[0])
		s := d.scatter(t, g, 1, valueBytes)
		for range 20 {
			s.run(t, 1)
			if d.oneIn(2) {
				followAll(t, g)
			}
			g.store.values.forget()
			want := Record{Version: must(g.head("k0"))(t), Actor: "a", Value: s.values[0]}
			for range 2 {
				record, came := borrowPacked(t, g)
				same(t, "it is packed", came, packs)
				same(t, "the record", record, want)
			}
			if d.oneIn(2) { // or else the next write meets the packed one
				same(t, "the whole record", must(g.Record("k0", hlc.Max))(t), want)
				record, came := borrowPacked(t, g)
				same(t, "it is still packed", came, false)
				same(t, "the record", record, want)
			}
		}
	}
}

func TestAPackedValueIsBuiltFromTheCacheAlone(t *testing.T) {
	t.Parallel()
	d, cache, hash := newDice(2), newValueCache(1<<20), keyHash{1, 2}
	g := openStore(t, newDisk(t), roomy).Group(testGroups[0])
	s := d.scatter(t, g, 1, 3000)
	s.run(t, 7)
	r := g.borrowReader()
	defer r.giveBack()
	record := must(r.packedRecordOf(OnHeap, must(g.head("k0"))(t)))(t)
	record.Commit = record.Version - 1
	cache.putPacked(hash, record, 0)
	whole, _ := cache.get(bytes.Clone, hash, record.Version, 0, 0)
	same(t, "the record", whole, Record{Version: record.Version, Commit: record.Commit, Actor: "a", Value: s.values[0]})

	cache.forget()
	record.Packed = record.Packed[:len(record.Packed)-1]
	cache.putPacked(hash, record, 0)
	_, found := cache.get(bytes.Clone, hash, record.Version, 0, 0)
	same(t, "a malformed one is found", found, false)
}

func TestPackedAndWholeReadsAgreeWithEditsBesideThem(t *testing.T) {
	t.Parallel()
	d, g := newDice(3), openStore(t, newDisk(t), roomy).Group(testGroups[0])
	s := d.scatter(t, g, 1, 3000)
	var values sync.Map
	var done atomic.Bool
	var readers sync.WaitGroup
	values.Store(must(g.head("k0"))(t), s.values[0])
	for _, read := range []func() Record{
		func() Record { record, _ := borrowPacked(t, g); return record },
		func() Record { g.store.values.forget(); record, _ := borrowPacked(t, g); return record },
		func() Record { return must(g.Record("k0", hlc.Max))(t) },
	} {
		readers.Go(func() {
			for !done.Load() {
				record := read()
				if want, _ := values.Load(record.Version); !bytes.Equal(record.Value, want.([]byte)) {
					t.Errorf("version %v has another value", record.Version)
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer done.Store(true)
	for range 300 {
		content, c := d.edit(s.values[0]), change.Change{Key: "k0", Op: change.Patch, Actor: "a"}
		s.writer.Begin(1)
		check(t, s.writer.AppendEdit(&c, content.Delta))
		s.values[0] = content.Value
		values.Store(c.Version, content.Value)
		flush(t, s.writer)
	}
}
