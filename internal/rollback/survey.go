package rollback

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/recantpb"
)

// Survey is ListRollbacks for the metrics, which are asked for all day. It takes no call for a rollback at rest. Of those it may
// leave out plans and all that have no open conflict, and give only the others' state and that count. The order is not defined.
func (s *Rollbacks) Survey(ctx context.Context, _ records.Author, req *recantpb.ListRollbacksRequest) (*recantpb.ListRollbacksResponse, error) {
	replies, err := s.survey.CallEvery(ctx, req)
	if err != nil {
		return nil, err
	}
	all := &recantpb.ListRollbacksResponse{}
	for _, reply := range replies {
		for _, status := range reply.GetRollbacks() {
			if status.GetCounts() == nil {
				rec, err := s.rollbacks.Load(ctx, status.GetId())
				if err != nil {
					return nil, err
				}
				if status, err = s.status(ctx, rec); err != nil {
					return nil, err
				}
			}
			all.Rollbacks = append(all.Rollbacks, status)
		}
	}
	return all, nil
}

// handleSurvey answers for the rollbacks that a group's leader drives. Those at work get no counts.
func (s *Rollbacks) handleSurvey(ctx context.Context, r *replica.Replica, _ *recantpb.ListRollbacksRequest) (*recantpb.ListRollbacksResponse, error) {
	resp := &recantpb.ListRollbacksResponse{}
	for key, err := range r.Store().Keys(record.Prefix, record.Prefix) {
		if err != nil {
			return nil, err
		}
		status, err := s.surveyOne(r, key[len(record.Prefix):])
		if err != nil {
			return nil, err
		}
		if status.GetCounts() == nil || status.GetCounts().GetOpen() > 0 {
			resp.Rollbacks = append(resp.Rollbacks, status)
		}
	}
	return resp, ctx.Err()
}

func (s *Rollbacks) surveyOne(r *replica.Replica, id string) (*recantpb.Rollback, error) {
	stored, err := r.Store().Record(record.Prefix+id, hlc.Max)
	if err != nil {
		return nil, err
	}
	rec, err := record.Parse(stored.Value, stored.Version)
	if err != nil {
		return nil, err
	}
	status := &recantpb.Rollback{Id: id, State: rec.State}
	if rec.State != record.Planning && rec.State != record.Running {
		if status.Counts = (&recantpb.RollbackCounts{}); rec.Started() {
			status.Counts.Open, err = s.trace.OpenConflicts(r, s.rollbacks.Traced(rec))
		}
	}
	return status, err
}
