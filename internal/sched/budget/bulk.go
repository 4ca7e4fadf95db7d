package budget

import (
	"context"
	"errors"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// maxBulkWaiting turns are about a quarter of a second's work for each core. It bounds what Admit
// does not: bursts, and batches that other nodes let in.
const maxBulkWaiting = 512

// Lane is whose batches these are. A caller's reads and writes have an account each, so that neither can starve
// the other, and a write does not wait behind the reads that will bring more writes.
type Lane struct {
	// Caller may name a person too, as CallerFor does.
	Caller string
	Reads  bool
}

type laneKey struct{}

// InLane returns a context whose batches take a lane's turns. All other work shares one lane.
func InLane(ctx context.Context, lane Lane) context.Context {
	return context.WithValue(ctx, laneKey{}, lane)
}

type callBeganKey struct{}

// AsOneCall returns a context whose batches are all as old as the call, which fails if any is refused.
// Refusing each by its own arrival could take one from every call in a crowd, and serve none.
func AsOneCall(ctx context.Context, began time.Time) context.Context {
	return context.WithValue(ctx, callBeganKey{}, began)
}

// Bulk runs up to about a millisecond's work for a job's batch, in its turn. If too many wait already, the
// newest of the longest lane is refused with the code "overloaded".
func (b *Budget) Bulk(ctx context.Context, work func() error) error {
	if hasTurn(ctx) {
		return work()
	}
	b.NoteTraffic()
	j := b.Start(batch, "")
	j.lane, _ = ctx.Value(laneKey{}).(Lane)
	if j.callBegan, _ = ctx.Value(callBeganKey{}).(time.Time); j.callBegan.IsZero() {
		j.callBegan = time.Now()
	}
	if err := j.nextTurn(ctx); errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node was too busy to start on the batch in time")
	} else if err != nil {
		return err
	}
	defer j.Pause()
	return work()
}

// boundBatches is called when one has joined the queue.
func (b *Budget) boundBatches(now time.Time) {
	c := &b.classes[batch]
	if b.backlog.grew(c.waiting, now); c.waiting > maxBulkWaiting*b.cores {
		j := c.newestOfLongest()
		c.remove(j)
		b.ledger.close(j, 0, now)
		j.granted <- b.backlog.refusal()
	}
}
