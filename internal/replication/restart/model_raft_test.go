package restart

import (
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// modelMessage is for the receiver's Machine, or else for its Raft.
type modelMessage struct {
	from, to cluster.NodeID
	rules    *Message
	*raftMessage
}

type raftMessage struct {
	kind string
	// The sender's state when it was sent.
	Record
	log     modelLog
	commit  int
	applied *wire.Membership
	// matched is how much of the leader's log an acknowledgement covers. In a heartbeat, it is how much the sender counts the receiver as holding.
	matched int
}

func (m *model) send(n *modelNode, kind string, to cluster.NodeID, matched int) {
	m.inFlight = append(m.inFlight, modelMessage{n.id, to, nil, &raftMessage{kind, n.Record, n.log, n.commit, n.applied, matched}})
}

func (m *model) broadcast(n *modelNode, kind string, to []cluster.NodeID) {
	for _, id := range cluster.Without(to, n.id, 0) {
		m.send(n, kind, id, 0)
	}
}

func (n *modelNode) setVote(term uint64, vote cluster.NodeID) {
	n.Term, n.Vote = term, uint64(vote)
	n.saved = n.Record
}

func (n *modelNode) follow(term uint64) {
	n.votes, n.match = nil, nil
	n.setVote(term, 0)
}

func (n *modelNode) setLog(log modelLog) {
	n.log = log
	n.Appended()
	n.saved = n.Record
}

func (n *modelNode) countsBy() *wire.Membership {
	if n.model.planted == awayStillCounts && n.applied.GetAway() != 0 && !n.applied.Joint() {
		return Reseat(n.applied)
	}
	return n.applied
}

func learnerOf(m *wire.Membership) cluster.NodeID {
	if len(m.GetLearners()) == 0 {
		return 0
	}
	return cluster.NodeID(m.Learners[0].Node)
}

func (m *model) campaignOf(n *modelNode) {
	if n.Doubtful || n.BelowFloor() || !n.applied.IsVoter(n.id) || n.match != nil {
		return
	}
	n.setVote(n.Term+1, n.id)
	n.votes = map[cluster.NodeID]bool{n.id: true}
	m.note("campaign", n.id, "term", n.Term)
	m.broadcast(n, "ask", n.countsBy().AllVoters())
}

func (m *model) lead(n *modelNode) {
	m.note("lead", n.id, "term", n.Term)
	for i, e := range m.committed {
		if m.committedIn[i] <= n.Term && (i >= len(n.log) || n.log[i].serial != e.serial) {
			m.violation = fmt.Sprintf("node %d leads term %d without the committed entry %d", n.id, n.Term, i+1)
		}
	}
	n.votes, n.match, n.progress = nil, map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	m.append(n, nil)
}

func (m *model) mayChange(n *modelNode) bool {
	return m.changes && n.match != nil && n.commit > 0 && n.log[n.commit-1].term == n.Term && len(n.ChangesAfter(uint64(n.commit))) == 0
}

func (m *model) append(n *modelNode, next *wire.Membership) {
	m.serial++
	n.setLog(append(slices.Clip(n.log), modelEntry{n.Term, m.serial, next}))
	if next != nil {
		next.Version, next.Term, next.Index = n.applied.Version+1, n.Term, n.End().Index
	}
	m.note("append", n.id, n.End(), next)
	m.broadcast(n, "append", append(n.countsBy().AllVoters(), learnerOf(n.applied)))
}

func (m *model) commitUpTo(n *modelNode, index int) {
	for ; n.commit < index; n.commit++ {
		e := n.log[n.commit]
		if n.commit == len(m.committed) {
			m.committed, m.committedIn = append(m.committed, e), append(m.committedIn, n.Term)
			m.saw("commit", e.serial > 0)
		} else if m.committed[n.commit].serial != e.serial {
			m.violation = fmt.Sprintf("node %d commits another entry at %d", n.id, n.commit+1)
		}
		if e.members != nil {
			m.saw("change of voters", !cluster.SameNodes(e.members.AllVoters(), m.first.Staying()))
			m.saw("joint change", n.applied.Joint())
			m.saw("reseated", n.applied.GetAway() != 0 && e.members.Away == 0 && !e.members.Joint())
			m.saw("moved while one was away", n.applied.GetAway() != 0 && e.members.Away == 0 && e.members.Joint())
			m.saw("set aside during a move", e.members.Joint() && len(e.members.Learners) > 0)
			n.applied = e.members
			m.act(n, n.Applied(e.members))
		}
	}
}

func (m *model) deliver(message modelMessage) {
	n := m.nodes[message.to-1]
	if message.rules != nil {
		m.deliverToMachine(n, *message.rules)
		return
	}
	if m.planted == noIncarnations {
		message.Incarnations = ""
	}
	effects, current := n.Hear(message.from, message.Incarnations)
	m.note(" ", message.kind, message.from, "->", n.id, "term", message.Term, "end", message.log.end(), "current", current)
	if m.act(n, effects); current && !n.Doubtful {
		m.deliverToRaft(n, message)
	}
}

func (m *model) deliverToRaft(n *modelNode, message modelMessage) {
	from := message.from
	if message.kind == "ask" && !n.MayVoteFor(from, message.log.end(), message.applied.Index) {
		return
	}
	if message.Term > n.Term {
		n.follow(message.Term)
	}
	switch {
	case message.Term < n.Term:
	case message.kind == "ask" && (n.Vote == 0 || n.Vote == uint64(from)) && !message.log.end().Before(n.End()):
		n.setVote(n.Term, from)
		m.send(n, "vote", from, 0)
	case message.kind == "vote" && n.votes != nil:
		if n.votes[from] = true; n.countsBy().HasQuorum(func(id cluster.NodeID) bool { return n.votes[id] }) {
			m.lead(n)
		}
	case message.kind == "heartbeat" && message.Known.Version < n.Known.Version: // a link keeps it ahead of a new seat
	case message.kind == "heartbeat": // as in Raft, it is believed without a look at the log
		switch commit := min(message.commit, message.matched); {
		case commit <= len(n.log):
			m.commitUpTo(n, commit)
		case m.planted == "" || m.planted == keepTermWithAnyLog:
			m.violation = fmt.Sprintf("node %d is counted as holding entries that it lacks, and would doubt for ever", n.id)
		default: // the other errors must be shown to lose an entry
			m.act(n, n.Distrust())
		}
	case message.kind == "append":
		if n.match != nil {
			m.violation = fmt.Sprintf("nodes %d and %d both lead term %d", from, n.id, n.Term)
		}
		if !n.Holds(message.log.end()) { // as in Raft, an entry with the same term and index is taken for the same entry
			n.setLog(message.log)
		}
		if n.votes = nil; n.commit > len(n.log) {
			m.violation = fmt.Sprintf("node %d cuts off committed entries", n.id)
			return
		}
		m.commitUpTo(n, message.commit)
		m.send(n, "ack", from, len(message.log))
	case message.kind == "ack" && n.match != nil:
		n.match[from], n.match[n.id] = max(n.match[from], message.matched), len(n.log)
		n.progress[from] = max(n.progress[from], message.matched)
		if n.countsBy().HasQuorum(func(id cluster.NodeID) bool { return n.match[id] >= message.matched }) {
			m.note("commit", n.id, message.matched)
			m.commitUpTo(n, message.matched)
		}
	}
}
