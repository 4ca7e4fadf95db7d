package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const ledgerPageRows = 5000

// settle requires of the healed cluster that it takes writes through every node and finishes every
// rollback. It then reads the run's whole history, through every node.
func (c *caller) settle(ctx context.Context, following *feed) error {
	c.OnStep, c.carriesToken = nil, true
	patiently := func(step func(ctx context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, c.Patience)
		defer cancel()
		return step(ctx)
	}
	byNode := c.doors.Load().byNode
	for _, c.door = range byNode {
		if err := patiently(c.awaitWrites); err != nil {
			return err
		}
	}
	if err := patiently(c.listRollbacks); err != nil {
		return err
	}
	// A rollback that is stuck must not hide what the ledger would show.
	var stuck error
	for _, listed := range c.h.Listed {
		for _, rb := range c.h.Rollbacks {
			if rb.Request.Reason == listed.Reason && stuck == nil {
				stuck = patiently(func(ctx context.Context) error { return c.settleRollback(ctx, rb, listed.Id) })
			}
		}
	}

	// The token puts the feed's end, and the ledger, at or after everything that anyone was shown.
	c.token = c.highest.Load()
	if err := patiently(func(ctx context.Context) error { return c.drain(ctx, following) }); err != nil {
		return fmt.Errorf("following the feed: %w", err)
	}
	c.door = byNode[0]
	var ledger []*pb.Change
	var pages history.Pages
	if err := patiently(func(ctx context.Context) (err error) {
		pages, err = c.readChanges(ctx, &pb.AuditRequest{Prefix: c.h.Prefix, Limit: ledgerPageRows}, 0,
			func(page *pb.AuditResponse) { ledger = append(ledger, page.Changes...) })
		return err
	}); err != nil {
		return fmt.Errorf("reading the ledger: %w", err)
	}
	c.h.Ledger = ledger
	asOf := pages.AsOf[0]
	if err := patiently(func(ctx context.Context) error { return c.compareParts(ctx, ledger) }); err != nil {
		return fmt.Errorf("following the feed in parts: %w", err)
	}
	for _, d := range byNode[1:] {
		c.door = d
		if err := patiently(func(ctx context.Context) error {
			return c.audit(ctx, &pb.AuditRequest{Prefix: c.h.Prefix, To: asOf, Limit: ledgerPageRows}, 0)
		}); err != nil {
			return err
		}
	}
	for _, d := range byNode {
		c.door = d
		if err := patiently(func(ctx context.Context) error {
			return errors.Join(c.scan(ctx, c.h.Prefix, asOf, ledgerPageRows, 0), c.readIndexes(ctx, asOf))
		}); err != nil {
			return err
		}
	}
	if c.h.Recovery != nil {
		return errors.Join(stuck, patiently(c.reviewGaps))
	}
	return stuck
}

func (c *caller) awaitWrites(ctx context.Context) error {
	for !c.probe(ctx) {
		if !c.rest(ctx, 10*retryPause) {
			return fmt.Errorf("%s does not take writes for every shard: %w", c.door.node, c.h.Failures[len(c.h.Failures)-1].Err)
		}
	}
	return nil
}

func (c *caller) listRollbacks(ctx context.Context) error {
	_, err := readPages(ctx, c, "list rollbacks", api.ListRollbacks, 0,
		func(cursor string) *pb.ListRollbacksRequest { return &pb.ListRollbacksRequest{Cursor: cursor} },
		func(resp *pb.ListRollbacksResponse) {
			for _, rb := range resp.Rollbacks {
				if strings.HasPrefix(rb.Reason, c.name) {
					c.h.Listed = append(c.h.Listed, rb)
				}
			}
		})
	return err
}

func (c *caller) settleRollback(ctx context.Context, rb *history.Rollback, id string) error {
	if err := c.settleResolutions(ctx, rb, id); err != nil {
		return err
	}
	if err := c.report(ctx, rb, id); err != nil {
		return err
	}
	_, err := c.readChanges(ctx, &pb.AuditRequest{Keys: []string{"_rollback/" + id}}, 0,
		func(page *pb.AuditResponse) { rb.Record = append(rb.Record, page.Changes...) })
	return err
}
