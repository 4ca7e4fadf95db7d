package restart

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Of three voters, one that has rebooted must hear from both others, since it may have made a majority with either. So
// while one is down for long, the other two take its vote away. Every majority is then those two, as it was anyway, and
// each can end the other's doubt. The price is that the third gets its vote back only while both are up.
// Likewise four of five can reboot together once the fifth is away. A majority is three with or without it.

// SetAside returns the membership that begins to take a voter's vote away.
//
// It is joint, though one voter could leave in a single step. The step after it shows that both of the others know it to be committed.
// Otherwise one of them could go back to a machine whose disk does not know that, and make a majority with the third,
// which has heard of no later incarnation.
func SetAside(m *wire.Membership, id cluster.NodeID) *wire.Membership {
	rest := slices.DeleteFunc(slices.Clone(m.Voters), func(voter uint32) bool { return voter == uint32(id) })
	return &wire.Membership{Version: m.Version + 1, Voters: rest, Outgoing: m.Voters, Learners: m.Learners, Away: uint32(id)}
}

// Reseat returns the membership that gives the vote back. The node need not have caught up, as a majority is as large either way.
func Reseat(m *wire.Membership) *wire.Membership {
	return &wire.Membership{Version: m.Version + 1, Voters: append(slices.Clone(m.Voters), m.Away), Learners: m.Learners}
}
