package rollback

import (
	"context"
	"fmt"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/recantpb"
)

// ListRollbackKeys returns a page of the keys decided so far, in key order. The later pages are as
// of the same moment as the first.
func (s *Rollbacks) ListRollbackKeys(ctx context.Context, by records.Author, req *recantpb.ListRollbackKeysRequest) (*recantpb.ListRollbackKeysResponse, error) {
	if recantpb.Outcome_name[int32(req.GetOutcome())] == "" {
		return nil, recantpb.Invalidf("the outcome must be reverted, conflict or already_undone")
	}
	l, err := s.openList(ctx, req.GetId(), fmt.Appendf(nil, "keys %d", req.GetOutcome()), req.GetCursor())
	if err != nil {
		return nil, err
	}
	if l.at.AsOf == 0 {
		if l.at.AsOf, err = s.lastDecision(ctx, l); err != nil {
			return nil, err
		}
	}
	if err := s.traceTo(ctx, l.pass, l.at.AsOf); err != nil {
		return nil, err
	}
	keys, next, err := fillPage(l.at.Key, pageRows(req.GetLimit()), func(from string, limit uint32) ([]*recantpb.KeyOutcome, string, error) {
		resp, err := s.outcomes.Call(ctx, s.homeGroup(l.pass), &pb.OutcomesRequest{
			Pass: l.pass, AsOf: uint64(l.at.AsOf), Outcome: req.GetOutcome(), From: from, Limit: limit, Caller: by.Subject,
		})
		return resp.GetKeys(), resp.GetNext(), err
	})
	if err != nil {
		return nil, err
	}
	return &recantpb.ListRollbackKeysResponse{Keys: keys, Cursor: l.cursorAt(next)}, nil
}

// lastDecision returns a moment that covers every key decided before the call. A finished pass's
// trace is already there, however much has been written since.
func (s *Rollbacks) lastDecision(ctx context.Context, l *list) (last hlc.Timestamp, err error) {
	tallies, err := s.tally.CallAll(ctx, toEach(s.targetGroups(l.rec.targets()), &pb.TallyRequest{Pass: l.pass}))
	for _, tally := range tallies {
		last = max(last, hlc.Timestamp(tally.GetDecidedAt()))
	}
	s.rt.Clock().Observe(last)
	return last, err
}

func (s *Rollbacks) handleOutcomes(ctx context.Context, r *replica.Replica, req *pb.OutcomesRequest) (*pb.OutcomesResponse, error) {
	asOf := hlc.Timestamp(req.GetAsOf())
	t, err := s.savedTrace(ctx, r, req.GetPass(), asOf)
	if err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.ClassOfPage(req.GetLimit()), req.GetCaller())
	defer job.Pause()
	resp := &pb.OutcomesResponse{}
	resp.Next, err = t.readPage(ctx, job, "", req.GetFrom(), asOf, req.GetLimit(), func(h *trace.History) int {
		if outcome := h.Outcome(asOf); outcome != 0 && admits(req.GetOutcome(), outcome) {
			resp.Keys = append(resp.Keys, &recantpb.KeyOutcome{Key: h.Key, Outcome: outcome})
		}
		return len(resp.Keys)
	})
	return resp, err
}
