package hlc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxLead is how far ahead of this node a caller's timestamp may be. The caller then waits for it:
// nothing that a caller sends ever moves the clock.
const maxLead = 250 * time.Millisecond

// Each node agrees the time with its own few peers, so nodes differ by as much as sound clocks do. A
// caller who had been to the foremost would wait out that difference at all the others. So a node that
// sees a timestamp up to maxPull ahead runs on from there, and the whole cluster keeps the foremost time.
const (
	maxPull = 100 * time.Millisecond
	// Pulled time runs slow by one part in pullFade, so a lead dies out however often nodes pass it
	// round. Once its cause has gone, the greatest is under 20 ms in 1.3 s.
	pullFade = 16
	// lookEvery is how soon a waiting caller notices that the clock has been moved.
	lookEvery = 2 * time.Millisecond
)

// Clock is a node's hybrid logical clock. Its physical part is the agreed time: the monotonic
// clock plus an offset that an Agreement sets, or a little more if a peer is ahead. It never reads the node's own wall clock.
type Clock struct {
	origin time.Time
	offset atomic.Int64 // agreed time less monotonic time; zero until known
	pulled atomic.Int64 // the foremost peer's time less slowed monotonic time
	latest atomic.Uint64
	waited atomic.Int64
}

// NewClock returns a clock that does not know the time yet.
func NewClock() *Clock { return &Clock{origin: time.Now()} }

// Known reports whether the clock has learned the agreed time. Nothing is stamped before that.
func (c *Clock) Known() bool { return c.offset.Load() != 0 }

// Now returns a timestamp above every one that the clock has issued or observed.
func (c *Clock) Now() Timestamp {
	physical := uint64(c.physical())
	for {
		latest := c.latest.Load()
		if next := max(latest+1, physical); c.latest.CompareAndSwap(latest, next) {
			return Timestamp(next)
		}
	}
}

// Latest returns the highest timestamp issued or observed.
func (c *Clock) Latest() Timestamp { return Timestamp(c.latest.Load()) }

// Observe moves the clock up to a timestamp from a log or a peer. Callers' timestamps go to Admit.
func (c *Clock) Observe(t Timestamp) {
	for {
		latest := c.latest.Load()
		if uint64(t) <= latest {
			return
		}
		if c.latest.CompareAndSwap(latest, uint64(t)) {
			break
		}
	}
	// A timestamp is older than its issuer's time, so a pull never overshoots. A lost race only delays one.
	now := c.monotonic()
	if pulled := int64(t) - slowed(now); pulled > c.pulled.Load() && pulled <= c.furthestPull(now) {
		c.pulled.Store(pulled)
	}
}

// Admit returns nil once a caller's timestamp is not in the future. It waits a moment for one that
// another node may have issued, and refuses the rest.
func (c *Clock) Admit(ctx context.Context, t Timestamp) error {
	if !c.Known() {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node has not yet learned the time from its peers")
	}
	if t <= c.Latest() {
		return nil
	}
	if t > c.agreed().Add(maxLead) {
		return recantpb.Invalidf("%s (%s) is in the future", t, min(t, Max).Time().Format(time.RFC3339Nano))
	}
	defer func(from time.Duration) { c.waited.Add(int64(c.monotonic() - from)) }(c.monotonic())
	for t > c.Now() {
		if !wait.Sleep(ctx, min(time.Duration(t-c.physical()), lookEvery)) {
			return recantpb.AsError(ctx.Err(), recantpb.Code_CODE_UNAVAILABLE)
		}
	}
	return nil
}

// Waited returns the time that all callers together have spent in Admit.
func (c *Clock) Waited() time.Duration { return time.Duration(c.waited.Load()) }

func (c *Clock) monotonic() time.Duration { return time.Since(c.origin) }

func (c *Clock) agreed() Timestamp { return Timestamp(c.offset.Load()).Add(c.monotonic()) }

func (c *Clock) physical() Timestamp {
	now := c.monotonic()
	return Timestamp(max(c.offset.Load()+int64(now), c.pulled.Load()+slowed(now)))
}

func slowed(d time.Duration) int64 { return int64(d - d/pullFade) }

func (c *Clock) furthestPull(now time.Duration) int64 {
	return c.offset.Load() + int64(now+maxPull) - slowed(now)
}

func (c *Clock) setOffset(offset time.Duration) {
	c.offset.Store(int64(offset))
	if furthest := c.furthestPull(c.monotonic()); c.pulled.Load() > furthest {
		c.pulled.Store(furthest)
	}
}
