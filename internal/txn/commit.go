package txn

import (
	"context"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/harbor-mutual/recant/recantpb"
)

// Coordinator commits the transactions of one kind.
type Coordinator struct {
	*Hub
	name string
	kind Kind
	// bulk has room for bulkRoom members.
	bulk     *semaphore.Weighted
	bulkRoom int
	// lines has a *line for each lineID.
	lines   sync.Map
	watched func(key string) bool // may be nil
}

// Watch has each group's leader ask about every key that it writes, and the transaction's result name those
// that were watched. A lost answer loses them. Call it before the node runs.
func (c *Coordinator) Watch(watched func(key string) bool) { c.watched = watched }

// LimitBulk replaces bulkMembers for the kind. Call it before the node runs.
func (c *Coordinator) LimitBulk(members int) {
	c.bulk, c.bulkRoom = semaphore.NewWeighted(int64(members)), members
}

var (
	errStopping   = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the node is stopping")
	errNotBegun   = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "not attempted, as the call ended before those ahead of it did")
	errCallerLeft = recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "the call ended before the transaction did; send it again with the same idempotency key")
)

// Commit applies each transaction whole or not at all. Those that write the same key go in order. A job's are bulk.
func (c *Coordinator) Commit(ctx context.Context, bulk bool, transactions []*Transaction) []Result {
	return c.CommitEach(ctx, bulk, slices.Values(transactions))
}

// CommitEach is Commit for transactions that are built as it comes to them. It waits while those that it has begun take MaxHeldBytes.
func (c *Coordinator) CommitEach(ctx context.Context, bulk bool, transactions iter.Seq[*Transaction]) []Result {
	var runs []*run
	lastAt, room, admitted := map[string]*run{}, semaphore.NewWeighted(MaxHeldBytes), 0
	wanted, cancel := context.WithCancel(c.ctx) // the caller's own context must not be used after the call
	defer cancel()
	var refused error
	for t := range transactions {
		r, held := c.newRun(t, bulk), t.held()
		if refused == nil && !room.TryAcquire(held) && room.Acquire(ctx, held) != nil {
			refused = errNotBegun
		}
		if runs = append(runs, r); bulk && admitted <= 0 && refused == nil {
			admitted, refused = maxCallMembers, c.takeTurn(ctx)
		}
		if admitted -= len(r.Members); refused != nil {
			r.end(failed(refused))
			continue
		}
		var earlier []*run
		for _, key := range r.written {
			if last := lastAt[key]; last != nil && last != r {
				earlier = append(earlier, last)
			}
			lastAt[key] = r
		}
		if !c.work.Go(func() { defer room.Release(held); r.end(r.commitAfter(wanted, earlier)) }) {
			r.end(failed(errStopping))
		}
	}
	return resultsOf(ctx, runs)
}

// takeTurn is for one call's worth of bulk members.
func (c *Coordinator) takeTurn(ctx context.Context) error {
	return c.host.Budget.Bulk(ctx, func() error { return nil })
}

func resultsOf(ctx context.Context, runs []*run) []Result {
	results := make([]Result, len(runs))
	for i, r := range runs {
		results[i] = r.wait(ctx)
	}
	return results
}

func failed(err error) Result {
	return Result{Err: recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)}
}

func (r *run) commitAfter(ctx context.Context, earlier []*run) Result {
	for _, other := range earlier {
		<-other.done
	}
	return r.commit(ctx)
}

// end keeps only the result, as the call may last much longer.
func (r *run) end(result Result) {
	r.result, r.Transaction, r.anchor, r.written, r.versions, r.planned = result, nil, nil, nil, nil, nil
	close(r.done)
}

func (r *run) wait(ctx context.Context) Result {
	select {
	case <-r.done:
	case <-ctx.Done():
	}
	select {
	case <-r.done:
		return r.result
	default:
		return Result{Err: errCallerLeft}
	}
}
