package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// join adds nodes as a join does, each in a zone of its own, until there are so many.
func (w *world) join(nodes int) {
	for len(w.Nodes) < nodes {
		n := node(len(w.Nodes)+1, fmt.Sprint("new", len(w.Nodes)), len(w.Nodes))
		n.Key = n.Name
		w.amend(func(l *cluster.Layout) error { _, err := l.Add(n); return err })
	}
}

func (w *world) checkHeir(g cluster.GroupID, before *cluster.Layout) {
	parent, ok := w.Newborn(g)
	if _, moving := w.Moves[parent]; !ok || moving || before.Ended(parent) || !slices.Equal(w.Holders(g), w.Holders(parent)) ||
		slices.ContainsFunc(w.Wanted(g), func(id cluster.NodeID) bool { return w.down[id] }) {
		w.t.Fatalf("group %d has begun on %v, of group %d on %v", g, w.Holders(g), parent, w.Holders(parent))
	}
}

func TestAGrownClusterHasEveryNodeLeading(t *testing.T) {
	for _, c := range []struct{ nodes, groups int }{{4, 6}, {5, 12}, {6, 12}, {12, 24}, {24, 48}} {
		for _, step := range []int{1, c.nodes} {
			w, copies := newWorld(t, 3, 3, 3, 0), 0
			for len(w.Nodes) < c.nodes {
				w.join(min(len(w.Nodes)+step, c.nodes))
				copies += w.settle()
			}
			held, led := w.counts()
			t.Logf("to %d nodes in steps of %d: %d copies, and they lead %d to %d", c.nodes, step, copies, slices.Min(led), slices.Max(led))
			if len(w.Ranges) != c.groups || slices.Min(led) == 0 || slices.Max(held)-slices.Min(held) > 1 || len(w.Dividing) > 0 {
				t.Errorf("%d nodes have %d groups, hold %v and lead %v", c.nodes, len(w.Ranges), held, led)
			}
		}
	}
}

func TestNothingIsSplitDuringAnUpgrade(t *testing.T) {
	w := newWorld(t, 3, 3, 3, 0)
	w.join(6)
	w.upgraded = map[cluster.NodeID]bool{}
	for _, n := range w.Nodes {
		w.upgraded[n.ID] = true
		if w.settle(); len(w.Former) > 0 {
			t.Fatalf("with %d nodes upgraded, %v were split", n.ID, w.Former)
		}
	}
	w.amend(func(l *cluster.Layout) error { l.Format++; return nil })
	clear(w.upgraded)
	if w.settle(); len(w.Ranges) != 12 {
		t.Errorf("after the finalize there are %d groups", len(w.Ranges))
	}
}

// The added nodes' disks take the group, or not. Either way they have no room to split it once they hold it.
func TestAddedNodesRelieveAGroupThatHasNoRoomToSplit(t *testing.T) {
	const founders, needed = 3, 1 << 30
	for spare, want := range map[uint64][]cluster.NodeID{needed: {4, 5, 6}, needed - 1: {1, 2, 3}} {
		w := newWorld(t, founders, 3, 3, 1)
		w.join(2 * founders)
		for round := range 30 {
			facts := Facts{Arrived: map[cluster.GroupID]bool{}, Sound: map[cluster.GroupID]bool{0: true}}
			for _, n := range w.Nodes {
				heard := NodeFacts{Up: true, SpareBytes: spare, Format: w.ActiveFormat()}
				if slices.Contains(w.Wanted(0), n.ID) {
					heard.NoRoomToSplit, heard.NeededBytes, heard.SpareBytes = true, needed, 0
				}
				facts.Nodes = append(facts.Nodes, heard)
			}
			for g := range w.Moves {
				facts.Arrived[g] = true
			}
			w.Layout = Next(w.Layout, facts)
			if got := slices.Sorted(slices.Values(w.Wanted(0))); round >= 19 && !slices.Equal(got, want) {
				t.Fatalf("with %d bytes to spare, the group is on %v in round %d", spare, got, round)
			}
		}
		if !SplitsDue(w.Layout) {
			t.Fatal("no split is due")
		}
	}
}

func TestAParentStaysUntilEveryNodeHasItsHeirsOrIsDead(t *testing.T) {
	w := newWorld(t, 4, 4, 3, 1)
	w.amend(func(l *cluster.Layout) error { l.LeastGroups = 2; return nil })
	w.step(nil)
	w.step(func() bool { return true })
	last := w.Wanted(0)[2]
	w.down[last] = true
	if w.settle(); !slices.Contains(w.GroupsOn(w.Wanted(0)[0]), 0) || len(w.Moves) > 0 {
		t.Errorf("with a node down, %v are being divided and %v move", w.Dividing, w.Moves)
	}
	w.kill(last)
	if w.settle(); len(w.Dividing) > 0 || len(w.GroupsOn(last)) > 0 {
		t.Errorf("with a node dead, %v are being divided and it holds %v", w.Dividing, w.GroupsOn(last))
	}
}

func TestAnyHistoryOfSplitsEndsWithGroupsAlike(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(14) {
		rng := rand.New(rand.NewPCG(seed, 1))
		w := newWorld(t, 3, 3, 3, 1+rng.IntN(7))
		first := w.Layout
		w.inherited = seed >= 10
		for range 150 {
			switch id := cluster.NodeID(1 + rng.IntN(len(w.Nodes))); rng.IntN(20) {
			case 0:
				w.join(len(w.Nodes) + 1)
			case 1:
				w.down[id], w.overdue[id] = true, rng.IntN(2) == 0
			default:
				w.down[id], w.overdue[id] = false, false
			}
			w.step(func() bool { return rng.IntN(4) > 0 })
		}
		clear(w.down)
		clear(w.overdue)
		w.join(len(w.Nodes) + 1)
		w.settle()
		if p := (planner{Layout: w.Layout}); len(p.unsplit())+len(w.Dividing)+len(w.Planned) > 0 || 2*len(w.Ranges) < 3*len(w.Nodes) {
			t.Fatalf("seed %d: %d nodes end with %v", seed, len(w.Nodes), w.Ranges)
		}
		if caughtUp, err := first.With(w.Since(first.Version)); err != nil || asJSON(caughtUp) != asJSON(w.Layout) {
			t.Fatalf("seed %d: a node with the first layout does not catch up: %v", seed, err)
		}
	}
}
