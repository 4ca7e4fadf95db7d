package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const pageLength = 10 * itemLength

// page makes one as an audit does, a round trip after it begins, and reports whether it was finished.
func (n *testNode) page(ctx context.Context, caller string, listing Listing, began func()) bool {
	done, err := n.BeginPage(ctx, caller)
	if err != nil {
		return false
	}
	defer done()
	began()
	time.Sleep(itemLength)
	return n.computeFor(ctx, n.StartPage(listing, Export, caller), pageLength) == pageLength
}

func TestACallersPagesBeginOnlyAsFastAsTheyEnd(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		var all sync.WaitGroup
		var underWay, most atomic.Int64
		for i := range 1000 {
			all.Go(func() {
				if !b.page(t.Context(), "auditor", Listing(i+1), func() { most.Store(max(most.Load(), underWay.Add(1))) }) {
					t.Errorf("page %d failed", i)
				}
				underWay.Add(-1)
			})
			time.Sleep(pageLength / 2)
		}
		began := time.Now()
		if b.page(t.Context(), "another", 1, func() {}); time.Since(began) > 3*pageLength {
			t.Errorf("another caller's page took %v", time.Since(began))
		}
		if all.Wait(); time.Since(began) > 510*pageLength {
			t.Errorf("the last 500 pages took %v", time.Since(began))
		}
		if most.Load() > 3*listingsPerCore {
			t.Errorf("%d pages were under way at once", most.Load())
		}
		time.Sleep(lookAtLineEvery)
		b.checkEmpty(t)
		b.mu.Lock()
		defer b.mu.Unlock()
		if len(b.lines)+len(b.ledger.atWork) > 0 {
			t.Errorf("it still has the lines %v and the listings %v", b.lines, b.ledger.atWork)
		}
	})
}

func TestAPagePassesListingsThatDoNotEnd(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		ctx, cancel := context.WithTimeout(t.Context(), 2*longestStandstill)
		defer cancel()
		for i := range listingsPerCore {
			go b.computeFor(ctx, b.StartPage(Listing(i+1), Export, "auditor"), time.Hour)
		}
		time.Sleep(itemLength)
		if !b.page(ctx, "auditor", listingsPerCore+1, func() {}) {
			t.Error("it was never made")
		}
	})
}

// One caller asks for twice the pages that the node can make, and gives each up after a second.
func TestAnAuditorWhoAsksTooMuchStillGetsPages(t *testing.T) {
	const patience, pages = time.Second, 2000
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		var all sync.WaitGroup
		var answered atomic.Int64
		for i := range pages {
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				if b.page(ctx, "auditor", Listing(i+1), func() {}) && i >= pages/4 && i < pages*3/4 { // the queue is neither growing nor draining
					answered.Add(1)
				}
			})
			time.Sleep(pageLength / 2)
		}
		all.Wait()
		b.checkEmpty(t)
		if possible := int64(pages / 4); answered.Load() < possible/2 {
			t.Errorf("in the time for %d pages, %d were finished", possible, answered.Load())
		}
	})
}

func TestAPatientPageIsNotStarvedByItsCallersImpatientOnes(t *testing.T) {
	const patience, pages = time.Second, 2000
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		var all sync.WaitGroup
		for i := range pages {
			all.Go(func() {
				patient, limit := i%100 == 0, patience
				if patient {
					limit = 2 * patience
				}
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				defer cancel()
				if !b.page(ctx, "auditor", Listing(i+1), func() {}) && patient {
					t.Errorf("page %d was not made in %v", i, limit)
				}
			})
			time.Sleep(pageLength / 2)
		}
		all.Wait()
		b.checkEmpty(t)
	})
}

// The node has time for the cheap pages, and for far fewer large ones than are asked for.
func TestACheapPageDoesNotWaitForItsCallersCostlyOnes(t *testing.T) {
	for name, costly := range map[string]func(context.Context, *testNode, Listing){
		"large": func(ctx context.Context, b *testNode, id Listing) {
			if done, err := b.BeginLargePage(ctx, "auditor", id); err == nil {
				b.computeFor(ctx, b.StartPage(id, Export, "auditor"), 8*pageLength)
				done()
			}
		},
		"slow to find": func(ctx context.Context, b *testNode, id Listing) {
			if done, err := b.BeginPage(ctx, "auditor"); err == nil {
				b.computeFor(ctx, b.StartPage(id, Export, "auditor"), 30*pageLength)
				done()
			}
		},
	} {
		bubble(t, func(t *testing.T) {
			b := simulated(1)
			ctx, cancel := context.WithCancel(t.Context())
			var all sync.WaitGroup
			defer all.Wait()
			defer cancel()
			for i := range 30 {
				all.Go(func() { costly(ctx, b, Listing(1000+i).FirstPage()) })
				time.Sleep(3 * pageLength)
				began := time.Now()
				if b.page(ctx, "auditor", Listing(i+1), func() {}); time.Since(began) > 10*pageLength {
					t.Fatalf("beside %d pages that are %s, a cheap one took %v", i+1, name, time.Since(began))
				}
			}
		})
	}
}

func TestALargeFirstPageIsAPersonsToItsEnd(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.saturate(t.Context())
		began := time.Now()
		if b.computeFor(t.Context(), b.StartPage(ListingOf("all", 7).FirstPage(), Export, "ann"), 9*pageLength); time.Since(began) > 15*pageLength {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestShortTurnsOfPagesShareOneWaitForACore(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.machine.awaitIdle = func() { time.Sleep(2 * longestTurn) }
		var all sync.WaitGroup
		began := time.Now()
		for i := range 100 {
			all.Go(func() {
				job := b.StartPage(Listing(i+1), Export, "ann")
				if job.Step(t.Context()) == nil {
					b.compute(shortestTurn)
					job.Pause()
				}
			})
		}
		if all.Wait(); time.Since(began) > 20*longestTurn {
			t.Errorf("they took %v", time.Since(began))
		}
		time.Sleep(2 * longestTurn)
		b.checkEmpty(t)
	})
}
