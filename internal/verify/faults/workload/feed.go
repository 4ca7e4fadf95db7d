package workload

import (
	"cmp"
	"context"
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/format"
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

// feedParts is prime, so that the parts cut through groups.
const feedParts = 5

// compareParts requires the feed's parts to give each row of a ledger once, in its order, and each key's in one part.
func (c *caller) compareParts(ctx context.Context, ledger []*pb.Change) error {
	status, _, err := insist(ctx, c, "status", api.Status, &pb.StatusRequest{})
	if err != nil || status.Format < uint32(format.FeedParts) {
		return err
	}
	type row struct {
		key     string
		version uint64
	}
	places, given, partOf := map[row]int{}, map[row]bool{}, map[string]uint32{}
	for i, change := range ledger {
		places[row{change.Key, change.Version}] = i
	}
	for part := uint32(1); part <= feedParts; part++ {
		req, last := &pb.FeedRequest{Audit: &pb.AuditRequest{Prefix: c.h.Prefix, Limit: ledgerPageRows}, Part: part, Parts: feedParts}, -1
		for more := true; more; {
			page, _, err := insist(ctx, c, "feed", api.Feed, req)
			if err != nil {
				return err
			}
			for _, change := range page.Changes {
				r := row{change.Key, change.Version}
				place, listed := places[r]
				if given[r] || listed && place < last || cmp.Or(partOf[r.key], part) != part {
					return fmt.Errorf("part %d gives %v twice, out of order, or after another part has given its key", part, r)
				}
				given[r], partOf[r.key], last = true, part, max(last, place)
			}
			req.Audit.Cursor, more = page.Cursor, len(page.Changes) > 0
		}
	}
	for r := range places {
		if !given[r] {
			return fmt.Errorf("no part gives %v", r)
		}
	}
	return nil
}
