package hlc

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// bootLead returns the boot clock less the monotonic time since origin. A delay between the two
// readings makes it too small, so it takes the largest of a few.
func bootLead(origin time.Time) time.Duration {
	lead := time.Duration(math.MinInt64)
	for range 5 {
		var boot unix.Timespec
		if unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) != nil {
			return 0
		}
		lead = max(lead, time.Duration(boot.Nano())-time.Since(origin))
	}
	return lead
}
