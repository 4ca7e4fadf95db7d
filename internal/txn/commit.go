package txn

import (
	"context"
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
	lines sync.Map
}

// LimitBulk replaces bulkMembers for the kind. Call it before the node runs.
func (c *Coordinator) LimitBulk(members int) {
	c.bulk, c.bulkRoom = semaphore.NewWeighted(int64(members)), members
}

var (
	errStopping   = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the node is stopping")
	errCallerLeft = recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "the call ended before the transaction did; send it again with the same idempotency key")
)

// Commit applies each transaction whole or not at all. Those that write the same key go in order. A job's are bulk.
func (c *Coordinator) Commit(ctx context.Context, bulk bool, transactions []*Transaction) []Result {
	runs, lastAt := make([]*run, len(transactions)), map[string]*run{}
	wanted, cancel := context.WithCancel(c.ctx) // the caller's own context must not be used after the call
	defer cancel()
	var refused error
	for i, admitted := 0, 0; i < len(runs); i++ {
		r := c.newRun(transactions[i], bulk)
		if runs[i] = r; bulk && admitted <= 0 && refused == nil {
			admitted, refused = maxCallMembers, c.host.Budget.Bulk(ctx, func() error { return nil })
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
		if !c.work.Go(func() { r.end(r.commitAfter(wanted, earlier)) }) {
			r.end(failed(errStopping))
		}
	}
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

func (r *run) end(result Result) {
	r.result = result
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
