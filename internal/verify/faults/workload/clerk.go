package workload

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	clerkPages = 4
	totalKeys  = 20
)

// actAsClerk totals some pages of a scan, and saves the total through another door with their read sets.
// It works out for itself what those should stand for.
func (c *caller) actAsClerk(ctx context.Context) {
	c.move()
	w := &history.Write{Request: c.newWrite(pb.Op_OP_PUT, c.key("total", c.IntN(totalKeys)), c.actor("clerk", 0), 0)}
	if c.chance(20) { // so that others build on it
		w.Request.Key = c.sharedKey()
	}
	w.Request.Overwrite = true
	c.declareList(ctx, w)
	if c.chance(30) {
		c.declareSnapshot(ctx, w)
	}
	if c.chance(20) { // long enough for a rollback to come between the scan and the save
		c.rest(ctx, time.Second)
	}
	c.move()
	c.next.hasty = c.chance(50)
	c.writeAll(ctx, []*history.Write{w}, c.chance(60))
}

func (c *caller) declareScan(ctx context.Context, w *history.Write) {
	story := c.storyPrefix(int(c.story.Load()))
	prefix := pick(c, []string{story, story, story + "00000", c.h.Prefix + "hot/", c.h.Prefix + "total/"})
	var asOf uint64
	if c.chance(25) {
		asOf = c.past(3 * time.Second)
	}
	var after string
	var run *pb.ScanRange // the range that the next page would extend
	// A scan that fails has still shown its earlier pages.
	_ = c.scanPages(ctx, prefix, asOf, pick(c, []uint32{1, 3, 20}), clerkPages, func(page *pb.ScanResponse) {
		shown := &pb.ScanRange{Prefix: prefix, After: after, AsOf: page.AsOf}
		if page.Cursor != "" && len(page.Records) > 0 {
			shown.Through = page.Records[len(page.Records)-1].Key
		}
		switch after = shown.Through; {
		case c.chance(25):
			run = nil
			return
		case run == nil:
			run, w.Scanned = shown, append(w.Scanned, shown)
		default:
			run.Through = shown.Through
		}
		w.Request.ReadSets = append(w.Request.ReadSets, page.ReadSet)
	})
	sets := w.Request.ReadSets
	c.Shuffle(len(sets), func(i, j int) { sets[i], sets[j] = sets[j], sets[i] })
}

func (c *caller) declareSnapshot(ctx context.Context, w *history.Write) {
	resp := c.read(ctx, &pb.ReadRequest{Keys: c.someKeys(3), WithReadSet: true})
	if resp == nil {
		return
	}
	w.Request.ReadSets = append(w.Request.ReadSets, resp.ReadSet)
	for _, r := range resp.Records {
		w.Shown = append(w.Shown, &pb.Ref{Key: r.Key, Version: max(r.Version, pb.NeverExisted)})
	}
}
