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
			{2000, 1, true}, // beats have only made the reads cheaper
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

func TestAHoldIsKeptUnlessItSlowsTheCallers(t *testing.T) {
	for name, c := range map[string]struct {
		// These go by the hold, in beats.
		readsPerS [3]int64
		cores     [3]float64
		want      int
	}{
		"steady arrivals":             {[3]int64{9000, 9000, 9000}, [3]float64{0.7, 0.55, 0.5}, 1},
		"more of them":                {[3]int64{14000, 14000, 14000}, [3]float64{1, 0.8, 0.7}, 2},
		"a few callers with no pause": {[3]int64{15000, 5000, 2500}, [3]float64{0.9, 0.5, 0.3}, 0},
		"many such callers":           {[3]int64{22000, 25000, 15000}, [3]float64{1, 0.9, 0.7}, 1},
	} {
		const periods = 100
		p, right := &loadPeriod{began: time.Unix(1, 0)}, 0
		for range periods {
			cpu := p.cpu + time.Duration(c.cores[p.beats]*float64(busyPeriod))
			if p = p.next(p.began.Add(busyPeriod), cpu, 1, c.readsPerS[p.beats]/int64(time.Second/busyPeriod)); p.beats == c.want {
				right++
			}
		}
		if right < periods*85/100 {
			t.Errorf("%s: the hold was %d beats in only %d periods of %d", name, c.want, right, periods)
		}
	}
}
