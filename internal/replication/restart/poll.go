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
	// These are the highest so far, this replica's own included. firm is known to be committed, and least may have been.
	term             uint64
	end, least, firm EntryID
	// leader has answered as the leader of leaderTerm, and counts nothing as held here that is not.
	leader     cluster.NodeID
	leaderTerm uint64
	// spareTicks counts those since there have been enough answers.
	spareTicks int
	// allEmpty says that every member has answered with an empty log.
	allEmpty bool
	// said has the answer of each node that has given one, and this one's own.
	said map[cluster.NodeID]*wire.Standing
	// heardWhole has the nodes that have answered with a log or a floor that has all that they had acknowledged.
	heardWhole map[cluster.NodeID]bool
	// justMade says that this is the first start of a cluster that was created a moment ago.
	justMade bool
	// Until patientUntil, a tick, a newer layout may yet come.
	patientUntil int
}

func (m *Machine) bestEnd() EntryID { return LaterOf(m.config.Raft.End(), m.Floor) }

// standing returns what the replica says of itself.
func (m *Machine) standing() *wire.Standing {
	end := m.bestEnd()
	s := &wire.Standing{
		Known: m.Known, Pending: m.pending(), Term: m.Term, EndTerm: end.Term, EndIndex: end.Index,
		Incarnations: []byte(m.Incarnations), Doubtful: m.Doubtful, Lost: m.Lost,
	}
	firm := LaterOf(m.config.Raft.LastCommitted(), m.FirmFloor())
	least := LaterOf(firm, m.leastFloor())
	if m.Known.IsVoter(m.config.Self) {
		least = LaterOf(least, m.config.Raft.End())
	}
	s.Firm, s.Least = &wire.EntryID{Term: firm.Term, Index: firm.Index}, &wire.EntryID{Term: least.Term, Index: least.Index}
	return s
}

func endIn(s *wire.Standing) EntryID { return At(s.EndTerm, s.EndIndex) }

// count adds what a node has said to the poll.
func (m *Machine) count(id cluster.NodeID, s *wire.Standing) {
	p := m.poll
	p.said[id], p.term, p.end = s, max(p.term, s.Term), LaterOf(p.end, endIn(s))
	if s.Firm != nil {
		p.firm, p.least = LaterOf(p.firm, At(s.Firm.Term, s.Firm.Index)), LaterOf(p.least, At(s.Least.GetTerm(), s.Least.GetIndex()))
	} else if m.Known.IsVoter(id) {
		p.firm, p.least = LaterOf(p.firm, endIn(s)), LaterOf(p.least, endIn(s))
	}
	p.tally.requireOf(s.Pending...)
	p.heardWhole[id] = p.heardWhole[id] || !p.forgetful(id)
}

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
	p.tally, p.end, p.least, p.firm = newTally(self), m.bestEnd(), EntryID{}, EntryID{}
	p.said, p.heardWhole, p.allEmpty = map[cluster.NodeID]*wire.Standing{}, map[cluster.NodeID]bool{}, false
	if m.Known.GetVersion() == 0 { // an empty disk does not know whom to ask
		p.tally.require(m.config.Cluster.Placement().Wanted)
	}
	if away := cluster.NodeID(m.Known.GetAway()); away != 0 && m.Known.IsVoter(self) && p.end.Index == 0 { // former.go says why
		p.tally.require(append(m.Known.Staying(), away))
	}
	if m.Known.GetAway() != 0 {
		p.tally.besideAway = m.Known.Staying()
	}
	p.tally.requireOf(m.Known)
	m.count(self, m.standing())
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
	case m.AllEmpty() && !m.patient():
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
	a := m.standing()
	a.Group, a.Nonce = q.Group, q.Nonce
	if current && q.Nonce != 0 {
		a.Matched, m.out.Ticket = m.config.Raft.Matched(from), q.Nonce
	}
	m.send(Message{Peer: from, Answer: true, Poll: a})
}

func (m *Machine) takePollAnswer(from cluster.NodeID, a *wire.Standing, current bool) {
	m.learn(a.Known)
	p := m.poll
	if p == nil || !current || a.Dropped || a.Nonce != p.nonce || a.Known.GetVersion() != m.Known.GetVersion() || !m.wants(from, a) {
		return
	}
	p.tally.answers[from] = a.Doubtful || uint32(from) == m.Known.GetAway()
	m.count(from, a)
	if held := a.Matched; held != nil && a.Term == p.term && (held.Index == 0 || m.config.Raft.Holds(At(held.Term, held.Index))) {
		p.leader, p.leaderTerm = from, a.Term
	}
	m.settle()
}

// wants reports whether an answer could add anything. While lost disks hold the poll up any may, as its sender may have caught up.
func (m *Machine) wants(from cluster.NodeID, a *wire.Standing) bool {
	p := m.poll
	wasDoubtful, answered := p.tally.answers[from]
	return slices.Contains(p.tally.voters(), from) && (!answered || wasDoubtful && !a.Doubtful || p.mostlyLost() || m.mayHideLoss())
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
		seat := EntryOf(m.Known)
		m.endDoubt(seat, seat, seat, false)
	case len(m.WaitingFor()) > 0:
	case p.end.Index == 0: // a new cluster's logs start at 1, so this is not a new cluster
		p.allEmpty = true
		clear(p.tally.answers) // it asks again until a disk is put back
	case !m.Known.IsVoter(self), m.mayBeFormer(), m.mayHideLoss():
	case p.leader != 0 && p.leaderTerm == p.term:
		m.Term, m.Vote = p.term, uint64(p.leader)
		m.endDoubt(p.end, p.least, p.firm, lost)
	case p.spareTicks >= leaderTicks || !slices.ContainsFunc(p.tally.voters(), m.mayYetAnswer):
		m.Term, m.Vote = p.term+1, 0
		m.endDoubt(p.end, p.least, p.firm, lost)
	}
}

func (m *Machine) endDoubt(floor, least, firm EntryID, lost bool) {
	m.Abandon()
	m.Doubtful, m.Floor, m.LeastFloor, m.CommittedFloor = false, floor, EntryID{}, EntryID{}
	if least.Before(floor) {
		m.LeastFloor = least
	}
	if firm.Before(floor) {
		m.CommittedFloor = firm
	}
	m.Lost = lost && m.BelowFloor()
	m.out.Save, m.out.Start = true, true
}

func (m *Machine) mayYetAnswer(node cluster.NodeID) bool {
	_, answered := m.poll.tally.answers[node]
	return !answered && m.hears(node)
}

func (m *Machine) hears(node cluster.NodeID) bool { return !m.config.Cluster.Silent(node) }
