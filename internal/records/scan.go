package records

import (
	"cmp"
	"context"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxSkippedKeys bounds one batch's work where most keys are absent.
const maxSkippedKeys = 100_000

// scanBatch keys have their heads looked up together, which takes well under a slice of the budget.
const scanBatch = 64

// markedScan, as the Version of a scan's cursor, says that the scan is of the present and began while conflicts were open.
const markedScan = 1

// Scan returns a page of the records under a prefix, in key order, from one snapshot.
func (s *Records) Scan(ctx context.Context, by Author, req *recantpb.ScanRequest) (*recantpb.ScanResponse, error) {
	return route.Replan(func() (*recantpb.ScanResponse, error) { return s.scanPage(ctx, by, req) })
}

func (s *Records) scanPage(ctx context.Context, by Author, req *recantpb.ScanRequest) (*recantpb.ScanResponse, error) {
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
	asOf, marks, err := s.snapshot(ctx, nil, s.everyGroup, by.After, position.AsOf)
	if err != nil {
		return nil, err
	}

	next, cutHere := map[cluster.GroupID]string{}, !s.replicasProject()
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
				}
				if !cutHere {
					reqs[source.Group].Fields = req.Fields
				}
			}
			parts, err := s.scan.CallAll(ctx, reqs)
			for _, source := range sources {
				part := parts[source.Group]
				if cutHere {
					err = cmp.Or(err, cutDown(part.GetRecords(), nil, req.Fields, false))
				}
				source.Rows, source.Done, next[source.Group] = part.GetRecords(), part.GetNext() == "", part.GetNext()
				source.NextBytes, source.Reached = int(part.GetNextBytes()), new(&recantpb.Record{Key: part.GetNext()})
			}
			return err
		},
	}.Page(ctx, groups, int(req.Limit))
	if err != nil {
		return nil, err
	}
	if marks.any() && !recantpb.IsSystemKey(req.Prefix) {
		position.Version = markedScan
	}
	if position.Version == markedScan {
		if err := s.AddMarks(ctx, by.Caller(), records); err != nil {
			return nil, err
		}
	}
	resp := &recantpb.ScanResponse{AsOf: uint64(asOf), Records: records}
	// A page speaks for every key from the cursor that it was given to the one that it returns.
	shown := &recantpb.ScanRange{Prefix: req.Prefix, After: position.Key, AsOf: uint64(asOf)}
	if more {
		shown.Through = records[len(records)-1].Key
		resp.Cursor = cursor.Encode(cursor.Cursor{AsOf: asOf, Version: position.Version, Key: shown.Through}, query)
	}
	resp.ReadSet = readset.OfScan(shown)
	return resp, nil
}

func (s *Records) scanGroup(ctx context.Context, r *replica.Replica, req *wire.ScanPart) (*wire.ScanRows, error) {
	asOf := hlc.Timestamp(req.AsOf)
	if err := s.router.Reach(ctx, r, asOf); err != nil {
		return nil, err
	}
	job := s.budget.StartPage(budget.Listing(req.Listing), budget.Export, req.Caller)
	defer job.Pause()
	rows, meter, size, skipped := &wire.ScanRows{}, admit.MeterOf(ctx), 0, 0
	var spill store.Spill
	defer spill.Release()
	p, err := newProjector(req.Fields, false, spill.Room)
	if err != nil {
		return nil, err
	}
	for key, err := range r.Store().KeysToRead(req.Prefix, req.From, min(int(req.Limit)+1, scanBatch)) {
		if err := cmp.Or(err, job.Step(ctx)); err != nil {
			return nil, err
		}
		if len(rows.Records) == int(req.Limit) || size > int(req.MaxBytes) || skipped > maxSkippedKeys || p.seen > maxRoundBytes {
			rows.Next = key
			break
		}
		spill.Over = int(req.Room) - size
		seenBefore := p.seen
		stored, err := r.Store().RecordIn(p.keep, key, asOf)
		if err != nil {
			return nil, err
		}
		if stored.Value == nil || req.Prefix == "" && recantpb.IsSystemKey(key) {
			skipped++
			continue
		}
		record := &recantpb.Record{Key: key}
		p.fill(record, stored)
		recordBytes := record.SizeVT()
		job.Handled(max(recordBytes, p.seen-seenBefore))
		if size += recordBytes; size > int(req.Room) {
			rows.Next, rows.NextBytes = key, uint32(recordBytes)
			break
		}
		if err := meter.Take(recordBytes); err != nil {
			return nil, err
		}
		rows.Records = append(rows.Records, record)
	}
	return rows, nil
}
