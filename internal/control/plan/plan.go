// Package plan decides where replicas and leaders should be. It reads no clock and no network: the
// same layout and facts give the same next layout.
//
// In order, it replaces replicas on dead nodes, empties draining ones, relieves disks that are filling, separates replicas
// that share a machine or a zone, evens out replicas, gathers heirs that share history, and evens out leaders. Each step of the last five strictly
// improves a score, so under steady facts the plans come to an end. A cluster that has outgrown its groups then splits them.
// While nodes are away or slow, it also has others lead their groups (relief.go).
package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A node takes part in at most this many copies at once, in each direction.
const (
	repairCopies  = 2
	balanceCopies = 1
)

// Facts are what the control group's leader has heard.
type Facts struct {
	// Nodes[i] is about the node with the ID i+1.
	Nodes []NodeFacts
	// Arrived has the moving groups whose members are now the wanted ones, and whole.
	Arrived map[cluster.GroupID]bool
	// Healing has those whose newcomers vote, and still lack history. Their moves go on, so that the nodes that they
	// leave keep their files. They count as no copy, or other groups would stay short of a vote for as long.
	Healing map[cluster.GroupID]bool
	// Leaderless has the moving groups that have long had no leader. They count as no copy either, as they may wait for an operator.
	Leaderless map[cluster.GroupID]bool
	// Leaders has each group's, as far as the nodes that are up have said.
	Leaders map[cluster.GroupID]cluster.NodeID
	// Weights has the groups that count as more than one, for their load.
	Weights map[cluster.GroupID]int
	// Speeds, unless it is nil, replaces the layout's.
	Speeds cluster.Speeds
	// Sound has the groups whose leaders know of nothing against a split.
	Sound map[cluster.GroupID]bool
	// Mirrored has, for each group, the standby's nodes that have all its history and follow it closely.
	Mirrored map[cluster.GroupID][]cluster.NodeID
	// Prepared and Divided have, for each group that is being split, the nodes that have prepared and started its heirs.
	Prepared, Divided map[cluster.GroupID][]cluster.NodeID
	SplitPace         SplitPace
}

// NodeFacts is about one node. It may be neither up nor overdue.
type NodeFacts struct {
	Up, Overdue, DiskFull bool
	// Late says that it has missed a pulse, and Away that it has been listened for in vain for long enough to be down.
	Late, Away bool
	// Aside says that it has handed all its groups over for being slow, and asks for none.
	Aside bool
	// Cramped says that its disk has lately filled during a move to it. It has room again once that copy is deleted, but not enough.
	Cramped bool
	// NoRoomToSplit says that the heirs of its groups could take its disk into the reserve.
	NoRoomToSplit bool
	// NeededBytes is what another node must then have as SpareBytes, to hold those groups and split them.
	NeededBytes, SpareBytes uint64
	// Disk is nil until the node has measured it.
	Disk *Disk
	// Format is the newest that its build supports, or zero if it has not been heard.
	Format cluster.Format
}

// Next returns the layout that should follow l, which may be l.
func Next(l *cluster.Layout, facts Facts) *cluster.Layout {
	next, _ := l.Amend(func(draft *cluster.Layout) error {
		p := &planner{Layout: draft, facts: facts, healing: maps.Clone(facts.Healing)}
		p.takeStock()
		p.finishSplits()
		p.repair()
		p.relieveDisks()
		p.spread() // a round may take minutes, and a crowded group would not outlast its zone meanwhile
		if !p.continueRound() {
			p.balanceReplicas()
			p.makeRoomToSplit()
			p.gatherFamilies()
			p.beginRound()
		}
		p.balanceLeaders()
		p.relieveLeaders()
		p.placeMirrors()
		return nil
	})
	return next
}

type planner struct {
	*cluster.Layout
	facts Facts
	// healing follows the draft.
	healing map[cluster.GroupID]bool
	// tallies are by ID, and follow the draft.
	tallies []tally
	usable  []cluster.NodeID
	// sizes has the bytes of each group's largest replica.
	sizes map[cluster.GroupID]int64
	// families has each heir's, if that is worth keeping together.
	families map[cluster.GroupID]*family
}

type tally struct {
	groups []cluster.GroupID
	// held and led add up the weights of the groups that want the node, and that prefer it as leader.
	// hotLed counts only those that weigh more than one.
	held, led, hotLed  int
	incoming, outgoing int
	// volume is nil if the node's disk is not known.
	volume *volume
}

func (p *planner) takeStock() {
	for g := range p.facts.Arrived {
		delete(p.Moves, g)
	}
	p.tallies = make([]tally, len(p.Nodes)+1)
	p.measureDisks()
	p.findFamilies()
	needed := map[cluster.NodeID]bool{}
	for _, g := range p.WithControl() {
		p.count(g, +1)
		for _, id := range p.Holders(g) {
			needed[id] = true
		}
	}
	for i := range p.Nodes {
		n, heard := &p.Nodes[i], p.facts.Nodes[i]
		if n.State == cluster.Removing && !needed[n.ID] && !p.keepsMirrors(n.ID) {
			n.State, n.Dead = cluster.Removed, false
		}
		if n.State != cluster.Removed {
			n.Dead = heard.Overdue || n.Dead && !heard.Up
		}
		if n.Usable() {
			p.usable = append(p.usable, n.ID)
		}
	}
}

// count adds a group to the tallies, or takes it out.
func (p *planner) count(g cluster.GroupID, sign int) {
	wanted, joining := p.Wanted(g), p.Moves[g].Joining
	for _, id := range wanted {
		p.countBytes(g, id, int64(sign))
		p.families[g].count(id, sign)
		t := &p.tallies[id]
		if t.held += sign * p.weight(g); sign > 0 {
			t.groups = append(t.groups, g)
		} else {
			t.groups = slices.DeleteFunc(slices.Clone(t.groups), func(other cluster.GroupID) bool { return other == g })
		}
	}
	p.tallies[wanted[0]].led += sign * p.weight(g)
	if p.weight(g) > 1 {
		p.tallies[wanted[0]].hotLed += sign * p.weight(g)
	}
	if p.healing[g] || p.facts.Leaderless[g] {
		return
	}
	for _, id := range joining {
		p.tallies[id].incoming += sign
		p.tallies[p.source(g)].outgoing += sign
	}
}

func (p *planner) place(g cluster.GroupID, wanted []cluster.NodeID) {
	p.count(g, -1)
	p.Place(g, wanted)
	delete(p.healing, g)
	p.count(g, +1)
}

func (p *planner) weight(g cluster.GroupID) int {
	if g == cluster.ControlGroup {
		return 0
	}
	return cmp.Or(p.facts.Weights[g], 1)
}

func (p *planner) up(id cluster.NodeID) bool { return p.facts.Nodes[id-1].Up }

func (p *planner) ups(nodes []cluster.NodeID) (n int) {
	for _, id := range nodes {
		if p.up(id) {
			n++
		}
	}
	return n
}

// source guesses which node leads a group, and so sends its copies. Zero means that none is up.
func (p *planner) source(g cluster.GroupID) cluster.NodeID {
	for _, id := range p.Holders(g) {
		if p.up(id) && !slices.Contains(p.Moves[g].Joining, id) {
			return id
		}
	}
	return 0
}

// canRepair reports whether a group could start a move: it has a majority, and a leader with time to copy.
func (p *planner) canRepair(g cluster.GroupID) bool {
	return !p.Unsettled(g) && p.ups(p.Wanted(g)) > len(p.Wanted(g))/2 && p.tallies[p.source(g)].outgoing < repairCopies
}

// canImprove is canRepair for a move that can wait until the group is healthy.
func (p *planner) canImprove(g cluster.GroupID) bool {
	wanted := p.Wanted(g)
	return !p.Unsettled(g) && p.ups(wanted) == len(wanted) && p.tallies[p.source(g)].outgoing < balanceCopies &&
		!slices.ContainsFunc(wanted, func(id cluster.NodeID) bool { return !p.Node(id).Usable() })
}

func (p *planner) canReceive(id cluster.NodeID, copies int) bool {
	return p.up(id) && !p.unmeasured(id) && p.hasRoom(id, copies) && p.tallies[id].incoming < copies
}

// hasRoom lets only a repair try a cramped node again.
func (p *planner) hasRoom(id cluster.NodeID, copies int) bool {
	heard := p.facts.Nodes[id-1]
	return !heard.DiskFull && (!heard.Cramped || copies == repairCopies)
}

// target returns the best node to join some replicas of a group, and its crowding with them. It returns zero
// while all the least crowded nodes are busy or briefly down, as waiting beats a worse place.
func (p *planner) target(g cluster.GroupID, rest []cluster.NodeID, copies int) (best cluster.NodeID, least cluster.Crowding) {
	least = math.MaxInt
	for _, id := range p.usable {
		if slices.Contains(rest, id) || !p.hasRoom(id, copies) || !p.fits(g, id) {
			continue
		}
		crowding := p.CrowdingWith(rest, id)
		if crowding < least {
			best, least = 0, crowding
		}
		if crowding == least && p.canReceive(id, copies) && (best == 0 || p.suitsBetter(g, id, best, rest)) {
			best = id
		}
	}
	return best, least
}

func (p *planner) suitsBetter(g cluster.GroupID, a, b cluster.NodeID, rest []cluster.NodeID) bool {
	if cramped := p.facts.Nodes[b-1].Cramped; cramped != p.facts.Nodes[a-1].Cramped {
		return cramped
	}
	if tight := p.tight(b, g); tight != p.tight(a, g) && !p.shareDisk(a, b) {
		return tight
	}
	if held := p.tallies[a].held - p.tallies[b].held; held != 0 {
		return held < 0
	}
	return p.strangers(a, rest) < p.strangers(b, rest)
}

// strangers counts the nodes that share no group with one. Keeping it low keeps copysets few.
func (p *planner) strangers(id cluster.NodeID, nodes []cluster.NodeID) (n int) {
	for _, other := range nodes {
		if !slices.ContainsFunc(p.tallies[id].groups, func(g cluster.GroupID) bool { return slices.Contains(p.Wanted(g), other) }) {
			n++
		}
	}
	return n
}
