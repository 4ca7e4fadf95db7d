package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

const (
	// lagTicks is how often a replica notes what is committed. Raft forgets who is active every electionTicks
	// until the next heartbeat's answer, so two looks in a row cannot both fall in that gap.
	lagTicks = 10
	// A voter that has not answered for absentTicks is missing.
	absentTicks = 60
	// maxCommitMarks bounds the notes. Past it they are thinned out, so a long lag is known less finely.
	maxCommitMarks = 256
)

// lag turns log positions into time. It belongs to the loop.
type lag struct {
	// marks ascend, and begin with the first that some replica had not reached at the last look.
	marks []commitMark
	// heard has the tick at which each follower last answered this leader.
	heard map[cluster.NodeID]int
}

// commitMark says that an entry was committed by a tick.
type commitMark struct {
	index uint64
	tick  int
}

func (l *lag) note(committed, reachedByAll uint64, tick int) {
	l.marks = slices.DeleteFunc(l.marks, func(m commitMark) bool { return m.index <= reachedByAll })
	if len(l.marks) == maxCommitMarks {
		for i := range maxCommitMarks / 2 {
			l.marks[i] = l.marks[2*i]
		}
		l.marks = l.marks[:maxCommitMarks/2]
	}
	if committed > reachedByAll && (len(l.marks) == 0 || committed > l.marks[len(l.marks)-1].index) {
		l.marks = append(l.marks, commitMark{committed, tick})
	}
}

// behind returns for how long, at least, an entry after an index has been committed.
func (l *lag) behind(index uint64, tick int) time.Duration {
	for _, m := range l.marks {
		if m.index > index {
			return time.Duration(tick-m.tick) * tickEvery
		}
	}
	return 0
}

// eachFollower visits the other voters of a replica that leads.
func (r *Replica) eachFollower(visit func(cluster.NodeID, tracker.Progress)) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if node := cluster.NodeID(id); node != r.host.Self && !p.IsLearner {
			visit(node, p)
		}
	})
}

func (r *Replica) noteLag() {
	tick := r.host.ticks
	if tick%lagTicks != 0 {
		return
	}
	reached := r.store.Applied().Index
	if r.lead.Load() == nil {
		r.lag.heard = nil
	} else {
		if r.lag.heard == nil {
			r.lag.heard = map[cluster.NodeID]int{}
		}
		r.eachFollower(func(node cluster.NodeID, p tracker.Progress) {
			if _, seen := r.lag.heard[node]; p.RecentActive || !seen {
				r.lag.heard[node] = tick
			}
			reached = min(reached, p.Match)
		})
	}
	r.lag.note(r.commit.Load(), reached, tick)
}

// Health is how well a node's groups are replicated.
type Health struct {
	// ShardsShort counts the shards that it leads and that have fewer voters answering than they should have.
	ShardsShort uint32
	// Doubtful counts its replicas that are in doubt.
	Doubtful int
	// FollowerLag is, for each follower, the age of the oldest committed entry that it has yet to log, in any group that this node leads.
	FollowerLag map[cluster.NodeID]time.Duration
	// ApplyLag is the age of the oldest committed entry that this node has yet to apply.
	ApplyLag time.Duration
}

// Health asks the loop.
func (h *Host) Health(ctx context.Context) (Health, error) {
	health := Health{FollowerLag: map[cluster.NodeID]time.Duration{}}
	err := h.inLoop(ctx, func() {
		layout := h.Layout()
		for _, r := range h.Replicas() {
			if r.state() == "doubtful" {
				health.Doubtful++
			}
			if r.raft == nil {
				continue
			}
			health.ApplyLag = max(health.ApplyLag, r.lag.behind(r.store.Applied().Index, h.ticks))
			if r.lead.Load() == nil {
				continue
			}
			answering := 1
			r.eachFollower(func(node cluster.NodeID, p tracker.Progress) {
				health.FollowerLag[node] = max(health.FollowerLag[node], r.lag.behind(p.Match, h.ticks))
				if heard, seen := r.lag.heard[node]; !seen || h.ticks-heard < absentTicks {
					answering++
				}
			})
			if answering < layout.Replicas() {
				health.ShardsShort += layout.ShardCount(r.id)
			}
		}
	})
	if err != nil { // the loop may yet write to it
		return Health{}, err
	}
	return health, nil
}

// OnSync has note told how long each write and sync of the log took. Call it before Run.
func (h *Host) OnSync(note func(time.Duration)) { h.journal.log.Synced = note }
