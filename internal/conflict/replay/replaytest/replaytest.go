// Package replaytest stores sways as a replay by release 0.5.0 did. Every later release must honour those.
package replaytest

import (
	"context"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/conflict/replay"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// LastRelease writes through the last node that has joined it.
type LastRelease struct {
	mu          sync.Mutex
	lookup      *lookup.Lookup
	settlements *txn.Coordinator
}

// Join is for node.Options.TuneReplays.
func (r *LastRelease) Join(d *replay.Deps) {
	d.Lend = func(l *lookup.Lookup, settlements *txn.Coordinator) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.lookup, r.settlements = l, settlements
	}
}

// Replay settles a step that read the bad version of one key and created a second. It deletes that, and gives a third a value.
func (r *LastRelease) Replay(ctx context.Context, c *client.Client, rollback, read, created, stray, value string) error {
	r.mu.Lock()
	l, settlements := r.lookup, r.settlements
	r.mu.Unlock()
	found, err := c.GetMany(ctx, []string{created, stray})
	if err != nil {
		return err
	}
	bad, err := c.GetAsOf(ctx, read, found[0].Version)
	if err != nil {
		return err
	}
	after, err := l.ExpectSways(ctx, rollback)
	if err != nil {
		return err
	}
	step, replaced := uint64(found[0].Version), uint64(found[1].Version)
	sway := &rollbackpb.Sway{
		First: max(replaced, recantpb.NeverExisted), Last: max(replaced, recantpb.NeverExisted), Since: step,
		Witnesses: []*recantpb.Ref{{Key: created, Version: step}, {Key: read, Version: uint64(bad.Version)}},
	}
	header, _ := (&pb.Header{Rollback: rollback, Run: "replay-old", Author: &rollbackpb.Author{Actor: "operator"}}).MarshalVT() // no field can fail
	deletes, _ := (&pb.Resolve{Replaces: step, Onset: step}).MarshalVT()
	writes, _ := (&pb.Resolve{Replaces: replaced, Value: []byte(value), Sway: sway}).MarshalVT()
	t := &txn.Transaction{Header: header, After: after, Members: []*txn.Member{{Key: created, Body: deletes}, {Key: stray, Body: writes}}}
	if refusal := settlements.CommitEach(ctx, true, slices.Values([]*txn.Transaction{t}))[0].Err; refusal != nil {
		return refusal
	}
	return nil
}
