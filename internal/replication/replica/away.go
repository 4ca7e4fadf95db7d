package replica

import (
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
)

// This file says when a leader takes the vote from one of three, and when it gives that back. restart/away.go says why.
//
// Until the vote is back, the node cannot take the place of a second that fails. So it is taken late, and only if neither of the
// others hears the node. It is given back as soon as either does, before the node has caught up.

// awayTicks outlasts a restart and a quick reboot.
const awayTicks = int(45 * time.Second / tickEvery)

func (h *Host) noteWhoIsHeard() {
	for _, n := range h.Layout().Nodes {
		if !h.Peers.LongSilent(n.ID) {
			h.heardTick[n.ID] = h.ticks
		}
	}
}

// wordOnOthers is what this replica can tell a leader of the other seats.
func (r *Replica) wordOnOthers() uint64 {
	h, m := r.host, r.members()
	others := cluster.Without(append(m.Staying(), cluster.NodeID(m.GetAway())), h.Self, 0)
	switch {
	case h.Layout().ActiveFormat() < cluster.Format3:
	case slices.ContainsFunc(others, func(id cluster.NodeID) bool { return h.ticks > h.heardTick[id]+awayTicks }):
		return saysMissesOne
	case !slices.ContainsFunc(others, func(id cluster.NodeID) bool { return !h.Peers.Running(id) }):
		return saysHearsAll
	}
	return 0
}

func (r *Replica) anyVoterSays(what uint64) bool {
	return slices.ContainsFunc(r.members().Staying(), func(id cluster.NodeID) bool { return r.wordOf(id)&what != 0 })
}

// setAsideIfAway is for the leader of a group that is at rest. The voter that stays must have spoken lately, and be whole.
func (r *Replica) setAsideIfAway(l *leadership, layout *cluster.Layout) {
	m := r.members()
	others := cluster.Without(m.Staying(), r.host.Self)
	silent := slices.IndexFunc(others, r.host.Peers.LongSilent)
	if len(others) == 2 && silent >= 0 && r.isWhole(others[1-silent]) && r.anyVoterSays(saysMissesOne) && !r.anyVoterSays(saysHearsAll) {
		r.proposeChange(l, layout, restart.SetAside(m.Membership, others[silent]))
	}
}

// reseatIfDue reports whether the vote is to be given back. That comes before a split, so that heirs begin with all three.
func (r *Replica) reseatIfDue(l *leadership, layout *cluster.Layout) bool {
	m := r.members()
	due := m.Away != 0 && (layout.Ended(r.id) || r.anyVoterSays(saysHearsAll))
	if due {
		r.proposeChange(l, layout, restart.Reseat(m.Membership))
	}
	return due
}

// awaitedForVote returns the voters that must be up before this replica, if it has been away, gets its vote back.
func (r *Replica) awaitedForVote() []cluster.NodeID {
	if known := r.voter.Known; known.GetAway() == uint32(r.host.Self) {
		return slices.DeleteFunc(known.Staying(), r.host.hears)
	}
	return nil
}
