package plan

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func TestSplitsKeepToThePace(t *testing.T) {
	w := newWorld(t, 12, 3, 3, 16)
	w.amend(func(l *cluster.Layout) error { l.LeastGroups = 32; return nil })
	facts := Facts{Sound: map[cluster.GroupID]bool{}, Prepared: map[cluster.GroupID][]cluster.NodeID{}}
	for range w.Nodes {
		facts.Nodes = append(facts.Nodes, NodeFacts{Up: true, Format: w.ActiveFormat()})
	}
	for _, g := range w.AllGroups() {
		facts.Sound[g], facts.Prepared[g] = true, w.Wanted(g)
	}
	facts.Divided = facts.Prepared
	for i, step := range []struct {
		pace            SplitPace
		planned, groups int
	}{
		{SplitPace{NoRound: true}, 0, 16},
		{SplitPace{Few: true}, 2, 16},
		{SplitPace{Few: true}, 0, 18},
		{SplitPace{None: true}, 0, 18},
		{SplitPace{Few: true, NoRound: true}, 2, 18},
		{SplitPace{None: true}, 0, 20},
	} {
		facts.SplitPace = step.pace
		if w.Layout = Next(w.Layout, facts); len(w.Planned) != 2*step.planned || len(w.Ranges) != step.groups {
			t.Fatalf("step %d, %+v, leaves %d groups and %d planned heirs", i, step, len(w.Ranges), len(w.Planned))
		}
	}
}
