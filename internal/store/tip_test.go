package store

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/delta"
)

func TestAFragmentDoesNotDependOnTheCache(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(2) {
		cached, uncached := newWriter(t), newWriter(t)
		d1, d2, m1, m2 := newDice(seed), newDice(seed), model{}.clone(), model{}.clone()
		for range 100 {
			for range 20 {
				uncached.group.store.values = newValueCache(0)
				d1.write(t, cached, &m1)
				d2.write(t, uncached, &m2)
			}
			same(t, "the fragment", cached.open.bytes, uncached.open.bytes)
			flush(t, cached)
			flush(t, uncached)
		}
	}
}

func TestEditsOfACachedValueReadNoHistory(t *testing.T) {
	w, d := newWriter(t), newDice(1)
	counter := &countingSource{source: w}
	w.reader.source = counter
	value := d.text(3000)
	check(t, w.Append(&change.Change{Key: "k", Op: change.Put}, Content{Value: value}))
	for range 1000 {
		var edit delta.Builder
		edit.Keep(100 * d.IntN(6))
		edit.Drop(20)
		edit.Insert(d.text(20))
		check(t, w.AppendEdit(&change.Change{Key: "k", Op: change.Patch}, edit.Delta()))
		flush(t, w)
		value = must(delta.Apply(nil, value, edit.Delta()))(t)
		_, tip := w.group.store.values.check(w.current.hash, w.committed, w.id)
		same(t, "the tip is said to suffice", tip, true)
	}
	same(t, "the records read", counter.records, 0)
	same(t, "the value in history", must(w.group.Value(w.committed))(t), value)
}

func TestABadEditAddsNothing(t *testing.T) {
	w := newWriter(t)
	check(t, w.Append(&change.Change{Key: "k", Op: change.Put}, Content{Value: []byte("four")}))
	size := w.Size()
	for _, bad := range []struct{ what, key, edit string }{
		{"of an absent key", "other", "\x00\x03\x00x"}, {"past the end", "k", "\x04\x02x"},
		{"that leaves nothing", "k", "\x00\x01\x04"}, {"that is malformed", "k", "\x80"},
	} {
		err := w.AppendEdit(&change.Change{Key: bad.key, Op: change.Patch}, delta.Delta(bad.edit))
		same(t, "refusing an edit "+bad.what, err != nil && w.Size() == size && !w.group.Damaged(), true)
	}
}
