package budget

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// testNode is a budget on cores that are busy only while something computes.
type testNode struct {
	*Budget
	freed     *sync.Cond
	computing int
}

func simulated(cores int) *testNode {
	n, began := &testNode{Budget: New(cores), freed: sync.NewCond(new(sync.Mutex))}, time.Now()
	n.machine = machine{spare: func() bool { return false }, awaitIdle: n.awaitIdle, usage: func() threadUsage { return threadUsage{cpu: time.Since(began)} }}
	return n
}

func (n *testNode) compute(length time.Duration) {
	add := func(more int) {
		n.freed.L.Lock()
		defer n.freed.L.Unlock()
		n.computing += more
		n.freed.Broadcast()
	}
	add(1)
	time.Sleep(length)
	add(-1)
}

func (n *testNode) awaitIdle() {
	for idle := false; !idle; {
		time.Sleep(time.Nanosecond) // whatever can run at this moment goes first
		n.freed.L.Lock()
		if idle = n.computing < n.cores; !idle {
			n.freed.Wait()
		}
		n.freed.L.Unlock()
	}
}

// bubble runs a test in simulated time, and lets the dispatcher end.
func bubble(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		test(t)
	})
}

// computeFor stands for that much work in a job, and returns how much was done before ctx ended.
func (n *testNode) computeFor(ctx context.Context, job *Job, length time.Duration) (worked time.Duration) {
	defer job.Pause()
	for ; worked < length && job.Step(ctx) == nil; worked += itemLength {
		n.compute(itemLength)
		job.Handled(longItemBytes)
	}
	return worked
}

const itemLength = longestTurn

const runLength = 10 * time.Second

// work runs the jobs for runLength, and returns how long each worked.
func (n *testNode) work(t *testing.T, jobs ...*Job) []time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), runLength)
	defer cancel()
	worked := make([]time.Duration, len(jobs))
	var all sync.WaitGroup
	for i, job := range jobs {
		all.Go(func() { worked[i] = n.computeFor(ctx, job, runLength) })
	}
	all.Wait()
	return worked
}

// saturate keeps a batch waiting until ctx ends, as at a node's peak.
func (n *testNode) saturate(ctx context.Context) {
	for range n.cores + 1 {
		go func() {
			for ctx.Err() == nil {
				_ = n.Bulk(ctx, func() error { n.compute(itemLength); return nil }) // the last is cancelled
			}
		}()
	}
	synctest.Wait()
}

func (n *testNode) checkEmpty(t *testing.T) {
	time.Sleep(itemLength)
	n.mu.Lock()
	defer n.mu.Unlock()
	for class, c := range n.classes {
		if c.started != 0 || c.waiting != 0 || len(c.below) != 0 || n.dispatching {
			t.Errorf("class %d has %d turns started, and %d waiting for %d callers; dispatching is %v", class, c.started, c.waiting, len(c.below), n.dispatching)
		}
	}
}

func near(got, want time.Duration) bool { return (got - want).Abs() < want/10 }

func reserveOf(b *testNode, class Class) time.Duration {
	return time.Duration(reserves[class] * float64(b.cores) * float64(runLength+reserveSaves))
}

func TestNoCoreIsIdleWhileWorkWaits(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(4)
		for i, worked := range b.work(t, b.Start(Export, "a"), b.Start(Export, "a"), b.Start(Upkeep, ""), b.Start(Rollback, "")) {
			if worked < runLength*99/100 {
				t.Errorf("job %d worked for %v of %v", i, worked, runLength)
			}
		}
	})
}

func TestCallersShareEvenlyHoweverManyJobsTheyStart(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		worked := b.work(t, b.Start(Export, "modest"), b.Start(Export, "greedy"), b.Start(Export, "greedy"), b.Start(Export, "greedy"))
		if !near(worked[0], runLength/2) || !near(worked[1]+worked[2]+worked[3], runLength/2) {
			t.Errorf("of %v, the jobs got %v", runLength, worked)
		}
	})
}

func TestThePeopleBehindADelegateDivideItsShare(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b, ann, bob := simulated(1), CallerFor("app", "ann"), CallerFor("app", "bob")
		worked := b.work(t, b.Start(Export, bob), b.Start(Export, bob), b.Start(Export, bob), b.Start(Export, "other"), b.Start(Export, ann))
		if !near(worked[0]+worked[1]+worked[2], runLength/4) || !near(worked[3], runLength/2) || !near(worked[4], runLength/4) {
			t.Errorf("of %v, the jobs got %v", runLength, worked)
		}
	})
}

func TestExportsLeaveARollbackAllButTheirReserve(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		worked := b.work(t, b.Start(Export, "a"), b.Start(Export, "b"), b.Start(Rollback, ""))
		if !near(worked[0]+worked[1], reserveOf(b, Export)) || worked[2] < runLength*94/100 {
			t.Errorf("of %v, the jobs got %v", runLength, worked)
		}
	})
}

func TestWhileBatchesWaitEachClassGetsItsOwnReserveAndNoMore(t *testing.T) {
	for _, classes := range [][]Class{{Rollback, Trace, Export, Upkeep}, {Query, Copy}} {
		bubble(t, func(t *testing.T) {
			b := simulated(2)
			b.saturate(t.Context())
			var jobs []*Job
			for _, class := range classes {
				jobs = append(jobs, b.Start(class, ""))
			}
			for i, worked := range b.work(t, jobs...) {
				if want := reserveOf(b, classes[i]); !near(worked, want) {
					t.Errorf("class %d worked for %v, not %v", classes[i], worked, want)
				}
			}
		})
	}
}

func TestJobsGoOnAsSoonAsNoBatchWaits(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		b.saturate(ctx)
		if worked := b.work(t, b.Start(Upkeep, ""))[0]; worked < runLength-time.Second-itemLength || worked > runLength-time.Second*9/10 {
			t.Errorf("with batches waiting for a second of %v, it worked for %v", runLength, worked)
		}
	})
}

func TestNoTurnStartsWhilePeopleHaveTheCores(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(2)
		for range b.cores {
			go b.compute(runLength / 2)
		}
		synctest.Wait()
		if worked := b.work(t, b.Start(Query, ""))[0]; (worked - runLength/2).Abs() > itemLength {
			t.Errorf("it worked for %v of the %v that people left", worked, runLength/2)
		}
	})
}

func TestTurnsThatWaitLeaveTheirCoreToOthers(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		for range 2 * startedPerCore {
			go func() {
				job := b.Start(Query, "")
				defer job.Pause()
				if job.Step(t.Context()) == nil {
					<-t.Context().Done()
				}
			}()
		}
		if worked := b.work(t, b.Start(Upkeep, ""))[0]; worked < runLength*99/100 {
			t.Errorf("it worked for %v of %v", worked, runLength)
		}
	})
}

func TestTurnsThatWaitForAnotherMachineHoldUpNoneOfTheirClass(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		for range 2 * startedPerCore {
			go b.Bulk(t.Context(), func() error { defer b.Lend()(); <-t.Context().Done(); return nil }) //nolint:errcheck // nothing refuses it
		}
		time.Sleep(itemLength)
		ctx, cancel := context.WithTimeout(t.Context(), itemLength)
		defer cancel()
		if err := b.Bulk(ctx, func() error { return nil }); err != nil {
			t.Error(err)
		}
	})
}

func TestBatchesPastTheQueuesBoundAreRefusedAtOnce(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(2)
		for range b.cores {
			go b.compute(itemLength)
		}
		synctest.Wait()
		var all sync.WaitGroup
		for range b.cores * maxBulkWaiting {
			all.Go(func() {
				if err := b.Bulk(t.Context(), func() error { return nil }); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		if err := b.Bulk(t.Context(), func() error { return nil }); recantpb.CodeOf(err) != recantpb.Code_CODE_OVERLOADED {
			t.Errorf("one more gets %v", err)
		}
		all.Wait()
	})
}

func TestAnOlderCallsBatchTakesThePlaceOfANewerOnes(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b, older := simulated(1), AsOneCall(t.Context(), time.Now())
		time.Sleep(time.Nanosecond)
		go b.compute(itemLength)
		synctest.Wait()
		var all sync.WaitGroup
		refused := make(chan error, maxBulkWaiting)
		for range maxBulkWaiting {
			all.Go(func() {
				if err := b.Bulk(t.Context(), func() error { return nil }); err != nil {
					refused <- err
				}
			})
		}
		synctest.Wait()
		err := b.Bulk(older, func() error { return nil })
		if all.Wait(); err != nil || len(refused) != 1 {
			t.Errorf("the older call gets %v, and %d others are refused", err, len(refused))
		}
	})
}

func TestAPageIsClassedByWhatItsListingHasCost(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const pageCost = 4 * itemLength
		b := simulated(1)
		b.saturate(t.Context())
		page := func(caller string, listing Listing) time.Duration {
			began := time.Now()
			b.computeFor(t.Context(), b.StartPage(listing, Export, caller), pageCost)
			return time.Since(began)
		}
		export, began := ListingOf("all", 7), time.Now()
		for range 100 {
			page("ann", export)
		}
		if took := time.Since(began); took < 7*time.Second {
			t.Errorf("an export of small pages took only %v, so it had more than an export's reserve", took)
		}
		for name, took := range map[string]time.Duration{
			"another question": page("ann", ListingOf("one key", 7)), "another moment": page("ann", ListingOf("all", 8)), "another caller": page("bob", export),
		} {
			if took > pageCost+itemLength+time.Microsecond { // it may have to wait for the end of a batch
				t.Errorf("%s: a page of %v took %v beside the export's debt", name, pageCost, took)
			}
		}
		time.Sleep(2 * accountLife)
		b.mu.Lock()
		b.classes[Export].reserve.paidTo = time.Now().Add(time.Hour)
		b.mu.Unlock()
		if took := page("ann", export); took > pageCost+itemLength+time.Microsecond {
			t.Errorf("after a pause, the next page took %v", took)
		}
	})
}

func TestFirstPagesKeepUpBesideBatchesAndExports(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b, random := simulated(2), rand.New(rand.NewPCG(1, 1))
		b.saturate(t.Context())
		var all sync.WaitGroup
		all.Go(func() {
			b.work(t, b.StartPage(1, Export, "auditors"), b.StartPage(2, Export, "auditors"), b.Start(Rollback, ""))
		})
		waits := make([]time.Duration, 3000) // 300 a second
		for i := range waits {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(runLength) / float64(len(waits))))
			all.Go(func() {
				began := time.Now()
				b.computeFor(t.Context(), b.StartPage(ListingOf("first", uint64(i)), Export, "auditors"), itemLength)
				waits[i] = time.Since(began)
			})
		}
		all.Wait()
		if longest := slices.Max(waits); longest > 10*itemLength {
			t.Errorf("a page took %v", longest)
		}
	})
}

func TestAbandonedJobsLoseNoTurnAndLeaveNoAccount(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b, random := simulated(2), rand.New(rand.NewPCG(1, 1))
		var all sync.WaitGroup
		for i := range 500 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(300))*time.Millisecond)
			all.Go(func() {
				defer cancel()
				b.computeFor(ctx, b.StartPage(Listing(i%7), Class(i)%batch, CallerFor("abc"[i%3:], "xy"[i%2:])), 3*itemLength)
			})
		}
		all.Wait()
		time.Sleep(2 * accountLife)
		b.computeFor(t.Context(), b.Start(Upkeep, ""), itemLength)
		b.checkEmpty(t)
		if l := &b.ledger; len(l.callers) != 1 || len(l.people) != 1 || len(l.listings) != 0 {
			t.Errorf("left over: %+v", l)
		}
	})
}
