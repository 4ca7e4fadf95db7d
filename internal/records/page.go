package records

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// This file has what all pages of records share, whatever their order.

// maxSkippedKeys bounds one batch's work where most keys are absent.
const maxSkippedKeys = 100_000

// markedScan, as the Version of a cursor, says that the list is of the present and began while conflicts were open.
const markedScan = 1

// OpenCursor decodes a page's cursor or, for a first page, takes the snapshot.
func (s *Records) OpenCursor(ctx context.Context, by Author, query []byte, text string, asOf hlc.Timestamp) (position cursor.Cursor, err error) {
	if position.AsOf = asOf; text != "" {
		if position, err = cursor.Decode(text, query); err != nil {
			return position, err
		}
		if asOf != 0 && position.AsOf != asOf {
			return position, recantpb.Invalidf("the cursor belongs to a scan as of %s", position.AsOf)
		}
	}
	var marks leadersMarks
	if position.AsOf, marks, err = s.snapshot(ctx, nil, s.everyGroup, by.After, position.AsOf); marks.any() {
		position.Version = markedScan
	}
	return position, err
}

// MarkPage gives a page of the present its open conflicts.
func (s *Records) MarkPage(ctx context.Context, by Author, position cursor.Cursor, records []*recantpb.Record) error {
	if position.Version != markedScan {
		return nil
	}
	return s.AddMarks(ctx, by.Caller(), records)
}

// Batch is one group's part of a page, as it is read.
type Batch struct {
	Rows *wire.ScanRows
	Job  *budget.Job

	ctx           context.Context
	group         *store.Group
	req           *wire.ScanPart
	meter         *admit.Meter
	spill         store.Spill
	projector     *projector
	size, skipped int
}

// OpenBatch waits until a replica can answer for a request's prefix and moment. The batch must be closed.
func (s *Records) OpenBatch(ctx context.Context, r *replica.Replica, req *wire.ScanPart) (_ *Batch, err error) {
	if err := s.router.ReachPrefix(ctx, r, hlc.Timestamp(req.AsOf), req.Prefix); err != nil {
		return nil, err
	}
	b := &Batch{Rows: &wire.ScanRows{}, ctx: ctx, group: r.Store(), req: req, meter: admit.MeterOf(ctx)}
	if b.projector, err = s.newProjector(req.Fields, false, b.spill.Room); err != nil {
		return nil, err
	}
	b.Job = s.budget.StartPage(budget.Listing(req.Listing), budget.Export, req.Caller)
	return b, nil
}

// Close ends the batch's turn. Its rows stay valid.
func (b *Batch) Close() {
	b.spill.Release()
	b.Job.Pause()
}

// Offer adds a key's record, if it exists and its value is wanted. It reports false if it has failed, or if the key must wait for the next batch.
func (b *Batch) Offer(key string, wanted func(value []byte) bool) (took bool, _ error) {
	req, p := b.req, b.projector
	if err := b.Job.Step(b.ctx); err != nil {
		return false, err
	}
	if len(b.Rows.Records) == int(req.Limit) || b.size > int(req.MaxBytes) || b.skipped > maxSkippedKeys || p.seen > maxRoundBytes {
		return false, nil
	}
	b.spill.Over = int(req.Room) - b.size
	seenBefore, kept := p.seen, false
	stored, err := b.group.RecordIn(func(value []byte) []byte {
		if kept = wanted(value); kept {
			return p.keep(value)
		}
		p.seen += len(value)
		return []byte{}
	}, key, hlc.Timestamp(req.AsOf))
	if err != nil || stored.Value == nil || !kept {
		b.skipped++
		return err == nil, err
	}
	record := &recantpb.Record{Key: key}
	p.fill(record, stored)
	recordBytes := record.SizeVT()
	b.Job.Handled(max(recordBytes, p.seen-seenBefore))
	if b.size += recordBytes; b.size > int(req.Room) {
		b.Rows.NextBytes = uint32(recordBytes)
		return false, nil
	}
	if err := b.meter.Take(recordBytes); err != nil {
		return false, err
	}
	b.Rows.Records = append(b.Rows.Records, record)
	return true, nil
}
