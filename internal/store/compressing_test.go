package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// smallParts returns the fragments of some parts of a job's batches, each of which edits what the last has yet to apply.
func smallParts(t *testing.T, g *Group, count int) (fragments [][]byte, values [][]byte) {
	d := newDice(5)
	s := d.scatter(t, g, 7, 400)
	check(t, g.store.Checkpoint()) // which finds the store outgrown
	for range count {
		s.writer.Begin(1)
		g.store.values.forget()
		for k, value := range s.values {
			content := d.edit(value)
			check(t, s.writer.AppendEdit(&change.Change{Key: fmt.Sprint("k", k), Op: change.Patch, Actor: "nightly-rates", Reason: fmt.Sprintf("%080d", k)}, content.Delta))
			s.values[k] = content.Value
		}
		s.writer.SetRow(Retries, "row", []byte("outcome"))
		fragment, _ := s.writer.Commit()
		fragments = append(fragments, fragment)
	}
	return fragments, s.values
}

func TestSmallFragmentsAreCompressedOnceTheFormatAllowsAndLeaveTheSameHistory(t *testing.T) {
	t.Parallel()
	var logBytes [2]int
	var chains [2]Hash
	for i, format := range []cluster.Format{4, 5} {
		g := openStore(t, newDisk(t), inFormat(format, roomy)).Group(testGroups[0])
		fragments, values := smallParts(t, g, 20)
		for _, fragment := range fragments {
			same(t, "it is compressed", isCompressed(fragment[fragmentHeaderBytes:]), format == 5)
			same(t, "its first version is below its stamp", FirstVersion(fragment) < StampOf(fragment), true)
		}
		entry := bytes.Join(fragments, nil)
		same(t, "the rows", len(must(RowsSetBy(entry, Retries, "row"))(t)), len(fragments))
		for key, bears := range map[string]bool{"k3": true, "other": false} {
			same(t, "it bears on "+key, BearsOn(entry, []string{key}, nil), bears)
		}
		check(t, g.Apply(g.Applied().Index+1, 1, entry))
		g.store.values.forget()
		for k, want := range values {
			same(t, "the value", must(g.Record(fmt.Sprint("k", k), hlc.Max))(t).Value, want)
		}
		logBytes[i], chains[i] = len(entry), g.appliedPlace().Chain
	}
	same(t, "the chain", chains[1], chains[0])
	same(t, "the log is a quarter shorter", logBytes[1] < logBytes[0]*3/4, true)
}

func TestAMalformedCompressedFragmentIsRefused(t *testing.T) {
	t.Parallel()
	fragments, _ := smallParts(t, openStore(t, newDisk(t), roomy).Group(testGroups[0]), 1)
	sound := fragments[0]
	with := func(fragment []byte) []byte {
		fragment = bytes.Clone(fragment)
		finishFragment(fragment, StampOf(sound))
		fragment[0] = sound[0]
		return fragment
	}
	wrap := func(steps []byte) []byte {
		block := must(minlz.Encode(nil, steps, minlz.LevelFastest))(t)
		return with(codec.AppendBytes(append(make([]byte, fragmentHeaderBytes), stepCompressed), block))
	}
	row := (&step{kind: stepSetRow, table: Retries, key: []byte("row"), value: []byte("outcome")}).append(nil)
	for name, fragment := range map[string][]byte{
		"sound":        wrap(row),
		"in format 4":  append([]byte{4}, sound[1:]...),
		"cut short":    with(sound[:len(sound)-1]),
		"with a step":  with(append(bytes.Clone(sound), row...)),
		"after a step": with(slices.Concat(sound[:fragmentHeaderBytes], row, sound[fragmentHeaderBytes:])),
		"twice":        wrap(sound[fragmentHeaderBytes:]),
		"too long":     wrap(bytes.Repeat(row, mostCompressed)),
	} {
		_, _, err := parseEntry(fragment, 0)
		same(t, name+": it is refused", err != nil, name != "sound")
	}
}
