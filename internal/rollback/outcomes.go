package rollback

import (
	"context"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/records"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// ListRollbackKeys returns a page of the keys decided so far, in key order. The later pages are as
// of the same moment as the first.
func (s *Rollbacks) ListRollbackKeys(ctx context.Context, by records.Author, req *recantpb.ListRollbackKeysRequest) (*recantpb.ListRollbackKeysResponse, error) {
	if recantpb.Outcome_name[int32(req.GetOutcome())] == "" {
		return nil, recantpb.Invalidf("the outcome must be reverted, conflict or already_undone")
	}
	question := fmt.Appendf(nil, "keys %d", req.GetOutcome())
	if req.GetDeleted() {
		question = append(question, " deleted"...)
	}
	l, err := s.lists.Open(ctx, req.GetId(), question, req.GetCursor())
	if err != nil {
		return nil, err
	}
	if l.IsEmpty() {
		return &recantpb.ListRollbackKeysResponse{}, nil
	}
	if l.At.AsOf == 0 {
		if l.At.AsOf, err = s.decider.LastDecision(ctx, l.Pass, l.Record.Targets()); err != nil {
			return nil, err
		}
	}
	if err := s.trace.AwaitReadable(ctx, l.Pass, l.At.AsOf); err != nil {
		return nil, err
	}
	fetch := func(from string, limit uint32) ([]*recantpb.KeyOutcome, string, error) {
		return s.trace.Outcomes(ctx, &pb.OutcomesRequest{
			Pass: l.Pass, AsOf: uint64(l.At.AsOf), Outcome: req.GetOutcome(), From: from, Limit: limit, Caller: by.Caller(),
		})
	}
	if req.GetDeleted() {
		fetch = onlyDeleted(fetch)
	}
	keys, next, err := fanout.FillPage(l.At.Key, fanout.PageRows(req.GetLimit()), fetch)
	if err != nil {
		return nil, err
	}
	return &recantpb.ListRollbackKeysResponse{Keys: keys, Cursor: l.CursorAt(next)}, nil
}

// onlyDeleted looks at twice as many keys each time, as deletions may be few among millions.
func onlyDeleted(fetch fanout.Fetch[*recantpb.KeyOutcome]) fanout.Fetch[*recantpb.KeyOutcome] {
	var stride uint32
	return func(from string, limit uint32) ([]*recantpb.KeyOutcome, string, error) {
		stride = max(limit, min(2*stride, recantpb.MaxPageRows))
		keys, next, err := fetch(from, stride)
		return slices.DeleteFunc(keys, func(k *recantpb.KeyOutcome) bool { return !k.Deleted }), next, err
	}
}
