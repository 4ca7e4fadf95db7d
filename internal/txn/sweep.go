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
}

// errand is an inquiry about an attempt, through a node unless that is zero. With no attempt it is a ping of the node.
type errand struct {
	attempt uint64
	node    cluster.NodeID
}

// sweep runs for as long as r leads. After any failure it finds the lock again.
func (h *Hub) sweep(ctx context.Context, r *replica.Replica) {
	keeper, err := r.Locks()
	if err != nil {
		return // the term has ended
	}
	s := &sweeper{Hub: h, group: r.ID()}
	for keeper.AwaitAny(ctx) && wait.Sleep(ctx, sweepEvery) {
		for l, age := range keeper.OlderThan(usualPatience) {
			a, err := attemptOf(l)
			if err != nil || h.kinds[a.Kind] == nil {
				continue
			}
			patience := s.patienceFor(ctx, a)
			keeper.Prolong(a.Id, h.host.Peers.Stretch(patience-usualPatience, attemptRounds))
			if age >= patience {
				s.inquire(a, 0)
			}
			if age >= patience+h.host.Peers.Stretch(relayAfter, inquiryRounds) {
				for _, via := range s.relaysFor(a) {
					s.inquire(a, via)
				}
			}
		}
	}
}

// patienceFor returns how long to leave an attempt's lock alone. Only a coordinator that can be reached gets more than the usual time.
func (s *sweeper) patienceFor(ctx context.Context, a *txnpb.Attempt) time.Duration {
	// After a restore, the lock may name a node that the cluster does not have.
	if id, peers := cluster.NodeID(a.Coordinator), s.host.Peers; id != 0 && id != s.host.Self && int(id) <= len(s.router.Layout().Nodes) && !peers.Running(id) {
		s.start(errand{node: id}, func() { _ = peers.Ping(ctx, id) }) // with no link to a node, only a call shows how it is
		if peers.Unreachable(id) {
			return usualPatience
		}
	}
	return time.Duration(a.PatienceMs) * time.Millisecond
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
