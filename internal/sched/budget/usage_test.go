package budget

import (
	"testing"
	"time"
)

func TestATurnIsChargedItsTimeOnACore(t *testing.T) {
	from := threadUsage{thread: 7, cpu: time.Second}
	for name, c := range map[string]struct {
		to            threadUsage
		elapsed, want time.Duration
	}{
		"it waited on its thread":         {threadUsage{7, time.Second + time.Millisecond, 0}, 4 * time.Millisecond, time.Millisecond},
		"it went on in another":           {threadUsage{8, 0, 0}, 4 * time.Millisecond, 2 * turnLength},
		"it did so at once":               {threadUsage{8, 0, 0}, time.Microsecond, time.Microsecond},
		"the whole machine was still":     {threadUsage{7, 2 * time.Second, 0}, time.Second, longestCharge},
		"it may have waited for the disk": {threadUsage{7, 2 * time.Second, 1}, time.Second, 2 * turnLength},
	} {
		if got := cost(from, c.to, c.elapsed); got != c.want {
			t.Errorf("%s: charged %v, not %v", name, got, c.want)
		}
	}
}
