package rollback

import (
	"context"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// ListRollbackKeys returns a page of the keys decided so far, in key order.
func (s *Rollbacks) ListRollbackKeys(ctx context.Context, by records.Author, req *recantpb.ListRollbackKeysRequest) (*recantpb.ListRollbackKeysResponse, error) {
	if recantpb.Outcome_name[int32(req.GetOutcome())] == "" {
		return nil, recantpb.Invalidf("the outcome must be reverted, conflict or already_undone")
	}
	l, err := s.openList(ctx, req.GetId(), fmt.Appendf(nil, "keys %d", req.GetOutcome()), req.GetCursor())
	if err != nil {
		return nil, err
	}
	groups := s.targetGroups(l.rec.targets())
	keys, next, err := fillPage(l.at.Key, pageRows(req.GetLimit()), func(from string, limit uint32) ([]*recantpb.KeyOutcome, string, error) {
		resps, err := s.outcomes.CallAll(ctx, toEach(groups, &pb.OutcomesRequest{
			Pass: l.pass, Outcome: req.GetOutcome(), From: from, Limit: shareOf(limit, groups), Caller: by.Subject,
		}))
		keys, next := mergeByKey(resps, (*pb.OutcomesResponse).GetKeys)
		return keys, next, err
	})
	if err != nil {
		return nil, err
	}
	return &recantpb.ListRollbackKeysResponse{Keys: keys, Cursor: l.cursorAt(next)}, nil
}

func (s *Rollbacks) handleOutcomes(ctx context.Context, r *replica.Replica, req *pb.OutcomesRequest) (*pb.OutcomesResponse, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.ClassOfPage(req.GetLimit()), req.GetCaller())
	defer job.Pause()
	resp, began := &pb.OutcomesResponse{}, time.Now()
	for row, err := range (rowSpace{r, outcomeRows(req.GetPass())}).Scan("", req.GetFrom()) {
		if err == nil {
			err = job.Step(ctx)
		}
		if err != nil {
			return nil, err
		}
		if len(resp.Keys) == int(req.GetLimit()) || row.Key != req.GetFrom() && time.Since(began) > callWork {
			resp.Next = row.Key
			break
		}
		if outcome := recantpb.Outcome(row.Value[0]); admits(req.GetOutcome(), outcome) {
			resp.Keys = append(resp.Keys, &recantpb.KeyOutcome{Key: row.Key, Outcome: outcome})
		}
	}
	return resp, nil
}
