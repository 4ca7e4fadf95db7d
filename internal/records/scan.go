package records

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// scanBatch keys have their heads looked up together, which takes well under a slice of the budget.
const scanBatch = 64

// Scan returns a page of the records under a prefix, in key order, from one snapshot.
func (s *Records) Scan(ctx context.Context, by Author, req *recantpb.ScanRequest) (*recantpb.ScanResponse, error) {
	return route.Replan(func() (*recantpb.ScanResponse, error) { return s.scanPage(ctx, by, req) })
}

func (s *Records) scanPage(ctx context.Context, by Author, req *recantpb.ScanRequest) (*recantpb.ScanResponse, error) {
	query := []byte("scan " + req.Prefix)
	if req.After != "" || req.Through != "" {
		query = fmt.Appendf(query, "\x00%q%q", req.After, req.Through)
	}
	groups := s.router.Layout().AllGroups()
	position, err := s.OpenCursor(ctx, by, query, req.Cursor, hlc.Timestamp(req.AsOf))
	if err != nil {
		return nil, err
	}
	asOf, start := position.AsOf, req.Prefix
	if position.Key = cmp.Or(position.Key, req.After); position.Key != "" {
		start = position.Key + "\x00"
	}

	next := map[cluster.GroupID]string{}
	records, more, err := route.Merge[*recantpb.Record]{
		Compare: func(a, b *recantpb.Record) int { return strings.Compare(a.Key, b.Key) },
		Size:    (*recantpb.Record).SizeVT,
		Ticket:  by.Ticket,
		Fetch: func(ctx context.Context, sources []*route.Source[*recantpb.Record]) error {
			reqs := map[cluster.GroupID]*wire.ScanPart{}
			for _, source := range sources {
				reqs[source.Group] = &wire.ScanPart{
					Caller: by.Caller(), Listing: uint64(budget.ListingOf(string(query), uint64(asOf))), AsOf: uint64(asOf), Prefix: req.Prefix,
					From: cmp.Or(next[source.Group], start), Limit: uint32(source.WantRows), MaxBytes: uint32(source.WantBytes), Room: uint32(source.Room),
					Fields: req.Fields, Through: req.Through,
				}
			}
			parts, err := s.scan.CallAll(ctx, reqs)
			for _, source := range sources {
				part := parts[source.Group]
				source.Rows, source.Done, next[source.Group] = part.GetRecords(), part.GetNext() == "", part.GetNext()
				source.NextBytes, source.Reached = int(part.GetNextBytes()), new(&recantpb.Record{Key: part.GetNext()})
			}
			return err
		},
	}.Page(ctx, groups, int(req.Limit))
	if err != nil {
		return nil, err
	}
	if !recantpb.IsSystemKey(req.Prefix) {
		if err := s.MarkPage(ctx, by, position, records); err != nil {
			return nil, err
		}
	}
	resp := &recantpb.ScanResponse{AsOf: uint64(asOf), Records: records}
	// A page speaks for every key from the cursor that it was given to the one that it returns.
	shown := &recantpb.ScanRange{Prefix: req.Prefix, After: position.Key, Through: req.Through, AsOf: uint64(asOf)}
	if more {
		shown.Through = records[len(records)-1].Key
		resp.Cursor = cursor.Encode(cursor.Cursor{AsOf: asOf, Version: position.Version, Key: shown.Through}, query)
	}
	resp.ReadSet = readset.OfPage(shown, len(req.Fields) > 0 && len(records) > 0, readset.AnyConflicted(records))
	return resp, nil
}

func isPast(key, through string) bool { return through != "" && key > through }

func (s *Records) scanGroup(ctx context.Context, r *replica.Replica, req *wire.ScanPart) (*wire.ScanRows, error) {
	batch, err := s.OpenBatch(ctx, r, req)
	if err != nil {
		return nil, err
	}
	defer batch.Close()
	for key, err := range r.Store().KeysToRead(req.Prefix, req.From, min(int(req.Limit)+1, scanBatch)) {
		if err != nil || isPast(key, req.Through) {
			return batch.Rows, err
		}
		if took, err := batch.Offer(key, func([]byte) bool { return req.Prefix != "" || !recantpb.IsSystemKey(key) }); !took {
			batch.Rows.Next = key
			return batch.Rows, err
		}
	}
	return batch.Rows, nil
}
