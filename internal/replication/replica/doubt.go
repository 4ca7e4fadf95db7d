package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Package restart decides when a replica may take part. This file brings it messages and ticks, and does what it says.

// act carries out all effects but messages.
func (r *Replica) act(e restart.Effects) {
	if e.Superseded {
		r.host.Log.Warn("this node has since started from another copy of its folder, so this one may be out of date", "shards", r)
	}
	if e.Stop {
		r.stopRaft()
	}
	if r.voter.Incarnations != r.incarnations() { // after the stop, so that an older incarnation's term never goes out under a newer one's number
		r.published.Store(new(r.voter.Incarnations))
	}
	if e.Save {
		r.persist(&wire.LogRecord{}, nil)
	}
	if len(e.Void) > 0 {
		r.discount(e.Void)
	}
	if e.Start {
		r.polled, r.saidAllEmpty = true, false
		r.start()
	}
	if e.GaveUp.Index > 0 {
		r.host.Log.Warn("no running replica holds the entry that this one was waiting for, so it goes on without it", "shards", r, "index", e.GaveUp.Index)
		r.hurry()
	}
	if e.AllEmpty {
		r.reportAllEmpty()
	}
}

func (r *Replica) distrust() { r.act(r.voter.Distrust()) }

// incarnations is safe outside the loop.
func (r *Replica) incarnations() restart.Incarnations { return *r.published.Load() }

// hear takes the incarnations that came with a message, and reports whether the message may count.
func (r *Replica) hear(from cluster.NodeID, theirs restart.Incarnations) bool {
	if r.Dropped() {
		return false
	}
	effects, current := r.voter.Hear(from, theirs)
	r.act(effects)
	return current
}

// discount drops some nodes' answers to probes, their votes, and their acknowledgements of entries that are not committed.
func (r *Replica) discount(nodes []cluster.NodeID) {
	if l := r.lead.Load(); l != nil {
		l.recount()
	}
	if r.raft == nil {
		return
	}
	status := r.raft.BasicStatus()
	var counted *uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if slices.Contains(nodes, cluster.NodeID(id)) &&
			(status.RaftState == raft.StateCandidate || status.RaftState == raft.StateLeader && p.Match > status.GetCommit()) {
			counted = &id
		}
	})
	if counted != nil { // Raft has no way to take a count back, but drops them all on hearing of a later term
		r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: counted, Term: new(status.GetTerm() + 1), Reject: new(true)})
	}
}

// reportAllEmpty passes over a newcomer and an heir, whose history is with nodes or groups that the layout has yet to let go.
func (r *Replica) reportAllEmpty() {
	if layout := r.host.Layout(); !r.saidAllEmpty && len(layout.Moves[r.id].Leaving) == 0 && len(layout.Dividing) == 0 {
		r.saidAllEmpty = true
		r.host.Log.Error("every replica's disk is empty; put a data folder back and restart its node", "shards", r)
	}
}

// catchUpWithMembers has a replica with no leader apply a change that it has heard to be committed.
// Until then it may be waiting for the vote of a node that has left.
func (r *Replica) catchUpWithMembers() {
	known := restart.EntryOf(r.voter.Known)
	if !r.Following() && known.Index > r.raft.BasicStatus().GetCommit() && r.log.holds(known) &&
		r.advance() == nil && r.raft != nil && r.unsynced.Load() == 0 {
		r.stopRaft()
		r.start()
	}
}

// considerVote reports whether Raft may see a request for a vote.
func (r *Replica) considerVote(m *raftpb.Message) bool {
	return r.voter.MayVoteFor(cluster.NodeID(m.GetFrom()), restart.At(m.GetLogTerm(), m.GetIndex()), m.GetCommit())
}

func (h *Host) tickVoters() {
	var questions []restart.Message
	for _, r := range h.Replicas() {
		effects := r.voter.Tick()
		r.act(effects)
		questions = append(questions, effects.Send...)
	}
	h.sendTogether(questions, peer.Poll, peer.Census)
}

func (h *Host) takePolls(answers bool) func(cluster.NodeID, *wire.Poll) {
	return func(from cluster.NodeID, polls *wire.Poll) {
		var messages []restart.Message
		for _, poll := range polls.Groups {
			messages = append(messages, restart.Message{Peer: from, Answer: answers, Poll: poll})
		}
		h.stepVoters(messages)
	}
}

func (h *Host) takeCensus(answers bool) func(cluster.NodeID, *wire.Census) {
	return func(from cluster.NodeID, census *wire.Census) {
		var messages []restart.Message
		for _, end := range census.Groups {
			messages = append(messages, restart.Message{Peer: from, Answer: answers, Census: end})
		}
		h.stepVoters(messages)
	}
}

// stepVoters sends the answers once all that has been logged is synced.
func (h *Host) stepVoters(messages []restart.Message) {
	var answers []restart.Message
	for _, m := range messages {
		if r := h.Replica(m.Group()); r != nil && !r.idle() {
			answers = append(answers, r.stepVoter(m)...)
		} else {
			answers = append(answers, restart.AnswerForNone(m, h.tombstones)...)
		}
	}
	if len(answers) > 0 {
		h.journal.queue.put(journalItem{then: func() { h.sendTogether(answers, peer.PollAnswer, peer.CensusAnswer) }})
	}
}

func (r *Replica) stepVoter(m restart.Message) (answers []restart.Message) {
	if !m.Answer {
		r.hear(m.Peer, m.Incarnations())
		if err := r.advance(); err != nil {
			r.host.fail(r, err)
			return nil
		}
	}
	effects := r.voter.Step(m)
	r.act(effects)
	if l := r.lead.Load(); l != nil && effects.Ticket != 0 && !r.members().IsVoter(m.Peer) {
		l.applicants[m.Peer] = effects.Ticket
	}
	return effects.Send
}

// sendTogether sends each peer at most one frame of each kind.
func (h *Host) sendTogether(messages []restart.Message, pollKind, censusKind peer.Kind) {
	polls, ends := map[cluster.NodeID][]*wire.Standing{}, map[cluster.NodeID][]*wire.LogEnd{}
	for _, m := range messages {
		if m.Poll != nil {
			polls[m.Peer] = append(polls[m.Peer], m.Poll)
		} else {
			ends[m.Peer] = append(ends[m.Peer], m.Census)
		}
	}
	for node, groups := range polls {
		h.Peers.Send(node, pollKind, peer.Encode(&wire.Poll{Groups: groups}))
	}
	for node, groups := range ends {
		h.Peers.Send(node, censusKind, peer.Encode(&wire.Census{Groups: groups}))
	}
}
