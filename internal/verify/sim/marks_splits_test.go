package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// The machines are slow, so the splits last for longer than a mark may take, and each comes before a reading of new changes can end.
func TestLateWritesAreMarkedDuringARoundOfSplits(t *testing.T) {
	slow.Test(t)
	sh := withGroups(oneGroup(3), 3, 2)
	sh.latency, sh.syncTime, sh.logFileBytes, sh.segmentBytes = 20*time.Millisecond, 20*time.Millisecond, 1<<20, 1<<20
	runScenario(t, sh, func(s *scenario) {
		via := s.machines[0]
		var bad []*recantpb.Ref
		var ids []string
		for n := range 20 {
			job := fmt.Sprint("job", n)
			bad = append(bad, via.overwrite(job, fmt.Sprint("book/", n)))
			ids = append(ids, s.undo(job))
		}
		for _, id := range ids {
			s.awaitRollback(id)
		}
		time.Sleep(markedWithin)
		s.splitInto(32)
		var writers sync.WaitGroup
		took := make([]time.Duration, len(ids))
		for n, id := range ids {
			writers.Go(func() {
				key := via.overwrite("billing", fmt.Sprint("invoice/", n), bad[n]).Key
				for began := time.Now(); took[n] <= 3*markedWithin; time.Sleep(500 * time.Millisecond) {
					asked := time.Since(began)
					if record, _ := get(via, key); slices.Contains(record.GetOpenConflicts(), id) {
						return
					}
					took[n] = asked.Round(100 * time.Millisecond)
				}
			})
			time.Sleep(time.Second)
		}
		writers.Wait()
		if t.Log("the marks were last missing after", took); slices.Max(took) > markedWithin {
			t.Errorf("that is over %v", markedWithin)
		}
		s.awaitGroups(32)
	})
}
