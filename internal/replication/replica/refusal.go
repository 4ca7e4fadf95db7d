package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A follower that has spent half its reserve leaves entries to the others. But a leader hears of full disks a moment late,
// and may by then have logged writes that no majority will take. Nothing could commit after those, not even a barrier or a new
// leader's first entry. So a follower does take entries that stay uncommitted without it. They are few, as the leader now refuses writes.
// It also takes its backlog of committed entries while later ones stay uncommitted, as it cannot answer for those without it.
// Essential writes go on in those ways until disks are exhausted, but count only on followers that can take their backlog along.
//
// A refused append gets no answer, since any answer would make Raft send it again at once. The leader tries again once a second.

const (
	// neededTicks is how long the others have to commit an entry that this replica refuses.
	neededTicks = 4
	// lastReserveShare of the reserve stays free even then, for checkpoints and elections.
	lastReserveShare = 1.0 / 16
	reofferTicks     = 20
	// nearbyBytes of backlog leave room for an order in one append. A spent follower is slow to take more.
	nearbyBytes = maxAppendBytes / 4
)

// refusals belong to the loop, and last until a replica next starts or leads.
type refusals struct {
	// Since tick, the leader has had entries beyond its commit, which has not moved. tick is zero if not.
	commit uint64
	tick   int
	// offered has when each full follower was last sent entries that it may have refused before.
	offered map[uint64]int
}

// takes reports whether Raft may see an append.
func (r *Replica) takes(m *raftpb.Message) bool {
	if !r.refuses(m.Entries) {
		return true
	}
	h, last := r.host, m.Entries[len(m.Entries)-1].GetIndex()
	if !r.needed(max(last, m.GetRejectHint()), m.GetCommit()) || !h.disk.leaves(lastReserveShare, h.disk.debts()+roomToTake(m)) {
		return false
	}
	if last <= m.GetCommit() { // a backlog may be long, so the disk is measured again before the next part
		r.election.refusals.tick = h.ticks
	}
	r.owe(bytesOf(m.Entries))
	return true
}

// needed reports whether the leader's last entries have stayed uncommitted without this replica.
func (r *Replica) needed(leadersLast, commit uint64) bool {
	h, s := r.host, &r.election.refusals
	if leadersLast <= commit {
		return false
	}
	if s.tick == 0 || s.commit != commit {
		s.commit, s.tick = commit, h.ticks
	}
	return h.ticks >= s.tick+neededTicks
}

// mayFetch reports whether a follower may do as its leader asks. A full one does only while it is needed, and then takes no copy.
func (r *Replica) mayFetch(m *raftpb.Message) bool {
	h := r.host
	if !h.disk.full() {
		return true
	}
	r.fetch.needed = r.needed(m.GetRejectHint(), m.GetCommit()) && r.store.Applied().Index > 0 && h.ticks >= r.fetch.notBefore
	return r.fetch.needed
}

// roomToTake asks only room in the log for uncommitted entries, though they are then owed in full. The leader
// counted on this replica when it logged them, and to refuse them would hold up reads.
func roomToTake(m *raftpb.Message) uint64 {
	backlog := slices.IndexFunc(m.Entries, func(e *raftpb.Entry) bool { return e.GetIndex() > m.GetCommit() })
	if backlog < 0 {
		backlog = len(m.Entries)
	}
	return diskCost(bytesOf(m.Entries[:backlog])) + uint64(bytesOf(m.Entries[backlog:]))
}

// noteNearby has a leader publish which of its spent followers could take the next entry.
func (r *Replica) noteNearby() {
	l, h := r.lead.Load(), r.host
	if l == nil {
		return
	}
	roster := l.roster.Load()
	if !slices.ContainsFunc(roster.voters, h.probes.diskFull) {
		return
	}
	r.eachFollower(func(node cluster.NodeID, p tracker.Progress) {
		if i := slices.Index(roster.voters, node); i >= 0 {
			end := r.log.end().Index
			backlog, err := r.log.Entries(min(p.Match, end)+1, end+1, nearbyBytes)
			roster.nearby[i].Store(err == nil && p.Match+uint64(len(backlog)) >= end && bytesOf(backlog) <= nearbyBytes)
		}
	})
}

// refusesOrders reports whether a voter might leave an essential write untaken, though it were needed.
func (ro *roster) refusesOrders(h *Host, id cluster.NodeID) bool {
	f := h.probes.fullnessOf(id)
	return f.exhausted || f.spent && !ro.nearby[slices.Index(ro.voters, id)].Load()
}

// holdsBack reports whether a leader should drop an append that probes a full follower with a backlog of committed entries.
func (r *Replica) holdsBack(m *raftpb.Message) bool {
	h, s := r.host, &r.election.refusals
	if len(m.Entries) == 0 || m.Entries[0].GetIndex() > m.GetCommit() || !h.probes.diskFull(cluster.NodeID(m.GetTo())) {
		return false
	}
	probing := false
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		probing = probing || id == m.GetTo() && p.State == tracker.StateProbe
	})
	if !probing {
		return false
	}
	if last, ok := s.offered[m.GetTo()]; ok && h.ticks < last+reofferTicks {
		return true
	}
	if s.offered == nil {
		s.offered = map[uint64]int{}
	}
	s.offered[m.GetTo()] = h.ticks
	return false
}
