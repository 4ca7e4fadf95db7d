package replay_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
)

func manyAbsent() (keys []string) {
	for i := range 500 {
		keys = append(keys, fmt.Sprint("none/", i))
	}
	return append(keys, "payout")
}

func TestAReaderOfManyAbsentKeysIsFound(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.overcharge("ann")
	b.run("pay", pay, "", 0)
	b.set("bad", "none/other", "1")
	b.must(b.Edit(b.ctx, func(e *client.Editor) error {
		found, err := e.GetMany(manyAbsent())
		if err == nil {
			_, err = e.Put("edit", fmt.Append(nil, found[500].Exists()))
		}
		return err
	}))
	found, err := b.GetMany(b.ctx, manyAbsent())
	b.must(err)
	form := client.Write{Key: "form", Value: []byte("false"), ReadSets: []client.ReadSet{client.ReadSetOf(found...)}}
	_, err = b.Put(b.ctx, form)
	b.must(err)
	fns := client.Functions{"pay": pay, "a": doubted("edit", "a"), "b": doubted("form", "b")}
	b.run("a", fns["a"], "", 0)
	b.run("b", fns["b"], "", 0)
	id := b.undo("bad")
	b.wantOpen(id, 3) // the widened reads are not tainted by the job's key in their range
	b.keep(id, "out")
	b.replay(id, fns, client.ReplayOptions{}, 0, "a other_records, b other_records")
	b.keep(id, "a")
	b.replay(id, fns, client.ReplayOptions{}, 0, "b other_records")
}

// repeatReordered sends a write and two kinds of transaction, and then each again with its absent keys reversed. It returns what the repeats got.
func (b books) repeatReordered() (failures error) {
	b.must(b.Partition(b.ctx, "p/"))
	one := []byte("1")
	var sets []client.ReadSet
	for _, key := range manyAbsent() {
		sets = append(sets, client.ReadSetOf(client.Record{Key: key}))
	}
	for range 2 {
		b.must(failures)
		_, failures = b.Put(b.ctx, client.Write{Key: "single", Value: one, ReadSets: sets, IdempotencyKey: "once"})
		for _, prefix := range []string{"across/", "p/{1}/"} {
			writes := []client.Write{{Op: client.OpPut, Key: prefix + "a", Value: one}, {Op: client.OpPut, Key: prefix + "b", Value: one}}
			_, err := b.Commit(b.ctx, client.Transaction{Writes: writes, ReadSets: sets, IdempotencyKey: "once"})
			failures = errors.Join(failures, err)
		}
		slices.Reverse(sets)
	}
	return failures
}

func TestARepeatMayHaveItsAbsentKeysInAnotherOrder(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.must(b.repeatReordered())
}

// It runs alone, as the format is the process's.
func TestARepeatMayBeReorderedBeforeTheFinalize(t *testing.T) {
	supported := cluster.Supported
	cluster.Supported.Newest = format.Previous
	t.Cleanup(func() { cluster.Supported = supported })
	knownbug.Shows(t, "reordered-repeat-fails-before-finalize", open(t, 1).repeatReordered())
}
