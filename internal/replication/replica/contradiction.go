package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// The rules for doubt hold while a majority of disks is sound. Beyond that, a group can go on without entries that it had
// committed, with no recovery to say so. A replica that still has them is then contradicted, and its node is fenced.
// This file finds that in a leader's entries, and copy.go in the source of a copy.

// quietTicks without a record, a replica logs one just to note what is committed.
const quietTicks = 2

// committed returns the last entry that is known to be committed.
func (r *Replica) committed() restart.EntryID {
	applied := r.store.Applied()
	return restart.LaterOf(r.voter.Committed, restart.At(applied.Term, applied.Index))
}

func (r *Replica) logCommitIfQuiet() {
	if r.host.ticks >= r.loggedTick+quietTicks && r.committed() != r.voter.Committed {
		r.persist(&wire.LogRecord{}, nil)
	}
}

// keepsCommitted reports whether Raft may see an append, which it may not if the leader's log differs
// from this one in an entry that is committed. Raft would overwrite that, panic, or say that they match.
func (r *Replica) keepsCommitted(m *raftpb.Message) bool {
	if m.GetTerm() < r.voter.Term {
		return true // Raft ignores it
	}
	committed := r.committed()
	differs := r.differsAt(restart.At(m.GetLogTerm(), m.GetIndex()), committed)
	for _, e := range m.Entries {
		if differs != 0 || e.GetIndex() > committed.Index {
			break
		}
		differs = r.differsAt(restart.At(e.GetTerm(), e.GetIndex()), committed)
	}
	// Short of that, it could be a deposed leader whom this replica has overtaken by a copy.
	if differs != 0 && m.GetCommit() >= differs {
		r.host.contradict(r.id)
	}
	return differs == 0
}

// differsAt returns a committed index at which a log that holds theirs must differ from this one, or zero.
// Terms never fall along a log.
func (r *Replica) differsAt(theirs, committed restart.EntryID) uint64 {
	if theirs.Index >= committed.Index && theirs.Term < committed.Term {
		return committed.Index
	}
	if theirs.Index > committed.Index {
		return 0
	}
	term, err := r.log.Term(theirs.Index)
	if theirs.Term > committed.Term || err == nil && term != theirs.Term {
		return theirs.Index
	}
	return 0
}

// contradict has the host take no more part, until the node has acted on it. A frozen one has heard nothing that counts.
func (h *Host) contradict(g cluster.GroupID) {
	if !h.frozen.Swap(true) {
		select {
		case h.contradictions <- fmt.Sprintf("the other replicas of %s have gone on without entries that it holds as committed", h.Layout().Describe(g)):
		default:
		}
	}
}

// Contradictions yields a reason why the node must be fenced.
func (h *Host) Contradictions() <-chan string { return h.contradictions }

// Fenced reports whether the replica's history may not be its group's, and must be kept as it is.
func (r *Replica) Fenced() bool { return r.store.Disputed() }
