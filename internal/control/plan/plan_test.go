package plan

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// world plays the cluster's part: nodes are up unless they are down, and moves arrive a step after they start.
type world struct {
	t *testing.T
	*cluster.Layout
	down, overdue map[cluster.NodeID]bool
	weights       map[cluster.GroupID]int
	copies        int
	// upgraded nodes run a build with a newer format.
	upgraded map[cluster.NodeID]bool
	// inherited says that the nodes measure their disks, and that nearly all history is from before any split.
	inherited bool
	pace      SplitPace
}

func node(i int, zone, machine any) cluster.Node {
	host := fmt.Sprint("n", i)
	return cluster.Node{Name: host, Zone: fmt.Sprint(zone), Machine: fmt.Sprint(machine), HTTP: host + ":1", GRPC: host + ":2", Peer: host + ":3"}
}

func layoutOf(t testing.TB, nodes, zones, replicas, groups int) *cluster.Layout {
	var members []cluster.Node
	for i := range nodes {
		members = append(members, node(i+1, i%zones, i))
	}
	l, err := cluster.NewLayout(members, cluster.MaxShards, replicas, groups)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func newWorld(t *testing.T, nodes, zones, replicas, groups int) *world {
	return &world{t: t, Layout: layoutOf(t, nodes, zones, replicas, groups), down: map[cluster.NodeID]bool{}, overdue: map[cluster.NodeID]bool{}}
}

func (w *world) amend(edit func(*cluster.Layout) error) {
	next, err := w.Amend(edit)
	if err != nil {
		w.t.Fatal(err)
	}
	w.Layout = next
}

func (w *world) add(zone, machine any) {
	w.amend(func(l *cluster.Layout) error { _, err := l.Add(node(len(l.Nodes)+1, zone, machine)); return err })
}

func (w *world) set(id cluster.NodeID, state cluster.State) {
	w.amend(func(l *cluster.Layout) error { l.Nodes[id-1].State = state; return nil })
}

func (w *world) kill(id cluster.NodeID) { w.down[id], w.overdue[id] = true, true }

// step plans once, checks what must always hold, and reports whether anything changed.
func (w *world) step(arrives func() bool) bool {
	w.t.Helper()
	facts := Facts{Arrived: map[cluster.GroupID]bool{}, Weights: w.weights, Sound: map[cluster.GroupID]bool{}, Divided: map[cluster.GroupID][]cluster.NodeID{}}
	for _, n := range w.Nodes {
		facts.Nodes = append(facts.Nodes, NodeFacts{Up: !w.down[n.ID], Overdue: w.overdue[n.ID], Format: w.ActiveFormat()})
		if w.upgraded[n.ID] {
			facts.Nodes[n.ID-1].Format++
		}
		if w.inherited {
			facts.Nodes[n.ID-1].Disk = &Disk{Size: 1 << 40, LeastFree: 1 << 40, MostFree: 1 << 40, Inherited: w.GroupsOn(n.ID)}
		}
	}
	facts.Prepared, facts.SplitPace = map[cluster.GroupID][]cluster.NodeID{}, w.pace
	for _, g := range w.AllGroups() {
		facts.Sound[g] = true
		if len(w.PlannedFor(g)) > 0 && arrives() {
			facts.Prepared[g] = w.Wanted(g)
		}
	}
	for _, g := range w.Dividing {
		facts.Divided[g] = slices.DeleteFunc(slices.Clone(w.Wanted(g)), func(id cluster.NodeID) bool { return w.down[id] || !arrives() })
	}
	for _, g := range slices.Sorted(maps.Keys(w.Moves)) {
		if !slices.ContainsFunc(w.Moves[g].Joining, func(id cluster.NodeID) bool { return w.down[id] }) && arrives() {
			facts.Arrived[g] = true
		}
	}
	before, text := w.Layout, asJSON(w.Layout)
	if w.Layout = Next(before, facts); asJSON(before) != text {
		w.t.Fatal("planning changed the layout that it was given")
	}
	if patched, err := before.With(w.Since(before.Version)); err != nil || !gocmp.Equal(patched, w.Layout, cmpopts.EquateEmpty()) {
		w.t.Fatalf("the changes do not lead to the new layout: %v", err)
	}
	incoming := map[cluster.NodeID]int{}
	for _, g := range w.WithControl() {
		w.checkGroup(g, before, facts.Arrived[g])
		for _, id := range w.Moves[g].Joining {
			if incoming[id]++; incoming[id] > repairCopies {
				w.t.Fatalf("node %d receives %d copies at once", id, incoming[id])
			}
		}
	}
	return w.Layout != before
}

func (w *world) checkGroup(g cluster.GroupID, before *cluster.Layout, arrived bool) {
	if !before.HasGroup(g) {
		w.checkHeir(g, before)
		return
	}
	holders, kept := w.Holders(g), before.Holders(g)
	if arrived {
		kept = before.Wanted(g)
	}
	joined := cluster.Without(w.Wanted(g), before.Wanted(g)...)
	w.copies += len(joined)
	switch {
	case g != cluster.ControlGroup && len(w.Wanted(g)) != before.Replicas(), len(slices.Compact(slices.Sorted(slices.Values(holders)))) != len(holders):
		w.t.Fatalf("group %d is on %v", g, holders)
	case len(cluster.Without(kept, holders...)) > 0:
		w.t.Fatalf("group %d went from %v to %v before its move had arrived", g, kept, holders)
	case len(w.Wanted(g))%2 == 0:
		w.t.Fatalf("group %d has an even number of seats: %v", g, w.Wanted(g))
	case len(joined) > max(1, len(w.Wanted(g))-len(before.Wanted(g))),
		slices.ContainsFunc(joined, func(id cluster.NodeID) bool { return w.down[id] || !w.Node(id).Usable() }):
		w.t.Fatalf("group %d is sent to %v", g, joined)
	case slices.ContainsFunc(holders, func(id cluster.NodeID) bool { return w.Node(id).State == cluster.Removed }):
		w.t.Fatalf("group %d is on a removed node: %v", g, holders)
	}
}

func asJSON(l *cluster.Layout) string {
	text, _ := json.Marshal(l)
	return string(text)
}

// settle plans until nothing changes, and returns how many copies that took.
func (w *world) settle() int {
	w.t.Helper()
	w.copies = 0
	for steps := 0; w.step(func() bool { return true }); steps++ {
		if steps > 500 {
			w.t.Fatal("the plans do not come to an end")
		}
	}
	return w.copies
}

// counts returns, for the usable nodes, how many groups each holds and leads.
func (w *world) counts() (held, led []int) {
	for _, n := range w.Nodes {
		if n.Usable() {
			groups := slices.DeleteFunc(w.GroupsOn(n.ID), func(g cluster.GroupID) bool { return g == cluster.ControlGroup })
			held = append(held, len(groups))
			led = append(led, len(slices.DeleteFunc(groups, func(g cluster.GroupID) bool { return w.Groups[g][0] != n.ID })))
		}
	}
	return held, led
}

func (w *world) requireEven(crowding cluster.Crowding) {
	w.t.Helper()
	if held, led := w.counts(); slices.Max(held)-slices.Min(held) > 1 || slices.Max(led)-slices.Min(led) > 2 {
		w.t.Errorf("the nodes hold %v and lead %v", held, led)
	}
	for g, wanted := range w.Groups {
		if w.Crowding(wanted) != crowding {
			w.t.Fatalf("group %d is on %v", g, wanted)
		}
	}
}

// inWorlds runs a test with the default number of groups, and with four for each node.
func inWorlds(t *testing.T, nodes, zones, replicas int, test func(t *testing.T, w *world)) {
	for _, groups := range []int{0, 4 * nodes} {
		w := newWorld(t, nodes, zones, replicas, groups)
		t.Run(fmt.Sprintf("%d nodes and %d groups", nodes, len(w.Groups)), func(t *testing.T) { w.t = t; test(t, w) })
	}
}

func TestANewClusterStaysAsItIs(t *testing.T) {
	for _, c := range [][3]int{{1, 1, 1}, {3, 3, 3}, {4, 4, 3}, {5, 5, 5}, {6, 3, 3}, {48, 3, 3}, {100, 5, 5}, {999, 3, 3}} {
		inWorlds(t, c[0], c[1], c[2], func(t *testing.T, w *world) {
			if w.step(nil) {
				t.Errorf("%v: %+v", c, w.Since(1))
			}
		})
	}
}

func TestDoublingMovesHalfTheReplicasAndKeepsPeersFew(t *testing.T) {
	for _, nodes := range []int{3, 6, 48} {
		inWorlds(t, nodes, 3, 3, func(t *testing.T, w *world) {
			for i := range nodes {
				w.add(i%3, nodes+i)
			}
			if copies, half := w.settle(), 3*len(w.Groups)/2; copies > half+2 {
				t.Errorf("%d copies were made, and %d would do", copies, half)
			}
			w.requireEven(0)
			for _, n := range w.Nodes {
				if peers := len(w.PeersOf(n.ID)); peers > 16 {
					t.Errorf("node %d has %d peers", n.ID, peers)
				}
			}
		})
	}
}

func TestANodeThatIsBrieflyDownKeepsItsReplicas(t *testing.T) {
	inWorlds(t, 9, 3, 3, func(t *testing.T, w *world) {
		if w.down[2] = true; w.step(nil) {
			t.Errorf("%+v", w.Since(1))
		}
		w.kill(2)
		if w.settle(); len(w.GroupsOn(2)) > 0 || !w.Node(2).Dead {
			t.Errorf("the dead node holds %v", w.GroupsOn(2))
		}
	})
}

func TestALostZoneIsMadeUpForAndTakenBack(t *testing.T) {
	inWorlds(t, 12, 3, 3, func(_ *testing.T, w *world) {
		for id := cluster.NodeID(1); id <= 12; id += 3 {
			w.kill(id)
		}
		w.settle()
		w.requireEven(1)
		clear(w.down)
		clear(w.overdue)
		w.settle()
		w.requireEven(0)
	})
}

func TestReplicasShareAMachineOnlyIfTheyMust(t *testing.T) {
	l, err := cluster.NewLayout([]cluster.Node{node(1, "", "a"), node(2, "", "a"), node(3, "", "b"), node(4, "", "b")}, 0, 3, 0)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{t: t, Layout: l}
	if w.settle(); !w.Crowding(w.Groups[0]).SharesMachine() {
		t.Error("three replicas on two machines are said to share none")
	}
	w.add("", "c")
	w.add("", "c")
	w.settle()
	w.requireEven(0)
}

func TestTheControlGroupGrowsAndShrinksWithTheCluster(t *testing.T) {
	w := newWorld(t, 1, 1, 1, 8)
	for _, want := range []int{1, 3, 3, 3, 3, 5} {
		w.add("", len(w.Nodes))
		if w.settle(); len(w.Control) != want {
			t.Fatalf("with %d nodes it is on %v", len(w.Nodes), w.Control)
		}
	}
	for id := cluster.NodeID(1); id <= 6; id++ {
		w.set(id, cluster.Removing)
	}
	if w.settle(); !slices.Equal(w.Control, []cluster.NodeID{7}) || len(w.Members()) != 1 {
		t.Errorf("it is on %v, and the members are %v", w.Control, w.Members())
	}
}

func TestTheControlGroupNeverHangsOnOneOfThreeZones(t *testing.T) {
	w := newWorld(t, 3, 3, 3, 6)
	settle := func(seats int) {
		t.Helper()
		for changed := true; changed; {
			changed = w.step(func() bool { return true })
			held := map[string]int{}
			for _, id := range w.Control {
				if held[w.Node(id).Zone]++; 2*held[w.Node(id).Zone] >= len(w.Control) {
					t.Fatalf("with %d nodes it is on %v, and hangs on zone %s", len(w.Nodes), w.Control, w.Node(id).Zone)
				}
			}
		}
		if len(w.Control) != seats {
			t.Fatalf("with %d nodes it is on %v", len(w.Nodes), w.Control)
		}
	}
	for range 4 {
		w.add(0, len(w.Nodes))
		settle(3)
	}
	w.add(1, len(w.Nodes))
	settle(5)
	w.kill(8)
	settle(3)
	w.add(2, len(w.Nodes))
	settle(5)
	for _, id := range []cluster.NodeID{4, 5, 3} {
		w.set(id, cluster.Draining)
	}
	settle(3)
}

func TestTheControlGroupIsNeverSmallerThanAShard(t *testing.T) {
	w := newWorld(t, 4, 4, 3, 1)
	w.set(3, cluster.Draining)
	w.set(4, cluster.Draining)
	if w.settle(); len(w.Control) != 3 {
		t.Errorf("with two active nodes, it is on %v", w.Control)
	}
}

// The other dead nodes keep the cluster large, but cannot take the seat.
func TestADeadControlMemberIsRemovedWhenFewerThanFiveNodesLive(t *testing.T) {
	w := newWorld(t, 8, 3, 3, 8)
	var last cluster.NodeID
	for range 4 {
		last = w.Control[0]
		w.kill(last)
		w.settle()
	}
	w.set(last, cluster.Removing)
	if w.settle(); w.Node(last).State != cluster.Removed || len(w.Control) != 3 {
		t.Errorf("node %d is %s, and the control group is on %v", last, w.Node(last).State, w.Control)
	}
}

func TestHotGroupsArePulledApart(t *testing.T) {
	w := newWorld(t, 6, 6, 3, 24)
	w.weights = map[cluster.GroupID]int{0: 4, 6: 4, 12: 4} // all led by one node
	w.settle()
	if a, b, c := w.Groups[0][0], w.Groups[6][0], w.Groups[12][0]; a == b || b == c || a == c {
		t.Errorf("the hot groups are led by %d, %d and %d", a, b, c)
	}
}

func TestWeightsIgnoreNoiseAndQuietClusters(t *testing.T) {
	weights := Reweigh(nil, []float64{1000, 0, 0, 0})
	if len(weights) > 0 {
		t.Errorf("a quiet cluster has the weights %v", weights)
	}
	for _, c := range []struct {
		ratio float64
		want  int
	}{{1.6, 0}, {1.9, 2}, {1.4, 2}, {2.6, 2}, {9, 4}, {1.1, 0}} {
		loads := slices.Repeat([]float64{1e7}, 1000)
		loads[0] *= c.ratio
		if weights = Reweigh(weights, loads); weights[0] != c.want || len(weights) > 1 {
			t.Errorf("at %v times the mean, the weights are %v", c.ratio, weights)
		}
	}
}

func TestAnyHistoryEndsWithEveryGroupOnUsableNodes(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		replicas, zones := []int{1, 3, 3, 5}[rng.IntN(4)], 1+rng.IntN(5)
		w := newWorld(t, replicas+rng.IntN(6), zones, replicas, 1+rng.IntN(20))
		for range 60 {
			id := cluster.NodeID(1 + rng.IntN(len(w.Nodes)))
			switch choice := rng.IntN(10); {
			case choice == 0:
				w.add(rng.IntN(zones), rng.IntN(len(w.Nodes)))
			case choice == 1:
				w.down[id], w.overdue[id] = true, rng.IntN(2) == 0
			case choice < 5:
				w.down[id], w.overdue[id] = false, false
			case choice == 6:
				w.weights = map[cluster.GroupID]int{0: 2 + rng.IntN(3), cluster.GroupID(rng.IntN(len(w.Groups))): 2 + rng.IntN(3)}
			case choice == 5 && w.Node(id).State != cluster.Removed:
				w.set(id, []cluster.State{cluster.Active, cluster.Draining, cluster.Removing}[rng.IntN(3)])
			}
			w.step(func() bool { return rng.IntN(3) == 0 })
		}
		clear(w.down)
		clear(w.overdue)
		for i := range 5 {
			w.add(fmt.Sprint("new", i), fmt.Sprint("new", i))
		}
		w.settle()
		for _, g := range w.WithControl() {
			if holders := w.Holders(g); w.Crowding(holders) > 0 || slices.ContainsFunc(holders, func(id cluster.NodeID) bool { return !w.Node(id).Usable() }) {
				t.Fatalf("seed %d: group %d ends on %v of %+v", seed, g, holders, w.Nodes)
			}
		}
	}
}

func BenchmarkThousandNodes(b *testing.B) {
	for _, lost := range []int{0, 1, 333} {
		b.Run(fmt.Sprint("lost=", lost), func(b *testing.B) {
			l := layoutOf(b, 999, 3, 3, 0)
			facts := Facts{Nodes: slices.Repeat([]NodeFacts{{Up: true}}, 999)}
			for i := range lost {
				facts.Nodes[3*i] = NodeFacts{Overdue: true}
			}
			for b.Loop() {
				Next(l, facts)
			}
		})
	}
}

func TestAMoveToADiskThatFillsGoesElsewhereAndIsNotRepeated(t *testing.T) {
	w := newWorld(t, 3, 3, 3, 6)
	w.add(1, 3)
	plan := func(newcomer NodeFacts) {
		facts := Facts{Nodes: []NodeFacts{{Up: true}, {Up: true}, {Up: true}, newcomer}, Arrived: map[cluster.GroupID]bool{}}
		for g, move := range w.Moves {
			facts.Arrived[g] = true
			if slices.Contains(move.Joining, 4) {
				delete(facts.Arrived, g)
			}
		}
		w.Layout = Next(w.Layout, facts)
	}
	if plan(NodeFacts{Up: true}); !w.IsJoining(4) {
		t.Fatalf("nothing moves to the new node: %v", w.Moves)
	}
	plan(NodeFacts{Up: true, DiskFull: true, Cramped: true})
	for range 3 {
		if plan(NodeFacts{Up: true, Cramped: true}); len(w.Moves) > 0 {
			t.Fatalf("the moves are %v", w.Moves)
		}
	}
}

func TestMovesOfGroupsWithNoLeaderHoldUpNoRepair(t *testing.T) {
	l := layoutOf(t, 4, 4, 3, 12)
	facts := Facts{Nodes: []NodeFacts{{Up: true}, {Up: true}, {Up: true}, {Overdue: true}}, Leaderless: map[cluster.GroupID]bool{}}
	for range len(l.Groups) {
		l = Next(l, facts)
		for g := range l.Moves {
			facts.Leaderless[g] = true
		}
	}
	for _, g := range l.AllGroups() {
		if slices.Contains(l.Wanted(g), 4) {
			t.Errorf("group %d is left on the dead node", g)
		}
	}
}

// With one seat, the loss of its node would be final, even if the dead one came back.
func TestADeathDoesNotShrinkTheControlGroupToOneSeat(t *testing.T) {
	w := newWorld(t, 3, 3, 1, 1)
	dead := cluster.Without(w.Control, w.Wanted(0)...)[0]
	w.kill(dead)
	if w.settle(); !w.Node(dead).Dead || len(w.Control) != 3 {
		t.Fatalf("with node %d dead, it is on %v", dead, w.Control)
	}
	w.set(dead, cluster.Removing)
	if w.settle(); w.Node(dead).State != cluster.Removed || len(w.Control) != 1 {
		t.Errorf("node %d is %s, and the control group is on %v", dead, w.Node(dead).State, w.Control)
	}
}

func TestTheDeathOfASuccessorDoesNotShrinkTheControlGroupEither(t *testing.T) {
	revive := func(w *world, id cluster.NodeID) { w.down[id], w.overdue[id] = false, false }
	for name, c := range map[string]struct {
		then  func(w *world, holder, successor cluster.NodeID)
		seats int
	}{
		"the holder returns":       {func(w *world, holder, _ cluster.NodeID) { revive(w, holder) }, 3},
		"the successor returns":    {func(w *world, _, successor cluster.NodeID) { revive(w, successor) }, 3},
		"a node is added":          {func(w *world, _, _ cluster.NodeID) { w.add("new", "new") }, 3},
		"the holder is removed":    {func(w *world, holder, _ cluster.NodeID) { w.set(holder, cluster.Removing) }, 1},
		"the successor is removed": {func(w *world, _, successor cluster.NodeID) { w.set(successor, cluster.Removing) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 4, 1, 1)
			holder := cluster.Without(w.Control, w.Wanted(0)...)[0]
			w.kill(holder)
			w.step(func() bool { return false })
			successor := w.Moves[cluster.ControlGroup].Joining[0]
			w.kill(successor)
			if w.settle(); len(w.Control) != 3 {
				t.Fatalf("with nodes %d and %d dead, it is on %v", holder, successor, w.Control)
			}
			c.then(w, holder, successor)
			w.settle()
			unusable := func(id cluster.NodeID) bool { return !w.Node(id).Usable() }
			if len(w.Control) != c.seats || len(w.Moves) > 0 || slices.ContainsFunc(w.Control, unusable) ||
				slices.ContainsFunc(w.Nodes, func(n cluster.Node) bool { return n.State == cluster.Removing }) {
				t.Errorf("it is on %v, with the moves %v and the nodes %v", w.Control, w.Moves, w.Nodes)
			}
		})
	}
}
