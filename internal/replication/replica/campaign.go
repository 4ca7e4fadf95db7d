package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/restart"
)

// This file says when a replica campaigns. Raft's own timer is not used, as it is fixed, and two that end together split the vote.
//
// Replicas with no leader campaign one after another, in the layout's order. One that has voted, for itself or another,
// first waits for the outcome. Every wait grows with the measured pace of a majority.
const (
	// turnTicks is the time between two replicas' turns.
	turnTicks = 2
	// patienceTicks is how long a replica waits for a leader or a candidate whose node is alive. For a candidate
	// it doubles with each term that elects nobody, up to mostBackoffs times.
	patienceTicks, mostBackoffs = 20, 3
	// lateTicks is how long a request for a vote, or a former leader's proposal, may still come to something.
	lateTicks = 10
)

// campaign belongs to the loop.
type campaign struct {
	// The turns began at turnsFrom. This replica last took one at tookTurn.
	turnsFrom, tookTurn int
	// At votedTick it voted for candidate, which is zero once that is no longer waited for.
	candidate cluster.NodeID
	votedTick int
	// contested says that the candidate is this replica, and that it has been refused a vote.
	contested bool
	// failures counts the candidates given up since there was a leader.
	failures int
	// ignored is the last pre-vote that came while this replica had a leader, at ignoredTick.
	ignored     *raftpb.Message
	ignoredTick int
}

// patience is short in a contest, as a voter that is deaf would never settle it.
func (c *campaign) patience() int {
	ticks := patienceTicks
	if c.contested {
		ticks = turnTicks
	}
	return ticks << min(c.failures, mostBackoffs)
}

// majorityTicks returns how long it takes to hear from a majority, or from all the live voters if those are fewer.
func (r *Replica) majorityTicks(takes func(peer.Pace) time.Duration) int {
	peers := r.host.Peers
	if takes(peers.Slowest()) < tickEvery {
		return 0
	}
	times := []time.Duration{0}
	for _, id := range r.liveVoters() {
		times = append(times, takes(peers.PaceOf(id)))
	}
	slices.Sort(times)
	return int(times[min(r.members().quorum(), len(times)-1)] / tickEvery)
}

// roundTicks is how long a majority takes to log something and say so. It is zero in a sound group.
func (r *Replica) roundTicks() int { return r.majorityTicks(peer.Pace.Round) }

// turnLength is in ticks. The answer to a pre-vote may wait for a record, and that for the sync before it.
func (r *Replica) turnLength() int {
	return turnTicks + r.majorityTicks(func(p peer.Pace) time.Duration { return p.Trip + 2*p.Sync })
}

func (r *Replica) tripTicks() int {
	return r.majorityTicks(func(p peer.Pace) time.Duration { return p.Trip })
}

// raftTickEvery slows a leader's Raft, which would otherwise step down before answers can come over slow links.
func (r *Replica) raftTickEvery() int { return 1 + 2*r.tripTicks()/electionTicks }

// hurry starts the turns afresh.
func (r *Replica) hurry() { r.election.turnsFrom, r.election.candidate = r.host.ticks+1, 0 }

// seekLeader is a tick of a replica that does not lead.
func (r *Replica) seekLeader() {
	h, c, round := r.host, &r.election.campaign, r.roundTicks()
	switch leader := r.Leader(); {
	case leader == h.Self: // its term's first entry has yet to commit
	case leader != 0:
		if c.failures = 0; h.Peers.Silent(leader) || h.ticks > r.ledTick+patienceTicks+round {
			r.suspect(leader, quiet)
		}
	case c.candidate == 0:
		r.campaignInTurn(r.turnLength())
	case h.Peers.Silent(c.candidate), c.candidate == h.Self && r.raft.BasicStatus().RaftState == raft.StateFollower:
		r.hurry()
	case h.ticks > c.votedTick+c.patience()+2*round: // a vote's sync may wait for another
		r.hurry()
		// Replicas that differ on who is alive may take the same turn.
		c.turnsFrom += rand.IntN(1 + 2*min(c.failures, mostBackoffs)*(turnTicks+round))
		c.failures++
	}
}

func (r *Replica) campaignInTurn(turnLength int) {
	h, c, live := r.host, &r.election.campaign, r.liveVoters()
	turn := slices.Index(live, h.Self)
	due := c.turnsFrom + turn*turnLength
	if c.tookTurn >= c.turnsFrom {
		due = c.tookTurn + max(len(live), 2)*turnLength + rand.IntN(turnTicks)
	}
	if turn >= 0 && h.ticks >= due {
		r.takeTurn()
	}
}

func (r *Replica) takeTurn() {
	// A vote or a leader that came in this very pass has yet to be noted.
	if status := r.raft.BasicStatus(); !r.mayLead() || status.Lead != raft.None || status.GetTerm() != r.voter.Term || status.GetVote() != r.voter.Vote {
		return
	}
	c := &r.election.campaign
	c.tookTurn, c.turnsFrom = r.host.ticks, min(c.turnsFrom, r.host.ticks)
	_ = r.raft.Campaign()
}

// suspect reacts to a peer's silence or closed connection. If the peer lives, the others refuse the pre-vote.
// The first in turn campaigns at once. The others may well notice a moment after it, and then answer it.
func (r *Replica) suspect(node cluster.NodeID, why Reason) {
	if r.raft == nil {
		return
	}
	if r.noteCutOff(); r.Leader() != node || r.raft.BasicStatus().Lead != uint64(node) {
		return
	}
	r.host.noteMissed(node, why)
	_ = r.raft.ForgetLeader()
	r.touch()
	r.hurry()
	c := &r.election.campaign
	if asked := c.ignored; asked != nil && r.host.ticks <= c.ignoredTick+lateTicks {
		if c.ignored = nil; r.considerVote(asked) {
			r.answerPreVote(asked)
		}
	} else if live := r.liveVoters(); len(live) > 0 && live[0] == r.host.Self {
		r.takeTurn()
	}
}

func (r *Replica) answerPreVote(asked *raftpb.Message) {
	if asked.GetTerm() > r.raft.BasicStatus().GetTerm() { // if it is from the leader, that has stepped down
		r.suspect(cluster.NodeID(asked.GetFrom()), steppedDown)
	}
	h, c, status := r.host, &r.election.campaign, r.raft.BasicStatus()
	theirs, live := restart.At(asked.GetLogTerm(), asked.GetIndex()), r.liveVoters()
	if status.Lead != raft.None {
		c.ignored, c.ignoredTick = asked, h.ticks
	}
	// Two that campaign together would each let the other begin the term, and then vote for itself. So the first in turn does not.
	if status.RaftState == raft.StatePreCandidate && h.ticks < c.tookTurn+r.turnLength() && asked.GetTerm() == status.GetTerm()+1 &&
		theirs == r.log.end() && slices.Index(live, h.Self) < slices.Index(live, cluster.NodeID(asked.GetFrom())) {
		return
	}
	r.step(asked)
	// One that refuses a shorter log need not wait for its turn. With any more voters left, several might do so at once.
	if status.RaftState == raft.StateFollower && c.candidate == 0 && theirs.Before(r.log.end()) && len(live) == 2 {
		r.takeTurn()
	}
}

// followElection notes what Raft has just done, before that is published or logged.
func (r *Replica) followElection(status raft.BasicStatus) {
	h, c := r.host, &r.election.campaign
	switch newTerm := status.GetTerm() != r.voter.Term; {
	case status.Lead != raft.None:
		c.candidate = 0
	case status.GetVote() != raft.None && (newTerm || status.GetVote() != r.voter.Vote):
		c.candidate, c.votedTick, c.contested = cluster.NodeID(status.GetVote()), h.ticks, false
	case newTerm || r.Leader() != 0: // a candidate that was refused for its shorter log may be unable to win
		r.hurry()
	}
}
