package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

func (r *Replica) newVoter(logged *wire.VoterState) *restart.Machine {
	h := r.host
	return restart.New(restart.Config{
		Self: h.Self, Group: r.id, Raft: facts{r}, Cluster: facts{r}, Random: rand.Uint64,
		Patience: int(peer.FoundWithin / (heartbeatTicks * tickEvery)), JustMade: h.JustMade,
	}, restart.RecordFrom(logged))
}

// facts implements restart.Raft and restart.Cluster.
type facts struct{ r *Replica }

func (f facts) End() restart.EntryID             { return f.r.log.end() }
func (f facts) Holds(id restart.EntryID) bool    { return f.r.log.holds(id) }
func (f facts) LastCommitted() restart.EntryID   { return f.r.committed() }
func (f facts) Leaderless() bool                 { return f.r.raft != nil && !f.r.Following() }
func (f facts) LayoutConfirmed() bool            { return f.r.host.layoutConfirmed() }
func (f facts) Silent(node cluster.NodeID) bool  { return !f.r.host.mayAnswer(node) }
func (f facts) Running(node cluster.NodeID) bool { return f.r.host.Peers.Running(node) }

func (f facts) Placement() restart.Placement {
	layout := f.r.host.Layout()
	return restart.Placement{Version: layout.Version, Wanted: layout.Wanted(f.r.id), Holders: layout.Holders(f.r.id)}
}

func (f facts) ChangesAfter(index uint64) (changes []*wire.Membership) {
	for _, e := range f.r.log.changesAfter(index) {
		if m, err := decodeChange(e); err == nil { // one that cannot be read stops the node when it is applied
			changes = append(changes, m.Membership)
		}
	}
	return changes
}

func (f facts) Matched(node cluster.NodeID) (matched *wire.EntryID) {
	r := f.r
	if r.raft == nil {
		return nil
	}
	if status := r.raft.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != r.voter.Term {
		return nil
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != uint64(node) {
			return
		}
		if term, known := r.log.termEver(p.Match); known || p.Match == 0 {
			matched = &wire.EntryID{Term: term, Index: p.Match}
		}
	})
	return matched
}

// layoutConfirmed reports whether most of the control group's nodes have known of no newer layout, at some time
// since this node started. The first call sets about asking them.
func (h *Host) layoutConfirmed() bool {
	if !h.confirming {
		h.confirming = true
		h.tasks.Go(func() error {
			for !h.confirmLayout(h.ctx) {
				if !wait.Sleep(h.ctx, 4*tickEvery) {
					return nil
				}
			}
			h.inbox.put(func() { h.confirmed = true })
			return nil
		})
	}
	return h.confirmed
}

func (h *Host) confirmLayout(ctx context.Context) bool {
	layout := h.Layout()
	agree := make([]bool, len(layout.Control))
	var asks sync.WaitGroup
	for i, id := range layout.Control {
		asks.Go(func() {
			if id == h.Self {
				agree[i] = true
			} else if version, err := h.Peers.LayoutVersionAt(ctx, id); err == nil {
				h.View.Heard(id, version)
				agree[i] = version <= layout.Version
			}
		})
	}
	asks.Wait()
	return wire.IsMajority(layout.Control, func(id cluster.NodeID) bool { return agree[slices.Index(layout.Control, id)] })
}
