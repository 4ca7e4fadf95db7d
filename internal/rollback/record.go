package rollback

import (
	"cmp"
	"context"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/recantpb"
)

const recordPrefix = recantpb.SystemPrefix + "rollback/"

const (
	planning  = recantpb.RollbackState_ROLLBACK_STATE_PLANNING
	planned   = recantpb.RollbackState_ROLLBACK_STATE_PLANNED
	running   = recantpb.RollbackState_ROLLBACK_STATE_RUNNING
	paused    = recantpb.RollbackState_ROLLBACK_STATE_PAUSED
	cancelled = recantpb.RollbackState_ROLLBACK_STATE_CANCELLED
	complete  = recantpb.RollbackState_ROLLBACK_STATE_COMPLETE
)

// document is a rollback as it is stored and audited.
type document struct {
	ID        string         `json:"id"`
	State     string         `json:"state"`
	Select    jsontext.Value `json:"select"`
	Cut       string         `json:"cut"`
	StartedBy string         `json:"started_by"`
	Via       string         `json:"via,omitzero"`
	PlannedBy string         `json:"planned_by,omitzero"`
	Reason    string         `json:"reason,omitzero"`
	// Request is a digest of the request that created it, to tell a retry from a reused key.
	Request string `json:"request"`
	// Totals are those of the last pass that finished.
	Totals totals `json:"totals,omitzero"`
}

type totals struct {
	Targets       uint64 `json:"targets"`
	Reverted      uint64 `json:"reverted"`
	Conflict      uint64 `json:"conflict"`
	AlreadyUndone uint64 `json:"already_undone"`
}

func (t *totals) add(tally *pb.Tally) {
	t.Targets += tally.GetTargets()
	t.Reverted += tally.GetReverted()
	t.Conflict += tally.GetConflict()
	t.AlreadyUndone += tally.GetAlreadyUndone()
}

// record is one version of a rollback, with the text of its document parsed.
type record struct {
	document
	version  hlc.Timestamp
	state    recantpb.RollbackState
	selector *recantpb.Selector
	cut      hlc.Timestamp
}

func parseRecord(value []byte, version hlc.Timestamp) (*record, error) {
	rec := &record{version: version}
	err := json.Unmarshal(value, &rec.document)
	state, stateErr := apijson.ParseName[recantpb.RollbackState](rec.State)
	cut, cutErr := hlc.Parse(rec.Cut)
	req, selectErr := apijson.DecodeCreateRollback(fmt.Appendf(nil, `{"select":%s}`, rec.Select))
	if err := cmp.Or(err, stateErr, cutErr, selectErr); err != nil {
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "cannot read the rollback record with version %s: %v", version, err)
	}
	rec.state, rec.cut, rec.selector = state, cut, req.GetSelect()
	return rec, nil
}

func (r *record) key() string { return recordPrefix + r.ID }

// pass returns the pass whose outcomes and conflicts are the rollback's. A plan that is cancelled
// turns to the real one, in which nothing was done, so that it claims no reverts.
func (r *record) pass() *pb.Pass {
	return &pb.Pass{Id: r.ID, Dry: r.state == planning || r.state == planned}
}

func (r *record) targets() *pb.Targets { return &pb.Targets{Select: r.selector, Cut: uint64(r.cut)} }

func (r *record) starter() *pb.Author { return &pb.Author{Actor: r.StartedBy, Via: r.Via} }

func targetSet(t *pb.Targets) *target.Set {
	return target.NewSet(t.GetSelect(), hlc.Timestamp(t.GetCut()))
}

// targetGroups returns the groups that have keys to decide.
func (s *Rollbacks) targetGroups(t *pb.Targets) []cluster.GroupID {
	return targetSet(t).Groups(s.rt.Layout())
}

func (s *Rollbacks) homeGroup(p *pb.Pass) cluster.GroupID {
	return s.rt.Layout().GroupOf(recordPrefix + p.GetId())
}

// load returns a rollback's newest record.
func (s *Rollbacks) load(ctx context.Context, id string) (*record, error) {
	if err := recantpb.CheckText("rollback", id, recantpb.MaxNameBytes); err != nil {
		return nil, err
	}
	stored, err := s.read(ctx, recordPrefix+id)
	if err != nil {
		return nil, err
	}
	if len(stored.GetValue()) == 0 {
		return nil, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "there is no rollback %.40q", id)
	}
	return parseRecord(stored.GetValue(), hlc.Timestamp(stored.GetVersion()))
}

// moveTo stores rec, with whatever else the caller has changed in it, in a new state.
func (s *Rollbacks) moveTo(ctx context.Context, rec record, state recantpb.RollbackState, by *pb.Author) (*record, error) {
	rec.state, rec.State, rec.Cut = state, apijson.Name(state), rec.cut.String()
	var err error
	rec.version, err = s.write(ctx, rec.key(), rec.version, rec.document, by, rec.Reason)
	return &rec, err
}
