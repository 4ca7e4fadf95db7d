package replica

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

const (
	// blockedTicks is how long a replica waits before it asks for a vouch. An election takes less.
	blockedTicks = 40
	// A vouch waits for at most censusTicks to hear from the voters that are running. It knows which those are linkTicks after a start.
	censusTicks, linkTicks = 40, 30
)

// NeedsVouch reports whether the replica's group has enough voters up to serve, and yet stays down
// until a missing node returns or an operator vouches for this one.
func (r *Replica) NeedsVouch() bool { return r.needsVouch.Load() }

func (r *Replica) noteWait() {
	r.voter.Vouched, r.voter.LeftBehind = r.voter.Vouched && !r.Following(), r.leftBehind(r.host.Layout())
	if !r.blocked() {
		r.unblockedTick = r.host.ticks
	}
	r.needsVouch.Store(r.host.ticks > r.unblockedTick+blockedTicks)
}

func (r *Replica) blocked() bool {
	layout := r.host.Layout()
	return r.voter.Blocked() || r.mayGoOnAlone(layout) || r.awaitsParent(layout)
}

// awaitsNews reports whether the replica waits, and may have yet to learn the time, or what some running voter holds.
func (r *Replica) awaitsNews() bool {
	_, complete := r.voter.BestRunning()
	return r.voter.Waits() && (!complete || r.host.ticks < linkTicks || !r.host.Clock.Known())
}

// Vouch has voters that are doubtful, or leaderless below their floors, go on with what the running voters
// hold. It returns their groups. If this disk is old, a write that only the missing members still hold is then
// lost. To repeat it gives up nothing more.
func (h *Host) Vouch(ctx context.Context) ([]cluster.GroupID, error) {
	return h.vouchFor(ctx, func(*Replica) bool { return true })
}

func (h *Host) vouchFor(ctx context.Context, chosen func(*Replica) bool) ([]cluster.GroupID, error) {
	for range censusTicks {
		if waiting, err := h.override(ctx, func(r *Replica) bool { return chosen(r) && r.awaitsNews() }); err != nil || len(waiting) == 0 || !wait.Sleep(ctx, tickEvery) {
			break
		}
	}
	if err := h.Clock.Ready(); err != nil { // the new term follows the time
		return nil, err
	}
	return h.override(ctx, func(r *Replica) bool { return chosen(r) && r.vouch() })
}

// Reinstate has contradicted replicas take part again, and returns their groups. They stop again if they are still contradicted.
// It also vouches for them, as one that has rebooted would wait for ever beside emptied disks. Those may then refill from any leaderless replica here.
func (h *Host) Reinstate(ctx context.Context) ([]cluster.GroupID, error) {
	groups, err := h.override(ctx, func(r *Replica) bool {
		r.voter.Vouched = r.log.end().Index > 0 && !r.Following()
		if !r.voter.Contradicted {
			return false
		}
		r.setContradicted(false)
		return true
	})
	if err == nil {
		_, err = h.vouchFor(ctx, func(r *Replica) bool { return r.voter.Doubtful && slices.Contains(groups, r.id) })
	}
	return groups, err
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

// showTerm tells the view of a vouch for the control group before anything can follow from that.
func (r *Replica) showTerm() {
	if r.id == cluster.ControlGroup {
		r.host.View.NoteControlTerm(r.host.Self, r.voter.Term, r.log.end().Term)
	}
}

func (r *Replica) vouch() bool {
	if layout := r.host.Layout(); r.mayGoOnAlone(layout) {
		r.goOnAlone(layout)
	} else if effects, vouched := r.voter.Vouch(r.host.termAfterVouch); vouched {
		r.act(effects)
	} else {
		return false
	}
	r.unblockedTick = r.host.ticks
	r.needsVouch.Store(false)
	return true
}

func (h *Host) termAfterVouch(term uint64) uint64 {
	return cluster.TermAfterVouch(term, h.Clock.Agreed())
}
