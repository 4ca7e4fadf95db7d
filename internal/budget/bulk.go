package budget

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxBulkWaiting turns are about a quarter of a second's work for each slot.
	maxBulkWaiting = 512
	bulkRetryMs    = 100
	// longBulkWait for a turn means that jobs are falling behind, so background work must give way.
	longBulkWait = 10 * time.Millisecond
)

// bulkGate limits how many goroutines work on jobs' batches at once. Go looks at the network only
// when a processor has nothing to run, so without one kept free, a person's request is not even
// noticed until a burst of batches has been worked off.
type bulkGate struct {
	slots   chan struct{}
	waiting atomic.Int32
}

// Bulk runs about a millisecond's work for a job's batch, in its turn. If too many wait already,
// it refuses at once with the code "overloaded".
func (b *Budget) Bulk(ctx context.Context, work func() error) error {
	g := &b.bulk
	if g.waiting.Add(1) > int32(maxBulkWaiting*cap(g.slots)) {
		g.waiting.Add(-1)
		err := recantpb.Errorf(recantpb.Code_CODE_OVERLOADED, "this node has too many batches waiting")
		err.RetryAfterMs = bulkRetryMs
		return err
	}
	began := time.Now()
	select {
	case g.slots <- struct{}{}:
		g.waiting.Add(-1)
	case <-ctx.Done():
		g.waiting.Add(-1)
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node was too busy to start on the batch in time")
	}
	defer func() { <-g.slots }()
	if time.Since(began) > longBulkWait {
		b.share.pressed.Store(true)
	}
	runtime.Gosched() // a turn that is handed over would otherwise run ahead of all that is waiting
	return work()
}
