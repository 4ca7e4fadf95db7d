// Package partition has the groups agree that a prefix is partitioned.
//
// That moves the prefix's braced keys, so there must be none, and none may be written while anyone could look in the wrong place.
//
//  1. Claim: each group finds that it has never had a key under the prefix, and from then on holds back writes there. A read-only group declines.
//  2. Settle: if all did, each lists the prefix in its own log. Otherwise each lets it go.
//  3. The outcomes of refused requests follow their keys.
//  4. The caller puts the result in the layout. Only then do writes go through.
//
// A key never ceases to have existed, a claim lasts until it is settled, and a group that has declined keeps to that. So every run of
// one declaration comes to the same result, and a new leader of the control group just runs it again.
package partition

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/recantpb"
)

// Groups calls every group.
type Groups struct {
	look, claim, settle *route.Method[*wire.PartitionStep, *wire.PartitionState]
	Outcomes            *records.Mover
}

// New registers the methods with a router.
func New(rt *route.Router) *Groups {
	return &Groups{
		look:     register(rt, "partition.Look", look),
		claim:    register(rt, "partition.Claim", claim),
		settle:   register(rt, "partition.Settle", settle),
		Outcomes: records.NewMover(rt),
	}
}

type step func(*store.Writer, *wire.PartitionStep) (*wire.PartitionState, error)

func register(rt *route.Router, name string, do step) *route.Method[*wire.PartitionStep, *wire.PartitionState] {
	return route.Register(rt, name, route.Leader, func(ctx context.Context, r *replica.Replica, req *wire.PartitionStep) (state *wire.PartitionState, err error) {
		err = r.Update(ctx, replica.Foreground, func(w *store.Writer) (err error) {
			state, err = do(w, req)
			return err
		})
		return state, err
	})
}

func look(w *store.Writer, req *wire.PartitionStep) (_ *wire.PartitionState, err error) {
	own := w.Partitioning()
	state := &wire.PartitionState{Partitions: own.Prefixes, Claimed: own.Claimed != "" && own.At == hlc.Timestamp(req.At)}
	if req.Prefix != "" && req.Prefix != own.Claimed && !own.Prefixes.Cover(req.Prefix) {
		if state.Key, err = w.AnyKey(req.Prefix); err == nil {
			state.ReadOnly, err = w.ReadOnly()
		}
	}
	return state, err
}

func claim(w *store.Writer, req *wire.PartitionStep) (*wire.PartitionState, error) {
	state, err := look(w, req)
	if own, at := w.Partitioning(), hlc.Timestamp(req.At); err == nil && req.Prefix != "" && state.Key == "" && own.At < at {
		answer := store.Partitioning{At: at, Prefixes: own.Prefixes}
		if state.Claimed = !state.ReadOnly; state.Claimed {
			answer.Claimed = req.Prefix
		}
		w.SetRow(store.Suspensions, store.PartitionsRow, answer.Encode())
	}
	return state, err
}

func settle(w *store.Writer, req *wire.PartitionStep) (*wire.PartitionState, error) {
	if own, at := w.Partitioning(), hlc.Timestamp(req.At); own.At <= at {
		w.SetRow(store.Suspensions, store.PartitionsRow, (&store.Partitioning{At: at, Prefixes: own.Prefixes.With(req.Partitions...)}).Encode())
	}
	return &wire.PartitionState{}, nil
}

// CheckEmpty refuses a prefix under which there has been a key, and any in a read-only cluster. It holds back no write.
func (g *Groups) CheckEmpty(ctx context.Context, prefix string) error {
	states, err := g.look.CallEvery(ctx, &wire.PartitionStep{Prefix: prefix})
	for _, state := range states {
		if state.Key != "" {
			return recantpb.Errorf(recantpb.Code_CODE_EXISTS,
				"%q is not empty: it has, or once had, the record %.100q. A record's history cannot move, so partition a new prefix", prefix, state.Key)
		} else if state.ReadOnly {
			err = store.ErrReadOnly
		}
	}
	return err
}

// Agree takes the groups through a declaration, and returns the partitions that they all then have. Those in the layout are open.
func (g *Groups) Agree(ctx context.Context, d cluster.Declaration, open recantpb.Partitions) (recantpb.Partitions, error) {
	states, err := g.claim.CallEvery(ctx, &wire.PartitionStep{At: uint64(d.At), Prefix: d.Prefix})
	if err != nil {
		return nil, err
	}
	known, claimedByAll := open, true
	for _, state := range states {
		known, claimedByAll = known.With(state.Partitions...), claimedByAll && state.Claimed
	}
	if claimedByAll {
		known = known.With(d.Prefix)
	}
	if _, err := g.settle.CallEvery(ctx, &wire.PartitionStep{At: uint64(d.At), Partitions: known}); err != nil {
		return nil, err
	}
	return known, g.Outcomes.Move(ctx, slices.DeleteFunc(slices.Clone(known), open.Cover))
}

// Repair gives each group the partitions that the layout or any other has kept through a recovery. It
// reports whether the layout has lost a partition, or a declaration that some group waits for.
func Repair(ctx context.Context, shards *repair.Shards) (layoutLacks bool, _ error) {
	groups, err := shards.Under(ctx, store.Suspensions, store.PartitionsRow)
	if err != nil {
		return false, err
	}
	all := shards.Layout.Partitions
	for _, rows := range groups {
		own := store.ParsePartitioning(rows[store.PartitionsRow])
		all, layoutLacks = all.With(own.Prefixes...), layoutLacks || own.Claimed != ""
	}
	var edits repair.Edits
	for g, rows := range groups {
		if own := store.ParsePartitioning(rows[store.PartitionsRow]); len(own.Prefixes) < len(all) {
			own.Prefixes = all
			edits.Add(g, store.Suspensions, store.PartitionsRow, own.Encode())
		}
	}
	return layoutLacks || len(all) > len(shards.Layout.Partitions), shards.Set(ctx, edits)
}
