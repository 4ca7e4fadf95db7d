package budget

import (
	"context"
	"hash/fnv"
	"time"
)

// Job is one goroutine's work under the budget.
type Job struct {
	budget *Budget
	lane   Lane
	// A job with a listingID is a Query until its listing has cost queryCost, and then of costlyClass.
	listingID   Listing
	costlyClass Class
	// granted is sent nil when a turn starts, or its refusal.
	granted chan error
	// callBegan is the age of a batch, when one must be refused.
	callBegan time.Time

	// These belong to the present turn, and are under the budget's lock.
	class          Class
	caller, person *account
	listing        *listing
	reserved       bool // its class's reserve pays
	queued         time.Time
	length         time.Duration

	began time.Time // zero between turns
	from  threadUsage
	steps uint
	items int // for the pace
}

// Start returns a job. It takes no time from the budget until its first Step.
func (b *Budget) Start(class Class, caller string) *Job {
	return &Job{budget: b, lane: Lane{Caller: caller}, class: class, granted: make(chan error, 1)}
}

// SetCaller has the job's later turns charged to another caller. Call it between turns.
func (j *Job) SetCaller(caller string) { j.lane.Caller = caller }

// Listing tells the pages of one question from a caller's others. Zero is none.
type Listing uint64

// ListingOf returns the listing of a question as of a moment.
func ListingOf(question string, asOf uint64) Listing {
	h := fnv.New64a()
	_, _ = h.Write([]byte(question)) // it cannot fail
	return max(Listing(h.Sum64()^asOf)&^firstPage, 1)
}

const firstPage Listing = 1 << 63

// FirstPage returns the listing that has only this one's first page.
func (l Listing) FirstPage() Listing { return l | firstPage }

func (l Listing) queryCost() time.Duration {
	if l&firstPage != 0 {
		return firstPageCost
	}
	return queryCost
}

// StartPage returns a job for a part of a page. It runs as a Query while its listing has cost this
// node little, whatever the size of the page, and after that in the class given.
func (b *Budget) StartPage(listing Listing, costly Class, caller string) *Job {
	j := b.Start(costly, caller)
	j.listingID, j.costlyClass = listing, costly
	return j
}

// Most items take too little time to look at the clock for each. One of longItemBytes does not.
const stepsBetweenLooks, longItemBytes = 8, 64 << 10

// Class returns the class of the job's last turn.
func (j *Job) Class() Class { return j.class }

// Count notes one of the items by which the job's class is paced: a key that is decided, or a row that is exported.
func (j *Job) Count() { j.items++ }

// Handled says that the last item had a value of that size.
func (j *Job) Handled(bytes int) {
	if bytes >= longItemBytes {
		j.steps = stepsBetweenLooks - 1
	}
}

// Step is called for each item of work. It waits for another turn when this one is used up.
func (j *Job) Step(ctx context.Context) error {
	if j.steps++; !j.began.IsZero() && (j.steps%stepsBetweenLooks != 0 || time.Since(j.began) < j.length) {
		return nil
	}
	if err := ctx.Err(); err != nil {
		j.Pause()
		return err
	}
	return j.nextTurn(ctx)
}

// Pause ends the present turn. Call it before waiting for anything, and when the job is done.
func (j *Job) Pause() {
	if !j.began.IsZero() {
		j.endTurn(false)
	}
}

func (j *Job) nextTurn(ctx context.Context) error {
	j.endTurn(true)
	return j.budget.await(ctx, j)
}

// endTurn ends the turn, if there is one, and may join the queue for another.
func (j *Job) endTurn(again bool) {
	b, now, running := j.budget, time.Now(), !j.began.IsZero()
	var used time.Duration
	if running {
		used, j.began = cost(j.from, b.machine.usage(), now.Sub(j.began)), time.Time{}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if running {
		b.end(j, used, now)
	}
	if again {
		b.join(j, now)
	}
}
