package evidence

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// The kinds of alteration in the files that a replica derives from its history, and reads in place of it.
const (
	LiveDiffers  = "live_state"
	IndexDiffers = "index_of_reads"
)

// serveDerived waits for one long check, which sorts what all the kits claim so that it reads history once. It answers from the notes, so
// with what earlier checks found too.
func (n *Notary) serveDerived(ctx context.Context, r *replica.Replica, req *evidencepb.DerivedRequest) (*evidencepb.Forgeries, error) {
	notes, shards, caller := forgeryNotes{n.watch.host.WAL.FS, n.watch.keepIn}, n.router.Layout().RangeOf(r.ID()).Span(), req.Caller
	err := n.checks.await(ctx, r, func(ctx context.Context) error {
		job := n.watch.host.Budget.Start(budget.Export, caller)
		defer job.Pause()
		_, err := store.FindForgeries(r.Store(), notes.keeper(shards, n.router.Clock().Now()), func() error { return cmp.Or(ctx.Err(), job.Step(ctx)) })
		return err
	})
	if errors.Is(err, errStillChecking) {
		return nil, err
	}
	found, readErr := notes.about(shards)
	if len(found) > 0 { // an error would hide them
		return &evidencepb.Forgeries{Found: found}, nil
	}
	return &evidencepb.Forgeries{}, cmp.Or(err, readErr)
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
			req := &evidencepb.DerivedRequest{Caller: c.caller}
			reply, err := persist(ctx, c.notary.derived, r, req)
			for err != nil && ctx.Err() == nil && strings.Contains(err.Error(), errStillChecking.Message) {
				reply, err = persist(ctx, c.notary.derived, r, req)
			}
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
