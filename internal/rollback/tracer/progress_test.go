package tracer

import (
	"testing"
	"time"
)

func TestSecondsLeft(t *testing.T) {
	for _, c := range []struct {
		done, left int64
		took       time.Duration
		want       uint64
	}{
		{1e6, 9e6, 2 * time.Second, 18},
		{1e6, 1, 2 * time.Second, 1},
		{0, 9e6, time.Minute, 0},
		{1e6, 9e6, time.Millisecond, 0},
	} {
		if got := SecondsLeft(c.done, c.left, c.took); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
