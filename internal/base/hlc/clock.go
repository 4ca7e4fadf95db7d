package hlc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// MaxDoubt is the most doubt about the agreed time that a node on a sound network has.
	MaxDoubt = 10 * time.Millisecond
	// maxLead is how far ahead of this node a caller's timestamp may be. The caller then waits for it:
	// nothing that a caller sends ever moves the clock.
	maxLead = 250 * time.Millisecond
	// lookEvery is how soon a waiting caller notices that the clock has been moved.
	lookEvery = 2 * time.Millisecond
)

// Clock is a node's hybrid logical clock. Its physical part is the agreed time: the monotonic
// clock plus an offset that an Agreement sets. It never takes the time from the node's own wall clock.
type Clock struct {
	origin  time.Time
	sleep   sleepCount
	setting atomic.Pointer[setting] // nil until the time is known
	stretch atomic.Pointer[stretch] // the same
	why     atomic.Pointer[string]  // it is not known yet
	// shown is the highest timestamp that a reply has told of.
	latest, shown atomic.Uint64
	// anchoredUntil is anchorLife after the keeper was last known to hear most clocks.
	anchoredUntil atomic.Int64
	standsBy      atomic.Bool

	waited, outwaited atomic.Int64
}

// setting is the agreed time less the monotonic time.
type setting struct {
	// Invariant: no node's earliest is after any node's latest, so a stamp at the latest is above
	// all that have passed anywhere. It holds as long as monotonic clocks keep within driftPPM.
	span Span
	// from is when the span starts to widen.
	from time.Duration
	// believed is the best guess within the span.
	believed time.Duration
}

func (s *setting) at(now time.Duration) Span { return s.span.aged(now-s.from, wanderPPM) }

// NewClock returns a clock that does not know the time yet.
func NewClock() *Clock {
	c := &Clock{origin: time.Now()}
	c.sleep.start(c.origin)
	return c
}

// Known reports whether the clock has learned the agreed time. Nothing is stamped before that.
func (c *Clock) Known() bool { return c.setting.Load() != nil }

// Ready returns nil once the time is known, and until then an error that says why it is not.
func (c *Clock) Ready() error {
	if c.Known() {
		return nil
	}
	text := "this node has not yet learned the time from its peers"
	if why := c.why.Load(); why != nil {
		text += ": " + *why
	}
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s", text)
}

// StandBy says whether the node stamps nothing. If so, Now issues nothing either, and the clock holds only what it has observed.
// So a time that is wrong in a standby reaches no caller's token, and leaves no trace once it is mended.
func (c *Clock) StandBy(on bool) { c.standsBy.Store(on) }

// Now returns a timestamp above every one that the clock has issued or observed.
func (c *Clock) Now() Timestamp {
	physical, standsBy := uint64(c.physical()), c.standsBy.Load()
	for {
		latest := c.latest.Load()
		if next := Timestamp(max(latest+1, physical)).Lettered(); standsBy || c.latest.CompareAndSwap(latest, uint64(next)) {
			return next
		}
	}
}

// Latest returns the highest timestamp issued or observed.
func (c *Clock) Latest() Timestamp { return Timestamp(c.latest.Load()) }

// Observe moves the clock up to a timestamp from a log or a peer. Callers' timestamps go to Admit.
func (c *Clock) Observe(t Timestamp) { raise(&c.latest, t) }

func raise(highest *atomic.Uint64, t Timestamp) {
	for {
		old := highest.Load()
		if uint64(t) <= old || highest.CompareAndSwap(old, uint64(t)) {
			return
		}
	}
}

// Admit returns nil once a caller's timestamp is not in the future. It waits a moment for one that
// another node may have issued, and refuses the rest.
func (c *Clock) Admit(ctx context.Context, t Timestamp) error {
	if err := c.Ready(); err != nil {
		return err
	}
	if t <= c.Latest() {
		return t.CheckUnit()
	}
	if t > c.physical().Add(maxLead) {
		return c.admitAhead(ctx, t)
	}
	defer func(from time.Duration) { c.waited.Add(int64(c.monotonic() - from)) }(c.monotonic())
	for t > c.Now() {
		if !wait.Sleep(ctx, min(time.Duration(t-c.physical()), lookEvery)) {
			return recantpb.AsError(ctx.Err(), recantpb.Code_CODE_UNAVAILABLE)
		}
	}
	return t.CheckUnit()
}

// Waited returns the time that all callers together have spent in Admit.
func (c *Clock) Waited() time.Duration { return time.Duration(c.waited.Load()) }

// Doubt returns how far this node's time may be from the agreed time, or zero while that is unknown.
// Versions that run ahead of it, as they do after it was set back, count as doubt.
func (c *Clock) Doubt() time.Duration {
	latest, s, now := time.Duration(c.Latest()), c.setting.Load(), c.monotonic()
	if s == nil {
		return 0
	}
	span := s.at(now)
	return max(span.doubt(), latest-now-span.Latest)
}

// monotonic returns the time since the clock was made, with any for which the machine was suspended.
func (c *Clock) monotonic() time.Duration {
	now := time.Now()
	awake := now.Sub(c.origin)
	return awake + c.sleep.total(time.Duration(now.UnixNano()-c.origin.UnixNano())-awake)
}

// physical is the latest that the agreed time may be. In much doubt it is the best guess, or an idle node
// that is cut off would carry every version ahead when it returned. Only Order then goes to the latest.
func (c *Clock) physical() Timestamp {
	s, now := c.setting.Load(), c.monotonic()
	if s == nil {
		return 0
	}
	if span := s.at(now); span.doubt() <= MaxDoubt {
		return Timestamp(now + span.Latest)
	}
	return Timestamp(now + s.believed)
}
