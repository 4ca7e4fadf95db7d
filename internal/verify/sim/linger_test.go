package sim

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// writeBatch makes one attempt at a job's batch, and returns how many of its writes were acknowledged.
func (s *scenario) writeBatch(via *machine, name string) (saved int) {
	writes := make([]*recantpb.Write, recantpb.MaxForegroundItems+1)
	for i := range writes {
		key := fmt.Sprint(name, "/", i)
		writes[i] = &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: valueOf(key)}
	}
	reply, _ := call(via, api.Write, &recantpb.WriteRequest{Writes: writes})
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, result := range reply.GetResults() {
		if result.Error == nil {
			if saved++; i%16 == 0 { // each is read through every node
				s.acked = append(s.acked, &recantpb.Ref{Key: writes[i].Key, Version: result.Version})
			}
		}
	}
	return saved
}

// sendBatches sends one every 2 ms, and calls between after each.
func (s *scenario) sendBatches(name string, count int, between func(i int)) (unsaved int64) {
	var jobs sync.WaitGroup
	var saved atomic.Int64
	for i := range count {
		jobs.Go(func() { saved.Add(int64(s.writeBatch(s.machines[0], fmt.Sprint(name, i)))) })
		jobs.Go(func() { between(i) })
		time.Sleep(2 * time.Millisecond)
	}
	jobs.Wait()
	return int64(count*(recantpb.MaxForegroundItems+1)) - saved.Load()
}

func TestJobsSmallPartsShareSyncsAndHoldUpNoSave(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(beating(), 12, 12), func(s *scenario) {
		time.Sleep(2 * time.Second)
		s.sendBatches("connect", 2, func(int) {})
		var syncs atomic.Int64
		for _, m := range s.machines {
			m.disk.Trap(func(op simdisk.Op) error {
				if isLogSync(op) {
					syncs.Add(1)
				}
				return nil
			})
		}
		const batches = 32 // in four slow beats, or parts of five
		if unsaved := s.sendBatches("alone", batches, func(int) {}); unsaved > 0 || syncs.Load() > 7*int64(len(s.machines)) {
			t.Errorf("%d batches took %d syncs, and %d writes failed", batches, syncs.Load(), unsaved)
		}
		if unsaved := s.sendBatches("beside", batches, func(int) {
			began := time.Now()
			if _, err := s.tryWrite(s.machines[0]); err != nil || time.Since(began) > beat {
				t.Errorf("a save took %v, and gave %v", time.Since(began), err)
			}
		}); unsaved > 0 {
			t.Errorf("%d writes failed", unsaved)
		}
		if unsaved := s.sendBatches("handover", batches, func(i int) {
			if i == 5 {
				s.machines[3].stop()
			}
		}); unsaved > 0 {
			t.Errorf("a clean stop failed %d writes", unsaved)
		}
		s.machines[3].start()
		s.awaitHealth()
		s.sendBatches("blackout", batches, func(i int) {
			if i == batches-1 {
				cutPower(s.machines...)
			}
		})
		s.startAll()
	})
}
