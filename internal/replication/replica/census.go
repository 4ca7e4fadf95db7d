package replica

import (
	"math/rand/v2"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A floor is an entry that some disk held when the replica was doubtful. If that disk is then lost, nobody can reach
// the floor, and the group has no leader. So a replica that waits also asks where the voters' logs really end.
//
// If every voter answers, the floor comes down to the best of those ends: an acknowledged entry is on a
// majority of the disks, and so on one that is sound. If some are missing, that takes a vouch. Either way a
// floor never falls below a log that a running voter holds.
//
// A floor may also be in the log of a newcomer whose seat is not known to be committed. That one cannot lead, so its
// log does not count. What it holds was acknowledged only if a majority of the old voters hold it too, unless it holds
// the change after the one that seats it. But that shows its seat to be committed, and the census starts again with it as a voter.

// census is what the voters have said since the replica began to wait, and since it learned of the known membership.
type census struct {
	nonce uint64
	// voters is used only for its memberships, which are all that may be in force.
	voters  tally
	answers map[cluster.NodeID]*wire.LogEnd
}

// waits reports whether the replica is one that only a vouch may be able to help.
func (r *Replica) waits() bool {
	return r.voter.known.isVoter(r.host.Self) && (r.doubt != nil || r.leaderlessBelowFloor()) || r.leftBehind(r.host.Layout())
}

func (r *Replica) leaderlessBelowFloor() bool {
	return r.raft != nil && r.belowFloor() && !r.Following() && !r.voter.contradicted
}

func (h *Host) askCensus() {
	questions := map[cluster.NodeID][]*wire.LogEnd{}
	for _, r := range h.Replicas() {
		if !r.waits() {
			r.census = nil
			continue
		}
		if r.census == nil {
			r.census = &census{nonce: rand.Uint64(), voters: newTally(h.Self), answers: map[cluster.NodeID]*wire.LogEnd{}}
			r.census.voters.requireOf(append(r.pendingMembers(), r.voter.known.Membership)...)
		}
		for _, id := range r.census.voters.voters() {
			questions[id] = append(questions[id], &wire.LogEnd{Group: uint32(r.id), Nonce: r.census.nonce, Incarnations: []byte(r.voter.incarnations)})
		}
	}
	for node, groups := range questions {
		h.Peers.Send(node, peer.Census, peer.Encode(&wire.Census{Groups: groups}))
	}
}

// answerCensus, like answerPoll, counts entries that are not yet synced, and answers after their sync.
func (h *Host) answerCensus(from cluster.NodeID, questions *wire.Census) {
	answers := &wire.Census{}
	for _, q := range questions.Groups {
		r, a := h.Replica(cluster.GroupID(q.Group)), &wire.LogEnd{Group: q.Group, Nonce: q.Nonce}
		answers.Groups = append(answers.Groups, a)
		if a.Absent = r == nil || r.voter.contradicted; a.Absent {
			continue
		}
		r.hear(from, incarnations(q.Incarnations))
		r.exchange()
		a.Term, a.Index, a.Incarnations = r.log.end().term, r.log.end().index, []byte(r.voter.incarnations)
		a.Known, a.Pending = r.voter.known.Membership, r.pendingMembers()
		a.Lost = r.voter.lost && h.Layout().ActiveFormat() >= cluster.Format3
	}
	h.journal.queue.put(journalItem{then: func() { h.Peers.Send(from, peer.CensusAnswer, peer.Encode(answers)) }})
}

func (h *Host) takeCensusAnswer(from cluster.NodeID, answers *wire.Census) {
	for _, a := range answers.Groups {
		r := h.Replica(cluster.GroupID(a.Group))
		if r == nil || !a.Absent && !r.hear(from, incarnations(a.Incarnations)) {
			continue
		}
		r.learn(members{a.Known})
		if n := len(a.Pending); n > 1 { // a change is proposed only once the last is committed
			r.learn(members{a.Pending[n-2]})
		}
		if c := r.census; c != nil && a.Nonce == c.nonce {
			c.answers[from] = a
			c.voters.requireOf(a.Pending...)
			r.lowerFloorIfLost()
		}
	}
}

// lowerFloorIfLost acts once every voter has answered, and knows the members, unless most of their disks have lost something.
func (r *Replica) lowerFloorIfLost() {
	c, voters := r.census, r.census.voters.voters()
	missing := func(id cluster.NodeID) bool { return c.answers[id].GetKnown().GetVersion() != r.voter.known.Version }
	if !r.leaderlessBelowFloor() || slices.ContainsFunc(voters, missing) {
		return
	}
	lost := func(id cluster.NodeID) bool {
		return r.endOf(id).index == 0 || c.answers[id].GetLost() || id == r.host.Self && r.voter.lost
	}
	if best := r.bestHeld(voters); best.before(r.voter.floor) && !c.voters.mostly(lost) {
		r.host.Log.Warn("no replica's disk holds the entry that this one was waiting for, so it goes on without it", "shards", r, "index", r.voter.floor.index)
		r.lowerFloor(best)
	}
}

func (r *Replica) endOf(id cluster.NodeID) entryID {
	if id == r.host.Self {
		return r.log.end()
	}
	return entryID{r.census.answers[id].GetTerm(), r.census.answers[id].GetIndex()}
}

// bestHeld returns the best end of this replica's log and those of some nodes, as far as they are known to be voters.
func (r *Replica) bestHeld(voters []cluster.NodeID) entryID {
	best := r.log.end()
	for _, id := range voters {
		if r.voter.known.isVoter(id) {
			best = laterOf(best, r.endOf(id))
		}
	}
	return best
}

// bestRunning is bestHeld for the voters that are running. It reports whether they have all answered.
func (r *Replica) bestRunning() (best entryID, complete bool) {
	c := r.census
	if c == nil {
		return entryID{}, false
	}
	running := slices.DeleteFunc(c.voters.voters(), func(id cluster.NodeID) bool { return !r.host.Peers.Running(id) })
	return r.bestHeld(running), !slices.ContainsFunc(running, func(id cluster.NodeID) bool { return c.answers[id] == nil })
}

func (r *Replica) lowerFloor(to entryID) {
	r.voter.floor = to
	r.voter.lost = r.voter.lost && r.belowFloor()
	r.persist(&wire.LogRecord{}, nil)
	r.hurry()
}
