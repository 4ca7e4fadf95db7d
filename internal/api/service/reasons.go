package service

import (
	"context"

	"github.com/harbor-mutual/recant/internal/conflict/resolve"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/recantpb"
)

// order is a rollback, or one of its resolutions. Each change that it makes repeats its reason.
type order struct{ rollback, job string }

// orderBehind reports false for a change whose reason is its own.
func orderBehind(change *recantpb.Change) (order, bool) {
	if change.Op == recantpb.Op_OP_RESOLVE {
		return order{change.Rollback, change.Run}, resolve.IsResolutionID(change.Run)
	}
	return order{rollback: change.Rollback}, change.Op == recantpb.Op_OP_REVERT
}

// hideReasons takes out those of the orders whose status would not show them to the caller.
func (s *Service) hideReasons(ctx context.Context, c Caller, changes []*recantpb.Change) error {
	hidden := map[order]bool{}
	for _, change := range changes {
		o, repeats := orderBehind(change)
		if !repeats || change.Reason == "" {
			continue
		}
		if _, known := hidden[o]; !known {
			switch err := s.checkOrderReach(ctx, c, o); {
			case err == nil:
				hidden[o] = false
			case recantpb.CodeOf(err) == recantpb.Code_CODE_FORBIDDEN, recantpb.CodeOf(err) == recantpb.Code_CODE_NOT_FOUND:
				hidden[o] = true
			default:
				return err
			}
		}
		if hidden[o] {
			change.Reason = ""
		}
	}
	return nil
}

// checkOrderReach reads a rollback's record, as its status would wait for its trace.
func (s *Service) checkOrderReach(ctx context.Context, c Caller, o order) error {
	if o.job != "" {
		_, err := s.reachableResolution(ctx, c, &recantpb.GetResolutionRequest{Id: o.rollback, Job: o.job})
		return err
	}
	stored, err := s.systemRead(ctx, record.Prefix+o.rollback, 0)
	if err != nil {
		return err
	}
	rec, err := record.Of(o.rollback, stored)
	if err != nil {
		return err
	}
	if err := c.checkUnitsReach(&recantpb.Rollback{Units: &recantpb.Units{Reach: rec.Reach()}}); err != nil {
		return err
	}
	return s.checkSelectorReach(ctx, c, rec.Selector)
}
