package client

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// iteratorPageRows is the page size of an iterator whose query sets no limit.
	iteratorPageRows = 1000

	firstPoll = 10 * time.Millisecond
	maxPoll   = 200 * time.Millisecond
)

// paged yields the rows of one page after another. An error is its last item.
func paged[Row any](first string, limit uint32, fetch func(cursor string, limit uint32) ([]Row, string, error)) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for cursor := first; ; {
			rows, next, err := fetch(cursor, cmp.Or(limit, iteratorPageRows))
			if err != nil {
				var none Row
				yield(none, err)
				return
			}
			for _, row := range rows {
				if !yield(row, nil) {
					return
				}
			}
			if cursor = next; cursor == "" {
				return
			}
		}
	}
}

// CreateRollback fixes a rollback's targets and, unless it is a dry run, starts it.
func (c *Client) CreateRollback(ctx context.Context, req *recantpb.CreateRollbackRequest) (*recantpb.Rollback, error) {
	return c.service.CreateRollback(ctx, req)
}

// ControlRollback starts, pauses, resumes or cancels a rollback.
func (c *Client) ControlRollback(ctx context.Context, id string, action recantpb.RollbackAction) (*recantpb.Rollback, error) {
	return c.service.ControlRollback(ctx, &recantpb.ControlRollbackRequest{Id: id, Action: action})
}

// Rollback returns a rollback's status.
func (c *Client) Rollback(ctx context.Context, id string) (*recantpb.Rollback, error) {
	return c.service.GetRollback(ctx, &recantpb.GetRollbackRequest{Id: id})
}

// WaitRollback polls until a rollback is neither planning nor running, and returns its status. It gives
// the statuses before that to progress, which may be nil. A complete rollback's counts are those of the present:
// while its trace is behind the wait goes on, and it fails with CodeUnavailable if that stands still for RetryFor.
func (c *Client) WaitRollback(ctx context.Context, id string, progress func(*recantpb.Rollback)) (*recantpb.Rollback, error) {
	var last *recantpb.Rollback
	var movedAt time.Time
	return await(ctx, c, "rollback "+id, progress, func() (*recantpb.Rollback, bool, error) {
		status, err := c.Rollback(ctx, id)
		if err != nil || !status.GetBehind() || status.GetState() != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
			return status, atWork(status.GetState()), err
		}
		if last == nil || status.GetTracedTo() > last.GetTracedTo() || status.GetTracing().GetChangesFound() > last.GetTracing().GetChangesFound() {
			movedAt = time.Now()
		}
		if last = status; time.Since(movedAt) > c.config.RetryFor {
			err = recantpb.Errorf(CodeUnavailable, "rollback %s is complete, but its trace cannot reach the present, so its open conflicts are not known; a shard may be unavailable", id)
		}
		return status, true, err
	})
}

func atWork(state recantpb.RollbackState) bool {
	return state == recantpb.RollbackState_ROLLBACK_STATE_PLANNING || state == recantpb.RollbackState_ROLLBACK_STATE_RUNNING
}

// await polls a job's status until that says not to go on.
func await[Status any](ctx context.Context, c *Client, job string, progress func(Status), poll func() (_ Status, goOn bool, _ error)) (none Status, _ error) {
	for pause := firstPoll; ; pause = min(2*pause, maxPoll) {
		status, goOn, err := poll()
		if err != nil {
			return none, err
		}
		if !goOn {
			return status, nil
		}
		if progress != nil {
			progress(status)
		}
		if !c.sleep(ctx, pause) {
			return none, callError(ctx, recantpb.Errorf(CodeUnavailable, "stopped waiting for %s, which goes on", job))
		}
	}
}

// Rollbacks yields every rollback's status.
func (c *Client) Rollbacks(ctx context.Context) iter.Seq2[*recantpb.Rollback, error] {
	return paged("", recantpb.DefaultPageRows, func(cursor string, limit uint32) ([]*recantpb.Rollback, string, error) {
		page, err := c.service.ListRollbacks(ctx, &recantpb.ListRollbacksRequest{Cursor: cursor, Limit: limit})
		return page.GetRollbacks(), page.GetCursor(), err
	})
}

// RollbackKeys yields a rollback's targeted keys with their outcomes. q.Limit is the page size.
func (c *Client) RollbackKeys(ctx context.Context, q *recantpb.ListRollbackKeysRequest) iter.Seq2[*recantpb.KeyOutcome, error] {
	return paged(q.Cursor, q.Limit, func(cursor string, limit uint32) ([]*recantpb.KeyOutcome, string, error) {
		req := proto.CloneOf(q)
		req.Cursor, req.Limit = cursor, limit
		page, err := c.service.ListRollbackKeys(ctx, req)
		return page.GetKeys(), page.GetCursor(), err
	})
}

// ConflictsPage returns one page of a rollback's conflicts, in key order.
func (c *Client) ConflictsPage(ctx context.Context, q *recantpb.ListConflictsRequest) (*recantpb.ListConflictsResponse, error) {
	return c.service.ListConflicts(ctx, q)
}

// Conflicts yields a rollback's conflicts as of one moment, in key order. q.Limit is the page size.
func (c *Client) Conflicts(ctx context.Context, q *recantpb.ListConflictsRequest) iter.Seq2[*recantpb.Conflict, error] {
	return func(yield func(*recantpb.Conflict, error) bool) {
		for page, err := range c.ConflictPages(ctx, q) {
			if err != nil {
				yield(nil, err)
			}
			for _, conflict := range page.GetConflicts() {
				if !yield(conflict, nil) {
					return
				}
			}
		}
	}
}

// ConflictPages is Conflicts, a page at a time. From the second on, the next is fetched while the caller reads one, unless they have values.
func (c *Client) ConflictPages(ctx context.Context, q *recantpb.ListConflictsRequest) iter.Seq2[*recantpb.ListConflictsResponse, error] {
	return func(yield func(*recantpb.ListConflictsResponse, error) bool) {
		if err := checkLists(q); err != nil {
			yield(nil, err)
			return
		}
		var ahead sync.WaitGroup
		defer ahead.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		fetching := func(cursor string, limit uint32) func() (*recantpb.ListConflictsResponse, error) {
			req := proto.CloneOf(q)
			req.Cursor, req.Limit = cursor, cmp.Or(q.Limit, limit)
			return sync.OnceValues(func() (*recantpb.ListConflictsResponse, error) { return c.ConflictsPage(ctx, req) })
		}
		for fetch, first := fetching(q.Cursor, iteratorPageRows), true; ; first = false {
			page, err := fetch()
			if err != nil {
				yield(nil, err)
				return
			}
			more, limit := page.Cursor != "", uint32(recantpb.MaxPageRows) // the first rows come soon, and the rest quickly
			if q.Values {
				limit = iteratorPageRows
			}
			next := fetching(page.Cursor, limit)
			if fetch = next; more && !first && !q.Values {
				ahead.Go(func() { _, _ = next() })
			}
			if !yield(page, nil) || !more {
				return
			}
		}
	}
}

// Conflict returns one conflict with a page of its flagged changes.
func (c *Client) Conflict(ctx context.Context, q *recantpb.GetConflictRequest) (*recantpb.ConflictDetail, error) {
	return c.service.GetConflict(ctx, q)
}
