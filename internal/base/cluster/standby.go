package cluster

import (
	"slices"

	"github.com/harbor-mutual/recant/recantpb"
)

// A standby is some members in another region. They are in no group's membership, so no vote, commit or read knows of them.
// Each group has mirrors among them, which copy what it has committed. The two regions share no link and keep their own times.

// IsStandby reports whether a node belongs to the standby.
func (l *Layout) IsStandby(id NodeID) bool { return l.HasNode(id) && l.Nodes[id-1].Standby }

// Serving returns the members that are not the standby's.
func (l *Layout) Serving() []Node { return l.region(false) }

// Standby returns the standby's members.
func (l *Layout) Standby() []Node { return l.region(true) }

func (l *Layout) region(standby bool) []Node {
	return slices.DeleteFunc(l.Members(), func(n Node) bool { return n.Standby != standby })
}

// MirrorsOf returns the standby's nodes that copy a group. Those of one that has been split are its first heir's.
func (l *Layout) MirrorsOf(g GroupID) []NodeID {
	if len(l.Mirrors) > 0 && l.Ended(g) {
		g = l.HeirsOf(g)[0].Group
	}
	return l.Mirrors[g]
}

// MirroredOn returns the present groups that a node copies.
func (l *Layout) MirroredOn(id NodeID) []GroupID {
	return slices.DeleteFunc(l.AllGroups(), func(g GroupID) bool { return !slices.Contains(l.Mirrors[g], id) })
}

// Ancestors returns the groups whose splits have led to one, its parent first.
func (l *Layout) Ancestors(g GroupID) (ancestors []GroupID) {
	own := l.RangeOf(g).Span()
	for _, former := range slices.Backward(l.Former) {
		if former.Group != g && former.Span().Covers(own) {
			ancestors = append(ancestors, former.Group)
		}
	}
	return ancestors
}

// StandsBy is in the error of CheckServes.
const StandsBy = "is in the standby"

// CheckServes fails for a node of the standby, which answers no caller.
func (l *Layout) CheckServes(id NodeID) error {
	if !l.IsStandby(id) {
		return nil
	}
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "node %s %s; ask the other region, or if that is lost run: recant standby takeover", l.Node(id).Name, StandsBy)
}

// Reversed returns a draft of the next epoch's layout, in which the regions have changed places. Each group is wanted
// on the first of its mirrors, and mirrored where it was wanted. Every group must have enough mirrors.
func (l *Layout) Reversed(version uint64) *Layout {
	next := l.draft()
	next.Version, next.Mirrors, next.Dividing, next.Relief = version, map[GroupID][]NodeID{}, nil, Relief{}
	next.Moves, next.Placed = map[GroupID]Move{}, map[GroupID]uint64{ControlGroup: version}
	for i, n := range next.Nodes {
		if n.State != Removed {
			next.Nodes[i].Standby, next.Nodes[i].Changed = !n.Standby, version
		}
	}
	for _, g := range l.AllGroups() {
		next.Groups[g], next.Mirrors[g], next.Placed[g] = l.Mirrors[g][:l.Replicas()], l.Wanted(g), version
	}
	nodes := next.Serving()
	next.Control = next.copyset(nodes, 0, 1, min(next.ControlSeats(), len(nodes)))
	return next
}
