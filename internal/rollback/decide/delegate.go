package decide

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/system/fanout"
)

// One node cannot take millions of keys through their commits in good time, so the driver deals the batches to the groups' leaders.
// To the groups, each is a driver like any that may have been deposed: a revert commits only if its keys are as they were
// judged, its order stands and its batch is not closed. So any number may be at work on one batch. Only the driver closes it.

// groupsPerBatch sets how many batches are under way in a large cluster. A group then has about 5,000 keys in them.
const groupsPerBatch = 6

var errUnheardSplit = errors.New("this node has yet to hear of a split that the driver knows")

func (d *unitDriver) delegates() bool { return d.rt.Layout().Has(format.SpreadUnits) }

// batchesAtOnce is at least enough to hide the three commits that each one's transactions take.
func (d *unitDriver) batchesAtOnce() int {
	const least = 6
	if !d.delegates() {
		return least
	}
	return max(2*least, len(d.groups)/groupsPerBatch)
}

// delegate is revertBatch, by the leader of some group.
func (d *unitDriver) delegate(ctx context.Context, batch uint32) *pb.Leftovers {
	if !d.delegates() {
		return d.revertBatch(ctx, batch)
	}
	task := &pb.BatchTask{Order: d.order, Batch: batch, SplitLarge: d.splitLarge, Large: d.large, Groups: uint32(len(d.groups)), Call: rand.Uint64()}
	return fanout.UntilDone(ctx, d.terms, d.name(), d.groups[int(batch)%len(d.groups):][:1], d.revertUnits, task)[0].GetLeft()
}

// handleBatch gets no further after a split, and the driver then begins again.
func (s *Decider) handleBatch(ctx context.Context, r *replica.Replica, task *pb.BatchTask) (*pb.BatchDone, error) {
	lead, err := s.terms.Of(r)
	if err != nil {
		return nil, err
	}
	d := &unitDriver{s, task.GetOrder(), task.GetSplitLarge(), s.rt.Layout().AllGroups(), task.GetLarge()}
	if len(d.groups) < int(task.GetGroups()) {
		return nil, errUnheardSplit
	}
	left, done, err := s.groups.In(lead).reverting.Do(ctx, lead.Ctx, lead, fmt.Sprint(task.GetCall()), func(ctx context.Context) (*pb.Leftovers, error) {
		left := d.revertBatch(ctx, task.GetBatch())
		return left, ctx.Err()
	})
	return &pb.BatchDone{Done: done, Left: left}, err
}
