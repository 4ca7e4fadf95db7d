// Package budget keeps background work from starving writes. Go has no goroutine priorities, so
// audits, traces, reverts and copies run in slices of about a millisecond, and a node hands out
// only so much slice time a second. Each class has a floor of its own, so that its work finishes. The
// spare time beyond that shrinks when threads wait for a core on a node with traffic, and is divided fairly between
// classes and callers.
package budget

import (
	"context"
	"maps"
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
	// Rollback is the part of an undo that decides and reverts keys.
	Rollback
	// Trace is the part that follows taint: one node's sweep, and the others' reading of history for it.
	Trace
	// Export is a large page of an audit or a scan.
	Export
	// Copy is a store on its way to a replica that cannot vote without it.
	Copy
	Upkeep
	classCount
)

// floors are the parts of the node's cores that each class keeps under any pressure.
var floors = [classCount]float64{Query: 0.08, Rollback: 0.16, Trace: 0.2, Export: 0.045, Copy: 0.15, Upkeep: 0.005}

// weights are the classes' relative shares of the spare time.
var weights = [classCount]time.Duration{Query: 16, Rollback: 12, Trace: 12, Export: 3, Copy: 12, Upkeep: 1}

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
	// A floor saves up unused time, as most work comes in bursts between calls to other nodes.
	floorSaves, spareSaves = time.Second, 10 * time.Millisecond
	// For coldFor after a slice has mostly waited for the disk, coldSlots times as many slices may run.
	coldFor, coldSlots = 100 * time.Millisecond, 6
	// A person's page costs more when it needs the disk, and people ask no less often for that. So
	// for coldFor after such a slice their floor is coldQueryFloor, or pages would queue without end.
	coldQueryFloor = 0.2
	// accountLife is how long a caller's past use counts against it once it is idle.
	accountLife = time.Second
)

// Budget is one node's allowance for background work.
type Budget struct {
	cores float64
	slots int
	pace  pace
	bulk  bulkGate

	mu                          sync.Mutex
	floors                      [classCount]allowance
	spare                       spare
	traffic                     traffic
	running                     int
	waiting                     []*Job
	wakeSet                     bool
	coldUntil, queriesColdUntil time.Time
	accounts                    map[accountKey]*account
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
	b := &Budget{cores: float64(cores), slots: max(1, cores/2), accounts: map[accountKey]*account{}}
	for class, part := range floors {
		b.floors[class] = allowance{cores: part * float64(cores), saves: floorSaves}
	}
	b.spare = spare{allowance: allowance{cores: mostSpare * float64(cores), saves: spareSaves}, total: float64(cores)}
	b.bulk.slots, b.bulk.queues = cores, map[Lane]*bulkQueue{}
	return b
}

// Slots returns half the cores: how many goroutines of one kind may do work that nobody waits for.
func (b *Budget) Slots() int { return b.slots }

// Job is one goroutine's work under the budget.
type Job struct {
	budget  *Budget
	key     accountKey
	account *account
	payer   *allowance // of the present slice
	granted chan struct{}
	began   time.Time // zero between slices
	disk    diskMeter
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
				j.disk.stop() // the goroutine may go on in another thread
				j.began, j.yielded = j.began.Add(j.budget.pace.giveWay()), used
				j.disk.start()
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
		j.budget.pace.giveWay() // whatever became runnable during the last slice goes first
		j.began, j.yielded, j.disk = time.Now(), 0, diskMeter{}
		j.disk.start()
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
	j.disk.stop()
	worked := time.Since(j.began) - j.disk.waited
	j.began = time.Time{}

	b := j.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	cold := j.disk.waited > min(worked, longestCharge)
	if now.Before(b.coldUntil) { // other slices are known to wait for the disk, so this one will have too
		worked -= j.disk.mayHaveWaited
	}
	used := min(worked, longestCharge)
	j.account.used += used / weights[j.key.class]
	j.account.lastUsed = now
	if cold {
		b.coldUntil = now.Add(coldFor)
	}
	if j.key.class == Query {
		b.setQueryFloor(now, cold)
	}
	if now.Sub(b.spare.adjusted) >= adjustEvery {
		pressed, serving := b.pace.pressed() || b.bulk.behind.Swap(false), b.traffic.recent(now)
		b.spare.adjust(now, pressed && serving)
		maps.DeleteFunc(b.accounts, func(_ accountKey, a *account) bool { return now.Sub(a.lastUsed) > accountLife })
	}
	j.payer.charge(now, used)
	b.running--
	b.dispatch()
}

func (b *Budget) setQueryFloor(now time.Time, cold bool) {
	if cold {
		b.queriesColdUntil = now.Add(coldFor)
	}
	part := floors[Query]
	if now.Before(b.queriesColdUntil) {
		part = coldQueryFloor
	}
	b.floors[Query].cores = part * b.cores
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

// dispatch starts slices, least-served account first, while there are slots and time to pay for them.
func (b *Budget) dispatch() {
	for len(b.waiting) > 0 && (b.running < b.slots || b.running < coldSlots*b.slots && time.Now().Before(b.coldUntil)) {
		var next *Job
		now, soonest := time.Now(), adjustEvery
		for _, j := range b.waiting {
			if j.payer = &b.floors[j.key.class]; j.payer.debt(now) > max(0, b.spare.debt(now)) {
				j.payer = &b.spare.allowance
			}
			if debt := j.payer.debt(now); debt > 0 {
				soonest = min(soonest, debt)
			} else if next == nil || j.account.used < next.account.used {
				next = j
			}
		}
		if next == nil {
			b.wakeAfter(soonest)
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
