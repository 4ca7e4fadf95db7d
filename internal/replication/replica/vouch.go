package replica

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

const (
	// blockedTicks is how long a replica waits before it asks for a vouch. An election takes less.
	blockedTicks = 40
	// A vouch skips vouchTerms, far more than the missing replicas can have used. If it was wrong,
	// their entries then differ from the new ones in their terms, where keepsCommitted sees it.
	vouchTerms = 1000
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
	if r.voter.contradicted || !r.awaitsAnswers() && !r.stranded() {
		return false
	}
	silent, known := r.host.Peers.Silent, r.voter.known
	return known.hasQuorum(r.host.hears) && len(slices.DeleteFunc(r.waitingFor(), silent)) == 0
}

// awaitsAnswers reports whether the replica is a doubtful voter that knows of some log to go on from.
func (r *Replica) awaitsAnswers() bool {
	return r.doubt != nil && r.doubt.end.index > 0 && r.voter.known.isVoter(r.host.Self)
}

// stranded reports whether the replica is below its floor, with no leader to bring it there.
func (r *Replica) stranded() bool {
	return r.raft != nil && r.belowFloor() && !r.Following() && r.log.end().index > 0
}

// Vouch has doubtful voters go on with the answers that they have, and drops any floor that a
// leaderless replica cannot reach. It returns their groups. If this disk is old, a write that only the
// missing members still hold is then lost.
func (h *Host) Vouch(ctx context.Context) ([]cluster.GroupID, error) {
	return h.override(ctx, (*Replica).vouch)
}

// Reinstate has contradicted replicas take part again, and returns their groups. They stop again if they are still contradicted.
func (h *Host) Reinstate(ctx context.Context) ([]cluster.GroupID, error) {
	return h.override(ctx, func(r *Replica) bool {
		if !r.voter.contradicted {
			return false
		}
		r.setContradicted(false)
		return true
	})
}

// override returns the groups of the replicas on which an operator's word had an effect.
func (h *Host) override(ctx context.Context, act func(*Replica) bool) ([]cluster.GroupID, error) {
	var groups []cluster.GroupID
	err := h.inLoop(ctx, func() {
		for _, r := range h.Replicas() {
			if act(r) {
				groups = append(groups, r.id)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return groups, nil
}

func (r *Replica) vouch() bool {
	switch {
	case r.voter.contradicted:
		return false
	case r.awaitsAnswers():
		r.doubt.tally = newTally(r.host.Self)
		r.doubt.term += vouchTerms
		r.settleDoubt()
	case r.stranded():
		r.voter.floor = entryID{}
		r.persist(&wire.LogRecord{}, nil)
		r.hurry()
	default:
		return false
	}
	r.unblockedTick = r.host.ticks
	r.needsVouch.Store(false)
	return true
}
