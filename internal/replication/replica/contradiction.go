package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// The rules for doubt hold while a majority of disks is sound, and every vouch is true. Beyond that, a
// group can go on without entries that it had committed. A replica that still has them is then
// contradicted: it keeps its log and its store, serves nothing, takes no part, and waits for an operator.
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
		r.contradict(cluster.NodeID(m.GetFrom()))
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

func (r *Replica) contradict(by cluster.NodeID) {
	r.host.Log.Error("another replica contradicts history that this one holds as committed; it keeps that history, and takes no part until an operator decides",
		"shards", r, "peer", r.host.Layout().Node(by).Name, "committed_index", r.committed().Index)
	r.setContradicted(true)
}

func (r *Replica) setContradicted(contradicted bool) {
	r.stopRaft()
	r.voter.Contradicted, r.voter.Floor = contradicted, restart.EntryID{} // a floor is in the other history, and would be passed on to emptied disks
	r.store.SetDisputed(contradicted)
	r.persist(&wire.LogRecord{}, nil)
	r.start()
}

// Contradicted reports whether the replica holds committed history that its group has gone on without.
func (r *Replica) Contradicted() bool { return r.store.Disputed() }
