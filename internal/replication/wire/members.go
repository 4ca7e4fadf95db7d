package wire

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func nodeIDs(ids []uint32) []cluster.NodeID {
	nodes := make([]cluster.NodeID, len(ids))
	for i, id := range ids {
		nodes[i] = cluster.NodeID(id)
	}
	return nodes
}

// Joint reports whether the membership needs a majority of the old voters as well as of the new.
func (m *Membership) Joint() bool { return len(m.GetOutgoing()) > 0 }

// Staying returns the voters, less those that a joint membership is about to let go.
func (m *Membership) Staying() []cluster.NodeID { return nodeIDs(m.GetVoters()) }

// Seats returns those, and the node that is away.
func (m *Membership) Seats() []cluster.NodeID {
	return cluster.Without(append(m.Staying(), cluster.NodeID(m.GetAway())), 0)
}

// VoterSets returns each set of voters of which a majority is needed.
func (m *Membership) VoterSets() [][]cluster.NodeID {
	if m.Joint() {
		return [][]cluster.NodeID{m.Staying(), nodeIDs(m.Outgoing)}
	}
	return [][]cluster.NodeID{m.Staying()}
}

// AllVoters returns all who have a vote.
func (m *Membership) AllVoters() []cluster.NodeID {
	staying := m.Staying()
	return append(staying, cluster.Without(nodeIDs(m.GetOutgoing()), staying...)...)
}

// IsVoter reports whether a node has a vote.
func (m *Membership) IsVoter(id cluster.NodeID) bool {
	return slices.Contains(m.GetVoters(), uint32(id)) || slices.Contains(m.GetOutgoing(), uint32(id))
}

// HasQuorum reports whether the voters that count are enough to commit or to elect.
func (m *Membership) HasQuorum(counts func(cluster.NodeID) bool) bool {
	return IsMajority(m.GetVoters(), counts) && (!m.Joint() || IsMajority(m.Outgoing, counts))
}

// IsMajority reports whether more than half of some voters count.
func IsMajority[ID ~uint32](voters []ID, counts func(cluster.NodeID) bool) bool {
	n := 0
	for _, id := range voters {
		if counts(cluster.NodeID(id)) {
			n++
		}
	}
	return n > len(voters)/2
}

// TicketOf returns a learner's ticket, or zero.
func (m *Membership) TicketOf(id cluster.NodeID) uint64 {
	for _, l := range m.GetLearners() {
		if l.Node == uint32(id) {
			return l.Ticket
		}
	}
	return 0
}

// Has reports whether a node has a seat.
func (m *Membership) Has(id cluster.NodeID) bool {
	return m.IsVoter(id) || m.TicketOf(id) != 0 || m.GetAway() == uint32(id)
}
