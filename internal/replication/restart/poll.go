package restart

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// There are two ways out of doubt, and both rest on the newest membership that the replica has heard to be committed.
//
// If that has it as a voter, enough of the other voters, of that membership and of any newer one in their
// logs, must tell it their terms and the ends of their logs (tally.go). It then takes a term above them
// all, and the best log end as its floor, below which it helps nobody to lead. Former voters need not
// answer: the present ones do so only once they know that membership, and then refuse them votes.
//
// A term above them all deposes the leader, which is needed if the leader counts entries as held here that
// are not, since Raft cannot take that back. So a leader's answer names the last entry that it counts. If the
// log holds that, as it does after any mere reboot, and no answer has a later term, the replica takes the
// leader's term and votes for it there. The count cannot have risen since: the leader knew the new incarnation.
//
// If it is no voter, it waits for a membership that admits it as a learner under its poll's nonce. That seat
// is younger than the doubt, so nothing was promised from it. This is how every new replica starts.

const (
	// InquireTicks is how often a replica with no leader asks the others for news of the members.
	InquireTicks = 10
	// Of five replicas, enough may have answered before the leader has. It is given leaderTicks more.
	leaderTicks = 2
)

// poll is what a doubtful replica has been told.
type poll struct {
	// nonce makes sure that only answers given since the doubt began count.
	nonce uint64
	// tally starts again whenever the known membership changes.
	tally tally
	// term and end are the highest so far, this replica's own included.
	term uint64
	end  EntryID
	// leader has answered as the leader of leaderTerm, and counts nothing as held here that is not.
	leader     cluster.NodeID
	leaderTerm uint64
	// spareTicks counts those since there have been enough answers.
	spareTicks int
	// allEmpty says that every member has answered with an empty log.
	allEmpty bool
	// lost says, for each node that has answered and for this one, whether it had no log and no floor, or is known to have lost some.
	lost map[cluster.NodeID]bool
	// justMade says that this is the first start of a cluster that was created a moment ago.
	justMade bool
	// Until patientUntil, a tick, a newer layout may yet come.
	patientUntil int
}

func (m *Machine) bestEnd() EntryID { return LaterOf(m.config.Raft.End(), m.Floor) }

func (m *Machine) beginPoll() {
	c := m.config
	known, _ := m.Incarnations.Merge(Incarnations(m.Known.GetBirth().GetIncarnations())) // an heir's go on from its parent's
	m.Incarnations = known.With(c.Self, known.Of(c.Self).next(c.Random()))
	m.poll, m.census = &poll{nonce: c.Random() | 1, term: m.Term, patientUntil: m.ticks + c.Patience}, nil
	if c.JustMade && known.Of(c.Self) == 0 && m.Known.GetVersion() == 1 && m.Known.Birth == nil {
		m.poll.justMade, m.poll.patientUntil = true, 0
	}
	m.restartPoll()
}

func (m *Machine) restartPoll() {
	p, self := m.poll, m.config.Self
	p.tally, p.end = newTally(self), m.bestEnd()
	p.lost, p.allEmpty = map[cluster.NodeID]bool{self: p.end.Index == 0 || m.Lost}, false
	if m.Known.GetVersion() == 0 { // an empty disk does not know whom to ask
		p.tally.require(m.config.Cluster.Placement().Wanted)
	}
	if away := cluster.NodeID(m.Known.GetAway()); away != 0 && m.Known.IsVoter(self) && p.end.Index == 0 { // former.go says why
		p.tally.require(append(m.Known.Staying(), away))
	}
	p.tally.requireOf(m.Known)
	p.tally.requireOf(m.pending()...)
	m.settle()
}

// WaitingFor returns the voters whose answers could still end a doubt.
func (m *Machine) WaitingFor() []cluster.NodeID {
	if m.poll == nil {
		return nil
	}
	return m.poll.tally.waitingFor()
}

// awaitsAnswers reports whether the replica is a doubtful voter that knows of some log to go on from.
func (m *Machine) awaitsAnswers() bool {
	return m.poll != nil && m.poll.end.Index > 0 && m.Known.IsVoter(m.config.Self)
}

func (m *Machine) tickPoll() {
	switch p, self := m.poll, m.config.Self; {
	case m.awaitsAnswers() && len(m.WaitingFor()) == 0:
		p.spareTicks++
		m.settle()
	case p != nil && p.allEmpty && p.end.Index == 0 && !m.patient():
		m.out.AllEmpty = true
	case m.leaderless() && !m.Known.Has(self) && slices.Contains(m.config.Cluster.Placement().Wanted, self):
		m.distrust() // it lost its seat, and needs a new one
	}
	if m.poll != nil || m.ticks%InquireTicks == 0 && m.leaderless() {
		m.askPoll()
	}
}

// askPoll also asks the layout's holders, who may be all that is left of the group that an old disk remembers.
func (m *Machine) askPoll() {
	question := &wire.Standing{Group: uint32(m.config.Group), Known: m.Known, Incarnations: []byte(m.Incarnations)}
	asked := m.config.Cluster.Placement().Holders
	if m.poll != nil {
		question.Nonce = m.poll.nonce
		asked = append(cluster.Without(m.poll.tally.voters(), asked...), asked...)
	}
	for _, id := range cluster.Without(asked, m.config.Self) {
		m.send(Message{Peer: id, Poll: question})
	}
}

// answerPoll counts entries that are not yet synced, as a leader may be about to commit them on the
// strength of a forgotten acknowledgement. The answer waits for their sync, as a floor that no disk
// holds could never be reached, and for that of the asker's incarnation.
func (m *Machine) answerPoll(from cluster.NodeID, q *wire.Standing, current bool) {
	m.learn(q.Known)
	end := m.bestEnd()
	a := &wire.Standing{
		Group: q.Group, Nonce: q.Nonce, Known: m.Known, Pending: m.pending(), Term: m.Term, EndTerm: end.Term, EndIndex: end.Index,
		Incarnations: []byte(m.Incarnations), Doubtful: m.Doubtful, Lost: m.Lost,
	}
	if current && q.Nonce != 0 {
		a.Matched, m.out.Ticket = m.config.Raft.Matched(from), q.Nonce
	}
	m.send(Message{Peer: from, Answer: true, Poll: a})
}

func (m *Machine) takePollAnswer(from cluster.NodeID, a *wire.Standing, current bool) {
	m.learn(a.Known)
	p := m.poll
	if p == nil || !current || a.Dropped || a.Nonce != p.nonce || a.Known.GetVersion() != m.Known.GetVersion() || !p.wants(from, a) {
		return
	}
	p.tally.answers[from], p.lost[from] = a.Doubtful || uint32(from) == m.Known.GetAway(), a.EndIndex == 0 || a.Lost
	p.tally.requireOf(a.Pending...)
	p.term, p.end = max(p.term, a.Term), LaterOf(p.end, At(a.EndTerm, a.EndIndex))
	if held := a.Matched; held != nil && a.Term == p.term && (held.Index == 0 || m.config.Raft.Holds(At(held.Term, held.Index))) {
		p.leader, p.leaderTerm = from, a.Term
	}
	m.settle()
}

// wants reports whether an answer could add anything. While most disks are lost any may, as its sender may have caught up.
func (p *poll) wants(from cluster.NodeID, a *wire.Standing) bool {
	wasDoubtful, answered := p.tally.answers[from]
	return slices.Contains(p.tally.voters(), from) && (!answered || wasDoubtful && !a.Doubtful || p.mostlyLost())
}

// settle ends the doubt if it can.
func (m *Machine) settle() {
	p, self := m.poll, m.config.Self
	lost := m.Lost || m.config.Raft.End().Index == 0
	switch {
	case m.Known.TicketOf(self) == p.nonce:
		if m.Known.Term > m.Term {
			m.Term, m.Vote = m.Known.Term, 0
		}
		m.endDoubt(EntryOf(m.Known), false)
	case len(m.WaitingFor()) > 0:
	case p.end.Index == 0: // a new cluster's logs start at 1, so this is not a new cluster
		p.allEmpty = true
		clear(p.tally.answers) // it asks again until a disk is put back
	case !m.Known.IsVoter(self), m.mayBeFormer():
	case p.leader != 0 && p.leaderTerm == p.term:
		m.Term, m.Vote = p.term, uint64(p.leader)
		m.endDoubt(p.end, lost)
	case p.spareTicks >= leaderTicks || !slices.ContainsFunc(p.tally.voters(), m.mayYetAnswer):
		m.Term, m.Vote = p.term+1, 0
		m.endDoubt(p.end, lost)
	}
}

func (m *Machine) endDoubt(floor EntryID, lost bool) {
	m.Abandon()
	m.Doubtful, m.Floor = false, floor
	m.Lost = lost && m.BelowFloor()
	m.out.Save, m.out.Start = true, true
}

func (m *Machine) mayYetAnswer(node cluster.NodeID) bool {
	_, answered := m.poll.tally.answers[node]
	return !answered && m.hears(node)
}

func (m *Machine) hears(node cluster.NodeID) bool { return !m.config.Cluster.Silent(node) }
