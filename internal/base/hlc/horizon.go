package hlc

import "time"

const (
	// RetryWindow is the least time for which the outcome of a request is remembered.
	RetryWindow = 10 * time.Minute
	// leastJump is the smallest step of the agreed time that counts as a jump.
	leastJump = time.Second
	// believedStop is the shortest stop of all nodes for which their clocks' word is taken.
	believedStop = 24 * time.Hour
)

// stretch is a time in which the agreed time has kept pace with the monotonic clock.
type stretch struct {
	from time.Duration
	// offset is the agreed time less the monotonic time, as of at. It follows only as fast as the time can wander.
	offset, at time.Duration
	// afterJump is false if the stretch began when this node learned the time, and no peer knows of a recent jump.
	afterJump bool
}

func (s *stretch) steady(now time.Duration) bool { return now-s.from >= RetryWindow }

// set is called with the Agreement's lock held.
func (c *Clock) set(s *setting) {
	now, old := c.monotonic(), c.stretch.Load()
	next := stretch{from: now, offset: s.believed, at: now, afterJump: old != nil}
	if old != nil && (s.believed-old.offset).Abs() < leastJump {
		next.from, next.afterJump = old.from, old.afterJump
		next.offset = exactly(old.offset).aged(now-old.at, wanderPPM).nearest(s.believed)
	}
	c.stretch.Store(&next) // first, so that whoever sees a jump also sees that it was one
	c.setting.Store(s)
}

func (c *Clock) jumpedLately() bool {
	s := c.stretch.Load()
	return s != nil && s.afterJump && !s.steady(c.monotonic())
}

// hearOfJump tells a node that has just started what it missed. It is called with the Agreement's lock held.
func (c *Clock) hearOfJump() {
	if s := c.stretch.Load(); s != nil && !s.afterJump {
		c.stretch.Store(&stretch{s.from, s.offset, s.at, true})
	}
}

// Horizon returns a timestamp such that whatever was stamped below it is older than RetryWindow. It may be zero.
//
// A jump of the agreed time makes what is new look old. So a node trusts the difference between two timestamps only
// once it has watched the time for that long. What happened while all nodes were stopped, nothing but their clocks can tell.
func (c *Clock) Horizon() Timestamp {
	physical, s := c.physical(), c.stretch.Load()
	age := RetryWindow
	switch {
	case s == nil:
		return 0
	case s.steady(c.monotonic()):
	case s.afterJump:
		return 0
	default:
		age = believedStop
	}
	return physical - min(physical, Timestamp(age))
}
