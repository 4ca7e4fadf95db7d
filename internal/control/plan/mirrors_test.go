package plan

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func memberAt(i int, standby bool) cluster.Node {
	at := func(port int) string { return fmt.Sprintf("10.0.0.%d:%d", i, port) }
	return cluster.Node{Name: fmt.Sprint("n", i+1), Zone: fmt.Sprint("z", i%3), HTTP: at(1), GRPC: at(2), Peer: at(3), Standby: standby}
}

// settleMirrors lets each new mirror catch up, unless it is dead. No step may leave a group with fewer that have.
func settleMirrors(t *testing.T, l *cluster.Layout, dead cluster.NodeID) *cluster.Layout {
	for range 100 {
		facts := Facts{Nodes: slices.Repeat([]NodeFacts{{Up: true}}, len(l.Nodes)), Mirrored: map[cluster.GroupID][]cluster.NodeID{}}
		for g, mirrors := range l.Mirrors {
			facts.Mirrored[g] = cluster.Without(mirrors, dead)
		}
		if dead != 0 {
			facts.Nodes[dead-1] = NodeFacts{Overdue: true}
		}
		next := Next(l, facts)
		if next == l {
			return l
		}
		for g, had := range facts.Mirrored {
			if kept := len(had) - len(cluster.Without(had, next.Mirrors[g]...)); kept < min(len(had), 3) {
				t.Fatalf("the mirrors %v become %v", had, next.Mirrors[g])
			}
		}
		l = next
	}
	t.Fatalf("the mirrors never rest: %v", l.Mirrors)
	return nil
}

func TestMirrorsSpreadAsNodesJoinOneByOneAndLeaveTheDead(t *testing.T) {
	l, err := cluster.NewLayout([]cluster.Node{memberAt(0, false), memberAt(1, false), memberAt(2, false)}, 64, 3, 12)
	groups := slices.Clone(l.Groups)
	for i := 3; i < 9 && err == nil; i++ {
		l, err = l.Amend(func(draft *cluster.Layout) error { _, err := draft.Add(memberAt(i, true)); return err })
		if l = settleMirrors(t, l, 0); (len(l.Mirrors) == 0) != (i < 5) {
			t.Fatalf("with %d nodes, the mirrors are %v", i-2, l.Mirrors)
		}
	}
	if err != nil || !slices.EqualFunc(l.Groups, groups, slices.Equal) || len(l.Moves) > 0 {
		t.Fatalf("%v, or the standby has been given replicas: %v", err, l.Groups)
	}
	held, first := map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	for _, mirrors := range l.Mirrors {
		if first[mirrors[0]]++; len(mirrors) != 3 || l.Crowding(mirrors) > 0 {
			t.Errorf("some mirrors are %v", mirrors)
		}
		for _, id := range mirrors {
			held[id]++
		}
	}
	if len(held) != 6 || slices.Max(slices.Collect(maps.Values(held))) > 6 || slices.Max(slices.Collect(maps.Values(first))) > 3 {
		t.Errorf("the nodes hold %v, and come first in %v", held, first)
	}
	if l = settleMirrors(t, l, 4); len(l.MirroredOn(4)) > 0 {
		t.Errorf("a dead node is in %v", l.Mirrors)
	}
}

func TestAStandbysNodeIsRemovedOnceOthersHaveItsMirrors(t *testing.T) {
	l, err := cluster.NewLayout([]cluster.Node{memberAt(0, false), memberAt(1, false), memberAt(2, false)}, 64, 3, 4)
	for i := 3; i < 7 && err == nil; i++ {
		l = settleMirrors(t, l, 0)
		l, err = l.Amend(func(draft *cluster.Layout) error { _, err := draft.Add(memberAt(i, true)); return err })
	}
	if err != nil {
		t.Fatal(err)
	}
	l, _ = l.Amend(func(draft *cluster.Layout) error { draft.Nodes[3].State = cluster.Removing; return nil })
	for range 10 { // the newcomer has nothing yet
		l = Next(l, Facts{Nodes: slices.Repeat([]NodeFacts{{Up: true}}, len(l.Nodes))})
	}
	if l.Node(4).State != cluster.Removing || len(l.MirroredOn(4)) != 4 {
		t.Fatalf("it is %s, and the mirrors are %v", l.Node(4).State, l.Mirrors)
	}
	if l = settleMirrors(t, l, 0); l.Node(4).State != cluster.Removed {
		t.Fatalf("it stays, and the mirrors are %v", l.Mirrors)
	}
}
