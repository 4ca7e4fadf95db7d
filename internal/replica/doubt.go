package replica

import (
	"context"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/peer"
	"github.com/harbor-mutual/recant/internal/wire"
)

// Raft is unsafe if a replica forgets a vote or an entry that it acknowledged. So a replica whose
// disk cannot be shown to be current is doubtful: it answers polls and nothing else, until every
// other member has told it its term and the end of its log. A majority would not do, as the one
// other holder of a write could be among the rest. It then takes a term above them all, which voids
// what it said before, and the best log end as its floor, below which it helps nobody to lead.

// voter is what a replica must remember about elections.
type voter struct {
	term, vote uint64
	doubtful   bool
	floor      entryID
}

func voterFrom(s *wire.VoterState) voter {
	return voter{s.Term, s.Vote, s.Doubtful, entryID{s.FloorTerm, s.FloorIndex}}
}

func (v voter) logged(lastIndex uint64) *wire.VoterState {
	return &wire.VoterState{
		Term: v.term, Vote: v.vote, LastIndex: lastIndex,
		Doubtful: v.doubtful, FloorTerm: v.floor.term, FloorIndex: v.floor.index,
	}
}

// doubt is a poll in progress.
type doubt struct {
	silent []cluster.NodeID
	// term and end are the highest so far, this replica's own included.
	term uint64
	end  entryID
	// rounds counts the times that every member has answered with an empty log.
	rounds int
}

func (r *Replica) belowFloor() bool { return r.log.end().before(r.voter.floor) }

func (r *Replica) bestEnd() entryID { return laterOf(r.log.end(), r.voter.floor) }

// distrust makes a running replica doubtful.
func (r *Replica) distrust() {
	r.stopRaft()
	r.voter.doubtful = true
	r.persist(&wire.LogRecord{}, nil)
	r.beginDoubt()
}

func (r *Replica) beginDoubt() {
	r.doubt = &doubt{silent: r.others(), term: r.voter.term, end: r.bestEnd()}
	r.host.pollNonce = rand.Uint64() // so that only answers given from now on count
	r.settleDoubt()
}

func (r *Replica) others() []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(r.members), func(id cluster.NodeID) bool { return id == r.host.Self })
}

func (r *Replica) waitingFor() []cluster.NodeID {
	if r.doubt == nil {
		return nil
	}
	return r.doubt.silent
}

// poll asks the members that doubtful replicas have yet to hear from.
func (h *Host) poll() {
	polls := termsByNode{}
	for _, r := range h.replicas {
		for _, id := range r.waitingFor() {
			polls.add(id, r.id, 0)
		}
	}
	polls.send(h, peer.Poll, h.pollNonce)
}

// answerPoll counts entries that are not yet synced, as a leader may be about to commit them on the
// strength of a forgotten acknowledgement. It answers only after their sync: a floor that no disk
// holds could never be reached.
func (h *Host) answerPoll(from cluster.NodeID, poll *wire.Terms) {
	for _, g := range poll.Groups {
		r := h.byID[cluster.GroupID(g.Group)]
		if err := r.advance(); err != nil {
			h.fail(r, err)
			return
		}
		end := r.bestEnd()
		g.Term, g.EndTerm, g.EndIndex = r.voter.term, end.term, end.index
	}
	h.journal.queue.put(journalItem{then: func() { h.Peers.Send(from, peer.PollAnswer, peer.Encode(poll)) }})
}

func (h *Host) takePollAnswer(from cluster.NodeID, answer *wire.Terms) {
	for _, g := range answer.Groups {
		r := h.byID[cluster.GroupID(g.Group)]
		if d := r.doubt; d != nil && answer.Nonce == h.pollNonce {
			d.silent = slices.DeleteFunc(d.silent, func(id cluster.NodeID) bool { return id == from })
			d.term, d.end = max(d.term, g.Term), laterOf(d.end, entryID{g.EndTerm, g.EndIndex})
			r.settleDoubt()
		}
	}
}

func (r *Replica) settleDoubt() {
	d := r.doubt
	if len(d.silent) > 0 {
		return
	}
	if d.end.index == 0 { // a new cluster's logs start at 1, so this is not a new cluster
		if d.rounds++; d.rounds == 1 {
			r.host.Log.Error("every replica's disk is empty; put a data folder back and restart its node", "shards", r)
		}
		d.silent = r.others() // it asks again until that is done
		return
	}
	r.doubt, r.voter = nil, voter{term: d.term + 1, floor: d.end}
	r.persist(&wire.LogRecord{}, nil)
	r.start()
}

// considerVote reports whether Raft may see a request for a vote.
func (r *Replica) considerVote(m *raftpb.Message) bool {
	if (entryID{m.GetLogTerm(), m.GetIndex()}).before(r.voter.floor) {
		return false
	}
	if !r.mayLead() { // it is not ticking, so it would never stop believing in its last leader
		_ = r.raft.ForgetLeader()
	}
	if m.GetType() == raftpb.MsgVote {
		r.election.voted, r.election.hurryUntil = true, 0
	}
	return true
}

// Vouch has doubtful replicas go on with the answers that they have, and drops any floor that a
// leaderless replica cannot reach. It returns their groups. A write that only the missing members
// still hold is then lost.
func (h *Host) Vouch(ctx context.Context) ([]cluster.GroupID, error) {
	var vouched []cluster.GroupID
	err := h.inLoop(ctx, func() {
		for _, r := range h.replicas {
			switch {
			case r.doubt != nil && r.doubt.end.index > 0:
				r.doubt.silent = nil
				r.settleDoubt()
			case r.raft != nil && r.belowFloor() && !r.Following() && r.log.end().index > 0:
				r.voter.floor = entryID{}
				r.persist(&wire.LogRecord{}, nil)
			default:
				continue
			}
			vouched = append(vouched, r.id)
		}
	})
	if err != nil {
		return nil, err
	}
	return vouched, nil
}
