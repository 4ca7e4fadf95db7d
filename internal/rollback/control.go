package rollback

import (
	"context"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

type states = []recantpb.RollbackState

// transition is what an action does. In one of the already states it does nothing and succeeds.
type transition struct {
	from, already states
	to            recantpb.RollbackState
}

var transitions = map[recantpb.RollbackAction]transition{
	recantpb.RollbackAction_ROLLBACK_ACTION_START:  {from: states{record.Planning, record.Planned}, to: record.Running, already: states{record.Running, record.Complete}},
	recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE:  {from: states{record.Running}, to: record.Paused, already: states{record.Paused}},
	recantpb.RollbackAction_ROLLBACK_ACTION_RESUME: {from: states{record.Paused}, to: record.Running, already: states{record.Running, record.Complete}},
	recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL: {from: states{record.Planning, record.Planned, record.Running, record.Paused}, to: record.Cancelled, already: states{record.Cancelled}},
}

// ControlRollback starts, pauses, resumes or cancels a rollback. Once a pause or a cancel has
// returned, no group makes another revert.
func (s *Rollbacks) ControlRollback(ctx context.Context, by records.Author, req *recantpb.ControlRollbackRequest) (*recantpb.Rollback, error) {
	t, ok := transitions[req.GetAction()]
	if !ok {
		return nil, recantpb.Invalidf("the action must be start, pause, resume or cancel")
	}
	id, action := req.GetId(), req.GetAction()
	if err := recantpb.CheckText("rollback", id, recantpb.MaxNameBytes); err != nil {
		return nil, err
	}
	var newest *record.Record
	stored, err := s.system.Amend(ctx, by, record.Prefix+id, by.Request(action.String()), func(stored *recantpb.Record) (_ system.Amendment, err error) {
		if newest, err = record.Of(id, stored); err != nil || slices.Contains(t.already, newest.State) {
			return system.Amendment{}, err
		}
		if !slices.Contains(t.from, newest.State) {
			return system.Amendment{}, s.refusal(ctx, newest, action, t.from)
		}
		next, err := s.acted(ctx, by, *newest, t.to)
		if err != nil {
			return system.Amendment{}, err
		}
		return system.Amendment{Doc: next.In(t.to).Document, Reason: next.Reason}, nil
	})
	// A repeat reports the rollback as it is now, and not as its first attempt left it.
	if err == nil && (newest == nil || hlc.Timestamp(stored.GetVersion()) > newest.Version) {
		newest, err = record.Of(id, stored)
	}
	if err != nil {
		return nil, err
	}
	status, err := s.statusAfter(ctx, newest)
	if err == nil && newest.Mark && newest.State == record.Cancelled {
		if err := s.unmark(ctx, by, newest); err != nil {
			return nil, system.Unfinished(err, "rollback "+newest.ID+" is cancelled, and its marks will go")
		}
	}
	return status, err
}

// unmark is for a cancelled rollback. Its open conflicts must have marks of their own first. If that takes long, it is left to the driver.
func (s *Rollbacks) unmark(ctx context.Context, by records.Author, rec *record.Record) error {
	brief, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	if !rec.Abandoned && s.trace.Glance(brief, rec, by.After) != nil {
		return nil
	}
	return s.setMarks(ctx, rec.MarkOrder(true))
}

// acted returns rec with what else changes when an operator moves it to a state.
func (s *Rollbacks) acted(ctx context.Context, by records.Author, rec record.Record, to recantpb.RollbackState) (record.Record, error) {
	rec.Totals = record.Totals{Targets: rec.Totals.Targets} // all that a plan knows for certain of the real pass
	switch {
	case !rec.Pass().GetDry():
	case to == record.Cancelled:
		rec.Abandoned, rec.StartedBy, rec.Via = true, "", ""
	default:
		if err := s.checkSecondOperator(ctx, by, &rec); err != nil {
			return rec, err
		}
		author := system.AuthorOf(by)
		rec.StartedBy, rec.Via, rec.CountsDeleted = author.GetActor(), author.GetVia(), true
	}
	return rec, nil
}

// refusal says that a rollback is paused or cancelled only once every group has stopped, as a status does.
func (s *Rollbacks) refusal(ctx context.Context, rec *record.Record, action recantpb.RollbackAction, from states) error {
	state := rec.StateName
	if rec.State == record.Paused || rec.State == record.Cancelled {
		if _, err := s.decider.SumTallies(ctx, rec); err != nil {
			state = "being stopped"
		}
	}
	names := make([]string, len(from))
	for i, state := range from {
		names[i] = apijson.Name(state)
	}
	return recantpb.Invalidf("rollback %s is %s, and %s is for one that is %s", rec.ID, state, apijson.Name(action), strings.Join(names, " or "))
}
