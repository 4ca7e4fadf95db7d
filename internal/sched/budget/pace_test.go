package budget

import (
	"context"
	"math"
	"testing"
	"time"
)

// writeBatches has sessions of jobs write until ctx ends. Each batch takes itemLength, and is followed by a pause.
func (n *testNode) writeBatches(ctx context.Context, sessions, changes int, pause time.Duration) {
	for range sessions {
		go func() {
			for n.Bulk(ctx, func() error { n.NoteWrites(changes); n.compute(itemLength); return ctx.Err() }) == nil {
				time.Sleep(pause)
			}
		}()
	}
}

// itemsPerSecond runs a job that does so many items in each itemLength, and returns its rate once that has settled.
func (n *testNode) itemsPerSecond(t *testing.T, class Class, items int) float64 {
	const settling, measured = 6 * time.Second, 3 * time.Second
	job, began, done := n.Start(class, ""), time.Now(), 0
	for time.Since(began) < settling+measured {
		if err := job.Step(t.Context()); err != nil {
			t.Fatal(err)
		}
		n.compute(itemLength)
		for range items {
			job.Count()
		}
		if job.Pause(); time.Since(began) > settling {
			done += items
		}
	}
	return float64(done) / measured.Seconds()
}

func TestUndosAndExportsKeepPaceWithJobsThatAreBehind(t *testing.T) {
	for name, c := range map[string]struct {
		class                    Class
		sessions, changes, items int
		pause                    time.Duration
		want                     float64
	}{
		"an undo goes nearly half as fast":           {Rollback, 3, 40, 500, 0, 17_400},
		"and so on a node that is twice as quick":    {Rollback, 3, 80, 1000, 0, 34_800},
		"an export goes an eighth as fast":           {Export, 3, 40, 250, 0, 4900},
		"an undo goes on beside jobs that only read": {Rollback, 3, 0, 125, 0, 2000},
		"costly keys get the reserve, as ever":       {Rollback, 3, 40, 10, 0, 1000},
		"with time to spare an undo has it all":      {Rollback, 1, 40, 500, 9 * itemLength, 450_000},
		"and so has an export":                       {Export, 1, 40, 500, 9 * itemLength, 450_000},
		"a person's page is not paced":               {Query, 3, 40, 500, 0, 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				b := simulated(1)
				b.writeBatches(t.Context(), c.sessions, c.changes, c.pause)
				if got := b.itemsPerSecond(t, c.class, c.items); math.Abs(got/c.want-1) > 0.05 {
					t.Errorf("it did %.0f items a second, not %.0f", got, c.want)
				}
			})
		})
	}
}

func TestAnUndoSpeedsUpOnceTheJobsHaveEnded(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		b.writeBatches(ctx, 3, 40, 0)
		if got := b.itemsPerSecond(t, Rollback, 500); got < 495_000 {
			t.Errorf("it did %.0f items a second of 500,000", got)
		}
	})
}

func TestAnExportYieldsOnANodeThatPeopleKeepBusy(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b, began := simulated(1), time.Now()
		exportsQuota.Store(newQuota(exportsPart, func() time.Duration { return time.Since(began) }))
		defer exportsQuota.Store(nil)
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(itemLength) {
				b.NoteTraffic()
			}
		}()
		if got := b.itemsPerSecond(t, Export, 50); math.Abs(got/1000-1) > 0.05 {
			t.Errorf("it did %.0f rows a second, not 1,000", got)
		}
	})
}

func TestADipInTheWritesHardlySlowsAnUndo(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.writeBatches(t.Context(), 3, 0, 0)
		go func() { // until a second before the end
			for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(itemLength) {
				b.NoteWrites(40)
			}
		}()
		time.Sleep(12 * time.Second)
		if got := b.itemsPerSecond(t, Rollback, 500); got < 17_000 {
			t.Errorf("it did %.0f items a second of 18,000", got)
		}
	})
}
