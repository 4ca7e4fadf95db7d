package drill

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
)

// crew runs goroutines until the first error, which ends the drill.
type crew struct {
	sync.WaitGroup
	// ctx is for calls. It outlasts open, so that work in progress learns its outcome.
	ctx   context.Context
	abort context.CancelCauseFunc
	// open ends when no new work is to start.
	open  context.Context
	close context.CancelFunc
}

func newCrew(ctx context.Context) *crew {
	c := &crew{}
	c.ctx, c.abort = context.WithCancelCause(ctx)
	c.open, c.close = context.WithCancel(c.ctx)
	return c
}

func (c *crew) do(work func() error) {
	c.Go(func() {
		if err := work(); err != nil {
			c.abort(err)
		}
	})
}

// finish starts no more work, waits for the rest, and returns the first error.
func (c *crew) finish() error {
	c.close()
	c.Wait()
	defer c.abort(nil)
	return context.Cause(c.ctx)
}

// sleep waits for d, or returns why ctx ended.
func sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		wait.Sleep(ctx, d)
	}
	return context.Cause(ctx)
}

// poisson calls arrive with each intended start until ctx ends. It never skips one for being late.
func poisson(ctx context.Context, r *rand.Rand, perSecond float64, arrive func(due time.Time)) {
	for due := time.Now(); ; arrive(due) {
		due = due.Add(time.Duration(r.ExpFloat64() / perSecond * float64(time.Second)))
		if sleep(ctx, time.Until(due)) != nil {
			return
		}
	}
}

// start offers the mix until the crew closes.
func (m *mix) start(c *crew) {
	// A person keeps a seat for the think time, so this is twenty times what the rate needs.
	visits := staffChanges * float64(m.Rate)
	if m.onlyPeople() {
		visits = float64(m.Rate)
	}
	seats := make(chan struct{}, max(1024, int(20*thinkTime.Seconds()*visits)))
	visit := func(due time.Time) {
		m.meters.offered.Add(1)
		seats <- struct{}{}
		c.do(func() error {
			defer func() { <-seats }()
			if m.meters.dropIfLate(due, 1) {
				m.meters.staffSaves.add(due.Add(thinkTime))
				return nil
			}
			return m.visit(c.ctx, due)
		})
	}
	if m.Peak {
		m.startFlatOut(c, visit)
		return
	}
	c.Go(func() { poisson(c.open, m.random(), visits, visit) })
	if m.onlyPeople() {
		return
	}

	turns := make(chan time.Time, 4096) // more than maxLateness of chunks at a million changes a second
	c.Go(func() {
		defer close(turns)
		poisson(c.open, m.random(), (1-staffChanges)*float64(m.Rate)/chunkRecords, func(due time.Time) {
			m.meters.offered.Add(chunkRecords)
			select {
			case turns <- due:
			case <-c.ctx.Done():
			}
		})
	})
	for range m.JobSessions {
		c.do(func() error {
			r := m.random()
			for due := range turns {
				if m.meters.dropIfLate(due, chunkRecords) {
					continue
				}
				if err := m.chunk(c.ctx, r); err != nil {
					return err
				}
				m.meters.chunks.add(due)
			}
			return nil
		})
	}
}

// startFlatOut runs chunks back to back, each followed by its share of staff.
func (m *mix) startFlatOut(c *crew, visit func(due time.Time)) {
	for range m.JobSessions {
		c.do(func() error {
			r := m.random()
			for owed := 0.0; c.open.Err() == nil; {
				due := time.Now()
				m.meters.offered.Add(chunkRecords)
				if err := m.chunk(c.ctx, r); err != nil {
					return err
				}
				m.meters.chunks.add(due)
				for owed += chunkRecords * staffChanges / (1 - staffChanges); owed >= 1; owed-- {
					visit(time.Now())
				}
			}
			return nil
		})
	}
}
