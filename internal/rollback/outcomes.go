package rollback

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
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
		// Keys spread evenly, so a little over its share from each group nearly always fills the page.
		share := min(limit, limit/uint32(len(groups))*5/4+16)
		return mergeOutcomes(s.outcomes.CallAll(ctx, toEach(groups, &pb.OutcomesRequest{
			Pass: l.pass, Outcome: req.GetOutcome(), From: from, Limit: share, Caller: by.Subject,
		})))
	})
	if err != nil {
		return nil, err
	}
	return &recantpb.ListRollbackKeysResponse{Keys: keys, Cursor: l.cursorAt(next)}, nil
}

// mergeOutcomes returns the keys below next, the first that some group has not looked at.
func mergeOutcomes(resps map[cluster.GroupID]*pb.OutcomesResponse, err error) (keys []*recantpb.KeyOutcome, next string, _ error) {
	for _, resp := range resps {
		keys = append(keys, resp.GetKeys()...)
		if stop := resp.GetNext(); stop != "" && (next == "" || stop < next) {
			next = stop
		}
	}
	keys = slices.DeleteFunc(keys, func(k *recantpb.KeyOutcome) bool { return next != "" && k.GetKey() >= next })
	slices.SortFunc(keys, func(a, b *recantpb.KeyOutcome) int { return strings.Compare(a.GetKey(), b.GetKey()) })
	return keys, next, err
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
