package decide

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// largeUnits is the number that stands, in every batch, for the keys of all units with too many.
const largeUnits = 0

// closeEvery lets batches share the commit that closes them in each group.
const closeEvery = 250 * time.Millisecond

// unitDriver takes a pass through its batches of units.
type unitDriver struct {
	*Decider
	order      *pb.DecideRequest
	splitLarge bool
	groups     []cluster.GroupID
	// large are from the tallies that it began with.
	large []*pb.UnitOfBatch
}

func (d *unitDriver) name() string { return record.Prefix + d.order.GetPass().GetId() }

var errSetBack = errors.New("a group has lost some outcomes")

// decideUnits gives an outcome to every key that is in a unit. It can be repeated from any point.
func (s *Decider) decideUnits(ctx context.Context, rec *record.Record) error {
	tallies, err := s.tally.CallEvery(ctx, &pb.TallyRequest{Pass: rec.Pass()})
	if err != nil {
		return err
	}
	d, first := &unitDriver{s, orderOf(rec), rec.Units.SplitLarge, slices.Sorted(maps.Keys(tallies)), nil}, uint32(math.MaxUint32)
	for _, tally := range tallies {
		first, d.large = min(first, tally.GetBatch()), append(d.large, tally.GetLarge()...)
	}
	var work sync.WaitGroup
	defer work.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// Batches are reverted side by side, and closed in order.
	batchesAtOnce := d.batchesAtOnce()
	begun, reverted := make(chan chan *pb.Leftovers, batchesAtOnce-1), make(chan *pb.Leftovers, batchesAtOnce)
	work.Go(func() {
		defer close(begun)
		for batch := first; batch < rec.Units.Batches && ctx.Err() == nil; batch++ {
			left := make(chan *pb.Leftovers, 1)
			begun <- left
			work.Go(func() { left <- d.delegate(ctx, batch) })
		}
	})
	work.Go(func() {
		defer close(reverted)
		for left := range begun {
			reverted <- <-left
		}
	})
	var ready []*pb.Leftovers
	closedAt := time.Now()
	for left := range reverted {
		ready = append(ready, left)
		due := len(ready) == batchesAtOnce || first+uint32(len(ready)) == rec.Units.Batches || len(reverted) == 0 && time.Since(closedAt) > closeEvery
		if due && ctx.Err() == nil {
			if err = d.close(ctx, first, ready); err != nil {
				stop()
			}
			first, ready, closedAt = first+uint32(len(ready)), nil, time.Now()
		}
	}
	return cmp.Or(err, ctx.Err())
}

func (d *unitDriver) close(ctx context.Context, first uint32, batches []*pb.Leftovers) error {
	req := &pb.CloseRequest{Order: d.order, First: first, Batches: batches, Call: rand.Uint64()}
	for _, resp := range fanout.UntilDone(ctx, d.terms, d.name(), d.groups, d.closeUnits, req) {
		if resp.GetBatch() < first {
			return cmp.Or(ctx.Err(), errSetBack)
		}
	}
	return nil
}

// revertBatch reverts those of a batch's units that can be. Its result means nothing once ctx has ended.
func (d *unitDriver) revertBatch(ctx context.Context, batch uint32) *pb.Leftovers {
	fates := map[uint32]fate{largeUnits: {large: true}}
	var again []uint32
	maxKeys := bundleKeys
	d.terms.Persist(ctx, d.name(), func() (err error) {
		for {
			again, err = d.attempt(ctx, batch, again, maxKeys, fates)
			if maxKeys /= bundleShrink; recantpb.CodeOf(err) != recantpb.Code_CODE_VERSION_MISMATCH || maxKeys == 0 { // an edit that wins is no delay
				return err
			}
		}
	})
	left := &pb.Leftovers{}
	for _, unit := range slices.Sorted(maps.Keys(fates)) {
		f := fates[unit]
		switch {
		case f.large && d.splitLarge, len(f.reverts) > 0 && d.order.GetPass().GetDry():
			left.Apart = append(left.Apart, unit)
		case f.large, f.leftovers:
			left.Held = append(left.Held, unit)
		}
		if f.large {
			left.Large = append(left.Large, unit)
		}
	}
	return left
}

// attempt judges some of a batch's units, or given none all, and commits their reverts. It returns those to try again, and why.
func (d *unitDriver) attempt(ctx context.Context, batch uint32, units []uint32, maxKeys int, fates map[uint32]fate) (again []uint32, err error) {
	replies := fanout.UntilDone(ctx, d.terms, d.name(), d.groups, d.judgeUnits, &pb.JudgeRequest{Order: d.order, Batch: batch, Units: units, Call: rand.Uint64()})
	order := &pb.DecideRequest{Pass: d.order.GetPass(), Order: d.order.GetOrder(), Author: d.order.GetAuthor(), Reason: d.order.GetReason()}
	header, err := (&pb.Undo{Order: order, Batch: batch}).MarshalVT()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return units, err
	}
	byUnit := map[uint32][]judged{}
	for _, reply := range replies {
		for _, j := range reply.GetKeys() {
			byUnit[j.GetTie().GetUnit()] = append(byUnit[j.GetTie().GetUnit()], judged{j, reply.GetClosed() && !order.GetPass().GetDry()})
		}
	}
	bundles := newBundler(d.rt.Placement(), maxKeys)
	for _, unit := range slices.Sorted(maps.Keys(byUnit)) {
		size := sizeOf(byUnit[unit], len(header))
		if fates[unit] = fateOf(byUnit[unit], d.tooLarge(batch, byUnit[unit], size)); len(fates[unit].reverts) > 0 && !order.GetPass().GetDry() {
			bundles.add(unit, fates[unit].reverts, workOf(fates[unit].reverts, size))
		}
	}
	undos := make([]*txn.Transaction, len(bundles.all))
	for i, b := range bundles.all {
		undos[i] = &txn.Transaction{Header: header, After: hlc.Timestamp(order.GetOrder()), Members: b.members(), Work: b.work}
	}
	for i, result := range d.undos.CommitTogether(ctx, undos) {
		if result.Err != nil {
			again, err = append(again, bundles.all[i].units...), result.Err
		}
	}
	slices.Sort(again)
	return again, err
}

// judged is a key, and whether its group has begun to close the batch.
type judged struct {
	*pb.Judged
	closed bool
}

// fate is what becomes of a unit.
type fate struct {
	reverts []*pb.Judged
	// leftovers says that some of its keys will still have no outcome.
	leftovers bool
	large     bool
}

// fateOf takes all the keys of a unit that the groups know of. After a recovery, that may not be all.
func fateOf(keys []judged, large bool) (f fate) {
	held := false
	for _, k := range keys {
		switch outcome := k.GetOutcome(); {
		case len(keys) != int(k.GetTie().GetKeys()):
			return fate{leftovers: true}
		case outcome == recantpb.Outcome_OUTCOME_CONFLICT, outcome == recantpb.Outcome_OUTCOME_REVERTED && k.closed:
			held = true
		case outcome == recantpb.Outcome_OUTCOME_REVERTED:
			f.reverts = append(f.reverts, k.Judged)
		case outcome == recantpb.Outcome_OUTCOME_ALREADY_UNDONE:
			f.leftovers = true
		}
	}
	switch {
	case large && (held || f.reverts != nil):
		return fate{large: true}
	case held:
		return fate{leftovers: true}
	}
	return f
}
