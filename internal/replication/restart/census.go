package restart

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A floor is an entry that some disk held when the replica was doubtful. If that disk is then lost, nobody can reach
// the floor, and the group has no leader. So a replica that waits also asks where the voters' logs really end.
//
// If a voter held that entry, only an operator can end the wait: this replica's disk may be an older copy, and the
// two may have committed the entry.
//
// A floor may also be in the log of a newcomer whose seat is not known to be committed. That one cannot lead, so once
// every voter has answered, the floor comes down to the best of their ends. What the newcomer holds was acknowledged only if
// a majority of the old voters hold it too, unless it holds the change after the one that seats it. But that shows its
// seat to be committed, and the census starts again with it as a voter.

// census is what the voters have said since the replica began to wait, and since it learned of the known membership.
type census struct {
	nonce uint64
	// voters is used only for its memberships, which are all that may be in force.
	voters  tally
	answers map[cluster.NodeID]*wire.LogEnd
}

// waits reports whether the replica is taking a census, as only that or an operator may be able to help it.
func (m *Machine) waits() bool {
	return m.Known.IsVoter(m.config.Self) && (m.poll != nil || m.leaderlessBelowFloor())
}

func (m *Machine) leaderlessBelowFloor() bool {
	return m.leaderless() && m.BelowFloor()
}

func (m *Machine) tickCensus() {
	if !m.waits() {
		m.census = nil
		return
	}
	if m.census == nil {
		m.census = &census{nonce: m.config.Random(), voters: newTally(m.config.Self), answers: map[cluster.NodeID]*wire.LogEnd{}}
		m.census.voters.requireOf(append(m.pending(), m.Known)...)
	}
	question := &wire.LogEnd{Group: uint32(m.config.Group), Nonce: m.census.nonce, Incarnations: []byte(m.Incarnations)}
	for _, id := range m.census.voters.voters() {
		m.send(Message{Peer: id, Census: question})
	}
}

func (m *Machine) answerCensus(from cluster.NodeID, q *wire.LogEnd) {
	end := m.config.Raft.End()
	m.send(Message{Peer: from, Answer: true, Census: &wire.LogEnd{
		Group: q.Group, Nonce: q.Nonce, Term: end.Term, Index: end.Index, Incarnations: []byte(m.Incarnations), Known: m.Known, Pending: m.pending(),
		Lost: m.Lost,
	}})
}

func (m *Machine) takeCensusAnswer(from cluster.NodeID, a *wire.LogEnd) {
	m.learn(a.Known)
	if n := len(a.Pending); n > 1 { // a change is proposed only once the last is committed
		m.learn(a.Pending[n-2])
	}
	if c := m.census; c != nil && a.Nonce == c.nonce {
		c.answers[from] = a
		c.voters.requireOf(a.Pending...)
		m.lowerFloorIfLost()
	}
}

// lowerFloorIfLost acts once every voter has answered, and knows the members. It gives up nothing that may have been
// committed, as is so if most disks have lost something, or none reaches the known membership and the least floor.
func (m *Machine) lowerFloorIfLost() {
	c, voters := m.census, m.census.voters.voters()
	missing := func(id cluster.NodeID) bool { return c.answers[id].GetKnown().GetVersion() != m.Known.GetVersion() }
	if !m.leaderlessBelowFloor() || slices.ContainsFunc(voters, missing) {
		return
	}
	lost := func(id cluster.NodeID) bool {
		return m.endOf(id).Index == 0 || c.answers[id].GetLost() || id == m.config.Self && m.Lost
	}
	if best := m.bestHeld(voters); best.Before(m.Floor) && !best.Before(LaterOf(EntryOf(m.Known), m.leastFloor())) && !c.voters.mostly(lost) {
		m.lowerFloor(best)
	}
}

func (m *Machine) lowerFloor(to EntryID) {
	m.out.GaveUp, m.out.Save = m.Floor, true
	m.Floor = to
	m.Lost = m.Lost && m.BelowFloor()
}

func (m *Machine) endOf(id cluster.NodeID) EntryID {
	if id == m.config.Self {
		return m.config.Raft.End()
	}
	return At(m.census.answers[id].GetTerm(), m.census.answers[id].GetIndex())
}

// bestHeld returns the best end of this replica's log and those of some nodes, as far as they are known to be voters.
func (m *Machine) bestHeld(voters []cluster.NodeID) EntryID {
	best := m.config.Raft.End()
	for _, id := range voters {
		if m.Known.IsVoter(id) {
			best = LaterOf(best, m.endOf(id))
		}
	}
	return best
}

func (m *Machine) runningVoters() []cluster.NodeID {
	return slices.DeleteFunc(m.census.voters.voters(), func(id cluster.NodeID) bool { return !m.config.Cluster.Running(id) })
}

// bestRunning returns the best log end of the voters that are running, and reports whether they have all answered.
func (m *Machine) bestRunning() (best EntryID, complete bool) {
	if m.census == nil {
		return EntryID{}, false
	}
	running := m.runningVoters()
	return m.bestHeld(running), !slices.ContainsFunc(running, func(id cluster.NodeID) bool { return m.census.answers[id] == nil })
}

// stranded reports whether the replica is below its floor, with no leader or other running voter to bring it there.
func (m *Machine) stranded() bool {
	best, complete := m.bestRunning()
	return complete && m.leaderlessBelowFloor() && best.Index > 0 && best.Before(m.Floor)
}
