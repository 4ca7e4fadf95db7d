package record

import (
	"context"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// Store loads and saves rollbacks' records from any node.
type Store struct {
	rt     *route.Router
	system *system.Records

	askRulesSince *route.Method[*pb.Pass, *pb.Stamp]
	rulesSince    sync.Map // its answers, which never change, by row
}

// NewStore returns a node's store.
func NewStore(rt *route.Router, sys *system.Records) *Store {
	system.Date(sys, Prefix, Parse)
	s := &Store{rt: rt, system: sys}
	s.askRulesSince = route.Register(rt, "rollback.rulesSince", route.Leader, s.handleRulesSince)
	return s
}

// Load returns a rollback's newest record.
func (s *Store) Load(ctx context.Context, id string) (*Record, error) {
	if err := recantpb.CheckText("rollback", id, recantpb.MaxNameBytes); err != nil {
		return nil, err
	}
	stored, err := s.system.Read(ctx, Prefix+id, 0)
	if err != nil {
		return nil, err
	}
	return Of(id, stored)
}

// StateAt returns the state that a rollback had at a moment that is not in the future, or zero if it did not exist.
func (s *Store) StateAt(ctx context.Context, newest *Record, asOf hlc.Timestamp) (recantpb.RollbackState, error) {
	if newest.Version <= asOf && newest.Ended() {
		return newest.State, nil
	}
	stored, err := s.system.Read(ctx, newest.Key(), asOf)
	if err != nil || len(stored.GetValue()) == 0 {
		return 0, err
	}
	then, err := Of(newest.ID, stored)
	if err != nil {
		return 0, err
	}
	return then.State, nil
}

// LoadEnded is Load for those who would resolve the rollback's conflicts, as they were at a moment or, given zero, as
// they are. Until a rollback has ended, a key that it has yet to decide shows neither its target nor its merge.
func (s *Store) LoadEnded(ctx context.Context, id string, asOf hlc.Timestamp) (*Record, error) {
	rec, err := s.LoadLinked(ctx, id)
	switch {
	case err != nil:
	case rec.Abandoned:
		err = recantpb.Invalidf("rollback %s is a plan that was cancelled before it started, and has no conflicts", id)
	case !rec.Started():
		err = recantpb.Invalidf("rollback %s is only a plan; start it before resolving its conflicts", id)
	case !rec.Ended():
		err = recantpb.Invalidf("rollback %s has not ended; resolve its conflicts once it is complete or cancelled", id)
	case asOf != 0 && asOf < rec.Version:
		var then recantpb.RollbackState
		if then, err = s.StateAt(ctx, rec, asOf); err == nil && then != rec.State {
			err = recantpb.Invalidf("rollback %s was not yet %s at %s; review its conflicts again, and give that list's as_of", id, rec.StateName, asOf)
		}
	}
	return rec, err
}

// MoveTo stores rec, with whatever else the caller has changed in it, in a new state.
func (s *Store) MoveTo(ctx context.Context, rec Record, state recantpb.RollbackState, by *pb.Author) (*Record, error) {
	rec = rec.In(state)
	var err error
	rec.Version, err = s.system.Write(ctx, rec.Key(), rec.Version, rec.Document, by, rec.Reason)
	return &rec, err
}

// TargetGroups returns the groups that have keys to decide.
func (s *Store) TargetGroups(t *pb.Targets) []cluster.GroupID {
	if t.GetSelect().SizeVT() == 0 || t.GetLinks() != nil { // it is lost, or transactions lead anywhere
		return s.rt.Layout().AllGroups()
	}
	return target.SetOf(t).Groups(s.rt.Placement())
}

// AskTargeted calls the groups that have keys to decide, through any split.
func AskTargeted[Req, Resp route.Message](ctx context.Context, s *Store, m *route.Method[Req, Resp], t *pb.Targets, req Req) (map[cluster.GroupID]Resp, error) {
	return route.Replan(func() (map[cluster.GroupID]Resp, error) { return m.CallAll(ctx, fanout.ToEach(s.TargetGroups(t), req)) })
}
