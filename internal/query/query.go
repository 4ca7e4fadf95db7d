package query

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Query returns a page of the records whose field is in a range, by value and then by key, from one snapshot.
func (s *Indexes) Query(ctx context.Context, by records.Author, req *recantpb.QueryRequest, reach Reach) (*recantpb.ScanResponse, error) {
	whole := &recantpb.ScanRange{Equals: req.Equals, From: fieldrange.Bound(req.From), To: fieldrange.Bound(req.To)}
	if err := fieldrange.Normalize(whole, true); err != nil {
		return nil, err
	}
	d, err := s.find(ctx, req.Index, reach)
	if err != nil {
		return nil, err
	}
	question := fmt.Appendf(nil, "query %q %q %q", d.Prefix, d.Field, fieldrange.Of(whole))
	position, err := s.deps.Records.OpenCursor(ctx, by, question, req.Cursor, hlc.Timestamp(req.AsOf))
	if err != nil {
		return nil, err
	}
	if position.AsOf < d.since() {
		return nil, recantpb.Invalidf("the index %q answers only for %s and later; scan the prefix, or create an index with an earlier since", d.Name, d.Since.Format(hlc.TimeLayout))
	}
	whole.Prefix, whole.Field, whole.AsOf = d.Prefix, d.Field, uint64(position.AsOf)

	p := page{Indexes: s, by: by, index: d, req: req, asOf: whole.AsOf, listing: budget.ListingOf(string(question), whole.AsOf)}
	p.Range = fieldrange.Of(fieldrange.Page(whole, position.Key, ""))
	found, err := route.Replan(func() ([]placed, error) { return p.merge(ctx) })
	if err != nil {
		return nil, err
	}
	resp, through := &recantpb.ScanResponse{AsOf: whole.AsOf, Records: make([]*recantpb.Record, len(found))}, ""
	for i, row := range found {
		resp.Records[i] = row.record
	}
	if p.more {
		through = found[len(found)-1].place
		resp.Cursor = cursor.Encode(cursor.Cursor{AsOf: position.AsOf, Version: position.Version, Key: through}, question)
	}
	inPart := len(req.Fields) > 0 && len(found) > 0
	err = s.deps.Records.MarkPage(ctx, by, position, resp.Records)
	resp.ReadSet = readset.OfPage(fieldrange.Page(whole, position.Key, through), inPart, readset.AnyConflicted(resp.Records))
	return resp, err
}

type placed struct {
	place  string
	record *recantpb.Record
}

// page gathers the first records in a range from all the groups.
type page struct {
	*Indexes
	fieldrange.Range
	by      records.Author
	index   declaration
	req     *recantpb.QueryRequest
	asOf    uint64
	listing budget.Listing

	next map[cluster.GroupID]string
	more bool
}

func (p *page) merge(ctx context.Context) (found []placed, err error) {
	p.next = map[cluster.GroupID]string{}
	found, p.more, err = route.Merge[placed]{
		Compare: func(a, b placed) int { return strings.Compare(a.place, b.place) },
		Size:    func(row placed) int { return row.record.SizeVT() },
		Ticket:  p.by.Ticket,
		Fetch:   p.fetch,
	}.Page(ctx, p.deps.Router.Layout().AllGroups(), int(p.req.Limit))
	return found, err
}

func (p *page) fetch(ctx context.Context, sources []*route.Source[placed]) error {
	reqs, index, high := make(map[cluster.GroupID]*wire.QueryPart, len(sources)), p.index.proto(), []byte(p.High)
	for _, source := range sources {
		reqs[source.Group] = &wire.QueryPart{Index: index, Low: []byte(cmp.Or(p.next[source.Group], p.Low)), High: high, Batch: &wire.ScanPart{
			Caller: p.by.Caller(), Listing: uint64(p.listing), AsOf: p.asOf, Prefix: index.Prefix, Fields: p.req.Fields,
			Limit: uint32(source.WantRows), MaxBytes: uint32(source.WantBytes), Room: uint32(source.Room),
		}}
	}
	parts, err := p.part.CallAll(ctx, reqs)
	if err != nil {
		return err
	}
	for _, source := range sources {
		part := parts[source.Group]
		if part.Unready {
			return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the index %q is being built; ask again once its state is ready", p.index.Name)
		}
		for i, record := range part.GetBatch().GetRecords() {
			source.Rows = append(source.Rows, placed{string(part.SortKeys[i]) + record.Key, record})
		}
		next := string(part.Next)
		source.Done, source.NextBytes, source.Reached, p.next[source.Group] = next == "", int(part.GetBatch().GetNextBytes()), &placed{place: next}, next
	}
	return nil
}

func needOfPart(req *wire.QueryPart) route.Need {
	return route.Need{Caller: req.Batch.GetCaller(), ReplyBytes: int(req.Batch.GetRoom())}
}

// maxSearches bounds one batch's work where most candidates did not have their places at the moment.
const maxSearches = 64

func (s *Indexes) handlePart(ctx context.Context, r *replica.Replica, req *wire.QueryPart) (*wire.QueryRows, error) {
	g, wanted := r.Store(), definitionOf(req.Index)
	if !g.Catalog().Find(wanted).Ready() { // it may be that only this replica is behind
		now, err := s.deps.Router.Now(ctx, []cluster.GroupID{r.ID()}, 0)
		if err == nil {
			err = s.deps.Router.Reach(ctx, r, now)
		}
		if err != nil {
			return nil, err
		}
	}
	batch, err := s.deps.Records.OpenBatch(ctx, r, req.Batch)
	if err != nil {
		return nil, err
	}
	defer batch.Close()
	view, catalog, err := g.IndexView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	x := catalog.Find(wanted)
	if !x.Ready() {
		return &wire.QueryRows{Unready: true}, nil
	}

	reply, rest := &wire.QueryRows{Batch: batch.Rows}, fieldrange.Range{Low: string(req.Low), High: string(req.High)}
	rows := view.IndexRows(x, func() error { return batch.Job.Step(ctx) })
	var actual []byte
	for searches, most := 0, int(req.Batch.Limit)+1; rest.Low < rest.High; searches, most = searches+1, 2*most {
		if most = min(most, store.PrefetchBatch); searches == maxSearches {
			reply.Next = []byte(rest.Low)
			break
		}
		var places []string
		if places, rest, err = x.Candidates(rows, rest, hlc.Timestamp(req.Batch.AsOf), most); err != nil {
			return nil, err
		}
		prefetch(g, places[:min(len(places), int(req.Batch.Limit)-len(reply.SortKeys))])
		for _, place := range places {
			sortKey, key := jsondoc.CutSortKey(place)
			took, err := batch.Offer(key, func(value []byte) bool {
				actual = x.AppendSortKey(actual[:0], value)
				return string(actual) == sortKey
			})
			if !took {
				reply.Next = []byte(place)
				return reply, err
			}
			if len(batch.Rows.Records) > len(reply.SortKeys) {
				reply.SortKeys = append(reply.SortKeys, []byte(sortKey))
			}
		}
	}
	return reply, nil
}

// prefetch has the records at some places wait for the disk together.
func prefetch(g *store.Group, places []string) {
	if len(places) < 2 {
		return
	}
	keys := make([]string, len(places))
	for i, place := range places {
		_, keys[i] = jsondoc.CutSortKey(place)
	}
	g.Prefetch(keys)
}
