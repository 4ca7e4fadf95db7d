package cluster

import "slices"

// Relief spreads the groups that lost nodes led over those that are left. It is replaced and never changed.
// It only says who should ask to lead, so a wrong or a stale one costs balance and nothing else.
type Relief struct {
	// For are the nodes that are away, or are back and have yet to lead again.
	For []NodeID `json:"for,omitempty"`
	// Leaders has the groups that meanwhile prefer another replica than their first.
	Leaders map[GroupID]NodeID `json:"leaders,omitempty"`
}

// Prefers reports whether a node is a group's preferred leader.
func (l *Layout) Prefers(g GroupID, id NodeID) bool {
	wanted := l.Wanted(g)
	if other := l.Relief.Leaders[g]; slices.Contains(wanted, other) {
		return id == other
	}
	return slices.Index(wanted, id) == 0
}
