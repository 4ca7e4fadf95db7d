package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wal"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// ErrNotLeader says that nothing was done, because this replica does not lead its group just now.
var ErrNotLeader = errors.New("this replica is not the leader")

// Replica is this node's copy of one group.
type Replica struct {
	host  *Host
	id    cluster.GroupID
	store *store.Group

	// The loop publishes these before it sends any message that depends on them.
	term, commit atomic.Uint64 // term is zero while the replica takes no part
	leader       atomic.Uint32
	lead         atomic.Pointer[leadership]
	membership   atomic.Pointer[wire.Membership]
	dropped      atomic.Bool
	changed      signal
	// work counts the bytes that it has applied, and their equal in reads.
	work     atomic.Uint64
	fetching sync.WaitGroup
	// unsynced counts this replica's items in the journal's queue.
	unsynced atomic.Int32
	// copying counts the peers that are fetching a copy, and will need the log from there on.
	copying atomic.Int32

	// The rest belongs to the loop.
	raft      *raft.RawNode // nil while doubtful or fetching a copy
	log       memoryLog
	voter     voter
	touched   bool
	unapplied unapplied
	doubt     *doubt
	// former is the last leadership, while some of its proposals await their outcome.
	former     *leadership
	election   election
	fetch      fetchState
	copiedTick int
	// ledTick is when a leader last sent it anything.
	ledTick int
}

func newReplica(h *Host, id cluster.GroupID, logged *wal.Group) *Replica {
	r := &Replica{host: h, id: id, store: h.Store.Group(id), voter: voterFrom(logged.State)}
	r.log = newMemoryLog(r, logged)
	h.Clock.Observe(r.store.Applied().Stamp)
	return r
}

// ID returns the replica's group.
func (r *Replica) ID() cluster.GroupID { return r.id }

// String names the replica's shards.
func (r *Replica) String() string { return r.host.Layout().Describe(r.id) }

// Store returns what the replica has applied. It is complete up to its stamp, even on a follower.
func (r *Replica) Store() *store.Group { return r.store }

// Leader returns the node that this replica takes to lead the group, or zero.
func (r *Replica) Leader() cluster.NodeID { return cluster.NodeID(r.leader.Load()) }

// Following reports whether the replica is being kept up to date.
func (r *Replica) Following() bool { return r.leader.Load() != 0 }

// Changed returns a channel that is closed when the replica next applies an entry or learns of another leader.
func (r *Replica) Changed() <-chan struct{} { return r.changed.wait() }

// Work returns a count that rises with the replica's load: bytes applied, and their equal in reads.
func (r *Replica) Work() uint64 { return r.work.Load() }

// Status describes the replica.
func (r *Replica) Status(ctx context.Context) (*recantpb.ReplicaStatus, error) {
	h := r.host
	status := &recantpb.ReplicaStatus{Node: h.Layout().Node(h.Self).Name}
	err := h.inLoop(ctx, func() {
		status.State, status.Term, status.AppliedIndex = r.state(), r.voter.term, r.store.Applied().Index
		for _, id := range r.waitingFor() {
			if status.State == "doubtful" {
				status.WaitingFor = append(status.WaitingFor, h.Layout().Node(id).Name)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return status, nil
}

func (r *Replica) state() string {
	switch self := r.host.Self; {
	case r.voter.known.GetVersion() > 0 && !r.voter.known.isVoter(self):
		if slices.Contains(r.host.Layout().Wanted(r.id), self) {
			return "joining"
		}
		return "left"
	case r.voter.doubtful:
		return "doubtful"
	case r.lead.Load() != nil:
		return "leader"
	case r.store.Damaged():
		return "repairing"
	case r.raft == nil || r.belowFloor():
		return "catching_up"
	case r.raft.BasicStatus().RaftState == raft.StateFollower:
		return "follower"
	}
	return "candidate"
}
