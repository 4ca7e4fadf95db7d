package hlc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASuspensionCountsAsTimeAndAStepOfTheWallClockDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, lead := NewClock(), time.Duration(0)
		c.sleep.lead = func() time.Duration { return c.sleep.firstLead + lead }
		for _, step := range []struct{ wall, slept time.Duration }{{time.Hour, 0}, {5 * time.Second, 5 * time.Second}, {-time.Hour, 0}} {
			before := c.monotonic()
			lead += step.slept
			c.sleep.gap.Add(-int64(step.wall)) // as if the wall clock had moved on from the last look
			if passed := c.monotonic() - before; passed != step.slept {
				t.Errorf("with the wall clock %v on, and %v asleep, %v passed", step.wall, step.slept, passed)
			}
		}
	})
}
