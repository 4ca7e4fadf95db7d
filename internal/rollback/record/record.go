// Package record is a rollback's system record: its selector, its cut, its state, and the totals and
// findings of its last pass. A pass is one run over the targets, either dry (a plan) or real.
package record

import (
	"cmp"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// Prefix begins the key of every rollback's record.
const Prefix = recantpb.SystemPrefix + "rollback/"

// The states of a rollback, which a resolution shares.
const (
	Planning  = recantpb.RollbackState_ROLLBACK_STATE_PLANNING
	Planned   = recantpb.RollbackState_ROLLBACK_STATE_PLANNED
	Running   = recantpb.RollbackState_ROLLBACK_STATE_RUNNING
	Paused    = recantpb.RollbackState_ROLLBACK_STATE_PAUSED
	Cancelled = recantpb.RollbackState_ROLLBACK_STATE_CANCELLED
	Complete  = recantpb.RollbackState_ROLLBACK_STATE_COMPLETE
)

// Document is a rollback as it is stored and audited.
type Document struct {
	ID           string         `json:"id"`
	StateName    string         `json:"state"`
	Select       jsontext.Value `json:"select"`
	CutText      string         `json:"cut"`
	StartedBy    string         `json:"started_by,omitzero"`
	Via          string         `json:"via,omitzero"`
	PlannedBy    string         `json:"planned_by,omitzero"`
	Reason       string         `json:"reason,omitzero"`
	SuspendActor bool           `json:"suspend_actor,omitzero"`
	// Mark says that it began as a plan that marks its damage.
	Mark bool `json:"mark,omitzero"`
	// Abandoned is set in a plan that was cancelled before it started. It has no outcomes, and is never traced.
	Abandoned bool `json:"abandoned,omitzero"`
	// CountsDeleted says that the pass began in format 3 or later, whose groups note the records that they delete.
	CountsDeleted bool `json:"counts_deleted,omitzero"`
	// Adoptable says that it began as a plan in format 4 or later. Release 0.3.0 may have traced any other plan, by other rules.
	Adoptable bool `json:"adoptable,omitzero"`
	// Units is set if some targets are members of transactions, or may be.
	Units *Units `json:"units,omitzero"`
	// Request is a digest of the request that created it, to tell a retry from a reused key.
	Request string `json:"request"`
	// Totals are those of the last pass that finished.
	Totals   Totals   `json:"totals,omitzero"`
	Findings Findings `json:"findings,omitzero"`
}

// Totals are the sums of the groups' tallies.
type Totals struct {
	Targets       uint64    `json:"targets"`
	Reverted      uint64    `json:"reverted"`
	Conflict      uint64    `json:"conflict"`
	AlreadyUndone uint64    `json:"already_undone"`
	Deleted       uint64    `json:"deleted,omitzero"`
	Linked        uint64    `json:"linked,omitzero"`
	InLargeUnits  uint64    `json:"in_large_units,omitzero"`
	Shared        SharedKey `json:"shared,omitzero"`
}

// Add counts one group's tally.
func (t *Totals) Add(tally *pb.Tally) {
	t.Targets += tally.GetTargets()
	t.Reverted += tally.GetReverted()
	t.Deleted += tally.GetDeleted()
	t.Conflict += tally.GetConflict()
	t.AlreadyUndone += tally.GetAlreadyUndone()
	t.Linked += tally.GetLinked()
	t.InLargeUnits += tally.GetInLargeUnits()
	if shared := SharedKeyOf(tally.GetShared()); shared.Beats(t.Shared) {
		t.Shared = shared
	}
}

// Record is one version of a rollback, with the text of its document parsed.
type Record struct {
	Document
	Version  hlc.Timestamp
	State    recantpb.RollbackState
	Selector *recantpb.Selector
	Cut      hlc.Timestamp
}

// Parse reads one version of a record.
func Parse(value []byte, version hlc.Timestamp) (*Record, error) {
	rec := &Record{Version: version}
	err := json.Unmarshal(value, &rec.Document, json.RejectUnknownMembers(true))
	state, stateErr := apijson.ParseName[recantpb.RollbackState](rec.StateName)
	cut, cutErr := hlc.Parse(rec.CutText)
	req, selectErr := apijson.DecodeCreateRollback(fmt.Appendf(nil, `{"select":%s}`, rec.Select))
	if err := cmp.Or(err, stateErr, cutErr, selectErr); err != nil {
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "cannot read the rollback record with version %s: %v", version, err)
	}
	rec.State, rec.Cut, rec.Selector = state, cut, req.GetSelect()
	return rec, nil
}

// Of parses the result of a read, which may have found nothing.
func Of(id string, stored *recantpb.Record) (*Record, error) {
	if len(stored.GetValue()) == 0 {
		return nil, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "there is no rollback %.40q", id)
	}
	return Parse(stored.GetValue(), hlc.Timestamp(stored.GetVersion()))
}

// Key returns the record's key.
func (r *Record) Key() string { return Prefix + r.ID }

// Pass returns the pass whose outcomes and conflicts are the rollback's. A plan that is cancelled
// turns to the real one, in which nothing was done, so that it claims no reverts.
func (r *Record) Pass() *pb.Pass {
	return &pb.Pass{Id: r.ID, Dry: r.State == Planning || r.State == Planned}
}

// Started reports whether the rollback is more than a plan.
func (r *Record) Started() bool { return !r.Pass().GetDry() && !r.Abandoned }

// Ended reports whether the rollback is in a state that it will never leave.
func (r *Record) Ended() bool { return r.State == Complete || r.State == Cancelled }

// Targets returns what the rollback is aimed at.
func (r *Record) Targets() *pb.Targets {
	return &pb.Targets{Select: r.Selector, Cut: uint64(r.Cut), Links: r.Units.Links()}
}

// Starter returns the author of its reverts.
func (r *Record) Starter() *pb.Author { return &pb.Author{Actor: r.StartedBy, Via: r.Via} }

// In returns a copy in another state, ready to be stored.
func (r *Record) In(state recantpb.RollbackState) Record {
	next := *r
	next.State, next.StateName, next.CutText = state, apijson.Name(state), r.Cut.String()
	return next
}

// CreatedAt returns the cut.
func (r *Record) CreatedAt() hlc.Timestamp { return r.Cut }

// MarkOrder returns this version's order to mark its damage, or to end that.
func (r *Record) MarkOrder(ended bool) *pb.MarkOrder {
	return &pb.MarkOrder{Id: r.ID, Version: uint64(r.Version), Ended: ended}
}
