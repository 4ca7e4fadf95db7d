package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// joinUnheard adds a node to the next of three zones, as a join does. Its first pulse has yet to come.
func (w *world) joinUnheard() {
	n := node(len(w.Nodes)+1, len(w.Nodes)%3, len(w.Nodes))
	n.Key = n.Name
	w.amend(func(l *cluster.Layout) error { _, err := l.Add(n); return err })
	w.down[cluster.NodeID(len(w.Nodes))] = true
}

// zoneReplaced has lost a zone, and has just been given enough nodes to need more groups.
func zoneReplaced(t *testing.T) *world {
	w := newWorld(t, 5, 3, 3, 0)
	w.set(3, cluster.Removing)
	w.settle()
	for range 3 {
		w.joinUnheard()
	}
	return w
}

func TestNoRoundBeginsBeforeNewNodesCanTakeTheirShare(t *testing.T) {
	w := zoneReplaced(t)
	if w.settle(); len(w.Former) > 0 {
		t.Fatalf("%v were split", w.Former)
	}
	w.kill(7)
	w.joinUnheard()
	w.down = map[cluster.NodeID]bool{7: true}
	if w.settle(); len(w.Ranges) != 20 {
		t.Errorf("with one new node dead and the others up, there are %d groups", len(w.Ranges))
	}
}

func TestARoundThatRestsLeavesNoGroupHangingOnOneZone(t *testing.T) {
	w := zoneReplaced(t)
	w.amend(func(l *cluster.Layout) error { l.PlanSplit(0); return nil })
	w.pace = SplitPace{None: true}
	clear(w.down)
	w.settle()
	w.requireSpread()
}

func (w *world) requireSpread() {
	w.t.Helper()
	for _, g := range w.WithControl() {
		wanted := w.Wanted(g)
		if w.Unsettled(g) || w.Crowding(wanted) > cluster.LeastCrowding(len(wanted), len(w.Nodes), 3) || len(cluster.Without(wanted, w.usable()...)) > 0 {
			w.t.Fatalf("group %d is left on %v", g, w.Holders(g))
		}
	}
}

// usable leaves out the nodes that the next plan will find dead.
func (w *world) usable() (ids []cluster.NodeID) {
	for _, n := range w.Nodes {
		if n.Usable() && !w.overdue[n.ID] {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (w *world) usableIn(zone string) []cluster.NodeID {
	return slices.DeleteFunc(w.usable(), func(id cluster.NodeID) bool { return w.Node(id).Zone != zone })
}

// changeMembers plays one of the fault suite's changes of membership, with splits at any pace meanwhile.
func (w *world) changeMembers(rng *rand.Rand) {
	goOn := func() {
		for range rng.IntN(6) {
			w.pace = SplitPace{Few: rng.IntN(4) > 0, None: rng.IntN(2) == 0}
			w.step(func() bool { return rng.IntN(2) == 0 })
		}
	}
	switch victim := w.usable()[rng.IntN(len(w.usable()))]; rng.IntN(5) {
	case 0:
		w.joinUnheard()
	case 1:
		w.set(victim, cluster.Draining)
		goOn()
		w.set(victim, cluster.Active)
	case 2:
		w.set(victim, cluster.Removing)
	case 3:
		w.kill(victim)
	case 4:
		for _, id := range w.usableIn(w.Node(victim).Zone) {
			w.kill(id)
			w.set(id, cluster.Removing)
		}
	}
	if goOn(); rng.IntN(2) == 0 {
		w.settle()
	}
	for len(w.usable()) < 5 || slices.ContainsFunc(w.Nodes, func(n cluster.Node) bool { return len(w.usableIn(n.Zone)) == 0 }) {
		w.joinUnheard()
		goOn()
	}
	clear(w.down)
	goOn()
}

func TestAnyChangeOfMembersEndsInEveryZoneWithNoFurtherSplit(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			w := newWorld(t, 5+rng.IntN(4), 3, 3, rng.IntN(12))
			w.inherited = rng.IntN(2) == 0
			for range 6 {
				w.changeMembers(rng)
				w.pace = SplitPace{None: true}
				w.settle()
				w.requireSpread()
			}
			w.pace = SplitPace{}
			if w.settle(); SplitsDue(w.Layout) {
				t.Errorf("the splits end at %v", w.Ranges)
			}
		})
	}
}
