// Package undone keeps track of the rollbacks that have undone another's reverts, so that the
// status of the earlier one can say so. Their IDs are rows in the group of its record.
package undone

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	"github.com/harbor-mutual/recant/internal/rollback/plan"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Registry is one node's way to those rows.
type Registry struct {
	rollbacks *record.Store
	decider   *decide.Decider
	planner   *plan.Planner

	addUndoers *route.Method[*pb.Undoers, *pb.Stamp]
	undoers    *route.Method[*pb.Undoers, *pb.Undoers]
}

// New registers the node's handlers.
func New(rt *route.Router, rollbacks *record.Store, decider *decide.Decider, planner *plan.Planner) *Registry {
	return &Registry{
		rollbacks: rollbacks, decider: decider, planner: planner,
		addUndoers: route.Register(rt, "rollback.addUndoers", route.Leader, handleAddUndoers),
		undoers:    route.Register(rt, "rollback.undoers", route.Leader, handleUndoers),
	}
}

// Announce tells the drivers of the rollbacks whose reverts rec aims at. One that selects by
// rollback does so before its first revert, and any other before it is complete.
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

// keysPatience bounds the wait for what only corrects a count, since a status must not need every shard or the archive.
const keysPatience = 5 * time.Second

var errUnchecked = errors.New("cannot tell which keys were put back")

// By counts, by later rollback, the reverts of this one that it has undone, less those that have come back
// because that rollback was undone in its turn. If it cannot tell which have, it counts them all as names.Unchecked.
func (s *Registry) By(ctx context.Context, id string) (counts names.Counts, err error) {
	w := &walk{s, time.Now().Add(keysPatience), memo[*record.Record]{}, memo[[]undoer]{}, memo[uint64]{}, memo[map[string]bool]{}}
	undoers, err := w.undoersOf(ctx, id)
	if err != nil {
		return nil, err
	}
	for _, u := range undoers {
		switch n, err := w.count(ctx, u); {
		case errors.Is(err, errUnchecked):
			counts.Add(names.Unchecked, u.undid)
		case err != nil:
			return nil, err
		case n > 0:
			counts.Add(u.ID, n)
		}
	}
	return counts, nil
}

// undoer is a rollback that has undone some reverts of an earlier one.
type undoer struct {
	*record.Record
	earlier string
	// undid counts those keys, and reverted all that it has reverted. A list of changes may reach beyond the earlier one's keys.
	undid, reverted uint64
}

// walk is one call of By. Many paths may lead to one later rollback, so it remembers what it has found, by ID.
type walk struct {
	*Registry
	deadline  time.Time // for reading keys
	records   memo[*record.Record]
	later     memo[[]undoer]
	lostCount memo[uint64]
	lostKeys  memo[map[string]bool]
}

// memo keeps no errors, as one ends the whole descent.
type memo[V any] map[string]V

func (m memo[V]) get(id string, find func() (V, error)) (V, error) {
	if v, ok := m[id]; ok {
		return v, nil
	}
	v, err := find()
	if err == nil {
		m[id] = v
	}
	return v, err
}

func (w *walk) undoersOf(ctx context.Context, id string) ([]undoer, error) {
	return w.later.get(id, func() ([]undoer, error) { return w.loadUndoers(ctx, id) })
}

func (w *walk) loadUndoers(ctx context.Context, id string) (undoers []undoer, err error) {
	resp, err := w.undoers.CallFor(ctx, record.Prefix+id, &pb.Undoers{Id: id})
	if err != nil {
		return nil, err
	}
	for _, later := range resp.GetUndoers() {
		rec, err := w.records.get(later, func() (*record.Record, error) { return w.rollbacks.Load(ctx, later) })
		if recantpb.CodeOf(err) == recantpb.Code_CODE_NOT_FOUND { // a recovery has lost all of it
			continue
		} else if err != nil {
			return nil, err
		}
		u := undoer{Record: rec, earlier: id, undid: rec.Findings.Undid[id], reverted: rec.Totals.Reverted}
		if rec.Selector.GetRollback() == id {
			sum, err := w.decider.SumTallies(ctx, rec)
			if err != nil {
				return nil, err
			}
			u.undid, u.reverted = sum.Reverted, sum.Reverted
		} else if len(rec.Selector.GetChanges()) > 0 && rec.Units != nil && u.undid < u.reverted {
			u.undid = w.recount(ctx, u)
		}
		if u.undid > 0 {
			undoers = append(undoers, u)
		}
	}
	return undoers, nil
}

// recount is for a record in which release 0.3.0 may have left out the older siblings of its listed changes.
func (w *walk) recount(ctx context.Context, u undoer) uint64 {
	brief, cancel := context.WithDeadline(ctx, w.deadline)
	defer cancel()
	keys, _ := w.planner.UndoneKeys(brief, u.Record, u.earlier) // those found before a failure are undone all the same
	return max(u.undid, uint64(len(keys)))
}

// count returns len(keys(u)), and reads the keys only where the counts leave that open.
func (w *walk) count(ctx context.Context, u undoer) (uint64, error) {
	lost, err := w.lostCount.get(u.ID, func() (uint64, error) { return w.countLost(ctx, u.ID) })
	if err != nil {
		return 0, err
	}
	standing := u.reverted - min(u.reverted, lost)
	if standing == 0 || standing == u.reverted || u.undid == u.reverted {
		return min(standing, u.undid), nil
	}
	brief, cancel := context.WithDeadline(ctx, w.deadline)
	defer cancel()
	keys, err := w.keys(brief, u)
	if err != nil {
		return 0, cmp.Or(ctx.Err(), errUnchecked)
	}
	return uint64(len(keys)), nil
}

// countLost counts a rollback's reverts that are undone, and not put back.
func (w *walk) countLost(ctx context.Context, id string) (lost uint64, err error) {
	later, err := w.undoersOf(ctx, id)
	if err != nil {
		return 0, err
	}
	for _, next := range later {
		n, err := w.count(ctx, next)
		if err != nil {
			return 0, err
		}
		lost += n
	}
	return lost, nil
}

// keys returns those on which the earlier rollback's revert is undone by u, and not put back. It begins only at a
// list of changes or a filter that includes reverts, and holds no more keys than keysPatience lets it read.
func (w *walk) keys(ctx context.Context, u undoer) (map[string]bool, error) {
	keys, err := w.planner.UndoneKeys(ctx, u.Record, u.earlier)
	if err != nil {
		return nil, err
	}
	back, err := w.lostKeys.get(u.ID, func() (map[string]bool, error) { return w.keysLost(ctx, u.ID) })
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(keys, func(key string, _ bool) bool { return back[key] })
	return keys, nil
}

// keysLost returns the keys that countLost counts.
func (w *walk) keysLost(ctx context.Context, id string) (map[string]bool, error) {
	later, err := w.undoersOf(ctx, id)
	if err != nil {
		return nil, err
	}
	lost := map[string]bool{}
	for _, next := range later {
		keys, err := w.keys(ctx, next)
		if err != nil {
			return nil, err
		}
		maps.Copy(lost, keys)
	}
	return lost, nil
}
