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
// disk cannot be shown to be current is doubtful: it answers polls and nothing else. There are two
// ways out, and both rest on the newest membership that it has heard to be committed.
//
// If that has it as a voter, every other voter, and every voter of a newer membership in their logs,
// must tell it its term and the end of its log. A majority would not do, as the one other holder of a
// write could be among the rest. It then takes a term above them all, which voids what it said before,
// and the best log end as its floor, below which it helps nobody to lead. Former voters need not
// answer: the present ones do so only once they know that membership, and then refuse them votes.
//
// Otherwise it waits for a membership that admits it as a learner under its poll's nonce. That seat
// is younger than the doubt, so nothing was promised from it. This is how every new replica starts.

// A replica with no leader asks the others for news of the members every inquireTicks.
const inquireTicks = 20

// voter is what a replica must remember about elections.
type voter struct {
	term, vote uint64
	doubtful   bool
	floor      entryID
	// known is the newest membership that is known to be committed. It may be ahead of the store's.
	known members
}

func voterFrom(s *wire.VoterState) voter {
	return voter{s.Term, s.Vote, s.Doubtful, entryID{s.FloorTerm, s.FloorIndex}, members{s.Known}}
}

func (v voter) logged(lastIndex uint64) *wire.VoterState {
	return &wire.VoterState{
		Term: v.term, Vote: v.vote, LastIndex: lastIndex, Known: v.known.Membership,
		Doubtful: v.doubtful, FloorTerm: v.floor.term, FloorIndex: v.floor.index,
	}
}

// doubt is a poll in progress.
type doubt struct {
	// nonce makes sure that only answers given since the doubt began count.
	nonce uint64
	// needed and answered start again whenever the known membership changes.
	needed, answered []cluster.NodeID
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
	r.doubt = &doubt{nonce: rand.Uint64() | 1, term: r.voter.term}
	r.restartPoll()
}

func (r *Replica) restartPoll() {
	d := r.doubt
	d.needed, d.answered, d.end = nil, []cluster.NodeID{r.host.Self}, r.bestEnd()
	if r.voter.known.GetVersion() == 0 { // an empty disk does not know whom to ask
		d.need(r.host.Layout().Wanted(r.id))
	}
	d.need(r.voter.known.voters())
	d.need(r.pendingVoters())
	r.settleDoubt()
}

func (d *doubt) need(nodes []cluster.NodeID) {
	d.needed = append(d.needed, cluster.Without(nodes, d.needed...)...)
}

func (r *Replica) waitingFor() []cluster.NodeID {
	if r.doubt == nil {
		return nil
	}
	return cluster.Without(r.doubt.needed, r.doubt.answered...)
}

// poll asks on behalf of doubtful replicas, and now and then of leaderless ones. It also asks the
// layout's holders, who may be all that is left of the group that an old disk remembers.
func (h *Host) poll() {
	polls := map[cluster.NodeID][]*wire.Standing{}
	for _, r := range h.Replicas() {
		if r.doubt == nil && (r.raft == nil || r.Following() || h.ticks%inquireTicks != 0) {
			continue
		}
		question := &wire.Standing{Group: uint32(r.id), Known: r.voter.known.Membership}
		if r.doubt != nil {
			question.Nonce = r.doubt.nonce
		}
		holders := h.Layout().Holders(r.id)
		for _, id := range append(cluster.Without(r.waitingFor(), holders...), holders...) {
			polls[id] = append(polls[id], question)
		}
	}
	for node, groups := range polls {
		h.Peers.Send(node, peer.Poll, peer.Encode(&wire.Poll{Groups: groups}))
	}
}

// answerPoll counts entries that are not yet synced, as a leader may be about to commit them on the
// strength of a forgotten acknowledgement. It answers only after their sync: a floor that no disk
// holds could never be reached. It says nothing of a group that it has no trace of, which is not
// the same as an empty log.
func (h *Host) answerPoll(from cluster.NodeID, poll *wire.Poll) {
	answer := &wire.Poll{}
	for _, q := range poll.Groups {
		r := h.Replica(cluster.GroupID(q.Group))
		if r == nil {
			if last, ok := h.tombstones[cluster.GroupID(q.Group)]; ok {
				answer.Groups = append(answer.Groups, &wire.Standing{Group: q.Group, Known: last.known.Membership, Dropped: true})
			}
			continue
		}
		if err := r.advance(); err != nil {
			h.fail(r, err)
			return
		}
		r.learn(members{q.Known})
		if l := r.lead.Load(); l != nil && q.Nonce != 0 && !r.members().isVoter(from) {
			l.applicants[from] = q.Nonce
		}
		end := r.bestEnd()
		answer.Groups = append(answer.Groups, &wire.Standing{
			Group: q.Group, Nonce: q.Nonce, Known: r.voter.known.Membership, PendingVoters: convert[uint32](r.pendingVoters()),
			Term: r.voter.term, EndTerm: end.term, EndIndex: end.index,
		})
	}
	h.journal.queue.put(journalItem{then: func() { h.Peers.Send(from, peer.PollAnswer, peer.Encode(answer)) }})
}

func (h *Host) takePollAnswer(from cluster.NodeID, answer *wire.Poll) {
	for _, a := range answer.Groups {
		r := h.Replica(cluster.GroupID(a.Group))
		if r == nil {
			continue
		}
		r.learn(members{a.Known})
		d := r.doubt
		if d == nil || a.Dropped || a.Nonce != d.nonce || a.Known.GetVersion() != r.voter.known.GetVersion() || !slices.Contains(r.waitingFor(), from) {
			continue
		}
		d.answered = append(d.answered, from)
		d.need(convert[cluster.NodeID](a.PendingVoters))
		d.term, d.end = max(d.term, a.Term), laterOf(d.end, entryID{a.EndTerm, a.EndIndex})
		r.settleDoubt()
	}
}

// learn takes another replica's word that a membership is committed.
func (r *Replica) learn(m members) {
	if r.remember(m) && r.doubt != nil {
		r.restartPoll()
	}
}

// catchUpWithMembers acts on what a replica with no leader has learned of the members.
func (r *Replica) catchUpWithMembers() {
	h, known := r.host, r.voter.known
	switch {
	case r.Following():
	case !known.has(h.Self) && slices.Contains(h.Layout().Wanted(r.id), h.Self): // it lost its seat, and needs a new one
		r.distrust()
	case known.GetIndex() > r.raft.BasicStatus().GetCommit() && r.log.holds(known.entry()):
		// Until it applies the change, it may be waiting for the vote of a node that has left.
		if r.advance() == nil && r.raft != nil && r.unsynced.Load() == 0 {
			r.stopRaft()
			r.start()
		}
	}
}

func (r *Replica) settleDoubt() {
	d, known, self := r.doubt, r.voter.known, r.host.Self
	switch {
	case known.ticketOf(self) == d.nonce:
		if known.Term > r.voter.term {
			r.voter.term, r.voter.vote = known.Term, 0
		}
		r.voter.floor = known.entry()
	case len(r.waitingFor()) > 0:
		return
	case d.end.index == 0: // a new cluster's logs start at 1, so this is not a new cluster
		if d.rounds++; d.rounds == 1 {
			r.host.Log.Error("every replica's disk is empty; put a data folder back and restart its node", "shards", r)
		}
		d.answered = d.answered[:1] // it asks again until that is done
		return
	case !known.isVoter(self):
		return
	default:
		r.voter.term, r.voter.vote, r.voter.floor = d.term+1, 0, d.end
	}
	r.doubt, r.voter.doubtful = nil, false
	r.persist(&wire.LogRecord{}, nil)
	r.start()
}

// considerVote reports whether Raft may see a request for a vote.
func (r *Replica) considerVote(m *raftpb.Message) bool {
	known := r.voter.known
	if (entryID{m.GetLogTerm(), m.GetIndex()}).before(r.voter.floor) ||
		!known.isVoter(cluster.NodeID(m.GetFrom())) && m.GetCommit() < known.GetIndex() {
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

// Vouch has doubtful voters go on with the answers that they have, and drops any floor that a
// leaderless replica cannot reach. It returns their groups. A write that only the missing members
// still hold is then lost.
func (h *Host) Vouch(ctx context.Context) ([]cluster.GroupID, error) {
	var vouched []cluster.GroupID
	err := h.inLoop(ctx, func() {
		for _, r := range h.Replicas() {
			switch {
			case r.doubt != nil && r.doubt.end.index > 0 && r.voter.known.isVoter(h.Self):
				r.doubt.needed = nil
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
