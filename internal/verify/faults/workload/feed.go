package workload

import (
	"context"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// feed is one reading of the change feed of the hot keys, from the start of a run to its end.
type feed struct {
	cursor string
	read   history.Audit
	// caughtUp is the last page, if that was empty.
	caughtUp *history.Pages
}

func (r *run) feedPrefix() string { return r.h.Prefix + "hot/" }

// follow reads the next page, through any door.
func (c *caller) follow(ctx context.Context, f *feed, limit uint32) error {
	c.move()
	query := &pb.AuditRequest{Prefix: c.feedPrefix(), Limit: limit, Cursor: f.cursor}
	page, call, err := insist(ctx, c, "feed", api.Feed, &pb.FeedRequest{Audit: query})
	if err != nil {
		return err
	}
	f.cursor, f.caughtUp = page.Cursor, nil
	f.read.AddPage(page)
	if len(page.Changes) == 0 {
		f.caughtUp = &history.Pages{Call: call, AsOf: []uint64{page.AsOf}}
	}
	return nil
}

// drain follows a feed until it has no more. All its pages together must then be an audit as of the last.
func (c *caller) drain(ctx context.Context, f *feed) error {
	for f.caughtUp = nil; f.caughtUp == nil; {
		if err := c.follow(ctx, f, ledgerPageRows); err != nil {
			return err
		}
	}
	f.read.Pages, f.read.Query = *f.caughtUp, &pb.AuditRequest{Prefix: c.feedPrefix()}
	c.h.Audits = append(c.h.Audits, &f.read)
	return nil
}
