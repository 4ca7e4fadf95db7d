package peer

import (
	"sync/atomic"
	"time"
)

// longestRound is the most that one round of greetings adds to the time awake.
const longestRound = 2 * helloEvery

// awakeClock counts the time for which this process could run. It stands still while the next round
// of greetings is overdue. A node that wakes from a stall has not yet read what its peers sent, and
// by the ordinary clock would depose leaders that are sound.
type awakeClock struct{ last atomic.Pointer[round] }

type round struct {
	began time.Time
	awake time.Duration
}

// beginRound returns how late the round is.
func (c *awakeClock) beginRound() (late time.Duration) {
	if last := c.last.Swap(&round{time.Now(), c.now()}); last != nil {
		late = time.Since(last.began) - helloEvery
	}
	return late
}

func (c *awakeClock) now() time.Duration {
	last := c.last.Load()
	if last == nil {
		return 0
	}
	return last.awake + min(time.Since(last.began), longestRound)
}
