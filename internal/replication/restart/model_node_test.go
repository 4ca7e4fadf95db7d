package restart

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

type modelEntry struct {
	term    uint64
	serial  int
	members *wire.Membership
}

// modelLog is never changed in place, so it is copied freely.
type modelLog []modelEntry

func (l modelLog) end() EntryID {
	if len(l) == 0 {
		return EntryID{}
	}
	return At(l[len(l)-1].term, uint64(len(l)))
}

type modelDisk struct {
	Record
	log modelLog
}

func emptyModelDisk() modelDisk { return modelDisk{Record: Record{Doubtful: true}} }

// modelNode is to its Machine what a replica is.
type modelNode struct {
	*Machine
	model *model
	id    cluster.NodeID
	log   modelLog
	saved Record
	// The rest is lost at a restart. votes is nil unless it is a candidate, and match unless it leads.
	commit  int
	applied *wire.Membership
	votes   map[cluster.NodeID]bool
	match   map[cluster.NodeID]int
	// progress is match as Raft keeps it, which starts again when a node is seated.
	progress map[cluster.NodeID]int
}

func (n *modelNode) disk() modelDisk { return modelDisk{n.saved, n.log} }

func (n *modelNode) End() EntryID { return n.log.end() }

func (n *modelNode) LastCommitted() EntryID { return n.log[:min(n.commit, len(n.log))].end() }

func (n *modelNode) Holds(id EntryID) bool {
	return id.Index <= uint64(len(n.log)) && n.log[:id.Index].end() == id
}

func (n *modelNode) ChangesAfter(index uint64) (changes []*wire.Membership) {
	for _, e := range n.log[min(int(index), len(n.log)):] {
		if e.members != nil {
			changes = append(changes, e.members)
		}
	}
	return changes
}

func (n *modelNode) Matched(id cluster.NodeID) *wire.EntryID {
	if n.match == nil {
		return nil
	}
	end := n.log[:n.progress[id]].end()
	return &wire.EntryID{Term: end.Term, Index: end.Index}
}

// Placement wants every node, so that each applies for a seat. An empty disk has the first layout.
func (n *modelNode) Placement() Placement {
	if n.Known == nil {
		return Placement{Wanted: n.model.first.Staying(), Holders: n.model.ids}
	}
	return Placement{Wanted: n.model.ids, Holders: n.model.ids}
}

// None of these may matter to safety, so each gives the answer that makes the Machine wait least.
func (n *modelNode) Leaderless() bool            { return n.match == nil }
func (n *modelNode) LayoutConfirmed() bool       { return true }
func (n *modelNode) Silent(cluster.NodeID) bool  { return true }
func (n *modelNode) Running(cluster.NodeID) bool { return false }

func (m *model) start(n *modelNode, disk modelDisk) {
	*n = modelNode{model: m, id: n.id, log: disk.log, saved: disk.Record}
	n.Machine = New(Config{Self: n.id, Raft: n, Cluster: n, Random: m.Uint64}, disk.Record)
	m.commitUpTo(n, int(n.KnownCommit(min(1, n.End().Index))))
	m.act(n, n.Resume())
}

func (m *model) act(n *modelNode, e Effects) {
	m.saw("superseded", e.Superseded)
	if e.Stop {
		n.votes, n.match = nil, nil
	}
	if e.Save {
		n.saved = n.Record
	}
	counted := func(id cluster.NodeID) bool { return n.votes != nil || n.match[id] > n.commit }
	if m.saw("old ack voided", m.planted != keepOldAcks && slices.ContainsFunc(e.Void, counted)) {
		n.follow(n.Term + 1)
	}
	if e.Start {
		m.saw("kept the term", n.Vote != 0 && n.Known.IsVoter(n.id))
		m.saw("left doubt", n.Vote == 0 && n.Known.IsVoter(n.id))
		m.note("left doubt", n.id, "term", n.Term, "floor", n.Floor)
	}
	if e.GaveUp.Index > 0 {
		m.note("lowered", n.id, "floor", n.Floor)
	}
	for _, message := range e.Send {
		to := message.Peer
		message.Peer = n.id
		m.inFlight = append(m.inFlight, modelMessage{from: n.id, to: to, rules: &message})
	}
}

func (m *model) deliverToMachine(n *modelNode, message Message) {
	from := message.Peer
	m.note(" ", from, "->", n.id, message)
	m.falsify(&message)
	if !message.Answer {
		effects, _ := n.Hear(from, message.Incarnations())
		m.act(n, effects)
	}
	effects := n.Step(message)
	m.act(n, effects)
	if m.saw("left doubt on one answer", effects.Start && len(n.Known.AllVoters()) == 2 && n.Known.IsVoter(n.id)) {
		m.saw("old disk left doubt on one answer", n.Lost)
	}
	m.saw("most disks lost", m.anyDiskIsLost && n.poll != nil && n.poll.mostlyLost())
	if m.saw("floor lowered", effects.GaveUp.Index > 0) {
		m.saw("newcomer left out", slices.ContainsFunc(n.census.voters.voters(), func(id cluster.NodeID) bool { return n.Floor.Before(n.endOf(id)) }))
	}
	if now := n.applied; effects.Ticket != 0 && m.mayChange(n) && len(now.Learners) == 0 && !now.Joint() && !now.Has(from) {
		m.append(n, &wire.Membership{Voters: now.Voters, Away: now.Away, Learners: []*wire.Learner{{Node: uint32(from), Ticket: effects.Ticket}}})
		delete(n.progress, from)
	}
	if message.Answer && (m.planted == censusOfFew && message.Census != nil || m.planted == pollOfOne && message.Poll != nil) {
		for _, message.Peer = range cluster.Without(m.ids, n.id) {
			m.act(n, n.Step(message))
		}
	}
}

func (m *model) falsify(message *Message) {
	if m.planted == "" {
		return
	}
	poll, end := &wire.Standing{}, &wire.LogEnd{}
	if message.Poll != nil {
		poll = proto.CloneOf(message.Poll)
		message.Poll = poll
	} else {
		end = proto.CloneOf(message.Census)
		message.Census = end
	}
	switch m.planted {
	case noIncarnations:
		poll.Incarnations, end.Incarnations = nil, nil
	case countDoubtful:
		poll.Doubtful = false
	case hidePending:
		poll.Pending, end.Pending = nil, nil
	case censusOfFew, hideLeastFloor:
		poll.Least = nil
	case hideLosses:
		poll.Lost, end.Lost = false, false
	case keepTermWithAnyLog:
		if poll.Matched != nil {
			poll.Matched = &wire.EntryID{}
		}
	}
}
