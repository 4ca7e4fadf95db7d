package audit

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/sched/budget"
)

// pausePerGroup holds a node's waiting feeds to 2,000 looks at a group a second.
const pausePerGroup = 500 * time.Microsecond

// waitingFeeds shares a node's looks evenly between the callers whose feeds are waiting.
type waitingFeeds struct {
	mu sync.Mutex
	// groups has, for each such caller, how many groups a look by each of its feeds would ask in all.
	groups map[string]int
}

// waiter is one feed among them.
type waiter struct {
	*waitingFeeds
	holder string
	weight int
}

// enter counts a feed that asks some groups, until its leave.
func (f *waitingFeeds) enter(caller string, groups int) waiter {
	w := waiter{f, budget.HolderOf(caller), groups}
	w.add(groups)
	return w
}

func (w waiter) leave() { w.add(-w.weight) }

func (w waiter) add(groups int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.groups == nil {
		w.groups = map[string]int{}
	}
	if w.groups[w.holder] += groups; w.groups[w.holder] == 0 {
		delete(w.groups, w.holder)
	}
}

// crowdedPause returns how long the feed must rest between looks to keep within its caller's part, or zero
// if slowestLook is long enough. A node's only feed is never held back, however many groups it asks.
func (w waiter) crowdedPause() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	pause := time.Duration(len(w.groups)*w.groups[w.holder]-w.weight) * pausePerGroup
	if pause <= slowestLook {
		return 0
	}
	return pause/2 + rand.N(pause) // or feeds that came together would go on looking together
}

// yield makes the look of a feed in a crowd wait for a core that people do not need.
func (w waiter) yield(ctx context.Context, b *budget.Budget) error {
	if w.crowdedPause() == 0 {
		return nil
	}
	job := b.Start(budget.Query, w.holder)
	defer job.Pause()
	return job.Step(ctx)
}
