package resolve

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/conflict/list"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/records"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// forecastBytes is the room for a forecast's keys and fates. The first comparedRecords that change also get comparedBytes each.
	forecastBytes   = 256 << 10
	comparedRecords = 50
	comparedBytes   = 2 << 10
)

// GetConflict returns a conflict's detail and, if the request has an action, what that would do to the linked conflicts.
func (s *Resolver) GetConflict(ctx context.Context, by records.Author, req *recantpb.GetConflictRequest) (*recantpb.ConflictDetail, error) {
	return s.lists.Detail(ctx, by, req, func(l *list.Position, d *recantpb.ConflictDetail) (err error) {
		if req.GetAction() != 0 && d.GetConflict().GetState() == open {
			d.Forecast, err = s.forecast(ctx, by, l, req, d)
		}
		return err
	})
}

// forecast describes the drafts that Resolve would write, given the detail's version and moment.
func (s *Resolver) forecast(ctx context.Context, by records.Author, l *list.Position, req *recantpb.GetConflictRequest, d *recantpb.ConflictDetail) (*recantpb.Forecast, error) {
	set, err := s.linkedSet(ctx, &pb.ResolveOneRequest{
		Resolve: &recantpb.ResolveRequest{
			Id: req.GetId(), Key: req.GetKey(), Action: req.GetAction(), Others: req.GetOthers(), IfVersion: d.GetCurrent().GetVersion(), AsOf: d.GetAsOf(),
		},
		Detail: &pb.DetailRequest{Entry: &pb.ConflictResponse{Conflict: d.GetConflict()}},
	}, l.Scope(nil, by), l.Record.Version, by.Prefixes)
	if refusal := records.FinalRefusal(err); refusal != nil {
		return &recantpb.Forecast{Refusal: refusal.GetMessage()}, nil
	} else if err != nil || set == nil {
		return &recantpb.Forecast{}, err
	}
	others := set.Keys[1:]
	f := &recantpb.Forecast{Settles: uint32(len(others))}
	for _, e := range others {
		r := &recantpb.RecordFate{Key: e.GetKey(), Fate: recantpb.Fate_FATE_KEPT}
		switch draft := e.GetDraft(); {
		case draft.GetDeletes():
			r.Fate = recantpb.Fate_FATE_DELETED
			f.Deletes++
		case len(draft.GetDelta()) > 0, !draft.GetHasDelta() && len(draft.GetValue()) > 0:
			r.Fate = recantpb.Fate_FATE_CHANGED
		}
		f.Records = append(f.Records, r)
	}
	f.Records = f.Records[:recantpb.Fitting(f.Records, forecastBytes)]
	return f, s.addDifferences(ctx, f.Records, others, d.GetAsOf())
}

// addDifferences takes the fates and the drafts in the same order.
func (s *Resolver) addDifferences(ctx context.Context, fates []*recantpb.RecordFate, drafted []*pb.Examined, asOf uint64) error {
	left := comparedRecords
	for i, r := range fates {
		if r.GetFate() == recantpb.Fate_FATE_KEPT || left == 0 {
			continue
		}
		current, err := s.lists.ValueAt(ctx, r.GetKey(), asOf)
		if err != nil {
			return err
		}
		var after []byte
		if !drafted[i].GetDraft().GetDeletes() {
			after = drafted[i].GetDraft().GetValue()
		}
		r.Differences, r.Omitted = review.Differences(jsondoc.EachLeaf(current, after), comparedBytes)
		left--
	}
	return nil
}
