package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// reconcile takes the leader's next step from the group's members towards the layout's. A new node
// is a learner until it has caught up and healed, and then takes a voter's place in a joint change.
// If that voter is lost, or there is none, the group needs the vote more than it needs to wait for history.
func (r *Replica) reconcile(l *leadership) {
	layout, m := r.host.Layout(), r.members()
	if l.changing || layout.Version < m.Plan { // an old layout would undo a newer one's work
		return
	}
	if m.Joint() {
		r.leaveJoint(l, layout)
		return
	}
	if r.reseatIfDue(l, layout) {
		return
	}
	if layout.Ended(r.id) {
		r.seal(l, layout)
		return
	}
	move, moving := layout.Moves[r.id]
	if r.setAsideIfAway(l, layout) || !moving {
		return
	}
	wanted, next := layout.Wanted(r.id), m.successor()
	for i, learner := range m.Learners {
		id := cluster.NodeID(learner.Node)
		if ticket := l.applicants[id]; !slices.Contains(wanted, id) || ticket != 0 && ticket != learner.Ticket {
			next.Learners = slices.Delete(next.Learners, i, i+1)
			delete(l.applicants, id)
			r.proposeChange(l, layout, next)
			return
		}
	}
	joiners := cluster.Without(wanted, m.Seats()...)
	for _, id := range joiners {
		if !m.Has(id) && l.applicants[id] != 0 {
			next.Learners = append(next.Learners, &wire.Learner{Node: uint32(id), Ticket: l.applicants[id]})
			delete(l.applicants, id)
			r.proposeChange(l, layout, next)
			return
		}
	}
	switch settled := cluster.SameNodes(m.Seats(), wanted); {
	case !settled && r.canTakeOver(layout, joiners):
		next.Outgoing, next.Voters, next.Learners, next.Away = m.Voters, convert[uint32](wanted), nil, 0
		r.proposeChange(l, layout, next)
	case settled && m.Plan < move.Since: // a move that was called off leaves a mark too, so that a leader that has not heard cannot start it
		r.proposeChange(l, layout, next)
	}
}

// canTakeOver reports whether the wanted voters are ready: the new ones and a majority of all are up to date.
func (r *Replica) canTakeOver(layout *cluster.Layout, joiners []cluster.NodeID) bool {
	wanted, voters := layout.Wanted(r.id), r.members().AllVoters()
	needsVote := len(voters) < len(wanted) || slices.ContainsFunc(cluster.Without(voters, wanted...), func(id cluster.NodeID) bool {
		return layout.Node(id).Dead || r.host.Peers.LongSilent(id)
	})
	unready := func(id cluster.NodeID) bool { return !r.keepsUp(id) || !needsVote && !r.isWhole(id) }
	return !slices.ContainsFunc(joiners, unready) && wire.IsMajority(wanted, func(id cluster.NodeID) bool { return id == r.host.Self || r.follows(id) })
}

// leaveJoint never removes the leader, which hands over instead.
func (r *Replica) leaveJoint(l *leadership, layout *cluster.Layout) {
	m := r.members()
	stays := func(id cluster.NodeID) bool { return slices.Contains(m.Staying(), id) }
	if stays(r.host.Self) {
		r.proposeChange(l, layout, m.successor())
	} else {
		r.handOver(r.bestSuccessorAmong(stays), leaving)
	}
}

// successor returns a draft of the next membership, which differs only in that it is not joint.
func (m members) successor() *wire.Membership {
	return &wire.Membership{Version: m.Version + 1, Voters: m.Voters, Learners: slices.Clone(m.Learners), Away: m.Away}
}

// proposeChange is the only guard against two changes in flight, as Raft's own cannot tell what an entry does.
func (r *Replica) proposeChange(l *leadership, layout *cluster.Layout, next *wire.Membership) {
	status := r.raft.BasicStatus()
	if status.GetTerm() != l.term || status.Lead != uint64(r.host.Self) {
		return // deposed in this very pass
	}
	if l.changing || len(r.log.changesAfter(status.Applied)) > 0 {
		return
	}
	next.Plan = layout.Version
	l.changing = r.raft.ProposeConfChange(members{next}.proposal()) == nil
}

// proposal is the form in which a membership is logged.
func (m members) proposal() *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: m.encode()}
}
