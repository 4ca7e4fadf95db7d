package rollback

import (
	"context"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/recantpb"
)

// namedReverters keeps a refusal readable.
const namedReverters = 20

// checkReverts refuses a new rollback that would pass over reverts which its operator may have meant.
// Where the answer depends on the cut, it fixes that in rec.
func (s *Rollbacks) checkReverts(ctx context.Context, by records.Author, rec *record.Record) (err error) {
	switch sel := rec.Selector; {
	case sel.GetRollback() != "" || len(sel.GetChanges()) > 0 || sel.GetReverts() != 0:
		return nil
	case target.NamesWriter(sel):
		return s.planner.CheckNotOnlyReverts(ctx, sel)
	}
	if rec.Cut, err = s.system.Now(ctx, by.After); err != nil {
		return err
	}
	ids, err := s.revertersWithin(ctx, rec)
	if err != nil || len(ids) == 0 {
		return err
	}
	return recantpb.Invalidf("the range holds reverts made by %s. Set reverts (--reverts) to include, to undo those too and so leave the records as they were before the range, "+
		"or to skip, to keep what they undid undone", strings.Join(ids, ", "))
}

// revertersWithin names the rollbacks that have a revert which passes rec's filter, up to its cut.
func (s *Rollbacks) revertersWithin(ctx context.Context, rec *record.Record) (ids []string, _ error) {
	from, to := hlc.Timestamp(rec.Selector.GetFrom()), hlc.Timestamp(rec.Selector.GetTo())
	for page, err := range s.planner.Started(ctx, rec.ID) {
		if err != nil {
			return nil, err
		}
		for _, other := range page {
			if other.State == record.Complete && (other.Version < from || other.Totals.Reverted == 0) || to != 0 && to <= other.Cut {
				continue
			}
			reverts := proto.CloneOf(rec.Targets())
			reverts.Select.Rollback = other.ID // so that the index finds them
			switch first, err := s.lookup.FirstTarget(ctx, reverts); {
			case err != nil:
				return nil, err
			case first == hlc.Max:
			case len(ids) == namedReverters:
				return append(ids, "and others"), nil
			default:
				ids = append(ids, other.ID)
			}
		}
	}
	return ids, nil
}
