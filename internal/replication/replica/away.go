package replica

import (
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
)

// This file says when a leader takes a voter's vote, and when it gives that back. restart/away.go says why.
//
// Until the vote is back, the node cannot take the place of another that fails. So it is taken late, and only if none of the
// others hears the node. It is given back as soon as one does, before the node has caught up. A hung disk counts as silence.

// awayTicks outlasts a restart and a quick reboot.
const awayTicks = int(45 * time.Second / tickEvery)

// absent, present and mayAnswer are the transport's LongSilent, Running and the opposite of Silent, for what needs a sync.
func (h *Host) absent(id cluster.NodeID) bool    { return h.Peers.LongSilent(id) || h.Peers.Hung(id) }
func (h *Host) present(id cluster.NodeID) bool   { return h.Peers.Running(id) && !h.Peers.Hung(id) }
func (h *Host) mayAnswer(id cluster.NodeID) bool { return h.hears(id) && !h.Peers.Hung(id) }

func (h *Host) noteWhoIsHeard() {
	for _, n := range h.Layout().Nodes {
		if h.absent(n.ID) {
			h.missedTick[n.ID] = h.ticks
		} else {
			h.heardTick[n.ID] = h.ticks
		}
	}
}

// wordOnOthers is what this replica can tell a leader of the other seats, or of the one that is away.
func (r *Replica) wordOnOthers() uint64 {
	h, m := r.host, r.members()
	others := cluster.Without(m.Staying(), h.Self)
	if m.GetAway() != 0 {
		others = []cluster.NodeID{cluster.NodeID(m.Away)}
	}
	switch {
	case slices.ContainsFunc(others, func(id cluster.NodeID) bool { return h.ticks > h.heardTick[id]+awayTicks }):
		return saysMissesOne
	case !slices.ContainsFunc(others, func(id cluster.NodeID) bool { return !h.present(id) }):
		return saysHearsAll
	}
	return 0
}

func (r *Replica) anyVoterSays(what uint64) bool {
	return slices.ContainsFunc(r.members().Staying(), func(id cluster.NodeID) bool { return r.wordOf(id)&what != 0 })
}

// maySetAside leaves out five replicas of a shard, which are chosen so that any three serve. Nobody chooses the control group's size.
func (r *Replica) maySetAside() bool {
	m := r.members()
	return len(m.Voters) == 3 || len(m.Voters) == 5 && r.id == cluster.ControlGroup
}

// setAsideIfAway reports whether a vote is to be taken. Enough of the voters that stay must have spoken lately, and be whole.
func (r *Replica) setAsideIfAway(l *leadership, layout *cluster.Layout) bool {
	h, m := r.host, r.members()
	absent := slices.DeleteFunc(m.Staying(), func(id cluster.NodeID) bool { return !h.absent(id) })
	stays := func(id cluster.NodeID) bool { return id == h.Self || r.isWhole(id) && !h.absent(id) }
	due := len(absent) > 0 && r.maySetAside() && m.HasQuorum(stays) && r.anyVoterSays(saysMissesOne) &&
		!slices.ContainsFunc(cluster.Without(m.Staying(), absent...), func(id cluster.NodeID) bool { return r.wordOf(id)&saysHearsAll != 0 })
	if due {
		longest := slices.MinFunc(absent, func(a, b cluster.NodeID) int { return h.heardTick[a] - h.heardTick[b] })
		r.proposeChange(l, layout, restart.SetAside(m.Membership, longest))
	}
	return due
}

// reseatIfDue reports whether the vote is to be given back. That comes before a split, so that heirs begin with all three.
//
// The voters must have spoken since the node's return. A change that is logged and cannot commit would only add to those whom a poll awaits.
func (r *Replica) reseatIfDue(l *leadership, layout *cluster.Layout) bool {
	h, m := r.host, r.members()
	spokeSince := func(id cluster.NodeID) bool {
		return id == h.Self || r.wordOf(id)&saysHearsAll != 0 || r.heal.words[id].tick > h.missedTick[cluster.NodeID(m.Away)]+heartbeatTicks
	}
	due := m.Away != 0 && (layout.Ended(r.id) || r.anyVoterSays(saysHearsAll) && m.HasQuorum(spokeSince))
	if due {
		r.proposeChange(l, layout, restart.Reseat(m.Membership))
	}
	return due
}

// awaitedForVote returns the voters that must be up before this replica, if it has been away, gets its vote back.
func (r *Replica) awaitedForVote() []cluster.NodeID {
	if known := r.voter.Known; known.GetAway() == uint32(r.host.Self) {
		return slices.DeleteFunc(known.Staying(), r.host.mayAnswer)
	}
	return nil
}

// lacksOnlyItsVote reports whether the group has no majority up, and would have one if this replica were not away.
func (r *Replica) lacksOnlyItsVote() bool {
	known, up := r.voter.Known, r.host.mayAnswer
	return known.GetAway() == uint32(r.host.Self) && !known.HasQuorum(up) && restart.Reseat(known).HasQuorum(up)
}
