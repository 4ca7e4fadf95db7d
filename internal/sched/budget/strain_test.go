package budget

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
)

// swamp keeps a queue of batches that would take 64 ms, until the test ends.
func (n *testNode) swamp(t *testing.T) {
	for range 64 * n.cores {
		go func() {
			for t.Context().Err() == nil {
				_ = n.Bulk(t.Context(), func() error { n.compute(itemLength); return nil })
			}
		}()
	}
	time.Sleep(time.Second)
}

func TestTheScrubWaitsUnderStrain(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.swamp(t)
		if worked := b.work(t, b.Start(Scrub, ""))[0]; worked > 0 {
			t.Errorf("it worked for %v", worked)
		}
	})
}

func TestADayOfStrainLeavesTheScrubItsTime(t *testing.T) {
	const step, day = 100 * time.Millisecond, 22 * time.Hour
	s, began := newStrain(), time.Now()
	var rested time.Duration
	for now := began; now.Sub(began) < day; now = now.Add(step) {
		if s.rest(Scrub, 0, now) > 0 {
			rested += step
		}
		s.note(time.Second, now)
	}
	if part := reserves[Scrub] * float64(day-rested) / float64(day); rested < longestPutOff || part < 0.15 {
		t.Errorf("it rested for %v, which left it %.3f of the cores", rested, part)
	}
}

func TestUpkeepTakesNoSpareTimeJustAfterStrain(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.strain.note(strainAfter, time.Now())
		scrub := b.Start(Upkeep, "")
		ctx, cancel := context.WithTimeout(t.Context(), strainLasts)
		defer cancel()
		if worked := b.computeFor(ctx, scrub, runLength); worked > strainLasts/50 {
			t.Errorf("it worked for %v", worked)
		}
		if worked := b.work(t, scrub)[0]; worked < runLength*9/10 {
			t.Errorf("afterwards it worked for %v", worked)
		}
	})
}

func TestWaitsTellACoreThatIsBusyFromTurnsThatAreHeld(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.swamp(t)
		if w := b.Waits(); w.All < time.Second*9/10 || w.Held > 0 {
			t.Errorf("with the core busy: %+v", w)
		}
	})
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		for range startedPerCore + 1 {
			go func() { _ = b.Bulk(t.Context(), func() error { time.Sleep(time.Second); return nil }) }()
		}
		if time.Sleep(3 * time.Second); b.Waits().Held < time.Second*9/10 {
			t.Errorf("with all its turns at the disk: %+v", b.Waits())
		}
	})
}

// People and replication leave 30% of the core, and a trace and an undo could take all of that. They share by their reserves, and the undo's is twice the jobs'.
func TestJobsThatAreFarBehindGetTwiceTheirReserve(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.machine.awaitIdle = func() {
			if b.awaitIdle(); t.Context().Err() == nil {
				b.compute(itemLength * 7 / 3)
			}
		}
		b.strain.until = time.Now().Add(runLength)
		if worked := b.work(t, b.Start(batch, ""), b.Start(Trace, ""), b.Start(Rollback, "")); !near(worked[0], worked[2]) {
			t.Errorf("they worked for %v", worked)
		}
	})
}

// People and replication leave 30% of the core, and the jobs need half of that. The rest would do for the undo and a returning node's log.
func TestJobsThatAreFarBehindGetHalfOfWhatPeopleLeave(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.machine.awaitIdle = func() {
			if b.awaitIdle(); t.Context().Err() == nil {
				b.compute(itemLength * 7 / 3)
			}
		}
		b.strain.until = time.Now().Add(runLength)
		worked := b.work(t, b.Start(batch, ""), b.Start(Trace, ""), b.Start(Rollback, ""), b.Start(Copy, ""))
		var broken error
		if others := worked[1] + worked[2] + worked[3]; worked[0] < others*9/10 {
			broken = fmt.Errorf("the jobs worked for %v, and the others for %v", worked[0], others)
		}
		knownbug.Shows(t, "undos-outweigh-jobs-that-are-behind", broken)
	})
}
