package cluster

import (
	"cmp"
	"slices"
)

// Relief passes groups on from nodes that have inherited too many, or are slow. It is replaced and never changed.
// It only says who should ask to lead, so a wrong or a stale one costs balance and nothing else.
type Relief struct {
	// For are the nodes that are away, or are back and have yet to lead again.
	For []NodeID `json:"for,omitempty"`
	// Leaders has the groups that meanwhile prefer another replica than their first.
	Leaders map[GroupID]NodeID `json:"leaders,omitempty"`
	// Speeds has the nodes that were found to be slower or quicker than most.
	Speeds Speeds `json:"speeds,omitempty"`
}

// Speeds are in percent of the median node's.
type Speeds map[NodeID]int

// UsualSpeed is that of a node which Speeds leaves out.
const UsualSpeed = 100

// Of returns a node's speed.
func (s Speeds) Of(id NodeID) int { return cmp.Or(s[id], UsualSpeed) }

// Prefers reports whether a node is a group's preferred leader.
func (l *Layout) Prefers(g GroupID, id NodeID) bool {
	wanted := l.Wanted(g)
	if other := l.Relief.Leaders[g]; slices.Contains(wanted, other) {
		return id == other
	}
	return slices.Index(wanted, id) == 0
}

// Named is for the log.
func (s Speeds) Named(l *Layout) map[string]int {
	named := map[string]int{}
	for id, speed := range s {
		named[l.Node(id).Name] = speed
	}
	return named
}
