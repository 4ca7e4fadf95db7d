package records

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeIsBusyOnlyWithManyReadsAndFullCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var used time.Duration
		load := readLoad{cores: 2, cpuTime: func() time.Duration { return used }}
		for _, c := range []struct {
			readsPerS int
			cores     float64
			want      bool
		}{
			{5000, 1, false}, {5000, 1.9, true}, {5000, 0.7, false}, {200, 2, false}, {2000, 1.6, true},
			{2000, 1, true},                                         // beats have only made the reads cheaper
			{1250, 1, false}, {5000, 1.9, false}, {5000, 1.9, true}, // they have slowed the callers
		} {
			var busy bool
			for gap := time.Second / time.Duration(c.readsPerS); c.readsPerS > 0; c.readsPerS-- {
				time.Sleep(gap)
				used += time.Duration(c.cores * float64(gap))
				busy = load.note(1)
			}
			if busy != c.want {
				t.Errorf("with %v cores in use, busy is %v", c.cores, busy)
			}
		}
	})
}
