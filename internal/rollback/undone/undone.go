// Package undone keeps track of the rollbacks that have undone another's reverts, so that the
// status of the earlier one can say so. Their IDs are rows in the group of its record.
package undone

import (
	"context"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
)

// Registry is one node's way to those rows.
type Registry struct {
	rollbacks *record.Store
	decider   *decide.Decider

	addUndoers *route.Method[*pb.Undoers, *pb.Stamp]
	undoers    *route.Method[*pb.Undoers, *pb.Undoers]
}

// New registers the node's handlers.
func New(rt *route.Router, rollbacks *record.Store, decider *decide.Decider) *Registry {
	return &Registry{
		rollbacks: rollbacks, decider: decider,
		addUndoers: route.Register(rt, "rollback.addUndoers", route.Leader, handleAddUndoers),
		undoers:    route.Register(rt, "rollback.undoers", route.Leader, handleUndoers),
	}
}

// Announce tells the drivers of the rollbacks whose reverts rec aims at. One that selects by
// rollback does so before its first revert, and one with a list before it is complete.
func (s *Registry) Announce(ctx context.Context, rec *record.Record) error {
	if !rec.Started() {
		return nil
	}
	undone := slices.Sorted(maps.Keys(rec.Findings.Undid))
	if id := rec.Selector.GetRollback(); id != "" {
		undone = []string{id}
	}
	for _, id := range undone {
		if id == names.More {
			continue
		}
		if _, err := s.addUndoers.CallFor(ctx, record.Prefix+id, &pb.Undoers{Id: id, Undoers: []string{rec.ID}}); err != nil {
			return err
		}
	}
	return nil
}

func handleAddUndoers(ctx context.Context, r *replica.Replica, req *pb.Undoers) (*pb.Stamp, error) {
	var missing []store.Row
	for _, undoer := range req.GetUndoers() {
		if row, err := r.Store().Row(store.Rollbacks, table.UndoerRows(req.GetId())+undoer); err != nil {
			return nil, err
		} else if row == nil {
			missing = append(missing, store.Row{Key: undoer, Value: []byte{1}})
		}
	}
	return &pb.Stamp{}, table.SpaceOf(r, table.UndoerRows(req.GetId())).Save(ctx, missing)
}

func handleUndoers(ctx context.Context, r *replica.Replica, req *pb.Undoers) (*pb.Undoers, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	resp := &pb.Undoers{}
	for row, err := range table.SpaceOf(r, table.UndoerRows(req.GetId())).Scan("", "") {
		if err != nil {
			return nil, err
		}
		resp.Undoers = append(resp.Undoers, row.Key)
	}
	return resp, nil
}

// By counts, by later rollback, the reverts of this one that it has undone, less those that
// have come back because that rollback was undone in its turn.
func (s *Registry) By(ctx context.Context, id string) (undone names.Counts, err error) {
	resp, err := s.undoers.CallFor(ctx, record.Prefix+id, &pb.Undoers{Id: id})
	if err != nil {
		return nil, err
	}
	for _, undoer := range resp.GetUndoers() {
		keys, err := s.keysUndone(ctx, id, undoer)
		if err != nil {
			return nil, err
		}
		if keys > 0 {
			undone.Add(undoer, keys)
		}
	}
	return undone, nil
}

func (s *Registry) keysUndone(ctx context.Context, id, undoer string) (uint64, error) {
	rec, err := s.rollbacks.Load(ctx, undoer)
	if err != nil {
		return 0, err
	}
	keys := rec.Findings.Undid[id]
	if rec.Selector.GetRollback() == id {
		sum, err := s.decider.SumTallies(ctx, rec)
		if err != nil {
			return 0, err
		}
		keys = sum.Reverted
	}
	redone, err := s.By(ctx, undoer)
	for _, n := range redone {
		keys -= min(keys, n)
	}
	return keys, err
}
