package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func inFormat(format cluster.Format, opts Options) Options {
	opts.ActiveFormat = func() cluster.Format { return format }
	return opts
}

func TestPackedFragmentsLeaveTheSameFiles(t *testing.T) {
	var logBytes [2]int
	var states [2]groupState
	for i, packed := range []bool{false, true} {
		d, h := newDice(1), newHistory()
		g := openStore(t, newDisk(t), tiny).Group(testGroups[0])
		w := g.NewWriter()
		for range 200 {
			if d.propose(t, w, &h); !packed {
				h[len(h)-1].data = unpackedAfter(w, h[len(h)-2].stamp)
			}
			if d.oneIn(3) {
				h.catchUp(t, g)
			}
			logBytes[i] += len(h.last().data)
		}
		h.catchUp(t, g)
		d.checkAll(t, g, h.last().after)
		check(t, g.store.Checkpoint())
		states[i] = must(g.storedState())(t)
	}
	same(t, "the chain", states[1].chain, states[0].chain)
	same(t, "the columns", states[1].columns, states[0].columns)
	same(t, "whether the log is shorter", logBytes[1] < logBytes[0], true)
}

// unpackedAfter returns the fragments in flight above a stamp, as they were before they were packed.
func unpackedAfter(w *Writer, stamp hlc.Timestamp) (entry []byte) {
	for _, f := range w.pending {
		if f.stamp > stamp {
			entry = append(entry, f.bytes...)
		}
	}
	return entry
}

// batches returns the fragments of some jobs' batches, of which none has been applied when the next is made.
func batches(t *testing.T, g *Group, count int) (fragments [][]byte) {
	d, w := newDice(2), g.NewWriter()
	for range count {
		w.Begin(1)
		for range 60 {
			check(t, w.Append(&change.Change{Key: d.key(), Op: change.Put, Actor: "job"}, Content{Value: fmt.Appendf(nil, "%0*d", 40+d.IntN(20), d.Uint64())}))
		}
		fragment, _ := w.Commit()
		fragments = append(fragments, fragment)
	}
	return fragments
}

func TestAWriterForeseesItsBlocks(t *testing.T) {
	g, packed := openStore(t, newDisk(t), tiny).Group(testGroups[0]), 0
	for range 3 {
		for _, fragment := range batches(t, g, 3) {
			check(t, g.Apply(g.Applied().Index+1, 1, fragment))
			steps, _, err := parseEntry(fragment, 0)
			check(t, err)
			for i, s := range steps {
				if s.packed != nil {
					packed++
					same(t, "whether it begins a block", must(g.columns[dataColumn].BlockOf(s.version))(t) == s.version, i == 0 || steps[i-1].packed != s.packed)
				}
			}
		}
	}
	if packed < 9*50 {
		t.Errorf("only %d revisions came packed", packed)
	}
}

func TestABadPackedFragmentIsRefusedOrWhole(t *testing.T) {
	fragment := batches(t, openStore(t, newDisk(t), tiny).Group(testGroups[0]), 1)[0]
	for at := range fragment {
		bad := bytes.Clone(fragment)
		if bad[at]--; at == 0 {
			bad[0] = 2
		}
		steps, _, err := parseEntry(bad, 0)
		if at == 0 && err == nil {
			t.Fatal("a packed block passed in format 2")
		}
		for _, s := range steps {
			if s.kind == stepBlock || s.kind == stepChange && len(s.records[dataColumn]) == 0 {
				t.Fatalf("with byte %d changed, a change has no revision", at)
			}
		}
	}
}
