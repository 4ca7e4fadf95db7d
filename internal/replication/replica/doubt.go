package replica

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Raft is unsafe if a replica forgets a vote or an entry that it acknowledged. So a replica whose
// disk cannot be shown to be current is doubtful: it answers polls and nothing else. There are two
// ways out, and both rest on the newest membership that it has heard to be committed.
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
//
// Each doubt begins a new incarnation, which voids all that the replica said before and all that
// another copy of its disk may yet say. Those who answer sync it first, and every message carries all
// the incarnations that its sender knows. So any majority that would count an older incarnation has a
// member that reveals the newer one. model_test.go checks these rules, and that each is needed.

// A replica with no leader asks the others for news of the members every inquireTicks.
const inquireTicks = 20

// Of five replicas, enough may have answered before the leader has. It is given leaderPolls more rounds.
const leaderPolls = 2

// voter is what a replica must remember about elections.
type voter struct {
	term, vote uint64
	// lost says that its disk is known to have lost something, and that it has yet to reach its floor.
	doubtful, lost bool
	floor          entryID
	// known is the newest membership that is known to be committed. It may be ahead of the store's.
	known        members
	incarnations incarnations
	// committed is the last entry that is known to be committed. On disk it lags by a tick or two.
	committed    entryID
	contradicted bool
}

func voterFrom(s *wire.VoterState) voter {
	return voter{
		term: s.Term, vote: s.Vote, doubtful: s.Doubtful, lost: s.Lost, floor: entryID{s.FloorTerm, s.FloorIndex}, known: members{s.Known},
		incarnations: incarnations(s.Incarnations), committed: entryID{s.CommittedTerm, s.CommittedIndex}, contradicted: s.Contradicted,
	}
}

func (v voter) logged(lastIndex uint64) *wire.VoterState {
	return &wire.VoterState{
		Term: v.term, Vote: v.vote, LastIndex: lastIndex, Known: v.known.Membership,
		Doubtful: v.doubtful, Lost: v.lost, FloorTerm: v.floor.term, FloorIndex: v.floor.index, Incarnations: []byte(v.incarnations),
		CommittedTerm: v.committed.term, CommittedIndex: v.committed.index, Contradicted: v.contradicted,
	}
}

// doubt is a poll in progress.
type doubt struct {
	// nonce makes sure that only answers given since the doubt began count.
	nonce uint64
	// tally starts again whenever the known membership changes.
	tally tally
	// term and end are the highest so far, this replica's own included.
	term uint64
	end  entryID
	// leader has answered as the leader of leaderTerm, and counts nothing as held here that is not.
	leader     cluster.NodeID
	leaderTerm uint64
	// polls counts the rounds of questions since there have been enough answers.
	polls int
	// allEmpty says that every member has answered with an empty log, and reported that this has been logged.
	allEmpty, reported bool
	// lost says, for each node that has answered and for this one, whether it had no log and no floor, or is known to have lost some.
	lost map[cluster.NodeID]bool
	// justMade says that this is the first start of a cluster that was created a moment ago.
	justMade bool
	// Until patientUntil, a tick, a newer layout may yet come. An operator's vouch ends that, and the need for sound disks.
	patientUntil int
	vouched      bool
	// survivorVouched says that an answer came from a replica that an operator has chosen to go on from.
	survivorVouched bool
}

func (r *Replica) belowFloor() bool { return r.log.end().before(r.voter.floor) }

func (r *Replica) bestEnd() entryID { return laterOf(r.log.end(), r.voter.floor) }

// distrust makes a replica doubtful, or starts its doubt again.
func (r *Replica) distrust() {
	r.stopRaft()
	r.voter.doubtful = true
	r.beginDoubt()
	r.persist(&wire.LogRecord{}, nil)
}

func (r *Replica) beginDoubt() {
	self := r.host.Self
	known, _ := r.voter.incarnations.merge(incarnations(r.voter.known.GetBirth().GetIncarnations())) // an heir's go on from its parent's
	r.setIncarnations(known.with(self, known.of(self).next()))
	r.doubt, r.census = &doubt{nonce: rand.Uint64() | 1, term: r.voter.term, patientUntil: r.host.ticks + int(peer.FoundWithin/tickEvery)}, nil
	if m := r.voter.known; r.host.JustMade && known.of(self) == 0 && m.GetVersion() == 1 && m.Birth == nil {
		r.doubt.justMade, r.doubt.patientUntil = true, 0
	}
	r.restartPoll()
}

func (r *Replica) restartPoll() {
	d := r.doubt
	d.tally, d.end = newTally(r.host.Self), r.bestEnd()
	d.lost, d.allEmpty = map[cluster.NodeID]bool{r.host.Self: d.end.index == 0 || r.voter.lost}, false
	if r.voter.known.GetVersion() == 0 { // an empty disk does not know whom to ask
		d.tally.require(r.host.Layout().Wanted(r.id))
	}
	d.tally.requireOf(r.voter.known.Membership)
	d.tally.requireOf(r.pendingMembers()...)
	r.settleDoubt()
}

func (r *Replica) waitingFor() []cluster.NodeID {
	if r.doubt == nil {
		return nil
	}
	return r.doubt.tally.waitingFor()
}

// incarnations is safe outside the loop.
func (r *Replica) incarnations() incarnations { return *r.published.Load() }

func (r *Replica) setIncarnations(v incarnations) {
	r.voter.incarnations = v
	r.published.Store(&v)
}

// hear takes the incarnations that came with a message, and reports whether its sender's own is the newest.
// If not, the message must not count.
func (r *Replica) hear(from cluster.NodeID, theirs incarnations) (current bool) {
	if theirs == r.voter.incarnations {
		return true
	}
	merged, renewed := r.voter.incarnations.merge(theirs)
	if len(renewed) > 0 && !r.Dropped() {
		r.setIncarnations(merged)
		if slices.Contains(renewed, r.host.Self) {
			if !r.voter.doubtful {
				r.host.Log.Warn("this node has since started from another copy of its folder, so this one may be out of date", "shards", r)
			}
			r.distrust()
		} else {
			r.persist(&wire.LogRecord{}, nil)
			r.discount(renewed)
		}
	}
	return theirs.of(from) == merged.of(from)
}

// discount drops what some nodes' older incarnations have said and that has yet to be acted on: answers
// to a poll or a probe, votes, and acknowledgements of entries that are not committed.
func (r *Replica) discount(nodes []cluster.NodeID) {
	if r.doubt != nil {
		for _, id := range nodes {
			delete(r.doubt.tally.answers, id)
		}
	}
	r.census = nil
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

// poll asks on behalf of doubtful replicas, and now and then of leaderless ones. It also asks the
// layout's holders, who may be all that is left of the group that an old disk remembers.
func (h *Host) poll() {
	polls := map[cluster.NodeID][]*wire.Standing{}
	for _, r := range h.Replicas() {
		if r.awaitsAnswers() && len(r.waitingFor()) == 0 {
			r.doubt.polls++
			r.settleDoubt()
		}
		r.reportIfAllEmpty()
		if r.doubt == nil && (r.raft == nil || r.Following() || h.ticks%inquireTicks != 0) {
			continue
		}
		question := &wire.Standing{Group: uint32(r.id), Known: r.voter.known.Membership, Incarnations: []byte(r.voter.incarnations), Lost: r.isEmptyStandIn()}
		asked := h.Layout().Holders(r.id)
		if r.doubt != nil {
			question.Nonce = r.doubt.nonce
			asked = append(cluster.Without(r.doubt.tally.voters(), asked...), asked...)
		}
		for _, id := range asked {
			polls[id] = append(polls[id], question)
		}
	}
	for node, groups := range polls {
		h.Peers.Send(node, peer.Poll, peer.Encode(&wire.Poll{Groups: groups}))
	}
}

// answerPoll counts entries that are not yet synced, as a leader may be about to commit them on the
// strength of a forgotten acknowledgement. It answers only after their sync, as a floor that no disk
// holds could never be reached, and after that of the asker's incarnation. It says nothing of a group
// that it has no trace of, which is not the same as an empty log.
func (h *Host) answerPoll(from cluster.NodeID, poll *wire.Poll) {
	answer := &wire.Poll{}
	for _, q := range poll.Groups {
		h.noteAsker(seat{cluster.GroupID(q.Group), from}, q.Lost)
		r := h.Replica(cluster.GroupID(q.Group))
		if r == nil {
			if last, ok := h.tombstones[cluster.GroupID(q.Group)]; ok {
				answer.Groups = append(answer.Groups, &wire.Standing{
					Group: q.Group, Known: last.known.Membership, Incarnations: []byte(last.incarnations), Dropped: true,
				})
			}
			continue
		}
		current := r.hear(from, incarnations(q.Incarnations))
		if err := r.advance(); err != nil {
			h.fail(r, err)
			return
		}
		r.learn(members{q.Known})
		if l := r.lead.Load(); l != nil && current && q.Nonce != 0 && !r.members().isVoter(from) {
			l.applicants[from] = q.Nonce
		}
		var matched *wire.EntryID
		if current && q.Nonce != 0 {
			matched = r.matchedBy(from)
		}
		end := r.bestEnd()
		answer.Groups = append(answer.Groups, &wire.Standing{
			Group: q.Group, Nonce: q.Nonce, Known: r.voter.known.Membership, Pending: r.pendingMembers(),
			Term: r.voter.term, EndTerm: end.term, EndIndex: end.index, Matched: matched,
			Incarnations: []byte(r.voter.incarnations), Doubtful: r.voter.doubtful || r.voter.contradicted, Lost: r.voter.lost,
			Vouched: r.vouched && h.Layout().ActiveFormat() >= cluster.Format3,
		})
	}
	h.journal.queue.put(journalItem{then: func() { h.Peers.Send(from, peer.PollAnswer, peer.Encode(answer)) }})
}

// matchedBy returns the last entry that this replica, as the leader, counts a node as holding. Otherwise it returns nil.
func (r *Replica) matchedBy(node cluster.NodeID) (matched *wire.EntryID) {
	if r.raft == nil {
		return nil
	}
	if status := r.raft.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != r.voter.term {
		return nil
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != uint64(node) {
			return
		}
		if term, known := r.log.termEver(p.Match); known || p.Match == 0 {
			matched = &wire.EntryID{Term: term, Index: p.Match}
		}
	})
	return matched
}

func (h *Host) takePollAnswer(from cluster.NodeID, answer *wire.Poll) {
	for _, a := range answer.Groups {
		r := h.Replica(cluster.GroupID(a.Group))
		if r == nil {
			continue
		}
		current := r.hear(from, incarnations(a.Incarnations))
		r.learn(members{a.Known})
		d := r.doubt
		if d == nil || !current || a.Dropped || a.Nonce != d.nonce || a.Known.GetVersion() != r.voter.known.GetVersion() || !d.tally.wants(from, a.Doubtful) && !d.asksAgain(from) {
			continue
		}
		d.tally.answers[from], d.lost[from] = a.Doubtful, a.EndIndex == 0 || a.Lost
		d.survivorVouched = d.survivorVouched || a.Vouched
		d.tally.requireOf(a.Pending...)
		d.term, d.end = max(d.term, a.Term), laterOf(d.end, entryID{a.EndTerm, a.EndIndex})
		if m := a.Matched; m != nil && a.Term == d.term && (m.Index == 0 || r.log.holds(entryID{m.Term, m.Index})) {
			d.leader, d.leaderTerm = from, a.Term
		}
		r.settleDoubt()
	}
}

// asksAgain reports whether a voter's later answer could end the wait for a lost majority, as it does once that voter has caught up.
func (d *doubt) asksAgain(from cluster.NodeID) bool {
	return d.mostlyLost() && slices.Contains(d.tally.voters(), from)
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
		d.allEmpty = true
		clear(d.tally.answers) // it asks again until that is done
		return
	case !known.isVoter(self), r.mayBeFormer():
		return
	case d.leader != 0 && d.leaderTerm == d.term:
		r.voter.term, r.voter.vote, r.voter.floor = d.term, uint64(d.leader), d.end
	case d.polls < leaderPolls && slices.ContainsFunc(d.tally.voters(), r.mayYetAnswer):
		return
	default:
		r.voter.term, r.voter.vote, r.voter.floor = d.term+1, 0, d.end
	}
	if r.voter.contradicted { // see setContradicted
		r.voter.floor = entryID{}
	}
	r.vouched = r.vouched || d.vouched
	r.voter.lost = (r.voter.lost || r.log.end().index == 0) && known.isVoter(self) && !d.vouched && !d.survivorVouched
	r.endDoubt(&wire.LogRecord{})
}

func (r *Replica) endDoubt(record *wire.LogRecord) {
	r.doubt, r.census, r.voter.doubtful, r.voter.lost = nil, nil, false, r.voter.lost && r.belowFloor()
	r.polled = true
	r.persist(record, nil)
	r.start()
}

// reportIfAllEmpty passes over a newcomer and an heir, whose history is with nodes or groups that the layout has yet to let go.
func (r *Replica) reportIfAllEmpty() {
	d, layout := r.doubt, r.host.Layout()
	if d == nil || !d.allEmpty || d.end.index > 0 || d.reported || r.host.ticks < d.patientUntil || len(layout.Moves[r.id].Leaving) > 0 || len(layout.Dividing) > 0 {
		return
	}
	d.reported = true
	r.host.Log.Error("every replica's disk is empty; put a data folder back and restart its node", "shards", r)
}

func (r *Replica) mayYetAnswer(node cluster.NodeID) bool {
	_, answered := r.doubt.tally.answers[node]
	return !answered && !r.host.Peers.Silent(node)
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
