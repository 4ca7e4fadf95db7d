package evidence

import (
	"context"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// The kinds of alteration in the files that a replica derives from its history, and reads in place of it.
const (
	LiveDiffers  = "live_state"
	IndexDiffers = "index_of_reads"
)

// serveDerived is one long call, as it sorts what all the kits claim so that it reads history once.
func (n *Notary) serveDerived(ctx context.Context, r *replica.Replica, req *evidencepb.DerivedRequest) (*evidencepb.Forgeries, error) {
	job := n.watch.host.Budget.Start(budget.Export, req.Caller)
	defer job.Pause()
	found, err := store.FindForgeries(r.Store(), func() error { return job.Step(ctx) })
	reply := &evidencepb.Forgeries{}
	add := func(kind string, span store.Range) {
		if span.UpTo != 0 {
			reply.Found = append(reply.Found, &recantpb.Alteration{Kind: kind, After: uint64(span.After), UpTo: uint64(span.UpTo)})
			err = nil // the files are gone, so a repeat would pass
		}
	}
	add(LiveDiffers, found.Live)
	add(IndexDiffers, found.Index)
	return reply, err
}

// checkDerived has a group's replicas compare those files with their history, but for the ones that are already reported.
func (c *rowCheck) checkDerived(ctx context.Context, replicas []replicaID, failed map[replicaID]error) {
	if !c.notary.router.Layout().Has(format.DerivedChecks) {
		return
	}
	var calls sync.WaitGroup
	errs := make([]error, len(replicas))
	for i, r := range replicas {
		if failed[r] != nil {
			continue
		}
		calls.Go(func() {
			reply, err := persist(ctx, c.notary.derived, r, &evidencepb.DerivedRequest{Caller: c.caller})
			c.mu.Lock()
			defer c.mu.Unlock()
			errs[i], c.forged[r] = err, append(c.forged[r], reply.GetFound()...)
		})
	}
	calls.Wait()
	for i, err := range errs {
		if err != nil {
			failed[replicas[i]] = err
		}
	}
}
