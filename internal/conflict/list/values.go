package list

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/records"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// valuesAtOnce conflicts are read side by side. Each may take detailBytes.
const valuesAtOnce = 4

// withValues returns as much of a page as there is room and time for, with the values that each detail has, and the key to go on from.
func (s *Lists) withValues(ctx context.Context, by records.Author, l *Position, page []*recantpb.Conflict, next string) ([]*recantpb.Conflict, string, error) {
	if err := by.Ticket.Reserve(ctx, 0, valuesAtOnce*detailBytes+recantpb.MaxPageBytes); err != nil {
		return nil, "", err
	}
	done, size, began := 0, 0, time.Now()
	for some := range slices.Chunk(page, valuesAtOnce) {
		if done > 0 && time.Since(began) > fanout.CallWork {
			return page[:done], page[done].GetKey(), nil
		}
		reads, ctx := errgroup.WithContext(ctx)
		for i, c := range some {
			if recantpb.Within(by.Prefixes, c.GetKey()) {
				reads.Go(func() (err error) {
					some[i], err = s.valuesOf(ctx, l, c, by)
					return err
				})
			}
		}
		if err := reads.Wait(); err != nil {
			return nil, "", err
		}
		for _, c := range some {
			if !recantpb.Fits(done, size, c.SizeVT()) {
				return page[:done], c.GetKey(), nil
			}
			done, size = done+1, size+c.SizeVT()
		}
	}
	return page, next, nil
}

func (s *Lists) valuesOf(ctx context.Context, l *Position, c *recantpb.Conflict, by records.Author) (*recantpb.Conflict, error) {
	entry, err := s.entryOf(ctx, l, c.GetKey())
	if err != nil {
		return nil, err
	}
	d, err := s.detail.CallFor(ctx, c.GetKey(), &pb.DetailRequest{Targets: l.Record.Targets(), AsOf: uint64(l.At.AsOf), Entry: entry, Caller: by.Caller()})
	if err != nil {
		return nil, err
	}
	s.judgeMerge(ctx, l.Scope(nil, by), d)
	return &recantpb.Conflict{
		Key: c.GetKey(), Kind: c.GetKind(), State: c.GetState(), Because: c.GetBecause(),
		Before: d.GetBefore(), Current: d.GetCurrent(), Bad: d.GetBad(), Merged: d.GetMerged(), NoMerge: d.GetNoMerge(),
	}, nil
}

// ValueAt returns a key's value at a moment, or nil if it had none.
func (s *Lists) ValueAt(ctx context.Context, key string, asOf uint64) ([]byte, error) {
	read, err := s.records.Read(ctx, 0, &recantpb.ReadRequest{Keys: []string{key}, AsOf: asOf})
	if err != nil || len(read.Records[0].GetValue()) == 0 {
		return nil, err
	}
	return read.Records[0].GetValue(), nil
}
