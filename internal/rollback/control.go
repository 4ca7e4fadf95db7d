package rollback

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

type states = []recantpb.RollbackState

// transition is what an action does. In one of the already states it does nothing and succeeds,
// which makes every action safe to repeat.
type transition struct {
	from, already states
	to            recantpb.RollbackState
}

var transitions = map[recantpb.RollbackAction]transition{
	recantpb.RollbackAction_ROLLBACK_ACTION_START:  {from: states{planning, planned}, to: running, already: states{running, complete}},
	recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE:  {from: states{running}, to: paused, already: states{paused}},
	recantpb.RollbackAction_ROLLBACK_ACTION_RESUME: {from: states{paused}, to: running, already: states{running, complete}},
	recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL: {from: states{planning, planned, running, paused}, to: cancelled, already: states{cancelled}},
}

// ControlRollback starts, pauses, resumes or cancels a rollback. Once a pause or a cancel has
// returned, no group makes another revert.
func (s *Rollbacks) ControlRollback(ctx context.Context, by records.Author, req *recantpb.ControlRollbackRequest) (*recantpb.Rollback, error) {
	t, ok := transitions[req.GetAction()]
	if !ok {
		return nil, recantpb.Invalidf("the action must be start, pause, resume or cancel")
	}
	author := authorOf(by)
	for {
		rec, err := s.load(ctx, req.GetId())
		if err != nil {
			return nil, err
		}
		if slices.Contains(t.already, rec.state) {
			return s.statusAfter(ctx, rec)
		}
		if !slices.Contains(t.from, rec.state) {
			return nil, refusal(rec, req.GetAction(), t.from)
		}
		if req.GetAction() == recantpb.RollbackAction_ROLLBACK_ACTION_START {
			if err := s.checkSecondOperator(ctx, by, rec); err != nil {
				return nil, err
			}
			rec.StartedBy, rec.Via = author.GetActor(), author.GetVia()
		}
		rec.Totals = totals{Targets: rec.Totals.Targets} // all that a plan knows for certain of the real pass
		rec, err = s.moveTo(ctx, *rec, t.to, author)
		if err == nil {
			return s.statusAfter(ctx, rec)
		}
		if !errors.Is(err, errRaced) {
			return nil, err
		}
	}
}

func refusal(rec *record, action recantpb.RollbackAction, from states) error {
	names := make([]string, len(from))
	for i, state := range from {
		names[i] = apijson.Name(state)
	}
	return recantpb.Invalidf("rollback %s is %s, and %s is for one that is %s", rec.ID, rec.State, apijson.Name(action), strings.Join(names, " or "))
}
