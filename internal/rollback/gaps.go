package rollback

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/recantpb"
)

// gapsOf returns the gaps from a rollback's earliest possible target until it came to rest.
func gapsOf(layout *cluster.Layout, rec *record.Record) []*recantpb.Gap {
	sel := rec.Selector
	if len(layout.Gaps) == 0 || len(sel.GetGaps()) > 0 {
		return sel.GetGaps()
	}
	first, last, keys := hlc.Timestamp(sel.GetFrom()), rec.Version, slices.Clone(sel.GetKeys())
	for i, listed := range sel.GetChanges() {
		if keys = append(keys, listed.Key); i == 0 || hlc.Timestamp(listed.Version) < first {
			first = hlc.Timestamp(listed.Version)
		}
	}
	if !rec.Ended() && rec.State != record.Planned {
		last = hlc.Max
	}
	if rec.Units != nil { // transactions lead to other keys
		keys = nil
	}
	return layout.GapsBetween(first, last, keys)
}

// TraceGaps starts a rollback that reverts nothing, and lists as conflicts the changes that were built on what some gaps have lost.
// Each epoch has one, and another for the gaps that are found later. One that cannot be read holds up no other epoch's.
func (s *Rollbacks) TraceGaps(ctx context.Context, gaps []cluster.Gap) (failed error) {
	for left, taken := slices.Clone(gaps), map[uint64]int{}; len(left) > 0; {
		epoch := left[0].Epoch
		id := fmt.Sprint(idPrefix, "recovery-", epoch)
		if taken[epoch]++; taken[epoch] > 1 {
			id += fmt.Sprint("-", taken[epoch])
		}
		rec, err := s.rollbacks.Load(ctx, id)
		if recantpb.CodeOf(err) == recantpb.Code_CODE_NOT_FOUND {
			rec, err = s.createTrace(ctx, id, slices.DeleteFunc(slices.Clone(left), func(g cluster.Gap) bool { return g.Epoch != epoch }))
		}
		if err != nil {
			left, failed = slices.DeleteFunc(left, func(g cluster.Gap) bool { return g.Epoch == epoch }), err
			continue
		}
		left = slices.DeleteFunc(left, func(g cluster.Gap) bool {
			return slices.ContainsFunc(rec.Selector.GetGaps(), func(traced *recantpb.Gap) bool { return proto.Equal(traced, g.Proto()) })
		})
	}
	return failed
}

func (s *Rollbacks) createTrace(ctx context.Context, id string, gaps []cluster.Gap) (_ *record.Record, err error) {
	by := repair.Author()
	rec := record.Record{Selector: &recantpb.Selector{Gaps: cluster.GapProtos(gaps)}, Document: record.Document{
		ID: id, StartedBy: by.Actor, Reason: fmt.Sprintf("lists the changes that were built on what recovery %d lost", gaps[0].Epoch),
	}}
	if gaps[0] == s.rt.Layout().SeamGap() {
		rec.Reason = fmt.Sprintf("lists the changes that were built on what the restore of backup %s lost", gaps[0].After)
	}
	if rec.Select, err = apijson.Marshal(rec.Selector); err != nil {
		return nil, err
	}
	if rec.Cut, err = s.system.Now(ctx, 0); err != nil {
		return nil, err
	}
	by.After = uint64(rec.Cut)
	return s.rollbacks.MoveTo(ctx, rec, record.Running, by)
}
