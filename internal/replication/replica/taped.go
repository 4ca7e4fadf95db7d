package replica

import (
	"context"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/store"
)

// ApplyTape gives a stopped node's store what its mirrors have logged, all of which is committed, and makes the heirs that need it.
// It reports whether some heir's entries are left over, as that cannot be made.
func ApplyTape(ctx context.Context, st *store.Store, layout *cluster.Layout, tape map[cluster.GroupID]*wal.Group, rows store.NewRowDivider) (leftOver bool, _ error) {
	hasData := func(id cluster.GroupID) bool { return st.Group(id) != nil && st.Group(id).Applied().Index > 0 }
	for _, id := range slices.Sorted(maps.Keys(tape)) { // a parent's number is the lower
		if !hasData(id) && layout.HasGroup(id) {
			ancestors := layout.Ancestors(id)
			if !slices.ContainsFunc(ancestors, hasData) { // the node has given the group up
				continue
			}
			if hasData(ancestors[0]) {
				if err := divideIfSealed(ctx, st.Group(ancestors[0]), layout, rows); err != nil {
					return false, err
				}
			}
		}
		if !hasData(id) {
			leftOver = leftOver || len(tape[id].Entries) > 0
		} else if err := applyTaped(st.Group(id), tape[id]); err != nil {
			return false, err
		}
	}
	return leftOver, nil
}

func divideIfSealed(ctx context.Context, parent *store.Group, layout *cluster.Layout, rows store.NewRowDivider) error {
	last, err := decodeMembers(parent.Members())
	if err != nil || last.GetSeal() == nil {
		return err
	}
	return parent.Divide(ctx, divisionAt(last, layout, parent.ID(), rows))
}

// applyTaped passes over the entries that do not go on from the store, as after a copy.
func applyTaped(g *store.Group, taped *wal.Group) error {
	for _, e := range taped.Entries {
		if applied := g.Applied(); e.Index != applied.Index+1 || e.Term < applied.Term {
			continue
		}
		var err error
		if e.ChangesMembers {
			var m members
			if m, err = decodeChange(raftEntry(e)); err == nil {
				err = g.ApplyMembers(e.Index, e.Term, m.encode())
			}
		} else {
			err = g.Apply(e.Index, e.Term, e.Data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
