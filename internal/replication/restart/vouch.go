package restart

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// Vouching is all that the rules know of an operator's vouch, which overrides them. The replica sets it.
type Vouching struct {
	// Vouched says that an operator has had the replica go on, and that it has known no leader since.
	Vouched bool
	// StandIn says that the node replaces one that is lost for good.
	StandIn bool
	// LeftBehind asks for a census although the replica is neither doubtful nor below its floor.
	LeftBehind bool
}

// Vouch has a voter that is doubtful, or leaderless below its floor, go on with what the running voters hold.
// It reports whether it did. skip returns a term above any that the missing disks may have used after the given one.
func (m *Machine) Vouch(skip func(term uint64) uint64) (Effects, bool) {
	switch best, complete := m.BestRunning(); {
	case m.Contradicted || !complete:
		return Effects{}, false
	case m.awaitsAnswers() && !m.isUnlistedSoleVoter(m.config.Cluster.Placement()):
		m.Term, m.Vote, m.Vouched = skip(m.poll.term)+1, 0, true
		m.endDoubt(LaterOf(m.poll.end, best), false)
	case m.stranded():
		m.lowerFloor(best)
	default:
		return Effects{}, false
	}
	return m.effects(), true
}

// AloneWithALog reports whether every running voter has said that it has no log.
func (m *Machine) AloneWithALog() bool {
	_, complete := m.BestRunning()
	return complete && !slices.ContainsFunc(m.runningVoters(), func(id cluster.NodeID) bool { return m.endOf(id).Index > 0 })
}

// HighestTerm returns the highest that the replica has had or been told of.
func (m *Machine) HighestTerm() uint64 {
	if m.poll == nil {
		return m.Term
	}
	return max(m.Term, m.poll.term)
}

// mayRefill reports whether a vouch for a survivor ends the wait of a lost majority. A stand-in needs
// one of its own, which skips the terms that the lost disks may have used.
func (m *Machine) mayRefill() bool {
	return m.poll.survivorVouched && m.poll.tally.anySound() && !m.patient() && !m.StandIn
}

func (m *Machine) isEmptyStandIn() bool { return m.StandIn && m.config.Raft.End().Index == 0 }
