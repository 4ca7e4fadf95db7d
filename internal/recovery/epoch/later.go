package epoch

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
)

// A fenced node's own sign-in policy lacks every later revocation, so for each caller it fetches those of the history that
// has gone on. It keeps none, as that history may be given up, and its operators with it.

const (
	// policyWithin is how long a node has to answer before it counts as out of reach, as in a recovery's plan.
	policyWithin = 2 * time.Second
	// askedAtOnce handshakes fit in that time on one core.
	askedAtOnce = 64
)

// LaterPolicies returns the sign-in policies of the nodes in reach that have gone on without this one.
// A node that they have removed is given none, so it fails.
func (k *Keeper) LaterPolicies(ctx context.Context) (policies []json.RawMessage, _ error) {
	s := k.shown.Load()
	if s.fence == nil {
		return nil, nil
	}
	nodes := k.othersIn(s.fence.By, k.Layout())
	replies := make([]reply, len(nodes))
	var asks errgroup.Group
	asks.SetLimit(askedAtOnce)
	for i, n := range nodes {
		asks.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, k.Stretch(policyWithin))
			defer cancel()
			replies[i], _ = k.ask(ctx, n, request{Op: opPolicy, Epoch: s.dataEpoch}) // one that is out of reach has no say
			return nil
		})
	}
	_ = asks.Wait() // none fails
	for _, r := range replies {
		if r.Withheld {
			return nil, k.fencedError(s.fence)
		} else if r.Policy != nil {
			policies = append(policies, r.Policy)
		}
	}
	return policies, ctx.Err()
}

// othersIn returns the other members of some layouts, which may be nil.
func (k *Keeper) othersIn(layouts ...*cluster.Layout) (nodes []cluster.Node) {
	self := k.Layout().Node(k.Host.Self)
	for _, l := range slices.DeleteFunc(layouts, func(l *cluster.Layout) bool { return l == nil }) {
		for _, n := range l.Members() {
			if n.Name != self.Name && !slices.ContainsFunc(nodes, func(had cluster.Node) bool { return had.Name == n.Name && had.Peer == n.Peer }) {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}

// policyFor answers a fenced node whose data is of an epoch. A node that an operator has emptied, so as to go back to that data, has no say.
func (k *Keeper) policyFor(fenced cluster.Node, epoch recovery.Epoch) reply {
	s := k.shown.Load()
	goneOn := s.dataEpoch.Descends(epoch) || s.fence == nil && !epoch.Descends(s.dataEpoch) // as beside a contradicted disk
	switch {
	case !goneOn, k.isBlank(s) && !k.SignIn.Whole():
		return reply{}
	case fenced.State == cluster.Removed:
		return reply{Withheld: true}
	}
	return reply{Policy: k.SignIn.Copy()}
}
