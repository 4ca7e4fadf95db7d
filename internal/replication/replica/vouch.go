package replica

import (
	"slices"
)

const (
	// blockedTicks is how long a replica waits before it asks for a vouch. An election takes less.
	blockedTicks = 40
)

// NeedsVouch reports whether the replica's group has enough voters up to serve, and yet stays down
// until a missing node returns or an operator vouches for this one.
func (r *Replica) NeedsVouch() bool { return r.needsVouch.Load() }

func (r *Replica) noteWait() {
	if !r.blocked() {
		r.unblockedTick = r.host.ticks
	}
	r.needsVouch.Store(r.host.ticks > r.unblockedTick+blockedTicks)
}

func (r *Replica) blocked() bool {
	if r.voter.Contradicted || !r.awaitsAnswers() && !r.stranded() {
		return false
	}
	if r.doubt != nil && len(r.voter.WaitingFor()) == 0 && r.host.ticks < r.doubt.patientUntil {
		return false
	}
	return r.voter.Known.HasQuorum(r.host.hears) && !slices.ContainsFunc(r.voter.WaitingFor(), r.host.hears)
}

// awaitsAnswers reports whether the replica is a doubtful voter that knows of some log to go on from.
func (r *Replica) awaitsAnswers() bool {
	return r.doubt != nil && r.doubt.end.Index > 0 && r.voter.Known.IsVoter(r.host.Self)
}

// stranded reports whether the replica is below its floor, with no leader or other running voter to bring it there.
func (r *Replica) stranded() bool {
	best, complete := r.bestRunning()
	return r.leaderlessBelowFloor() && complete && best.Index > 0 && best.Before(r.voter.Floor)
}
