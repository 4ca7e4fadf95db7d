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

func TestStrainLengthensTheBeatOnlyAmongManyPeers(t *testing.T) {
	const ms = time.Millisecond
	var b beats
	for peers, want := range map[int]time.Duration{0: 2 * ms, 2: 2 * ms, 4: 4 * ms, 6: 8 * ms, 100: 8 * ms} {
		if b.noteStrain(peers); b.length() != want {
			t.Errorf("among %d the beat is %v", peers, b.length())
		}
	}
}

func TestANodeIsPressedForAWhileAfterItsBatchesMostlyWaited(t *testing.T) {
	var b beats
	now := time.Now()
	for i, step := range []struct {
		later   time.Duration
		waiting float64
		want    bool
	}{{0, 0.5, false}, {tickEvery, 0.7, true}, {pressedFor - tickEvery, 0, true}, {tickEvery, 0.5, false}} {
		now = now.Add(step.later)
		if b.noteWaits(now, step.waiting); b.pressed.Load() != step.want {
			t.Errorf("at step %d, pressed is %v", i, !step.want)
		}
	}
}

func TestANodeBeatsOnlyWhileItIsShortOfTime(t *testing.T) {
	var b beats
	now, cpu, probe := time.Now(), time.Second, uint64(0)
	for i, step := range []struct {
		cores int
		used  float64
		bytes int64
		trip  time.Duration
		want  bool
	}{
		{2, 0.9, 2 * busyBytes, 0, false},
		{2, 1.2, 2 * busyBytes, 0, true},
		{2, 0.9, 2 * busyBytes, 0, true}, // which the beats may have saved
		{2, 0.7, 2 * busyBytes, 0, false},
		{2, 2, busyBytes / 2, 0, false},
		{32, 1.5, 2 * busyBytes, 0, false},
		{32, 2.5, 2 * busyBytes, 0, true},
		{2, 0.2, 2 * busyBytes, shortestBeat, true},
	} {
		for range 100 {
			now, cpu, probe = now.Add(tickEvery), cpu+time.Duration(step.used*float64(tickEvery)), probe+1
			b.appliedBytes.Add(step.bytes)
			b.noteAnswer(probe, step.trip)
			b.tick(now, cpu, step.cores)
		}
		if b.busy.Load() != step.want {
			t.Errorf("at step %d, busy is %v", i, b.busy.Load())
		}
	}
}

func TestOnlyABeatThatStrainHasLengthenedHasAHalf(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		peers      int
		trip, want time.Duration
	}{{2, 0, 0}, {4, ms, 2 * ms}, {6, ms, 4 * ms}, {6, 5 * ms, 4 * ms}, {4, 5 * ms, 0}, {6, 20 * ms, 0}} {
		var b beats
		b.noteStrain(c.peers)
		for probe := range uint64(500) {
			b.noteAnswer(probe, c.trip)
		}
		if half, ok := b.half(); ok != (c.want != 0) || ok && half != c.want {
			t.Errorf("with %+v it is %v, %v", c, half, ok)
		}
	}
}
