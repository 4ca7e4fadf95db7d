package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

const lookEvery = 2 * tickEvery

// checkpointTimes are those of a node that starts at some time, and whose log reaches its limit in fills.
func checkpointTimes(start, fills time.Duration, agreed func(time.Duration) hlc.Timestamp) (times []time.Duration) {
	var epoch time.Time
	s := checkpointSchedule{last: epoch.Add(start), maxLogBytes: int64(fills)}
	for now, last := start, start; now < 10*time.Minute; now += lookEvery {
		if s.due(epoch.Add(now), agreed(now), int64(now-last), 0) {
			times, last = append(times, now), now
		}
	}
	return times
}

func steadyTime(now time.Duration) hlc.Timestamp { return hlc.Timestamp(1e18 + now) }

func TestNodesWithLikeLoadsTakeCheckpointsTogether(t *testing.T) {
	one := checkpointTimes(0, 7*time.Second, steadyTime)
	for _, at := range checkpointTimes(2550*time.Millisecond, 7500*time.Millisecond, steadyTime) {
		if !slices.ContainsFunc(one, func(other time.Duration) bool { return (at - other).Abs() < lookEvery }) {
			t.Fatalf("one node took a checkpoint alone, at %v", at)
		}
	}
}

func TestCheckpointsKeepTheirLimitsWhateverTheAgreedTimeDoes(t *testing.T) {
	for name, agreed := range map[string]func(time.Duration) hlc.Timestamp{
		"runs":   steadyTime,
		"stands": func(time.Duration) hlc.Timestamp { return 1e18 },
		"leaps":  func(now time.Duration) hlc.Timestamp { return hlc.Timestamp(now) * 1e6 },
	} {
		for fills := time.Second; fills < time.Hour; fills += fills / 4 {
			times := checkpointTimes(0, fills, agreed)
			for i, at := range times[1:] {
				if gap := at - times[i]; gap > min(fills, checkpointEvery)+lookEvery || gap < min(fills/4, checkpointEvery) {
					t.Fatalf("with a time that %s and a log that fills in %v, checkpoints were %v apart", name, fills, gap)
				}
			}
		}
	}
}
