// Package budget keeps background work from starving writes. Go has no goroutine priorities, so
// audits, traces, reverts and copies run in slices of about a millisecond, and a node hands out
// only so much slice time a second. That share shrinks when requests start to queue,
// has a floor so that work finishes, and is divided fairly between classes and callers.
package budget

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

// Class is a kind of background work.
type Class uint8

// The classes.
const (
	// Query is a small page that a person is waiting for.
	Query Class = iota
	Rollback
	// Export is a large page of an audit or a scan.
	Export
	// Copy is a store on its way to a replica that cannot vote without it.
	Copy
	Upkeep
)

// weights are the classes' relative shares when all of them have work.
var weights = [...]time.Duration{Query: 16, Rollback: 12, Export: 3, Copy: 12, Upkeep: 1}

// largestQueryRows separates pages for people from pages for programs.
const largestQueryRows = 200

// ClassOfPage returns the class for a page of that many rows.
func ClassOfPage(rows uint32) Class {
	if rows > largestQueryRows {
		return Export
	}
	return Query
}

const (
	sliceLength = time.Millisecond
	// longestCharge caps a slice's cost, so that a pause of the whole process leaves no long debt.
	longestCharge = 5 * sliceLength
	// burst is how much unused time the budget saves up.
	burst = 10 * time.Millisecond
	// queryCredit is the debt up to which a person's page need not wait. Other work then pays it off.
	queryCredit = 100 * time.Millisecond
	// accountLife is how long a caller's past use counts against it once it is idle.
	accountLife = time.Second
)

// Budget is one node's allowance for background work.
type Budget struct {
	slots int
	bulk  bulkGate

	mu       sync.Mutex
	share    share
	running  int
	paidTo   time.Time // the time by which the share will have paid for all past slices
	waiting  []*Job
	wakeSet  bool
	accounts map[accountKey]*account
	// level is the use of the account that was served last. An idle account cannot fall far below it.
	level time.Duration
}

type accountKey struct {
	class  Class
	caller string
}

type account struct {
	used     time.Duration // slice time, divided by the class's weight
	lastUsed time.Time
}

// New returns a budget of at most half the node's cores.
func New(cores int) *Budget {
	b := &Budget{slots: max(1, cores/2), accounts: map[accountKey]*account{}}
	b.share.total, b.share.spare = float64(cores), mostSpare/2
	b.share.adjust(false, 0)
	b.bulk.slots, b.bulk.queues = cores, map[string]*bulkQueue{}
	return b
}

// Cores returns the present allowance.
func (b *Budget) Cores() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.share.cores
}

// Job is one goroutine's work under the budget.
type Job struct {
	budget  *Budget
	key     accountKey
	account *account
	granted chan struct{}
	began   time.Time   // zero between slices
	usage   threadUsage // when the slice began
	steps   uint
	yielded time.Duration // into the slice
}

// Start returns a job. It takes no time from the budget until its first Step.
func (b *Budget) Start(class Class, caller string) *Job {
	return &Job{budget: b, key: accountKey{class, caller}, granted: make(chan struct{}, 1)}
}

// Step is called for each item of work. It waits for another slice when this one is used up.
func (j *Job) Step(ctx context.Context) error {
	const stepsBetweenLooks = 8
	if j.steps++; !j.began.IsZero() {
		if j.steps%stepsBetweenLooks != 0 {
			return nil
		}
		if used := time.Since(j.began); used < sliceLength {
			if used > j.yielded+yieldEvery {
				j.began, j.yielded = j.began.Add(giveWay()), used
			}
			return nil
		}
	}
	j.Pause()
	if err := ctx.Err(); err != nil {
		return err
	}
	j.budget.enqueue(j)
	select {
	case <-j.granted:
		runtime.Gosched() // whatever became runnable during the last slice goes first
		j.began, j.yielded, j.usage = time.Now(), 0, readThreadUsage()
		return nil
	case <-ctx.Done():
		j.budget.withdraw(j)
		return ctx.Err()
	}
}

// Pause ends the present slice. Call it before waiting for anything, and when the job is done.
func (j *Job) Pause() {
	if j.began.IsZero() {
		return
	}
	used := min(readThreadUsage().charge(j.usage, time.Since(j.began)), longestCharge)
	j.began = time.Time{}

	b := j.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	j.account.used += used / weights[j.key.class]
	j.account.lastUsed = now
	if oldest := now.Add(-burst); b.paidTo.Before(oldest) {
		b.paidTo = oldest
	}
	b.paidTo = b.paidTo.Add(time.Duration(float64(used) / b.share.cores))
	b.running--
	b.dispatch()
}

func (b *Budget) enqueue(j *Job) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if j.account = b.accounts[j.key]; j.account == nil {
		j.account = &account{}
		b.accounts[j.key] = j.account
	}
	j.account.used = max(j.account.used, b.level-sliceLength)
	j.account.lastUsed = time.Now()
	b.waiting = append(b.waiting, j)
	b.keepAdjusting()
	b.dispatch()
}

func (b *Budget) withdraw(j *Job) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.Index(b.waiting, j); i >= 0 {
		b.waiting = slices.Delete(b.waiting, i, i+1)
		return
	}
	<-j.granted
	b.running--
	b.dispatch()
}

// dispatch starts slices, least-served account first, while there are slots and no debt.
func (b *Budget) dispatch() {
	for len(b.waiting) > 0 && b.running < b.slots {
		var next *Job
		debt := time.Until(b.paidTo)
		for _, j := range b.waiting {
			if (debt <= 0 || j.key.class == Query && debt <= queryCredit) && (next == nil || j.account.used < next.account.used) {
				next = j
			}
		}
		if next == nil {
			b.wakeAfter(min(debt, queryCredit/4))
			return
		}
		b.waiting = slices.DeleteFunc(b.waiting, func(j *Job) bool { return j == next })
		b.level = max(b.level, next.account.used)
		b.running++
		next.granted <- struct{}{}
	}
}

func (b *Budget) wakeAfter(d time.Duration) {
	if b.wakeSet {
		return
	}
	b.wakeSet = true
	time.AfterFunc(d, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.wakeSet = false
		b.dispatch()
	})
}
