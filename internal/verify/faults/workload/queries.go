package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// auditorPages bounds what an auditor reads of one list.
const auditorPages = 8

// page is one page of any list.
type page interface{ GetCursor() string }

// readPages follows a list from door to door, for up to maxPages pages. If that is negative it reads
// them all, and if it is zero it reads them all through one door, as long as that answers.
// request returns the request for a cursor, and take is given each page.
func readPages[Req any, Resp page](ctx context.Context, c *caller, what string, m method[Req, Resp], maxPages int, request func(cursor string) Req, take func(Resp)) (history.Pages, error) {
	pages := history.Pages{Partial: true}
	opts := c.next
	for cursor, n := "", 1; ; n++ {
		c.next = opts
		resp, call, err := insist(ctx, c, what, m, request(cursor))
		if err != nil {
			return pages, fmt.Errorf("%s, page %d: %w", what, n, err)
		}
		if n == 1 {
			pages.Call = call
		}
		if dated, ok := any(resp).(interface{ GetAsOf() uint64 }); ok {
			pages.AsOf = append(pages.AsOf, dated.GetAsOf())
		}
		take(resp)
		cursor = resp.GetCursor()
		if pages.Partial = cursor != ""; !pages.Partial || n == maxPages {
			return pages, nil
		}
		if maxPages != 0 {
			c.move()
		}
	}
}

func (c *caller) actAsAuditor(ctx context.Context) {
	c.move()
	c.next.hasty = c.chance(70)
	var asOf uint64
	if c.chance(20) {
		asOf = c.past(10 * time.Second)
	} else if c.chance(20) {
		asOf = c.acked.Load()
	}
	// A query that fails is in the history's failures, and one that stops early is marked as partial.
	switch n := c.IntN(100); {
	case n < 2:
		c.next.futureAsOf = true
		c.snapshot(ctx, future())
	case n < 35:
		c.snapshot(ctx, asOf)
	case n < 55:
		prefix := pick(c, []string{c.h.Prefix + "hot/", c.storyPrefix(int(c.story.Load()))})
		_ = c.scan(ctx, prefix, asOf, c.pageSize(), auditorPages)
	case n < 65:
		c.export(ctx, c.someQuery())
	default:
		_ = c.audit(ctx, c.someQuery(), auditorPages)
	}
}

func (c *caller) pageSize() uint32 { return pick(c, []uint32{3, 20, 100, 400}) }

func (c *caller) someKeys(n int) []string {
	keys := make([]string, n)
	for i := range keys {
		keys[i] = c.sharedKey()
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (c *caller) someQuery() *pb.AuditRequest {
	q := &pb.AuditRequest{Limit: c.pageSize()}
	story := int(c.story.Load())
	var rollback string
	c.note(func(*history.History) {
		if len(c.rollbackIDs) > 0 {
			rollback = c.rollbackIDs[max(0, len(c.rollbackIDs)-1-c.IntN(2))]
		}
	})
	switch n := c.IntN(7); {
	case n == 0:
		q.Keys = c.someKeys(1 + c.IntN(8))
	case n == 1:
		q.Actors = []string{c.actor("staff", c.IntN(4)), c.actor("bad", story)}
	case n == 2:
		q.Actors, q.Keys = []string{c.actor("staff", c.IntN(4))}, c.someKeys(10)
	case n == 3:
		q.Run = c.actor("run", story)
	case n == 4 && rollback != "":
		q.Rollback = rollback
	case n == 5:
		q.Prefix = c.h.Prefix + "hot/"
	default:
		q.Prefix = c.h.Prefix
	}
	if c.chance(85) {
		q.From = c.past(pick(c, []time.Duration{100 * time.Millisecond, time.Second, 20 * time.Second}))
	}
	if to := c.past(time.Second); to > q.From && c.chance(25) {
		q.To = to
	}
	return q
}

func (c *caller) snapshot(ctx context.Context, asOf uint64) {
	c.read(ctx, &pb.ReadRequest{Keys: c.someKeys(1 + c.IntN(20)), AsOf: asOf})
}

// read returns nil if the snapshot fails.
func (c *caller) read(ctx context.Context, req *pb.ReadRequest) *pb.ReadResponse {
	resp, call, err := send(ctx, c, "snapshot", api.Read, req)
	if err != nil {
		return nil
	}
	s := &history.Snapshot{Pages: history.Pages{Call: call, AsOf: []uint64{resp.AsOf}}, Keys: req.Keys, Asked: req.AsOf}
	for _, r := range resp.Records {
		s.Rows = append(s.Rows, recordRow(r))
	}
	c.note(func(h *history.History) { h.Snapshots = append(h.Snapshots, s) })
	return resp
}

func (c *caller) scan(ctx context.Context, prefix string, asOf uint64, limit uint32, maxPages int) error {
	return c.scanPages(ctx, prefix, asOf, limit, maxPages, func(*pb.ScanResponse) {})
}

func (c *caller) scanPages(ctx context.Context, prefix string, asOf uint64, limit uint32, maxPages int, take func(*pb.ScanResponse)) error {
	return readRecords(ctx, c, "scan", api.Scan, &history.Snapshot{Prefix: prefix, Asked: asOf}, maxPages, func(cursor string) *pb.ScanRequest {
		return &pb.ScanRequest{Prefix: prefix, AsOf: asOf, Limit: limit, Cursor: cursor}
	}, take)
}

// readRecords follows a scan or a lookup, and records it in s.
func readRecords[Req any](ctx context.Context, c *caller, what string, m method[Req, *pb.ScanResponse], s *history.Snapshot, maxPages int, request func(cursor string) Req, take func(*pb.ScanResponse)) (err error) {
	s.Pages, err = readPages(ctx, c, what, m, maxPages, request,
		func(resp *pb.ScanResponse) {
			take(resp)
			for _, r := range resp.Records {
				s.Rows = append(s.Rows, recordRow(r))
			}
		})
	if s.Call != nil {
		c.note(func(h *history.History) { h.Snapshots = append(h.Snapshots, s) })
	}
	return err
}

func (c *caller) audit(ctx context.Context, q *pb.AuditRequest, maxPages int) (err error) {
	a := &history.Audit{Query: q}
	a.Pages, err = c.readChanges(ctx, q, maxPages, a.AddPage)
	if a.Call != nil {
		c.note(func(h *history.History) { h.Audits = append(h.Audits, a) })
	}
	return err
}

func (c *caller) readChanges(ctx context.Context, q *pb.AuditRequest, maxPages int, take func(*pb.AuditResponse)) (history.Pages, error) {
	return readPages(ctx, c, "audit", api.Audit, maxPages,
		func(cursor string) *pb.AuditRequest {
			if cursor == "" {
				c.step(StepFirstPage, "")
			} else {
				c.step(StepNextPage, "")
			}
			return &pb.AuditRequest{
				Actors: q.Actors, Keys: q.Keys, Prefix: q.Prefix, Run: q.Run, Rollback: q.Rollback,
				From: q.From, To: q.To, Limit: q.Limit, Cursor: cursor,
			}
		}, take)
}
