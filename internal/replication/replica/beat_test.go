package replica

import (
	"testing"
	"time"
)

func TestTheBeatFollowsTheFirstAnswersToProbes(t *testing.T) {
	const ms = time.Millisecond
	var b beats
	probe := uint64(0)
	for _, step := range []struct {
		probes            int
		first, last, want time.Duration
	}{
		{200, 3 * ms, 80 * ms, 2 * ms}, // one distant follower
		{1, time.Minute, time.Minute, 2 * ms},
		{200, 5 * ms, 5 * ms, 4 * ms},
		{200, 80 * ms, 80 * ms, longestBeat},
		{200, ms, ms, 2 * ms},
	} {
		for range step.probes {
			probe++
			b.noteAnswer(probe, step.first)
			b.noteAnswer(probe, step.last)
		}
		if got := b.length(); got != step.want {
			t.Errorf("after %+v the beat is %v", step, got)
		}
	}
}
