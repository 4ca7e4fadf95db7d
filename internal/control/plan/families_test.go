package plan

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// inheritedCopies counts the copies of the first groups' histories. Six groups of three replicas begin with 18.
func (w *world) inheritedCopies() (n int) {
	for _, node := range w.Nodes {
		families := map[cluster.Span]bool{}
		for _, g := range w.GroupsOn(node.ID) {
			if g != cluster.ControlGroup {
				families[w.RangeOf(g).Stored()] = true
			}
		}
		n += len(families)
	}
	return n
}

func TestEachNodeOfAGrownClusterHoldsOneFamily(t *testing.T) {
	for _, nodes := range []int{18, 24, 30} {
		w := newWorld(t, 3, 3, 3, 0)
		w.inherited = true
		w.join(nodes)
		moves := w.settle()
		if held, led := w.counts(); w.inheritedCopies() != nodes || moves > 2*nodes || slices.Max(held)-slices.Min(held) > 1 || slices.Min(led) == 0 {
			t.Errorf("after %d moves, %d nodes have %d copies, hold %v and lead %v", moves, nodes, w.inheritedCopies(), held, led)
		}
	}
}

func TestScatteredFamiliesAreGatheredOnlyIfTheyShareMostOfTheirHistory(t *testing.T) {
	w := newWorld(t, 3, 3, 3, 0)
	for len(w.Nodes) < 24 {
		w.join(len(w.Nodes) + 3)
		w.settle()
	}
	scattered := w.inheritedCopies()
	w.inherited = true
	moves := w.settle()
	t.Logf("%d copies became %d in %d moves", scattered, w.inheritedCopies(), moves)
	if held, _ := w.counts(); w.inheritedCopies() != 24 || scattered < 48 || slices.Max(held) != slices.Min(held) {
		t.Errorf("that is too many, or the nodes hold %v", held)
	}
}
