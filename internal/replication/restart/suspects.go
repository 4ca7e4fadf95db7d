package restart

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A rebooted disk may be an older copy. So if the doubtful voters are a majority, and one of them is known to have lost
// something, a write may have been on those disks alone, and be on none now. They all wait for an operator then, unless:
//
//   - It was a power cut. Most voters have only rebooted, and none of those lacks an entry that is known to be committed.
//   - The group was waiting because most disks were lost, and an operator has put one back that lacks no such entry.
//
// Only a lost replica judges that, and the others wait for it. Were one of them to leave doubt first, it would look like a
// node that had been cut off, and not like one that had lost power with the rest.

// mayHideLoss reports whether the replica must wait by that rule.
func (m *Machine) mayHideLoss() bool {
	p, voters := m.poll, newTally(m.config.Self)
	voters.requireOf(m.Known)
	for _, a := range p.said {
		voters.requireOf(a.Pending...)
	}
	return slices.ContainsFunc(voters.memberships, func(set []cluster.NodeID) bool {
		suspect := slices.ContainsFunc(set, func(id cluster.NodeID) bool { return m.mayHaveLostWith(id, set) })
		explained := wire.IsMajority(set, p.onlyRebooted) || slices.ContainsFunc(set, p.putBack)
		return suspect && (!explained || !p.lost(m.config.Self))
	})
}

// mayHaveLostWith reports whether a node has lost its disk, and could have made a majority of some voters with doubtful ones alone.
// This replica is not among those if it has heard from that disk since its doubt began. Nor is a node that is away.
func (m *Machine) mayHaveLostWith(node cluster.NodeID, voters []cluster.NodeID) bool {
	p, away := m.poll, cluster.NodeID(m.Known.GetAway())
	return node != away && p.forgetful(node) && wire.IsMajority(voters, func(id cluster.NodeID) bool {
		return id != away && p.doubtful(id) && (id != m.config.Self || !p.heardWhole[node])
	})
}

func (p *poll) doubtful(id cluster.NodeID) bool { return p.said[id].GetDoubtful() }

// forgetful reports whether a node is lost, and has yet to take a floor that bounds what it has lost.
func (p *poll) forgetful(id cluster.NodeID) bool { return p.lost(id) && p.doubtful(id) }

func (p *poll) onlyRebooted(id cluster.NodeID) bool {
	return p.doubtful(id) && !p.lost(id) && !endIn(p.said[id]).Before(p.firm)
}

func (p *poll) putBack(id cluster.NodeID) bool { return p.awaited[id] && p.onlyRebooted(id) }

// noteDisk keeps what a node's answer shows of the disks, as a later answer may come from another disk.
func (p *poll) noteDisk(node cluster.NodeID) {
	p.heardWhole[node] = p.heardWhole[node] || !p.forgetful(node)
	if p.mostlyLost() {
		for id := range p.said {
			p.awaited[id] = p.awaited[id] || p.forgetful(id)
		}
	}
}
