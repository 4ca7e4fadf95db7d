package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// reconcile takes the leader's next step from the group's members towards the layout's. A new node
// is a learner until it has caught up and healed, and a voter goes only once its replacement votes.
// If that voter is lost, or there is none, the group needs the vote more than it needs to wait for history.
func (r *Replica) reconcile(l *leadership) {
	layout, m := r.host.Layout(), r.members()
	if l.changing || layout.Version < m.Plan { // an old layout would undo a newer one's work
		return
	}
	if layout.Ended(r.id) {
		r.seal(l, layout)
		return
	}
	move, moving := layout.Moves[r.id]
	if !moving || r.raft.BasicStatus().Applied < m.Index { // Raft would put an empty entry in a change's place
		return
	}
	wanted := layout.Wanted(r.id)
	for _, learner := range m.Learners {
		id := cluster.NodeID(learner.Node)
		if ticket := l.applicants[id]; !slices.Contains(wanted, id) || ticket != 0 && ticket != learner.Ticket {
			r.proposeChange(l, layout, raftpb.ConfChangeRemoveNode, id)
			return
		}
	}
	if spare := cluster.Without(m.voters(), wanted...); len(spare) > 0 && len(m.Voters) > len(wanted) {
		r.removeVoter(l, layout, spare)
		return
	}
	needsVote := len(m.Voters) < len(wanted) || slices.ContainsFunc(cluster.Without(m.voters(), wanted...), func(id cluster.NodeID) bool {
		return layout.Node(id).Dead || r.host.Peers.LongSilent(id)
	})
	for _, id := range cluster.Without(wanted, m.voters()...) {
		switch {
		case !m.has(id) && l.applicants[id] != 0:
			r.proposeChange(l, layout, raftpb.ConfChangeAddLearnerNode, id)
			return
		case m.has(id) && r.keepsUp(id) && (needsVote || r.isWhole(id)):
			r.proposeChange(l, layout, raftpb.ConfChangeAddNode, id)
			return
		}
	}
	// A move that was called off leaves a mark too, so that a leader that has not heard cannot start it.
	if m.Plan < move.Since && cluster.SameNodes(m.voters(), wanted) {
		r.proposeChange(l, layout, raftpb.ConfChangeUpdateNode, r.host.Self)
	}
}

// removeVoter lets a silent voter go first. It leaves a majority that is up to date, and never
// removes the leader, which hands over instead.
func (r *Replica) removeVoter(l *leadership, layout *cluster.Layout, spare []cluster.NodeID) {
	self := r.host.Self
	if spare = cluster.Without(spare, self); len(spare) == 0 {
		r.handOver(r.bestSuccessor())
		return
	}
	leaver := spare[max(0, slices.IndexFunc(spare, func(id cluster.NodeID) bool { return !r.keepsUp(id) }))]
	rest := cluster.Without(r.members().voters(), leaver)
	behind := slices.DeleteFunc(cluster.Without(rest, self), r.keepsUp)
	if len(rest)-len(behind) > len(rest)/2 {
		r.proposeChange(l, layout, raftpb.ConfChangeRemoveNode, leaver)
	}
}

func (r *Replica) proposeChange(l *leadership, layout *cluster.Layout, kind raftpb.ConfChangeType, id cluster.NodeID) {
	m := r.members()
	next := &wire.Membership{Version: m.Version + 1, Plan: layout.Version, Voters: slices.Clone(m.Voters)}
	next.Learners = slices.DeleteFunc(slices.Clone(m.Learners), func(l *wire.Learner) bool { return l.Node == uint32(id) })
	switch kind {
	case raftpb.ConfChangeAddLearnerNode:
		next.Learners = append(next.Learners, &wire.Learner{Node: uint32(id), Ticket: l.applicants[id]})
	case raftpb.ConfChangeAddNode:
		next.Voters = append(next.Voters, uint32(id))
	case raftpb.ConfChangeRemoveNode:
		next.Voters = convert[uint32](cluster.Without(m.voters(), id))
	}
	if layout.Ended(r.id) {
		next.Seal = &wire.Seal{Group: uint32(r.id), Incarnations: []byte(r.voter.incarnations)}
	}
	if status := r.raft.BasicStatus(); status.GetTerm() != l.term || status.Lead != uint64(r.host.Self) {
		return // deposed in this very pass
	}
	delete(l.applicants, id)
	l.changing = r.raft.ProposeConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: proto.Uint64(uint64(id)), Context: members{next}.encode()}) == nil
}
