package budget

import (
	"cmp"
	"slices"
	"time"
)

// class is one class's part of the queue. Below its account are the callers' and then the people's, which hold the jobs.
type class struct {
	account
	reserve, pace allowance
	// started counts the turns that have started and not ended.
	started int
	// handedOn is the length of a turn that is about to take over from another.
	handedOn time.Duration
}

// account is a place in the queue, and the CPU time that it has had lately. It is under the budget's lock.
type account struct {
	used time.Duration
	// level is the use of the account below this one that was served last. One that has been idle
	// starts just under it, so it goes next but has nothing saved up.
	level time.Duration
	// Invariant: an account stays in the ledger while it has jobs that wait or run.
	jobs     int
	lastUsed time.Time

	// waiting counts the jobs that wait in or below it. Invariant: below has each account under this one whose
	// count is not zero. Equals go in the order of that list.
	waiting int
	below   []*account
	queue   []*Job
}

func (c *class) add(j *Job) {
	c.waiting++
	c.list(j.caller)
	j.caller.list(j.person)
	j.person.queue = append(j.person.queue, j)
}

func (a *account) list(under *account) {
	if under.waiting++; under.waiting == 1 {
		a.below = append(a.below, under)
	}
}

// remove reports whether the job was waiting.
func (c *class) remove(j *Job) bool {
	i := slices.Index(j.person.queue, j)
	if i < 0 {
		return false
	}
	j.person.queue = slices.Delete(j.person.queue, i, i+1)
	j.caller.unlist(j.person)
	c.unlist(j.caller)
	c.waiting--
	return true
}

// unlist counts one job less, and sends an account that has more to the back.
func (a *account) unlist(under *account) {
	i := slices.Index(a.below, under)
	a.below = slices.Delete(a.below, i, i+1)
	if under.waiting--; under.waiting > 0 {
		a.below = append(a.below, under)
	}
}

// take removes the job whose turn it is.
func (c *class) take() *Job {
	j := c.serve().serve().queue[0]
	c.remove(j)
	return j
}

// serve returns the account below this one that has had least.
func (a *account) serve() *account {
	least := slices.MinFunc(a.below, func(x, y *account) int { return cmp.Compare(x.used, y.used) })
	a.level = max(a.level, least.used)
	return least
}

// newestOfLongest returns a job of the newest call of whoever has the most waiting.
func (c *class) newestOfLongest() *Job {
	byLength := func(x, y *account) int { return cmp.Compare(x.waiting, y.waiting) }
	queue := slices.MaxFunc(slices.MaxFunc(c.below, byLength).below, byLength).queue
	newest := queue[0]
	for _, j := range queue {
		if !j.callBegan.Before(newest.callBegan) {
			newest = j
		}
	}
	return newest
}
