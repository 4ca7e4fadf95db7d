package plan

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// race plays jobs that keep the busiest node full. Its costs and its curve of waits are on purpose not those that the gauge assumes.
type race struct {
	*outage
	gauge  Gauge
	chance *rand.Rand
	// cores has the nodes that have more or less than one, and hot the groups that have more than one share of the work.
	cores map[cluster.NodeID]float64
	hot   map[cluster.GroupID]float64
	// offered is the part of what the busiest node can take.
	offered float64
	// bursts has one node after another full for two spans.
	bursts bool
	spans  int
}

func newRace(t *testing.T, nodes, groups int, seed uint64) *race {
	return &race{outage: newOutage(t, nodes, 3, groups), chance: rand.New(rand.NewPCG(seed, 0)), cores: map[cluster.NodeID]float64{}, offered: 1}
}

func (r *race) coresOf(id cluster.NodeID) float64 {
	if cores, odd := r.cores[id]; odd {
		return cores
	}
	return 1
}

// demands returns the work that each node leads, and the time that all its work takes.
func (r *race) demands() (work, busy map[cluster.NodeID]float64) {
	work, busy = map[cluster.NodeID]float64{}, map[cluster.NodeID]float64{}
	for _, g := range r.AllGroups() {
		share := max(r.hot[g], 1)
		for _, id := range slices.DeleteFunc(slices.Clone(r.Wanted(g)), r.down) {
			if busy[id] += 0.25 * share / r.coresOf(id); r.facts.Leaders[g] == id {
				work[id], busy[id] = work[id]+share, busy[id]+0.75*share/r.coresOf(id)
			}
		}
	}
	return work, busy
}

// pace is what the cluster carries, against what it would if all its nodes were full.
func (r *race) pace() float64 {
	_, busy := r.demands()
	cores, needed := 0.0, 0.0
	for id := range busy {
		cores, needed = cores+r.coresOf(id), needed+busy[id]*r.coresOf(id)
	}
	return needed / cores / slices.Max(slices.Collect(maps.Values(busy)))
}

func (r *race) run(length time.Duration) (handovers int) {
	for range length / GaugeEvery {
		work, busy := r.demands()
		most, span := slices.Max(slices.Collect(maps.Values(busy))), Efforts{}
		for _, id := range slices.Sorted(maps.Keys(busy)) {
			span[id] = Effort{work[id], min(0.98*math.Pow(r.offered*busy[id]/most*(1+0.03*r.chance.NormFloat64()), 4), 1)}
		}
		if r.spans++; r.bursts {
			id := cluster.NodeID(r.spans/2%len(r.Nodes) + 1)
			span[id] = Effort{work[id], 1}
		}
		r.facts.Speeds = r.gauge.Next(r.Relief.Speeds, span)
		handovers += r.settle()
	}
	return handovers
}

func (r *race) require(what string, length time.Duration, mostHandovers int, leastPace float64) {
	r.t.Helper()
	before := r.pace()
	handovers := r.run(length)
	if r.t.Logf("%s: %d handovers, pace %.2f to %.2f", what, handovers, before, r.pace()); handovers > mostHandovers || r.pace() < leastPace {
		r.t.Errorf("%s: want at most %d handovers, and a pace of %.2f", what, mostHandovers, leastPace)
	}
}

func TestLeadersFollowTheNodesSpeeds(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRace(t, 9, 72, seed)
			r.require("like nodes", 5*time.Minute, 0, 0.99)
			r.cores[1] = 0.7
			r.require("a slow node", 12*time.Second, 12, 0.88)
			r.require("it stays slow", 5*time.Minute, 8, 0.88)
			r.lose(inOneZone, aZone...)
			r.require("a zone is lost", 8*time.Second, 24, 0.88)
			r.bringBack(aZone...)
			r.require("it is back", 8*time.Second, 40, 0.88)
			for _, id := range []cluster.NodeID{3, 7, 5} {
				r.cores = map[cluster.NodeID]float64{id: 0.7}
				r.require("another is slow instead", time.Minute, 20, 0.84)
			}
			clear(r.cores)
			r.offered = 0.5
			if r.require("the load has fallen", 4*time.Minute, 36, 0.99); len(r.Relief.Leaders)+len(r.Relief.Speeds) > 0 {
				t.Errorf("the layout still has %v", r.Relief)
			}
		})
	}
}

func TestAQuickNodeThatTurnsSlowIsRelievedAtOnce(t *testing.T) {
	r := newRace(t, 9, 72, 1)
	r.lose(inOrder, aZone...)
	r.cores[1] = 1.6
	r.require("a quick node", time.Minute, 20, 0.9)
	r.cores[1] = 0.6
	r.require("it turns slow", 12*time.Second, 24, 0.8)
}

func TestSpeedsMoveNoLeaderInVain(t *testing.T) {
	for name, prepare := range map[string]func(t *testing.T) *race{
		"a slow node that keeps up": func(t *testing.T) *race {
			r := newRace(t, 9, 72, 1)
			r.cores[1], r.offered = 0.7, 0.8
			return r
		},
		"checkpoints that fill each node in turn": func(t *testing.T) *race {
			r := newRace(t, 9, 72, 1)
			r.offered, r.bursts = 0.85, true
			return r
		},
		"a hot group": func(t *testing.T) *race {
			r := newRace(t, 9, 18, 1)
			r.hot = map[cluster.GroupID]float64{4: 2}
			return r
		},
		"groups that are too large to even it out": func(t *testing.T) *race {
			r := newRace(t, 9, 18, 1)
			r.cores[1] = 0.85
			return r
		},
	} {
		t.Run(name, func(t *testing.T) { prepare(t).require(name, 5*time.Minute, 0, 0) })
	}
}

func TestALargeClustersSlowestNodesLeadLess(t *testing.T) {
	r := newRace(t, 72, 144, 1)
	r.cores = map[cluster.NodeID]float64{7: 0.5, 30: 0.6, 51: 0.55}
	r.require("three slow nodes", 20*time.Second, 10, 0.8)
	r.require("they stay slow", time.Minute, 4, 0.8)
}

// While they catch up, the zone's nodes lead nothing and no batch waits there. That says nothing of anyone's speed.
func TestAZoneThatCatchesUpChangesNoSpeed(t *testing.T) {
	for seed := range uint64(5) {
		r := newRace(t, 9, 72, seed)
		r.lose(inOrder, aZone...)
		r.require("a zone is lost", time.Minute, 0, 0.99)
		r.bringBack(aZone...)
		for _, id := range aZone {
			r.unready[id] = true
		}
		r.require("it catches up", 8*time.Second, 0, 0)
		clear(r.unready)
		if r.require("it leads again", 8*time.Second, 24, 0.99); len(r.Relief.Speeds) > 0 {
			t.Errorf("like nodes have the speeds %v", r.Relief.Speeds)
		}
	}
}
