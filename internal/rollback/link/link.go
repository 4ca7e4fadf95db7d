// Package link finds the transactions among a rollback's targets, before anything is decided or traced.
//
// The driver gathers the members that the selector names, adds their siblings, and sorts them all into units.
// Each group then stores its own keys of those, in numbered batches (rows.go). All of it follows from history
// alone, so a plan and its real pass share it.
package link

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/unit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxHeld keys, transactions and extra targets together take about 1 GB of the driver's memory.
	maxHeld = 6_000_000
	// pageMembers with the longest keys fit in a page.
	pageMembers = 4000
)

// Linker is one node's part in linking.
type Linker struct {
	rt        *route.Router
	budget    *budget.Budget
	rollbacks *record.Store
	lookup    *lookup.Lookup

	named   *route.Method[*pb.MembersRequest, *pb.Members]
	unnamed *route.Method[*pb.Members, *pb.Members]
	store   *route.Method[*pb.LinkRows, *pb.Stamp]
}

// New registers the node's handlers.
func New(rt *route.Router, b *budget.Budget, rollbacks *record.Store, history *lookup.Lookup) *Linker {
	s := &Linker{rt: rt, budget: b, rollbacks: rollbacks, lookup: history}
	s.named = route.Register(rt, "rollback.named", route.Leader, s.handleNamed)
	s.unnamed = route.Register(rt, "rollback.unnamed", route.Leader, s.handleUnnamed).ByKeys(keysOf)
	s.store = route.Register(rt, "rollback.link", route.Leader, handleStore).Divided()
	return s
}

// Needed is false only if none of a new rollback's targets is a member of a transaction. It takes one short call.
func (s *Linker) Needed(ctx context.Context, rec *record.Record) bool {
	resps, err := record.AskTargeted(ctx, s.rollbacks, s.named, rec.Targets(), &pb.MembersRequest{Rollback: rec.ID, Targets: rec.Targets(), Limit: 1})
	for _, resp := range resps {
		if len(resp.GetMembers()) > 0 || resp.GetNext() != "" {
			return true
		}
	}
	return err != nil
}

// refusal is why a rollback cannot be carried out, for its operator.
type refusal string

func (r refusal) Error() string { return string(r) }

// Link returns what the record is to say of its units, which is nil if there are none.
func (s *Linker) Link(ctx context.Context, rec *record.Record) (*record.Units, error) {
	l := &linking{Linker: s, id: rec.ID, targets: rec.Targets(), found: *rec.Units}
	l.end, l.found.First = target.SetOf(l.targets).End(), hlc.Max
	err := l.gather(ctx)
	if why, refused := errors.AsType[refusal](err); refused {
		return &record.Units{Refusal: "It has changed nothing. " + string(why)}, nil
	}
	if transactions, _ := l.graph.Size(); transactions == 0 || err != nil {
		return nil, err
	}
	first, err := s.lookup.FirstTarget(ctx, l.targets)
	if err != nil {
		return nil, err
	}
	l.found.First = min(l.found.First, first)
	return &l.found, l.save(ctx)
}

// linking is one attempt.
type linking struct {
	*Linker
	id      string
	targets *pb.Targets
	// end is the last version at which the selector finds its targets by itself.
	end hlc.Timestamp

	graph unit.Graph
	extra []change.Ref
	found record.Units
}

func (l *linking) gather(ctx context.Context) error {
	err := fanout.ReadThrough(ctx, l.rollbacks.TargetGroups(l.targets), func(ctx context.Context, g cluster.GroupID, from string) (*pb.Members, error) {
		return l.named.Call(ctx, g, &pb.MembersRequest{Rollback: l.id, Targets: l.targets, From: from, Limit: pageMembers})
	}, func(page *pb.Members) error {
		l.found.Singles = l.found.Singles || page.GetSingles()
		return l.add(page.GetMembers(), true)
	})
	if err != nil {
		return err
	}
	for ids := range l.graph.Incomplete(pageMembers) {
		members, err := l.lookup.MembersOf(ctx, ids)
		if err != nil {
			return err
		}
		members, err = lookup.AskOfMembers(ctx, l.rt, l.unnamed, l.targets, members, func(layout *cluster.Layout, m *pb.Member) cluster.GroupID { return layout.GroupOf(m.GetKey()) })
		if err != nil {
			return err
		}
		if slices.ContainsFunc(members, func(m *pb.Member) bool { return !recantpb.Within(l.found.Within, m.GetKey()) }) {
			return refusal("Some of its transactions also changed keys outside the prefixes of the token that created it. An operator who may reach all their keys can undo them.")
		}
		l.found.Added += uint64(len(members))
		if err := l.add(members, false); err != nil {
			return err
		}
	}
	return nil
}

func (l *linking) add(members []*pb.Member, named bool) error {
	for _, m := range members {
		version := hlc.Timestamp(m.GetVersion())
		l.graph.Add(&change.Change{Key: m.GetKey(), Version: version, Prev: hlc.Timestamp(m.GetPrev()), Op: change.Op(m.GetOp()), Txn: lookup.TxnOf(m), Members: int(m.GetOf())})
		if l.found.First = min(l.found.First, version); !named || version > l.end {
			l.extra = append(l.extra, change.Ref{Key: m.GetKey(), Version: version})
		}
	}
	if transactions, keys := l.graph.Size(); transactions+keys+len(l.extra)/2 > maxHeld {
		return refusal(fmt.Sprintf("Its transactions have over %d keys, which is too many for one rollback. Divide the range with from and to, and undo the newest part first.", keys-1))
	}
	return nil
}
