package restart

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A rebooted disk may be an older copy. So if the doubtful voters are a majority, and one of them is known to have lost
// something, a write may have been on those disks alone, and be on none now. They all wait for an operator then.
// Logs that are level show nothing: a copy is level with a laggard if the group was idle between the two.

// mayHideLoss reports whether the replica must wait by that rule.
func (m *Machine) mayHideLoss() bool {
	p, voters := m.poll, newTally(m.config.Self)
	voters.requireOf(m.Known)
	for _, a := range p.said {
		voters.requireOf(a.Pending...)
	}
	return slices.ContainsFunc(voters.memberships, func(set []cluster.NodeID) bool {
		return slices.ContainsFunc(set, func(id cluster.NodeID) bool { return m.mayHaveLostWith(id, set) })
	})
}

// mayHaveLostWith reports whether a node has lost its disk, and could have made a majority of some voters with doubtful ones alone.
// This replica is not among those if it has heard from that disk since its doubt began.
func (m *Machine) mayHaveLostWith(node cluster.NodeID, voters []cluster.NodeID) bool {
	p := m.poll
	return p.forgetful(node) && wire.IsMajority(voters, func(id cluster.NodeID) bool {
		return p.doubtful(id) && (id != m.config.Self || !p.heardWhole[node])
	})
}

func (p *poll) doubtful(id cluster.NodeID) bool { return p.said[id].GetDoubtful() }

// forgetful reports whether a node is lost, and has yet to take a floor that bounds what it has lost.
func (p *poll) forgetful(id cluster.NodeID) bool { return p.lost(id) && p.doubtful(id) }
