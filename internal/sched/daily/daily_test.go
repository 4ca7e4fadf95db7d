package daily

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/sched/budget"
)

const day, piece = 24 * time.Hour, time.Second

// node has items whose passes only take time.
type node struct {
	items []*item
	// worked has the work of each ten minutes.
	worked map[time.Time]time.Duration
}

type item struct {
	node             *node
	bytes            int64
	cost, done, last time.Duration
	since            time.Time
	ends             []time.Time
	failure          error
	tries            int
}

// newNode has items that cost some times what is expected of their size.
func newNode(items int, cost time.Duration, surprise float64) *node {
	n := &node{worked: map[time.Time]time.Duration{}}
	for range items {
		n.items = append(n.items, &item{node: n, cost: cost, bytes: int64(float64(cost) / firstByteCost / surprise)})
	}
	return n
}

func (i *item) Progress() Progress { return Progress{i.since, i.done > 0, i.done, i.last} }
func (i *item) Bytes() int64       { return i.bytes }

func (i *item) Pass(step func() error, _ func() time.Duration) error {
	if i.tries++; i.failure != nil {
		return i.failure
	}
	if i.since.IsZero() {
		i.since = time.Now()
	}
	for i.done < i.cost {
		time.Sleep(piece)
		i.done += piece
		i.node.worked[time.Now().Truncate(10*time.Minute)] += piece
		if err := step(); err != nil {
			return err
		}
	}
	i.last, i.done, i.since, i.ends = i.done, 0, time.Now(), append(i.ends, time.Now())
	return nil
}

// run restarts the node after each life.
func (n *node) run(length, life time.Duration) {
	for range length / life {
		ctx, cancel := context.WithTimeout(context.Background(), life)
		Run(ctx, budget.New(1).Start(budget.Scrub, ""), func() []*item { return n.items })
		cancel()
	}
}

// busiest returns the largest share of any ten minutes.
func (n *node) busiest() (share float64) {
	for _, worked := range n.worked {
		share = max(share, worked.Minutes()/10)
	}
	return share
}

func (i *item) requireEachDay(t *testing.T, from time.Time) {
	t.Helper()
	for _, end := range append(i.ends, time.Now()) {
		if end.Sub(from) > day {
			t.Errorf("no pass ended between %v and %v", from, end)
		}
		from = end
	}
}

func TestPassesAreSpreadOverTheirDay(t *testing.T) {
	for _, items := range []int{1, 6} {
		for _, surprise := range []float64{0.5, 1, 5} {
			for _, life := range []time.Duration{2 * day, 3 * time.Hour} {
				t.Run(fmt.Sprint(items, " items, ", surprise, " times as costly, for ", life), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						n, began := newNode(items, time.Hour/time.Duration(items), surprise), time.Now()
						n.run(day, min(life, day))
						first := n.busiest()
						clear(n.worked)
						n.run(2*day, min(life, 2*day))
						for _, i := range n.items {
							if i.requireEachDay(t, began); len(i.ends) > 4 {
								t.Errorf("three days had %d passes", len(i.ends))
							}
						}
						// An hour's work a day is 4% of the time. The first day's goes by a guess.
						if later := n.busiest(); first > 0.5 || later > 0.08 {
							t.Errorf("the work took %.3f of some ten minutes of the first day, and later %.3f", first, later)
						}
					})
				})
			}
		}
	}
}

func TestANodeThatWasOffForDaysCatchesUpWithNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(6, 10*time.Minute, 1)
		for _, i := range n.items {
			i.since, i.last = time.Now().Add(-5*day), i.cost
		}
		n.run(6*time.Hour, 6*time.Hour)
		for _, i := range n.items {
			if len(i.ends) != 1 {
				t.Errorf("%d passes ended", len(i.ends))
			}
		}
		if share := n.busiest(); share > 0.25 {
			t.Errorf("the work took %.3f of some ten minutes", share)
		}
	})
}

func TestAFailingItemAndAClockThatWasAheadHoldNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := newNode(3, time.Second, 1), time.Now()
		failing := n.items[0]
		failing.failure, n.items[1].since = errors.New("damaged"), began.Add(365*day)
		n.run(2*day, 2*day)
		for _, i := range n.items[1:] {
			i.requireEachDay(t, began)
		}
		if failing.tries < 40 || failing.tries > 49 {
			t.Errorf("two days had %d tries", failing.tries)
		}
	})
}
