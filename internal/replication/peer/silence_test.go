package peer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPatienceFollowsTheLinksGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, silences := newGaps(), make(chan time.Time, 1)
		g.connected()
		var answersUntil atomic.Int64
		unanswered := func() time.Duration { return max(time.Since(time.Unix(0, answersUntil.Load())), 0) }
		go g.watch(t.Context(), unanswered, func() { silences <- time.Now() })
		hellos := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(helloEvery) {
				g.heard()
				g.rearm()
			}
		}
		// After so long a gap, it must have been noticed at about the time given, or with zero not at all.
		requireNoticed := func(gap, want time.Duration, when string) {
			t.Helper()
			hellos(1)
			last := time.Now().Add(-helloEvery)
			time.Sleep(gap - helloEvery)
			synctest.Wait()
			var got time.Duration
			if len(silences) > 0 {
				got = (<-silences).Sub(last)
			}
			if (got-want).Abs() > 10*time.Millisecond || g.overdue.Load() != (want > 0) {
				t.Errorf("%s, a gap of %v was noticed after %v, not %v", when, gap, got, want)
			}
		}
		const ms = time.Millisecond
		requireNoticed(time.Second, 325*ms, "on a new link")
		hellos(5 * time.Minute)
		requireNoticed(time.Second, 175*ms, "on a steady link")
		requireNoticed(300*ms, 175*ms, "after an outage")
		requireNoticed(400*ms, 0, "after a stall")
		requireNoticed(590*ms, 0, "after a longer one")
		requireNoticed(time.Second, 625*ms, "after the longest")
		hellos(5 * time.Minute)
		requireNoticed(time.Second, 175*ms, "once they are forgotten")
		answersUntil.Store(time.Now().Add(200 * ms).UnixNano())
		requireNoticed(time.Second, 375*ms, "with a machine that answers for 200 ms more")
		answersUntil.Store(time.Now().Add(time.Hour).UnixNano())
		requireNoticed(time.Second, 625*ms, "with a machine that goes on answering")
		requireNoticed(590*ms, 0, "with such a machine")
	})
}

func TestQuartilesIgnoreBurstsAndGoStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r recent
		add := func(count int, took time.Duration) Quartiles {
			for range count {
				r.add(took)
			}
			return quartilesOf(r.quartiles())
		}
		for _, step := range []struct {
			count int
			took  time.Duration
			want  Quartiles
		}{{15, 2, Quartiles{}}, {1, 2, Quartiles{2, 2}}, {4, 90, Quartiles{2, 2}}, {7, 90, Quartiles{2, 90}}, {1, 90, Quartiles{90, 90}}} {
			if got := add(step.count, step.took); got != step.want {
				t.Errorf("after %d more of %v, they are %v, not %v", step.count, step.took, got, step.want)
			}
		}
		time.Sleep(2 * staleAfter)
		if before, after := add(0, 0), add(1, 2); before != (Quartiles{}) || after != (Quartiles{}) {
			t.Errorf("old samples give %v, and with a new one %v", before, after)
		}
	})
}
