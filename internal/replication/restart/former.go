package restart

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A replica can learn of a newer membership only from a member whose disk is sound. So voters that are all doubtful
// may be the former members of a group that has moved. They wait for the cluster to bring them a newer layout.
//
// No group moves without the control group. So voters that are all doubtful also wait until most of that group's nodes
// have said that they know of no newer layout. Only if those are old copies too is it the same as after a power cut.
//
// If the disks that are known to have lost something are a majority, the rest may lack acknowledged writes, and only an
// operator may give those up. A node that is away is known to lack writes too. So beside it, one lost disk
// may go on only from the other's if that is not in doubt. An empty one must also hear from the node that is away, as
// it would if that had its vote. Otherwise two voters that are cut apart could each go on with a stand-in for the other.
// While its vote is being taken or given back, the node that is away is polled, and suspected, as any voter is.

// mayBeFormer reports whether enough answers still leave it open that the group has gone on without them.
func (m *Machine) mayBeFormer() bool {
	p, placed := m.poll, m.config.Cluster.Placement()
	if m.isUnlistedSoleVoter(placed) || p.mostlyLost() || m.Known.GetAway() != 0 && slices.ContainsFunc(m.Known.Staying(), p.lost) && !p.tally.anySound() {
		return true
	}
	return !p.tally.anySound() && !p.justMade && (!m.config.Cluster.LayoutConfirmed() || m.patient())
}

func (m *Machine) isUnlistedSoleVoter(placed Placement) bool {
	return len(m.Known.AllVoters()) == 1 && placed.Version >= m.Known.Plan && !slices.Contains(placed.Holders, m.config.Self)
}

func (m *Machine) patient() bool { return m.ticks < m.poll.patientUntil }

// lost reports whether a node has said that it has no log and no floor, or is known to have lost some.
func (p *poll) lost(id cluster.NodeID) bool {
	a := p.said[id]
	return a != nil && (a.EndIndex == 0 || a.Lost)
}

func (p *poll) mostlyLost() bool { return p.tally.mostly(p.lost) }

// AllEmpty reports whether every voter has said that it has no log, and none has said otherwise since.
func (m *Machine) AllEmpty() bool { return m.poll != nil && m.poll.allEmpty && m.poll.end.Index == 0 }

// Blocked reports whether the group has enough voters up to serve, and yet this one waits for a missing node or an operator.
func (m *Machine) Blocked() bool {
	if !m.awaitsAnswers() && !m.stranded() || m.poll != nil && len(m.WaitingFor()) == 0 && m.patient() {
		return false
	}
	return m.Known.HasQuorum(m.hears) && !slices.ContainsFunc(m.WaitingFor(), m.hears)
}
