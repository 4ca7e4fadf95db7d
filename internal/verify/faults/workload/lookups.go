package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// newIndex describes one that answers for longer ago than any caller asks about.
func (r *run) newIndex(name, area, field string) *pb.CreateIndexRequest {
	return &pb.CreateIndexRequest{Name: r.name + "-" + name, Prefix: r.h.Prefix + area, Field: field, Since: uint64(time.Now().Add(-time.Hour).UnixNano())}
}

// buildIndexes makes the indexes that last for the whole run. A restored cluster has them already, and builds them again.
func (c *caller) buildIndexes(ctx context.Context) error {
	if c.indexes == nil {
		c.indexes = []*pb.CreateIndexRequest{c.newIndex("story-z", "story", "z"), c.newIndex("story-a", "story", "a"), c.newIndex("hot-a", "hot/", "a")}
	}
	for _, index := range c.indexes {
		if err := c.buildIndex(ctx, index); err != nil {
			return err
		}
	}
	return nil
}

func (c *caller) buildIndex(ctx context.Context, req *pb.CreateIndexRequest) error {
	index, _, err := insist(ctx, c, "create index", api.CreateIndex, req)
	for err == nil && index.State != pb.IndexState_INDEX_STATE_READY {
		c.rest(ctx, pollPause)
		c.move()
		index, _, err = insist(ctx, c, "index status", api.GetIndex, &pb.GetIndexRequest{Name: req.Name})
	}
	return err
}

// actAsIndexer builds an index amid the writes and the faults, uses it, and deletes it.
func (c *caller) actAsIndexer(ctx context.Context) {
	index := c.newIndex(fmt.Sprint("i", c.writes.Add(1)), pick(c, []string{"story", "hot/", "job/"}), pick(c, []string{"a", "b", "z"}))
	if c.buildIndex(ctx, index) != nil {
		return
	}
	for n := 0; n < 6 && c.rest(ctx, c.Mix.SeekerPause); n++ {
		c.seek(ctx, index)
	}
	// A repeat finds none, and any other failure is in the history.
	_, _, _ = insist(ctx, c, "delete index", api.DeleteIndex, &pb.DeleteIndexRequest{Name: index.Name})
}

func (c *caller) actAsSeeker(ctx context.Context) { c.seek(ctx, pick(c, c.indexes)) }

func (c *caller) seek(ctx context.Context, index *pb.CreateIndexRequest) {
	q := c.someLookup(index)
	q.Limit, q.AsOf = c.pageSize(), pick(c, []uint64{0, 0, c.acked.Load(), c.past(10 * time.Second)})
	c.move()
	c.next.hasty = c.chance(70)
	_ = c.lookUp(ctx, index, q, auditorPages, func(*pb.ScanResponse) {}) // a failure is in the history
}

// someLookup relies on a field being empty, or the reason of a write. Those end in a number, and sort as text.
func (c *caller) someLookup(index *pb.CreateIndexRequest) *pb.QueryRequest {
	q, empty := &pb.QueryRequest{Index: index.Name}, []byte(`""`)
	reason := func(n int) []byte { return fmt.Appendf(nil, `"%s-w%d"`, c.name, n) }
	switch low := 10 + c.IntN(80); c.IntN(6) {
	case 0:
		q.Equals = empty
	case 1:
		q.From = reason(low)
	case 2:
		q.To = reason(low)
	default:
		q.From, q.To = reason(low), reason(low+1+c.IntN(9))
	}
	return q
}

func rangeOf(index *pb.CreateIndexRequest, q *pb.QueryRequest) *pb.ScanRange {
	return &pb.ScanRange{Prefix: index.Prefix, Field: index.Field, Equals: q.Equals, From: q.From, To: q.To}
}

func (c *caller) lookUp(ctx context.Context, index *pb.CreateIndexRequest, q *pb.QueryRequest, maxPages int, take func(*pb.ScanResponse)) error {
	s := &history.Snapshot{Prefix: index.Prefix, Asked: q.AsOf, Lookup: rangeOf(index, q)}
	return readRecords(ctx, c, "lookup", api.Query, s, maxPages, func(cursor string) *pb.QueryRequest {
		page := proto.CloneOf(q)
		page.Cursor = cursor
		return page
	}, take)
}

// declareLookup gives a write the read sets of a lookup's first pages, which together stand for one range.
func (c *caller) declareLookup(ctx context.Context, w *history.Write) {
	index := pick(c, c.indexes)
	q := c.someLookup(index)
	q.Limit, q.AsOf = pick(c, []uint32{1, 3, 20}), pick(c, []uint64{0, 0, 0, c.past(3 * time.Second)})
	// One that fails has still shown its earlier pages.
	_ = c.lookUp(ctx, index, q, clerkPages, func(page *pb.ScanResponse) {
		shown := rangeOf(index, q)
		if shown.AsOf = page.AsOf; page.Cursor != "" && len(page.Records) > 0 {
			last := page.Records[len(page.Records)-1]
			var fields map[string]json.RawMessage
			if shown.Through = last.Key; q.Equals == nil && json.Unmarshal(last.Value, &fields) == nil {
				shown.To = fields[index.Field]
			}
		}
		w.Scanned, w.Request.ReadSets = []*pb.ScanRange{shown}, append(w.Request.ReadSets, page.ReadSet)
	})
}

// declareList declares a scan or, in a run that has them, perhaps a lookup.
func (c *caller) declareList(ctx context.Context, w *history.Write) {
	if c.Mix.Seekers > 0 && c.chance(60) {
		c.declareLookup(ctx, w)
	} else {
		c.declareScan(ctx, w)
	}
}

// readIndexes reads each lasting index whole.
func (c *caller) readIndexes(ctx context.Context, asOf uint64) error {
	for _, index := range c.indexes {
		q := &pb.QueryRequest{Index: index.Name, From: []byte(`""`), AsOf: asOf, Limit: ledgerPageRows}
		if err := c.lookUp(ctx, index, q, 0, func(*pb.ScanResponse) {}); err != nil {
			return err
		}
	}
	return nil
}
