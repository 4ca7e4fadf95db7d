package plan

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// placeMirrors gives each group as many mirrors in the standby as it has replicas. A mirror moves by way of one more:
// the one that is too many goes only once all have caught up.
func (p *planner) placeMirrors() {
	m := mirrorPlanner{planner: p, fit: fitToMirror(p.Layout), held: map[cluster.NodeID]int{}, first: map[cluster.NodeID]int{}}
	if len(p.Mirrors) == 0 && len(m.fit) < p.Replicas() {
		return
	}
	placed := map[cluster.GroupID][]cluster.NodeID{}
	for _, g := range p.AllGroups() {
		mirrors := p.Mirrors[g]
		if ancestors := p.Ancestors(g); mirrors == nil && len(ancestors) > 0 {
			mirrors = p.Mirrors[ancestors[0]]
		}
		placed[g] = slices.DeleteFunc(slices.Clone(mirrors), func(id cluster.NodeID) bool { return p.Node(id).State == cluster.Removed })
		m.count(placed[g], +1)
	}
	for _, g := range p.AllGroups() {
		m.count(placed[g], -1)
		placed[g] = m.place(g, placed[g])
		if m.count(placed[g], +1); len(placed[g]) == 0 {
			delete(placed, g)
		}
	}
	p.Mirrors = placed
}

func fitToMirror(l *cluster.Layout) (fit []cluster.NodeID) {
	for _, n := range l.Standby() {
		if n.State == cluster.Active && !n.Dead {
			fit = append(fit, n.ID)
		}
	}
	return fit
}

// stands reports whether the standby has enough nodes up to take over. An operator who is giving it up stops them first.
func stands(l *cluster.Layout, down func(cluster.NodeID) bool) bool {
	return len(slices.DeleteFunc(l.Standby(), func(n cluster.Node) bool { return down(n.ID) })) > l.Replicas()/2
}

// CheckMirrorsCanLeave refuses to drain or remove a node that a standby needs: with too few, it could never take over.
func CheckMirrorsCanLeave(l *cluster.Layout, n cluster.Node, down func(cluster.NodeID) bool) error {
	fit := fitToMirror(l)
	others, needed := len(cluster.Without(fit, n.ID)), slices.Contains(fit, n.ID) || len(l.MirroredOn(n.ID)) > 0
	if len(l.Mirrors) == 0 || !needed || others >= l.Replicas() || !stands(l, down) {
		return nil
	}
	return recantpb.Invalidf("each shard has %d mirrors, and without %s only %d nodes of the standby could hold them; add one first. To give the standby up, stop all its nodes and then remove them",
		l.Replicas(), n.Name, others)
}

// keepsMirrors reports whether a node that is being removed must wait for others to take its mirrors.
func (p *planner) keepsMirrors(id cluster.NodeID) bool {
	return len(p.MirroredOn(id)) > 0 && (len(fitToMirror(p.Layout)) >= p.Replicas() || stands(p.Layout, func(id cluster.NodeID) bool { return p.facts.Nodes[id-1].Away }))
}

type mirrorPlanner struct {
	*planner
	fit []cluster.NodeID
	// held counts each node's mirrors, and first those that lead their lists. Such a one fetches from afar, and leads after a takeover.
	held, first map[cluster.NodeID]int
}

// count leaves out a mirror that is on its way out.
func (m mirrorPlanner) count(mirrors []cluster.NodeID, sign int) {
	for i, id := range mirrors {
		if len(mirrors) <= m.Replicas() || i != m.Replicas()-1 {
			m.held[id] += sign
		}
		if i == 0 {
			m.first[id] += sign
		}
	}
}

// place keeps the mirror that is to go at the end of the first Replicas, and its successor after it.
func (m mirrorPlanner) place(g cluster.GroupID, mirrors []cluster.NodeID) []cluster.NodeID {
	n, caughtUp := m.Replicas(), m.facts.Mirrored[g]
	if len(mirrors) > n {
		switch staying := cluster.Without(mirrors, mirrors[n-1]); {
		case !slices.Contains(m.fit, mirrors[n]):
			return mirrors[:n]
		case m.Node(mirrors[n-1]).Dead || len(cluster.Without(staying, caughtUp...)) == 0:
			return staying
		}
		return mirrors
	}
	for len(mirrors) < n && m.best(mirrors) != 0 {
		mirrors = append(mirrors, m.best(mirrors))
	}
	if len(mirrors) < n {
		return mirrors
	}
	worst := slices.MaxFunc(mirrors, func(a, b cluster.NodeID) int {
		return slices.Compare(m.cost(cluster.Without(mirrors, a), a), m.cost(cluster.Without(mirrors, b), b))
	})
	others := cluster.Without(mirrors, worst)
	if better := m.best(others); better != 0 && slices.Compare(m.cost(others, better), m.cost(others, worst)) < 0 {
		return append(others, worst, better)
	}
	if least := slices.MinFunc(mirrors, func(a, b cluster.NodeID) int { return cmp.Compare(m.first[a], m.first[b]) }); m.first[least] < m.first[mirrors[0]] {
		return append([]cluster.NodeID{least}, cluster.Without(mirrors, least)...)
	}
	return mirrors
}

// best returns the node to add to some mirrors, or zero.
func (m mirrorPlanner) best(beside []cluster.NodeID) cluster.NodeID {
	spare := cluster.Without(m.fit, beside...)
	if len(spare) == 0 {
		return 0
	}
	return slices.MinFunc(spare, func(a, b cluster.NodeID) int { return slices.Compare(m.cost(beside, a), m.cost(beside, b)) })
}

func (m mirrorPlanner) cost(beside []cluster.NodeID, id cluster.NodeID) []int {
	return []int{rank(!slices.Contains(m.fit, id)), int(m.CrowdingWith(beside, id)), m.held[id]}
}
