package query

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/query/upkeep"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/internal/system/setting"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// catalogSetting has every group follow the list.
func (s *Indexes) catalogSetting() setting.Kind[*wire.IndexDefinitions] {
	return setting.Kind[*wire.IndexDefinitions]{
		Method: "query.Follow", Prefix: listKey, Parse: s.parseOrder, Obey: follow, Then: s.wakeKeeper,
		Obeyed: func(v setting.View, o *wire.IndexDefinitions) (bool, error) {
			return !orderOf(o).After(v.Catalog().Order), nil
		},
		Stands: func(o *wire.IndexDefinitions) bool { return len(o.List) > 0 },
	}
}

func (s *Indexes) parseOrder(value []byte, version hlc.Timestamp) (*wire.IndexDefinitions, error) {
	l, err := parseList(value)
	o := &wire.IndexDefinitions{Recovery: uint64(s.deps.Router.Layout().LastRecovery().At), Version: uint64(version)}
	for _, d := range l.Indexes {
		o.List = append(o.List, d.proto())
	}
	return o, err
}

func orderOf(o *wire.IndexDefinitions) fieldindex.Order {
	return fieldindex.Order{Recovery: hlc.Timestamp(o.Recovery), Version: hlc.Timestamp(o.Version)}
}

func follow(w *store.Writer, o *wire.IndexDefinitions) {
	var wanted []fieldindex.Definition
	for _, d := range o.List {
		wanted = append(wanted, definitionOf(d))
	}
	next, emptied := w.Catalog().Following(orderOf(o), wanted, w.Tick())
	w.SetCatalog(next, emptied...)
}

func (s *Indexes) wakeKeeper(_ context.Context, r *replica.Replica) error {
	k, err := s.keepers.Of(r)
	if err == nil {
		wait.Nudge(k.woken)
	}
	return err
}

const upkeepEvery = 10 * time.Minute

// keeper has a group's indexes looked after for one term.
type keeper struct{ woken chan struct{} }

func (s *Indexes) newKeeper(lead *term.Term) *keeper {
	woken, work := make(chan struct{}, 1), upkeep.Keeper{
		Ctx: lead.Ctx, Group: lead.Replica.Store(), Now: s.deps.Router.Clock().Latest, Budget: s.deps.Budget,
		Update: func(write func(*store.Writer) error) error { return lead.Replica.Update(lead.Ctx, replica.Bulk, write) },
	}
	lead.Go(func() {
		for s.deps.Terms.Persist(lead.Ctx, "keeping indexes", work.Work) {
			var due <-chan time.Time
			if len(work.Group.Catalog().Indexes) > 0 {
				due = time.After(upkeepEvery)
			}
			select {
			case <-woken:
			case <-due:
			case <-lead.Ctx.Done():
				return
			}
		}
	})
	return &keeper{woken}
}

// Repair is a repair.Step. If the list has been lost whole, no task would have the groups drop their indexes.
func Repair(ctx context.Context, shards *repair.Shards) error {
	groups, err := shards.Under(ctx, store.Suspensions, store.CatalogRow)
	orphaned := false
	for _, rows := range groups {
		orphaned = orphaned || len(rows) > 0
	}
	if err == nil {
		err = shards.Records(ctx, listKey, func([]*recantpb.Record) error { orphaned = false; return nil })
	}
	const reason = "a recovery has lost the list of indexes"
	if err == nil && shards.PassesOver(listKey) { // the groups know no names
		_, err = shards.Supersede(ctx, listKey, hlc.Max, list{}, reason)
	} else if err == nil && orphaned {
		_, err = shards.Put(ctx, listKey, 0, list{}, reason)
	}
	return err
}

// readiness says which indexes every group has built.
type readiness map[fieldindex.Definition]bool

func (s *Indexes) readiness(ctx context.Context) (readiness, error) {
	replies, err := s.built.CallEvery(ctx, &wire.IndexDefinitions{})
	if err != nil {
		return nil, err
	}
	ready, groups := readiness{}, map[fieldindex.Definition]int{}
	for _, reply := range replies {
		for _, built := range reply.List {
			d := definitionOf(built)
			groups[d]++
			ready[d] = groups[d] == len(replies)
		}
	}
	return ready, nil
}

func (r readiness) describe(d declaration) *recantpb.Index {
	index := &recantpb.Index{Name: d.Name, Prefix: d.Prefix, Field: d.Field, Since: uint64(d.since()), State: recantpb.IndexState_INDEX_STATE_BUILDING}
	if r[definitionOf(d.proto())] {
		index.State = recantpb.IndexState_INDEX_STATE_READY
	}
	return index
}

func handleBuilt(ctx context.Context, r *replica.Replica, _ *wire.IndexDefinitions) (*wire.IndexDefinitions, error) {
	_, err := r.Confirm(ctx)
	built := &wire.IndexDefinitions{}
	for _, x := range r.Store().Catalog().Indexes {
		if x.Ready() {
			built.List = append(built.List, &wire.IndexDefinition{Prefix: x.Prefix, Field: x.Field, Since: uint64(x.Since)})
		}
	}
	return built, err
}
