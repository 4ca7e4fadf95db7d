package txn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/txn/txnpb"
)

const (
	sweepEvery = 100 * time.Millisecond
	// An inquiry that has had no answer for relayAfter, and its own rounds, is also made through other nodes.
	relayAfter, inquiryRounds = 300 * time.Millisecond, 3
)

// sweeper finishes the attempts whose coordinators have not, for one term of a group's leader.
type sweeper struct {
	*Hub
	group cluster.GroupID
	// underWay has each errand until it has ended.
	underWay sync.Map
	// ended has each coordinator's last answer about its attempts, sorted.
	ended sync.Map
}

// errand is an inquiry about an attempt, through a node unless that is zero. With no attempt it asks the node which of its own have ended.
type errand struct {
	attempt uint64
	node    cluster.NodeID
}

// sweep runs for as long as r leads. After any failure it finds the lock again.
// A lock is left alone for more than the usual time only while its coordinator can be reached, and is still making the attempt.
func (h *Hub) sweep(ctx context.Context, r *replica.Replica) {
	keeper, err := r.Locks()
	if err != nil {
		return // the term has ended
	}
	s := &sweeper{Hub: h, group: r.ID()}
	for keeper.AwaitAny(ctx) && wait.Sleep(ctx, sweepEvery) {
		old := map[cluster.NodeID][]uint64{}
		for l, age := range keeper.OlderThan(usualPatience) {
			a, err := attemptOf(l)
			if err != nil || h.kinds[a.Kind] == nil {
				continue
			}
			patience := time.Duration(a.PatienceMs) * time.Millisecond
			// After a restore, the lock may name a node that the cluster does not have.
			node := cluster.NodeID(a.Coordinator)
			if node != 0 && int(node) <= len(h.router.Layout().Nodes) {
				if old[node] = append(old[node], a.Id); s.isLost(node) {
					patience = usualPatience
				}
			}
			keeper.Prolong(a.Id, h.host.Peers.Stretch(patience-usualPatience, attemptRounds))
			if s.hasEnded(node, a.Id) {
				patience = usualPatience
			}
			if age >= patience {
				s.inquire(a, 0)
			}
			if age >= patience+h.host.Peers.Stretch(relayAfter, inquiryRounds) {
				for _, via := range s.relaysFor(a) {
					s.inquire(a, via)
				}
			}
		}
		for node, ids := range old {
			s.askWhichEnded(ctx, node, ids)
		}
	}
}

// isLost reports whether a coordinator cannot be reached. With no link to it, that goes by the last call.
func (s *sweeper) isLost(node cluster.NodeID) bool {
	return node != s.host.Self && !s.host.Peers.Running(node) && s.host.Peers.Unreachable(node)
}

func (s *sweeper) askWhichEnded(ctx context.Context, node cluster.NodeID, ids []uint64) {
	s.start(errand{node: node}, func() {
		if ended, err := s.endedOn(ctx, node, ids); err == nil {
			slices.Sort(ended)
			s.ended.Store(node, ended)
		}
	})
}

func (s *sweeper) hasEnded(node cluster.NodeID, attempt uint64) bool {
	answer, _ := s.ended.Load(node)
	ended, _ := answer.([]uint64)
	_, found := slices.BinarySearch(ended, attempt)
	return found
}

// relaysFor returns the other nodes of both groups. Each leader reaches most of its own.
func (s *sweeper) relaysFor(a *txnpb.Attempt) []cluster.NodeID {
	layout := s.router.Layout()
	both := slices.Concat(layout.Established(s.group), layout.Established(layout.GroupOf(a.Anchor)))
	return slices.DeleteFunc(both, func(id cluster.NodeID) bool { return id == s.host.Self })
}

func (s *sweeper) inquire(a *txnpb.Attempt, via cluster.NodeID) {
	s.start(errand{a.Id, via}, func() {
		c := s.kinds[a.Kind]
		if answer := c.askThrough(via, a); answer.Error == nil {
			c.lineTo(s.group, false).send(finishing(a, answer.Verdict, nil)).wait()
		}
	})
}

// start runs an errand, unless it is under way.
func (s *sweeper) start(e errand, run func()) {
	if _, already := s.underWay.LoadOrStore(e, true); !already {
		s.work.Go(func() {
			defer s.underWay.Delete(e)
			run()
		})
	}
}

// askThrough ends an attempt, unless it has committed. That is safe to do early, twice, or through any node.
func (c *Coordinator) askThrough(via cluster.NodeID, a *txnpb.Attempt) *txnpb.Answer {
	return c.line(lineID{group: c.router.Layout().GroupOf(a.Anchor), via: via}).send(&txnpb.Step{Op: txnpb.Op_OP_ASK, Attempt: a}).wait()
}
