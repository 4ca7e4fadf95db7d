package records

import (
	"context"
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A page ends once it has passed so many rows, or taken so many.
const passedOutcomes, movedOutcomes = 50_000, 256

// Mover has requests' outcomes follow their keys to a new partition. Such keys have no records, but requests about them may have been refused.
type Mover struct {
	router      *route.Router
	list, adopt *route.Method[*wire.MovedOutcomes, *wire.MovedOutcomes]
}

// NewMover registers the node's handlers.
func NewMover(rt *route.Router) *Mover {
	m := &Mover{router: rt, list: route.Register(rt, "records.ListMoved", route.Leader, listMoved)}
	m.adopt = route.Register(rt, "records.AdoptMoved", route.Leader, m.adoptMoved)
	return m
}

// Move must run while every group lists the partitions, and none takes writes under them yet. It can be repeated, and an earlier run does no harm.
func (m *Mover) Move(ctx context.Context, added recantpb.Partitions) error {
	if len(added) == 0 {
		return nil
	}
	_, err := route.Replan(func() (struct{}, error) { return struct{}{}, m.moveIn(ctx, m.router.Layout(), added) })
	return err
}

func (m *Mover) moveIn(ctx context.Context, layout *cluster.Layout, added recantpb.Partitions) error {
	asked := map[cluster.GroupID]*wire.MovedOutcomes{}
	for _, g := range layout.AllGroups() {
		asked[g] = &wire.MovedOutcomes{Prefixes: added}
	}
	for len(asked) > 0 {
		pages, err := m.list.CallAll(ctx, asked)
		if err != nil {
			return err
		}
		given := map[cluster.GroupID]*wire.MovedOutcomes{}
		for g, page := range pages {
			for i, row := range page.Rows {
				key, _ := KeyOfRetryRow(store.Row{Key: string(row)})
				to := layout.Ranges.Holding(added.ShardOf(key, layout.Shards)).Group
				given[to] = &wire.MovedOutcomes{Rows: append(given[to].GetRows(), row), Values: append(given[to].GetValues(), page.Values[i])}
			}
			if asked[g] = (&wire.MovedOutcomes{Prefixes: added, From: page.From}); len(page.From) == 0 {
				delete(asked, g)
			}
		}
		if _, err := m.adopt.CallAll(ctx, given); err != nil {
			return err
		}
	}
	return nil
}

func listMoved(ctx context.Context, r *replica.Replica, req *wire.MovedOutcomes) (*wire.MovedOutcomes, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	page, passed := &wire.MovedOutcomes{}, 0
	for row, err := range r.Store().Rows(store.Retries, "", string(req.From)) {
		if err != nil {
			return nil, err
		}
		if passed++; passed > passedOutcomes || len(page.Rows) == movedOutcomes {
			page.From = []byte(row.Key)
			break
		}
		if key, ok := KeyOfRetryRow(row); ok && recantpb.Partitions(req.Prefixes).Of(key) != "" {
			page.Rows, page.Values = append(page.Rows, []byte(row.Key)), append(page.Values, row.Value)
		}
	}
	return page, nil
}

// adoptMoved also writes again what the group has already, as a split that is being prepared has filed that by the key's old place.
func (m *Mover) adoptMoved(ctx context.Context, r *replica.Replica, page *wire.MovedOutcomes) (*wire.MovedOutcomes, error) {
	return &wire.MovedOutcomes{}, r.Update(ctx, replica.Foreground, func(w *store.Writer) error {
		outcomes := &Outcomes{writer: w, group: r.Store(), clock: m.router.Clock()}
		for i, row := range page.Rows {
			key, _ := KeyOfRetryRow(store.Row{Key: string(row)})
			request := binary.BigEndian.Uint64(row[shelfBytes:])
			outcome, err := outcomes.Find(key, request)
			if outcome == nil && err == nil {
				outcome, err = parseOutcome(page.Values[i])
			}
			if err != nil {
				return err
			}
			if err := outcomes.Add(key, request, *outcome); err != nil {
				return err
			}
		}
		return nil
	})
}
