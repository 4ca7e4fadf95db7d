package budget

import (
	"testing"
	"time"
)

func TestOnlyAThreadThatReadTheDiskHasWaitedForIt(t *testing.T) {
	const elapsed = 4 * time.Millisecond
	start := threadUsage{thread: 7, cpu: time.Second, blocksRead: 100}
	for name, c := range map[string]struct {
		end  threadUsage
		want time.Duration
	}{
		"no reads":       {threadUsage{7, time.Second + time.Millisecond, 100}, 0},
		"reads":          {threadUsage{7, time.Second + time.Millisecond, 108}, elapsed - time.Millisecond},
		"another thread": {threadUsage{8, 0, 108}, 0},
	} {
		if got := c.end.diskWait(start, elapsed); got != c.want {
			t.Errorf("%s: waited %v, want %v", name, got, c.want)
		}
	}
}
