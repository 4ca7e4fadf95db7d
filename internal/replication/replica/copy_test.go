package replica

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// Node 4 replaces node 3.
func TestOnlyACopyForAWholeGroupCanWait(t *testing.T) {
	for name, test := range map[string]struct {
		self, dead, silent cluster.NodeID
		want               bool
	}{
		"a move":                      {self: 4, want: true},
		"another group's node is out": {self: 4, dead: 5, silent: 5, want: true},
		"it replaces a dead node":     {self: 4, dead: 3},
		"a replica that stays is out": {self: 4, silent: 2},
		"an old replica needs one":    {self: 2},
	} {
		layout := &cluster.Layout{
			Nodes: make([]cluster.Node, 5), Groups: [][]cluster.NodeID{{1, 2, 4}},
			Moves: map[cluster.GroupID]cluster.Move{0: {Joining: []cluster.NodeID{4}, Leaving: []cluster.NodeID{3}}},
		}
		if test.dead != 0 {
			layout.Nodes[test.dead-1].Dead = true
		}
		if got := onlyMoving(layout, 0, test.self, func(id cluster.NodeID) bool { return id == test.silent }); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
