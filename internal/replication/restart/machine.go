// Package restart has the rules by which a replica whose disk may be old or empty comes to take part again.
//
// Raft is unsafe if a replica forgets a vote or an entry that it acknowledged. So a replica whose disk cannot be
// shown to be current is doubtful, and stays out of Raft until a poll has told it what it may have promised
// (poll.go). Incarnations void what it said before (incarnation.go), and a census frees it from waiting for an
// entry that no disk holds (census.go).
//
// The rules are a state machine. Messages and ticks go in, and Effects come out. It reads no clock, disk or
// network, so the replica and the model in this package's tests run the same code.
package restart

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Raft is what the rules may know of the replica.
type Raft interface {
	// End returns the log's last entry, synced or not.
	End() EntryID
	Holds(EntryID) bool
	// LastCommitted returns the log's last entry that is known to be committed.
	LastCommitted() EntryID
	// ChangesAfter returns the memberships in the log after an index.
	ChangesAfter(index uint64) []*wire.Membership
	// Matched returns the last entry that the replica, as the leader, counts a node as holding. Otherwise it returns nil.
	Matched(cluster.NodeID) *wire.EntryID
	// Leaderless reports whether Raft is running, and knows of no leader.
	Leaderless() bool
}

// Cluster is what the rules may know of the other nodes.
type Cluster interface {
	// Placement says where the newest layout puts the group.
	Placement() Placement
	// LayoutConfirmed reports whether most of the control group's nodes have known of no newer layout, at some time since this node started.
	LayoutConfirmed() bool
	// Silent reports whether a node has stopped answering, and Running whether it is known to be up. It may be neither.
	Silent(cluster.NodeID) bool
	Running(cluster.NodeID) bool
}

// Placement is what one version of the layout says of a group.
type Placement struct {
	Version uint64
	// Holders are the Wanted nodes, and those that the group is leaving.
	Wanted, Holders []cluster.NodeID
}

// Config is what a Machine needs.
type Config struct {
	Self    cluster.NodeID
	Group   cluster.GroupID
	Raft    Raft
	Cluster Cluster
	Random  func() uint64
	// Patience is the number of ticks within which a newer layout would arrive.
	Patience int
	// JustMade says that the cluster was created a moment ago, so the group cannot have moved.
	JustMade bool
}

// Machine is one replica's state under the rules.
type Machine struct {
	// Record is also written by Raft, which owns the term and the vote while it runs.
	Record
	config Config
	ticks  int
	poll   *poll
	census *census
	out    Effects
}

// Message is a question or an answer. It has either a Poll or a Census.
type Message struct {
	// Peer is the sender of one that comes in, and the receiver of one that goes out.
	Peer   cluster.NodeID
	Answer bool
	Poll   *wire.Standing
	Census *wire.LogEnd
}

// Group returns the one that the message is about.
func (m Message) Group() cluster.GroupID {
	return cluster.GroupID(max(m.Poll.GetGroup(), m.Census.GetGroup()))
}

// Incarnations returns those that the sender knew.
func (m Message) Incarnations() Incarnations {
	if m.Poll != nil {
		return Incarnations(m.Poll.Incarnations)
	}
	return Incarnations(m.Census.Incarnations)
}

// Effects are what the replica must do, in this order, before its next call.
type Effects struct {
	// Stop takes it out of Raft. Superseded says that the cause is a later start from another copy of its folder.
	Stop, Superseded bool
	// Save has it log the Record.
	Save bool
	// Void has the nodes whose votes, and acknowledgements of entries that are not committed, must no longer count.
	Void []cluster.NodeID
	// Start has it join Raft, with the Record's term and vote.
	Start bool
	// GaveUp, unless it is zero, is a floor that has been lowered. So the replica may now be able to lead.
	GaveUp EntryID
	// AllEmpty says that no voter has a log.
	AllEmpty bool
	// Ticket, unless it is zero, is the one under which a leader may seat the message's sender as a learner.
	Ticket uint64
	// Send has messages for peers. Answers must wait until the log and the Record are synced.
	Send []Message
}

// New returns a machine with what a disk remembers. Resume must follow.
func New(c Config, remembered Record) *Machine { return &Machine{Record: remembered, config: c} }

func (m *Machine) effects() Effects {
	out := m.out
	m.out = Effects{}
	return out
}

// Resume says that the log has been opened or replaced. A doubtful replica begins its poll.
func (m *Machine) Resume() Effects {
	if m.Doubtful {
		m.beginPoll()
	} else if m.Lost && !m.BelowFloor() {
		m.Lost, m.out.Save = false, true
	}
	return m.effects()
}

// Distrust makes the replica doubtful, or starts its doubt again.
func (m *Machine) Distrust() Effects {
	m.distrust()
	return m.effects()
}

func (m *Machine) distrust() {
	m.Doubtful, m.out.Stop, m.out.Save = true, true, true
	m.beginPoll()
}

// Abandon ends any poll or census, and leaves the Record as it is. A doubtful replica polls again at Resume.
func (m *Machine) Abandon() { m.poll, m.census = nil, nil }

// Tick asks whatever is still unanswered.
func (m *Machine) Tick() Effects {
	m.ticks++
	m.tickPoll()
	m.tickCensus()
	return m.effects()
}

// Step takes a peer's message. A question must first have gone through Hear, and Raft must have acted on that, as the answer gives its term and log.
func (m *Machine) Step(msg Message) Effects {
	current := msg.Census.GetAbsent() || m.hear(msg.Peer, msg.Incarnations())
	switch {
	case msg.Poll != nil && msg.Answer:
		m.takePollAnswer(msg.Peer, msg.Poll, current)
	case msg.Poll != nil:
		m.answerPoll(msg.Peer, msg.Poll, current)
	case !msg.Answer:
		m.answerCensus(msg.Peer, msg.Census)
	case current:
		m.takeCensusAnswer(msg.Peer, msg.Census)
	}
	return m.effects()
}

// AnswerForNone is Step for a node with no replica of the group. A tombstone, which is what a dropped replica last
// knew, points to the newer members. Without one a poll gets no answer, as that is not the same as an empty log.
func AnswerForNone(msg Message, tombstones map[cluster.GroupID]Record) []Message {
	answer := Message{Peer: msg.Peer, Answer: true}
	switch last, buried := tombstones[msg.Group()]; {
	case msg.Answer || msg.Poll != nil && !buried:
		return nil
	case msg.Poll != nil:
		answer.Poll = &wire.Standing{Group: msg.Poll.Group, Known: last.Known, Incarnations: []byte(last.Incarnations), Dropped: true}
	default:
		answer.Census = &wire.LogEnd{Group: msg.Census.Group, Nonce: msg.Census.Nonce, Absent: true}
	}
	return []Message{answer}
}

func (m *Machine) send(msg Message) { m.out.Send = append(m.out.Send, msg) }

// Applied notes a membership that the replica has applied.
func (m *Machine) Applied(members *wire.Membership) Effects {
	m.remember(members)
	return m.effects()
}

// remember notes a committed membership, and reports whether it was news.
func (m *Machine) remember(members *wire.Membership) bool {
	if members.GetVersion() <= m.Known.GetVersion() {
		return false
	}
	m.Known, m.census, m.out.Save = members, nil, true
	return true
}

// learn takes another replica's word that a membership is committed.
func (m *Machine) learn(members *wire.Membership) {
	if m.remember(members) && m.poll != nil {
		m.restartPoll()
	}
}

// Appended says that Raft has added to the log. The Record must be logged with those entries.
func (m *Machine) Appended() {
	if !m.BelowFloor() {
		m.Floor, m.LeastFloor, m.CommittedFloor, m.Lost = EntryID{}, EntryID{}, EntryID{}, false
	}
}

// BelowFloor reports whether the log may lack an entry that the replica once acknowledged. It must not campaign then.
func (m *Machine) BelowFloor() bool { return m.config.Raft.End().Before(m.Floor) }

// MayVoteFor reports whether Raft may see a candidate's request, given where its log ends and the index of its members.
func (m *Machine) MayVoteFor(candidate cluster.NodeID, end EntryID, membersIndex uint64) bool {
	return !m.Doubtful && !end.Before(m.Floor) && (m.Known.IsVoter(candidate) || membersIndex >= m.Known.GetIndex())
}

// KnownCommit returns the highest index that is known to be committed without a leader's word.
//
// Raft is safe only if a candidate's members are at most one change behind its log, and what is applied
// may be many behind after a restart. But a change is proposed only once the last is committed.
func (m *Machine) KnownCommit(applied uint64) uint64 {
	commit := applied
	for _, known := range []EntryID{EntryOf(m.Known), m.Committed} {
		if m.config.Raft.Holds(known) {
			commit = max(commit, known.Index)
		}
	}
	if changes := m.config.Raft.ChangesAfter(commit); len(changes) > 1 {
		commit = changes[len(changes)-2].Index
	}
	return commit
}

// pending returns the logged memberships that may yet be committed. Terms and versions never fall
// along the committed log, so one that is older in either than the known one will be overwritten.
func (m *Machine) pending() []*wire.Membership {
	return slices.DeleteFunc(m.config.Raft.ChangesAfter(m.Known.GetIndex()), func(logged *wire.Membership) bool {
		return logged.Term < m.Known.GetTerm() || logged.Version <= m.Known.GetVersion()
	})
}

func (m *Machine) leaderless() bool { return !m.Doubtful && m.config.Raft.Leaderless() }
