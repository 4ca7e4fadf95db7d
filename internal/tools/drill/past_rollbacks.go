package drill

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// Each past rollback is of a run that made pastTargets records. One has been edited since, and stays in conflict.
	pastTargets, pastAtOnce = 10, 16
	maxPastRollbacks        = 100_000
)

// makePastRollbacks ages the cluster. It comes before all that the drill logs, and uses keys of its own.
func (d *drill) makePastRollbacks(ctx context.Context, run string) error {
	if d.PastRollbacks == 0 {
		return nil
	}
	_, err := told(ctx, d.team, func() (bool, error) {
		d.story.say("Making %s past rollbacks", thousands(d.PastRollbacks))
		all, ctx := errgroup.WithContext(ctx)
		all.SetLimit(pastAtOnce)
		for n := 0; n < d.PastRollbacks && ctx.Err() == nil; n++ {
			all.Go(func() error { return d.makePastRollback(ctx, fmt.Sprint("past-", run, "-", n)) })
		}
		return true, all.Wait()
	})
	return err
}

func (d *drill) makePastRollback(ctx context.Context, run string) error {
	ctx, cancel := d.cluster.allow(ctx, patience)
	defer cancel()
	writes := make([]client.Write, pastTargets+1)
	for i := range writes {
		writes[i] = client.Write{Op: client.OpPut, Key: fmt.Sprint(run, "/", i%pastTargets), Value: fmt.Append(nil, i), Overwrite: true, Run: run}
	}
	writes[pastTargets].Run = ""
	for _, batch := range [][]client.Write{writes[:pastTargets], writes[pastTargets:]} {
		for _, result := range d.cluster.jobs.Write(ctx, batch) {
			if result.Err != nil {
				return fmt.Errorf("writing the run %s: %w", run, result.Err)
			}
		}
	}
	status, err := d.cluster.operator.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run}, Reason: "drill"})
	if err == nil {
		status, err = d.follow(ctx, status, complete, running)
	}
	if err != nil {
		return fmt.Errorf("undoing the run %s: %w", run, err)
	}
	if c := countsOf(status); c.Reverted != pastTargets-1 || c.Open != 1 {
		return fmt.Errorf("wrong answer: rollback %s of %d records, of which one was edited, counts %+v", status.Id, pastTargets, c)
	}
	return nil
}
