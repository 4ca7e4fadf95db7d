package budget

import "time"

// AwaitLull returns once no batch waits, or the time is up. It is for work that must be done, but not at once.
//
// A job's batch is answered when its slowest node has done its part. So at the peak jobs queue at one node and then
// at another, and each has moments with nothing to do. Work that is done in those costs the jobs nothing.
func (b *Budget) AwaitLull(atMost time.Duration) {
	b.mu.Lock()
	if b.inLull() || atMost <= 0 {
		b.mu.Unlock()
		return
	}
	if b.lull == nil {
		b.lull = make(chan struct{})
	}
	lull := b.lull
	b.mu.Unlock()
	select {
	case <-lull:
	case <-time.After(atMost):
	}
}

// Hurry has nothing wait for a lull until done is called. It is for one who needs such work.
func (b *Budget) Hurry() (done func()) {
	add := func(more int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.hurried += more
		b.announceLull()
	}
	add(1)
	return func() { add(-1) }
}

// Rest is time.Sleep for work that comes in bursts. While jobs are behind, it ends early at a lull.
func (b *Budget) Rest(length time.Duration) {
	b.mu.Lock()
	b.load.update(time.Now())
	behind := b.load.jobsAreBehind()
	b.mu.Unlock()
	if behind {
		b.Aside(func() { b.AwaitLull(length) })
	} else {
		time.Sleep(length)
	}
}

// inLull needs the lock.
func (b *Budget) inLull() bool { return b.classes[batch].waiting == 0 || b.hurried > 0 }

// announceLull needs the lock.
func (b *Budget) announceLull() {
	if b.lull != nil && b.inLull() {
		close(b.lull)
		b.lull = nil
	}
}

// Breather is for work that takes no turns, and goes ahead of all that does, but must not hold people up.
type Breather struct {
	budget *Budget
	began  time.Time
}

// Breather returns one for work that begins now.
func (b *Budget) Breather() Breather { return Breather{b, time.Now()} }

// Step is called between items. After a turn's length it lets people go first. It does so even while somebody hurries,
// as on a slow node some late read always does.
func (r *Breather) Step() {
	if time.Since(r.began) > turnLength {
		r.budget.Aside(func() {})
		r.began = time.Now()
	}
}
