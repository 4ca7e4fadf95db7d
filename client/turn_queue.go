package client

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/harbor-mutual/recant/recantpb"
)

// maxAskingForTurn of a client's runs wait at a key's leader, and the rest wait here. The leader refuses those that its line has
// no room for, and a backlog that kept asking would take the cores from the turn's holder, and so never shrink.
const maxAskingForTurn = 8

// turnQueues has the keys for whose turns some run waits.
type turnQueues struct {
	mu    sync.Mutex
	byKey map[string]*turnQueue
}

type turnQueue struct {
	asking *semaphore.Weighted
	runs   int
}

// count adds to a key's runs, and returns its queue.
func (qs *turnQueues) count(key string, more int) *turnQueue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byKey[key]
	if q == nil {
		if qs.byKey == nil {
			qs.byKey = map[string]*turnQueue{}
		}
		q = &turnQueue{asking: semaphore.NewWeighted(maxAskingForTurn)}
		qs.byKey[key] = q
	}
	if q.runs += more; q.runs == 0 {
		delete(qs.byKey, key)
	}
	return q
}

// awaitTurn reads a key in its turn.
func (c *Client) awaitTurn(ctx context.Context, why purpose, key string) (*recantpb.Record, error) {
	q := c.turnQueues.count(key, 1)
	defer c.turnQueues.count(key, -1)
	if !q.asking.TryAcquire(1) {
		patience, cancel := context.WithTimeout(ctx, c.config.RetryFor)
		defer cancel()
		if q.asking.Acquire(patience, 1) != nil {
			if ctx.Err() != nil {
				return nil, recantpb.Errorf(CodeUnavailable, "the call ended before its turn to update %q", key)
			}
			return nil, recantpb.Errorf(CodeOverloaded, "too many of this client's editors are waiting to update %q", key)
		}
	}
	defer q.asking.Release(1)
	return c.getOne(ctx, why, key)
}
