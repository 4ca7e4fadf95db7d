package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A new leader commits an entry to learn which of the earlier ones count. A follower with no room for its backlog cannot
// acknowledge that one. But if all that the leader has yet to apply is empty, its store has every write that was ever
// committed, and a majority's answer to a probe is enough for a read. It proposes nothing until its first entry is applied.

func (r *Replica) beginReadingIfNoRoom() {
	h, m := r.host, r.members()
	status, applied := r.raft.BasicStatus(), r.store.Applied().Index
	if status.RaftState != raft.StateLeader || r.log.end().Term != status.GetTerm() || r.id == cluster.ControlGroup || r.voter.Known.GetSeal() != nil {
		return
	}
	hasRoom := func(id cluster.NodeID) bool { return h.hears(id) && !h.probes.diskSpent(id) }
	if !m.HasQuorum(h.hears) || m.HasQuorum(hasRoom) || h.ticks < r.election.votedTick+patienceTicks {
		return
	}
	if !slices.ContainsFunc(r.log.entries[applied-r.log.base.Index:], func(e *raftpb.Entry) bool { return len(e.Data) > 0 }) {
		r.beginLeadership(status.GetTerm())
	}
}

func (l *leadership) beginWriting() {
	l.writer.Trust() // an entry of a new term has ended that
	l.changing = false
	l.mu.Lock()
	defer l.mu.Unlock()
	l.onlyReads = false
}
