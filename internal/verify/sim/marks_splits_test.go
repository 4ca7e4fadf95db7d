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
	runScenario(t, slowToMark(), func(s *scenario) {
		var bad []*recantpb.Ref
		var ids []string
		for n := range 20 {
			job := fmt.Sprint("job", n)
			bad = append(bad, s.machines[0].overwrite(job, fmt.Sprint("book/", n)))
			ids = append(ids, s.undo(job))
		}
		for _, id := range ids {
			s.awaitRollback(id)
		}
		time.Sleep(markedWithin)
		s.splitInto(32)
		s.expectMarksInTime(bad, ids, time.Second)
		s.awaitGroups(32)
	})
}

// The heirs' drivers find each rollback where it ended, so each has to catch up by itself.
func TestLateWritesAreMarkedSoonByNewDrivers(t *testing.T) {
	slow.Test(t)
	runScenario(t, slowToMark(), func(s *scenario) {
		const jobs = 100
		bad, ids := make([]*recantpb.Ref, jobs), make([]string, jobs)
		var undoing sync.WaitGroup
		for n := range jobs {
			undoing.Go(func() {
				job := fmt.Sprint("job", n)
				bad[n], ids[n] = s.machines[0].overwrite(job, fmt.Sprint("book/", n)), s.undo(job)
				s.awaitRollback(ids[n])
			})
		}
		undoing.Wait()
		s.splitInto(4)
		s.expectMarksInTime(bad, ids, 0)
		s.awaitGroups(4)
	})
}

func slowToMark() shape {
	sh := withGroups(oneGroup(3), 3, 2)
	sh.latency, sh.syncTime, sh.logFileBytes, sh.segmentBytes = 20*time.Millisecond, 20*time.Millisecond, 1<<20, 1<<20
	return sh
}

// expectMarksInTime builds a write on each bad one, with a pause between them.
func (s *scenario) expectMarksInTime(bad []*recantpb.Ref, ids []string, pause time.Duration) {
	via := s.machines[0]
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
		time.Sleep(pause)
	}
	writers.Wait()
	if s.t.Log("the marks were last missing after", took); slices.Max(took) > markedWithin {
		s.t.Errorf("that is over %v", markedWithin)
	}
}
