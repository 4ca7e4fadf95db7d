package replica

// blockedTicks is how long a replica waits before it asks for an operator. An election takes less.
const blockedTicks = 40

// NeedsVouch reports whether the replica's group has enough voters up to serve, and yet stays down
// until a missing node returns or an operator recovers the cluster.
func (r *Replica) NeedsVouch() bool { return r.needsVouch.Load() && !r.host.frozen.Load() }

func (r *Replica) noteWait() {
	if !r.voter.Blocked() && !r.lacksOnlyItsVote() && !r.findsAllEmpty() {
		r.unblockedTick = r.host.ticks
	}
	r.needsVouch.Store(r.host.ticks > r.unblockedTick+blockedTicks)
}

// findsAllEmpty reports whether the group's history is on no disk, so that no node's answer can help.
func (r *Replica) findsAllEmpty() bool { return r.saidAllEmpty && r.voter.AllEmpty() }
