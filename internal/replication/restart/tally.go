package restart

import (
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// tally decides when a doubtful replica has heard enough. For each membership that may be in force, it
// needs answers from all the other voters, or from a majority of the voters that are not doubtful themselves.
//
// With all, the one other holder of a write is among them, whoever else has forgotten. A majority that
// leaves out the asker shares a voter with every majority that the asker was part of, or that an older
// incarnation of it could yet be part of. Of three voters the two rules ask the same; of five, the second asks for three.
// Of the four that stay while a fifth is away, a majority is three, so two others meet each that has the asker.
type tally struct {
	self cluster.NodeID
	// memberships has the voters of each.
	memberships [][]cluster.NodeID
	// besideAway has the known voters, if one more is away.
	besideAway []cluster.NodeID
	// answers says, for each node that has answered, whether it was doubtful then.
	answers map[cluster.NodeID]bool
}

func newTally(self cluster.NodeID) tally {
	return tally{self: self, answers: map[cluster.NodeID]bool{}}
}

func (t *tally) require(voters []cluster.NodeID) {
	if !slices.ContainsFunc(t.memberships, func(m []cluster.NodeID) bool { return cluster.SameNodes(m, voters) }) {
		t.memberships = append(t.memberships, voters)
	}
}

// requireOf takes the two sets of voters in a joint membership as two memberships.
func (t *tally) requireOf(memberships ...*wire.Membership) {
	for _, m := range memberships {
		for _, voters := range m.VoterSets() {
			t.require(voters)
		}
	}
}

// mostly reports whether something is true of enough voters to commit, in any of the memberships.
func (t *tally) mostly(is func(cluster.NodeID) bool) bool {
	return slices.ContainsFunc(t.memberships, func(voters []cluster.NodeID) bool { return wire.IsMajority(voters, is) })
}

// anySound reports whether some node that is not doubtful has answered.
func (t *tally) anySound() bool {
	return slices.Contains(slices.Collect(maps.Values(t.answers)), false)
}

// voters returns the other voters of all the memberships.
func (t *tally) voters() (all []cluster.NodeID) {
	for _, voters := range t.memberships {
		all = append(all, cluster.Without(cluster.Without(voters, t.self), all...)...)
	}
	return all
}

// waitingFor returns the voters whose answers could still end the doubt. It is empty once there are enough.
func (t *tally) waitingFor() (all []cluster.NodeID) {
	for _, voters := range t.memberships {
		var missing []cluster.NodeID
		sound := 0
		for _, id := range cluster.Without(voters, t.self) {
			if doubtful, answered := t.answers[id]; !answered {
				missing = append(missing, id)
			} else if !doubtful {
				sound++
			}
		}
		if 2*sound < len(voters) || 2*sound == len(voters) && !cluster.SameNodes(voters, t.besideAway) {
			all = append(all, cluster.Without(missing, all...)...)
		}
	}
	return all
}
