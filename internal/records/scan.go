package records

import (
	"cmp"
	"context"
	"strings"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/cursor"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/route"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxSkippedKeys bounds one batch's work where most keys are absent.
const maxSkippedKeys = 100_000

// scanBatch keys have their heads looked up together, which takes well under a slice of the budget.
const scanBatch = 64

// Scan returns a page of the records under a prefix, in key order, from one snapshot.
func (s *Records) Scan(ctx context.Context, by Author, req *recantpb.ScanRequest) (*recantpb.ScanResponse, error) {
	query := []byte("scan " + req.Prefix)
	position, start := cursor.Cursor{AsOf: hlc.Timestamp(req.AsOf)}, req.Prefix
	if req.Cursor != "" {
		var err error
		if position, err = cursor.Decode(req.Cursor, query); err != nil {
			return nil, err
		}
		if req.AsOf != 0 && position.AsOf != hlc.Timestamp(req.AsOf) {
			return nil, recantpb.Invalidf("the cursor belongs to a scan as of %s", position.AsOf)
		}
		start = position.Key + "\x00"
	}
	groups := s.router.Layout().AllGroups()
	asOf, err := s.snapshot(ctx, groups, by.After, position.AsOf)
	if err != nil {
		return nil, err
	}

	next := map[cluster.GroupID]string{}
	records, more, err := route.Merge[*recantpb.Record]{
		Compare: func(a, b *recantpb.Record) int { return strings.Compare(a.Key, b.Key) },
		Size:    (*recantpb.Record).SizeVT,
		Fetch: func(ctx context.Context, sources []*route.Source[*recantpb.Record]) error {
			reqs := map[cluster.GroupID]*wire.ScanPart{}
			for _, source := range sources {
				reqs[source.Group] = &wire.ScanPart{
					Caller: by.Subject, Class: uint32(budget.ClassOfPage(req.Limit)), AsOf: uint64(asOf), Prefix: req.Prefix,
					From: cmp.Or(next[source.Group], start), Limit: uint32(source.WantRows), MaxBytes: uint32(source.WantBytes),
				}
			}
			parts, err := s.scan.CallAll(ctx, reqs)
			for _, source := range sources {
				part := parts[source.Group]
				source.Rows, source.Done, next[source.Group] = part.GetRecords(), part.GetNext() == "", part.GetNext()
			}
			return err
		},
	}.Page(ctx, groups, int(req.Limit))
	if err != nil {
		return nil, err
	}
	resp := &recantpb.ScanResponse{AsOf: uint64(asOf), Records: records}
	if more {
		resp.Cursor = cursor.Encode(cursor.Cursor{AsOf: asOf, Key: records[len(records)-1].Key}, query)
	}
	return resp, nil
}

func (s *Records) scanGroup(ctx context.Context, r *replica.Replica, req *wire.ScanPart) (*wire.ScanRows, error) {
	asOf := hlc.Timestamp(req.AsOf)
	if err := s.router.Reach(ctx, r, asOf); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Class(req.Class), req.Caller)
	defer job.Pause()
	rows, size, skipped := &wire.ScanRows{}, 0, 0
	for key, err := range r.Store().KeysToRead(req.Prefix, req.From, min(int(req.Limit)+1, scanBatch)) {
		if err := cmp.Or(err, job.Step(ctx)); err != nil {
			return nil, err
		}
		if len(rows.Records) == int(req.Limit) || size > int(req.MaxBytes) || skipped > maxSkippedKeys {
			rows.Next = key
			break
		}
		stored, err := r.Store().Record(key, asOf)
		if err != nil {
			return nil, err
		}
		if stored.Value == nil || req.Prefix == "" && recantpb.IsSystemKey(key) {
			skipped++
			continue
		}
		rows.Records = append(rows.Records, &recantpb.Record{Key: key, Version: uint64(stored.Version), Actor: stored.Actor, Value: stored.Value})
		size += len(stored.Value)
	}
	return rows, nil
}
