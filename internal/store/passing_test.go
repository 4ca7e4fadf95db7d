package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/packed"
)

// jobsPass reads every key as a job does, and then perhaps edits it.
func jobsPass(t *testing.T, s *scattered, edits bool) {
	g, w := s.writer.group, s.writer
	w.Begin(1)
	w.ForJob()
	for k, value := range s.values {
		key, loans := fmt.Sprint("k", k), Loans{PackIn: OnHeap, ForJob: true}
		record := must(g.Batch([]string{key}).Borrow(&loans, bytes.Clone, 0))(t)
		if record.Packed != nil {
			record.Value = must(new(packed.Unpacker).Unpack(record.Packed))(t)
		}
		same(t, "the value that was read", record.Value, value)
		if loans.Return(); edits {
			check(t, w.Look(key, func(_ hlc.Timestamp, seen []byte) { same(t, "the value to edit", seen, value) }))
			content := s.edit(value)
			check(t, w.AppendEdit(&change.Change{Key: key, Op: change.Patch, Actor: "job"}, content.Delta))
			s.values[k] = content.Value
		}
	}
	flush(t, w)
	followAll(t, g)
}

func TestAJobCachesFewColdValuesUntilItKeepsComingBack(t *testing.T) {
	t.Parallel()
	const keys = 200
	inMemory := roomy
	inMemory.MemoryBytes = 0
	for _, c := range []struct {
		opts                Options
		edits               bool
		atLeast, atMostOnce int
	}{{roomy, false, keys / 10, keys / 5}, {roomy, true, keys / 10, keys / 3}, {inMemory, true, keys, keys}} {
		g := openStore(t, newDisk(t), c.opts).Group(testGroups[0])
		s := &scattered{newDice(1), g.NewWriter(), nil}
		s.writer.Begin(1)
		var names []string
		for k := range keys {
			s.values, names = append(s.values, bytes.Repeat(s.text(500), 4)), append(names, fmt.Sprint("k", k))
			check(t, s.writer.Append(&change.Change{Key: names[k], Op: change.Put}, Content{Value: s.values[k]}))
		}
		flush(t, s.writer)
		check(t, g.store.Checkpoint())
		followAll(t, g)
		g.store.values.forget()
		s.writer = g.NewWriter() // of the term that has been applied

		jobsPass(t, s, c.edits)
		if cached := keys - len(g.Uncached(names)); cached < c.atLeast || cached > c.atMostOnce {
			t.Errorf("one pass cached %d values of %d, with edits %v and a memory of %d", cached, keys, c.edits, c.opts.MemoryBytes)
		}
		for range 40 {
			jobsPass(t, s, c.edits)
		}
		if left := len(g.Uncached(names)); left > keys/20 {
			t.Errorf("after many passes, %d values of %d are not cached", left, keys)
		}
	}
}
