package plan

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// outage plays elections and handovers in a cluster whose replicas stay where they are.
type outage struct {
	t *testing.T
	*cluster.Layout
	facts Facts
	// unready nodes are up, and do not ask to lead.
	unready map[cluster.NodeID]bool
}

func newOutage(t *testing.T, nodes, replicas, groups int) *outage {
	o := &outage{t: t, Layout: layoutOf(t, nodes, 3, replicas, groups), unready: map[cluster.NodeID]bool{}}
	o.facts = Facts{Nodes: slices.Repeat([]NodeFacts{{Up: true}}, nodes), Leaders: map[cluster.GroupID]cluster.NodeID{}}
	for _, g := range o.AllGroups() {
		o.facts.Leaders[g] = o.Wanted(g)[0]
	}
	return o
}

// lose has each of the nodes' groups elect whichever of its other replicas pick chooses.
func (o *outage) lose(pick func([]cluster.NodeID) cluster.NodeID, lost ...cluster.NodeID) {
	for _, id := range lost {
		o.facts.Nodes[id-1] = NodeFacts{Late: true, Away: true}
	}
	for _, g := range o.AllGroups() {
		if left := slices.DeleteFunc(slices.Clone(o.Wanted(g)), o.down); o.down(o.facts.Leaders[g]) && len(left) > 0 {
			o.facts.Leaders[g] = pick(left)
		}
	}
}

func (o *outage) down(id cluster.NodeID) bool { return !o.facts.Nodes[id-1].Up }

func (o *outage) bringBack(nodes ...cluster.NodeID) {
	for _, id := range nodes {
		o.facts.Nodes[id-1] = NodeFacts{Up: true}
	}
}

func (o *outage) standAside(id cluster.NodeID) {
	o.lose(inOrder, id)
	o.facts.Nodes[id-1], o.unready[id] = NodeFacts{Up: true, Aside: true}, true
}

// settle returns the number of handovers. It plans twice before each round of them, as pulses lag.
func (o *outage) settle() (handovers int) {
	o.t.Helper()
	for range 10 {
		before, made := o.Layout, handovers
		o.Layout = Next(o.Layout, o.facts)
		if again := Next(o.Layout, o.facts); !maps.Equal(again.Relief.Leaders, o.Relief.Leaders) {
			o.t.Fatalf("the same facts gave %v and then %v", o.Relief, again.Relief)
		}
		for _, g := range o.AllGroups() {
			for _, id := range o.Wanted(g) {
				if o.Prefers(g, id) && !o.down(id) && !o.unready[id] && o.facts.Leaders[g] != id {
					o.facts.Leaders[g] = id
					handovers++
				}
			}
		}
		if o.Layout == before && handovers == made {
			return handovers
		}
	}
	o.t.Fatal("the handovers do not end")
	return 0
}

func (o *outage) busiest() int {
	load := map[cluster.NodeID]int{}
	for g, id := range o.facts.Leaders {
		load[id] += max(o.facts.Weights[g], 1)
	}
	return slices.Max(slices.Collect(maps.Values(load)))
}

func (o *outage) expect(what string, handovers, mostHandovers, busiest int) {
	o.t.Helper()
	if handovers > mostHandovers || o.busiest() != busiest {
		o.t.Errorf("%s: %d handovers left a node with %d groups; want at most %d, and %d", what, handovers, o.busiest(), mostHandovers, busiest)
	}
}

var (
	aZone = []cluster.NodeID{2, 5, 8}
	// Under inOneZone all elections go the same way, as when one zone's links are the quicker.
	inOneZone = func(left []cluster.NodeID) cluster.NodeID {
		return slices.MinFunc(left, func(a, b cluster.NodeID) int { return int(a%3) - int(b%3) })
	}
	inOrder = func(left []cluster.NodeID) cluster.NodeID { return left[0] }
)

func TestALostZonesLeadersAreEvenedOutAndGivenBack(t *testing.T) {
	o := newOutage(t, 9, 3, 72)
	o.lose(inOneZone, aZone...)
	o.expect("the elections", 0, 0, 16)
	o.expect("the loss", o.settle(), 12, 12)
	o.bringBack(aZone...)
	o.expect("the return", o.settle(), 24, 8)
	if len(o.Relief.For)+len(o.Relief.Leaders) > 0 {
		t.Errorf("the layout still has %v", o.Relief)
	}
}

func TestOneNodesLeadersSpreadPastItsNeighbours(t *testing.T) {
	o := newOutage(t, 9, 3, 72)
	o.lose(inOrder, 5)
	o.expect("the elections", 0, 0, 12)
	o.expect("the loss", o.settle(), 16, 9)

	passedOn := maps.Clone(o.facts.Leaders)
	o.bringBack(5)
	o.unready[5] = true
	if o.settle(); !maps.Equal(o.facts.Leaders, passedOn) {
		t.Error("the neighbours took their groups back before the node could lead its own")
	}
	clear(o.unready)
	o.expect("the return", o.settle(), 24, 8)
}

func TestNothingIsPassedOnWhereThatWouldNotHelp(t *testing.T) {
	for name, prepare := range map[string]func(o *outage){
		"the elections were even": func(o *outage) { o.lose(inOrder, aZone...) },
		"another node is going":   func(o *outage) { o.lose(inOneZone, 2, 5); o.facts.Nodes[7].Late = true },
		"the others' disks are full": func(o *outage) {
			o.lose(inOneZone, aZone...)
			o.facts.Nodes[0].DiskFull, o.facts.Nodes[3].DiskFull, o.facts.Nodes[6].DiskFull = true, true, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, 9, 3, 72)
			if prepare(o); len(Next(o.Layout, o.facts).Relief.Leaders) > 0 {
				t.Error(Next(o.Layout, o.facts).Relief)
			}
		})
	}
}

func TestAStandInThatIsLostIsNoLongerPreferred(t *testing.T) {
	o := newOutage(t, 9, 5, 72)
	o.lose(inOneZone, 5)
	o.settle()
	second := slices.Min(slices.Collect(maps.Values(o.Relief.Leaders)))
	o.lose(inOneZone, second)
	if o.settle(); slices.Contains(slices.Collect(maps.Values(o.Relief.Leaders)), second) || o.busiest() > 11 {
		t.Errorf("a node leads %d groups under %v", o.busiest(), o.Relief)
	}
}

func TestReliefEndsAndSpendsNoHandoverInVain(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			chance := rand.New(rand.NewPCG(seed, 0))
			nodes := 3 * (2 + chance.IntN(6))
			o := newOutage(t, nodes, 3+2*chance.IntN(2), nodes*(1+chance.IntN(8)))
			usual := o.busiest()
			var lost []cluster.NodeID
			for _, i := range chance.Perm(nodes / 3)[:1+chance.IntN(nodes/3)] {
				id := cluster.NodeID(3*i + 1)
				o.lose(func(left []cluster.NodeID) cluster.NodeID { return left[chance.IntN(len(left))] }, id)
				// What had been passed to the lost node goes back in any case.
				elected, stoodIn := o.busiest(), slices.Contains(slices.Collect(maps.Values(o.Relief.Leaders)), id)
				if handovers := o.settle(); handovers > 0 && o.busiest() >= elected && !stoodIn {
					t.Errorf("%d handovers took the busiest from %d groups to %d", handovers, elected, o.busiest())
				}
				lost = append(lost, id)
			}
			for _, id := range lost {
				o.bringBack(id)
				o.settle()
			}
			if o.busiest() != usual || len(o.Relief.For) > 0 {
				t.Errorf("at the end a node leads %d groups, not %d, under %v", o.busiest(), usual, o.Relief)
			}
		})
	}
}

func TestAHotGroupCountsForItsWeight(t *testing.T) {
	o := newOutage(t, 3, 3, 12)
	o.facts.Weights = map[cluster.GroupID]int{0: 4, 4: 4, 8: 4}
	o.lose(inOrder, 1)
	o.expect("the elections", 0, 0, 12)
	o.expect("the loss", o.settle(), 2, 11)
}

func TestTheGroupsOfANodeThatStandsAsideAreSpreadLikeALostOnes(t *testing.T) {
	o := newOutage(t, 9, 3, 72)
	o.lose(inOneZone, 5)
	o.facts.Nodes[4], o.unready[5] = NodeFacts{Up: true, Aside: true}, true
	o.expect("the handovers", 0, 0, 16)
	o.expect("the relief", o.settle(), 18, 9)
	o.bringBack(5)
	clear(o.unready)
	o.expect("the return", o.settle(), 26, 8)
}

// Every seventh node is slow, so some twenty groups all round the cluster have other leaders than their own.
func TestANodesReturnMovesOnlyTheLeadersAroundIt(t *testing.T) {
	const returning, other = 4, 39
	for name, meanwhile := range map[string]func(o *outage){
		"nothing else happens":         func(*outage) {},
		"another has missed a pulse":   func(o *outage) { o.facts.Nodes[other-1].Late = true },
		"another is yet to lead again": func(o *outage) { o.standAside(other); o.settle(); o.bringBack(other) },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, 72, 3, 144)
			o.facts.Speeds = cluster.Speeds{}
			for id := cluster.NodeID(7); id <= 72; id += 7 {
				o.facts.Speeds[id] = 40
			}
			if passed := o.settle(); passed < 20 {
				t.Fatalf("the slow nodes passed on only %d groups", passed)
			}
			o.standAside(returning)
			away := o.settle()
			meanwhile(o)
			o.bringBack(returning)
			delete(o.unready, returning)
			back := o.settle()
			o.bringBack(other)
			delete(o.unready, other)
			after := o.settle()
			if t.Logf("%d handovers as it stood aside, %d at its return, and %d later", away, back, after); max(away, back, after) > 4 {
				t.Error("want at most 4 each time")
			}
		})
	}
}

func TestANodesChainsAreUndoneWhileAnotherStaysAway(t *testing.T) {
	o, alone := newOutage(t, 24, 3, 192), newOutage(t, 24, 3, 192)
	for _, c := range []*outage{o, alone} {
		c.lose(inOrder, 17)
		c.settle()
	}
	o.lose(inOrder, 5)
	if o.settle() == 0 {
		t.Fatal("nothing was passed on")
	}
	o.bringBack(5)
	o.settle()
	for g, id := range o.facts.Leaders {
		if own := o.Wanted(g)[0]; own < 9 && id != own {
			t.Errorf("group %d is still led by %d, not %d", g, id, own)
		}
	}
	o.expect("the return", 0, 0, alone.busiest())
}

// A node asks for its groups as soon as it is ready, so the first pulse that shows it back may show it leading too.
func TestANodeThatLeadsAtOnceGetsAllItsGroupsBack(t *testing.T) {
	const returning, other = 5, 17
	for name, pick := range map[string]func([]cluster.NodeID) cluster.NodeID{"even elections": inOrder, "uneven elections": inOneZone} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, 24, 3, 192)
			o.lose(pick, returning, other)
			o.settle()
			o.bringBack(returning)
			for _, g := range o.AllGroups() {
				if o.Prefers(g, returning) {
					o.facts.Leaders[g] = returning
				}
			}
			o.settle()
			for g, id := range o.facts.Leaders {
				if o.Wanted(g)[0] == returning && id != returning {
					t.Errorf("group %d is still led by %d", g, id)
				}
			}
		})
	}
}
