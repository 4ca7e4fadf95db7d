package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// A busy leader's own reads and writes slow its disk for a while. To hand over would only move them.
func TestABusyNodeHandsOverOnlyIfItStaysSlow(t *testing.T) {
	runScenario(t, serving(3), func(s *scenario) {
		st := s.startStaff()
		defer st.stop()
		ctx, cancel := context.WithCancel(s.t.Context())
		var job sync.WaitGroup
		defer job.Wait()
		defer cancel()
		job.Go(func() {
			noise, random := make([]byte, 60<<10), rand.NewChaCha8([32]byte{})
			for i := 0; ctx.Err() == nil; i++ {
				_, _ = random.Read(noise)
				value, _ := json.Marshal(noise)
				if _, err := st.client.Put(s.t.Context(), client.Write{Key: fmt.Sprint("scan/", i), Value: value}); err != nil {
					t.Error(err)
				}
				time.Sleep(500 * time.Millisecond)
			}
		})
		m, before := s.machines[1], s.elections()
		for range 3 {
			m.disk.SetSyncTime(15 * time.Millisecond)
			time.Sleep(2500 * time.Millisecond)
			m.disk.SetSyncTime(s.syncTime)
			time.Sleep(1500 * time.Millisecond)
		}
		if n := s.elections() - before; n > 0 {
			t.Errorf("three slow spells brought %d elections", n)
		}
		m.disk.SetSyncTime(15 * time.Millisecond)
		defer m.disk.SetSyncTime(s.syncTime)
		if time.Sleep(5 * time.Second); m.leads() > 0 {
			t.Error("after 5 s, it still leads")
		}
	})
}

// Computing takes no simulated time, so a slow disk stands for the work of leading on a node that is short of CPU.
func TestGroupsDoNotGoRoundWhenWhicheverLeadsIsSlow(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		before := s.elections()
		for began := time.Now(); time.Since(began) < 40*time.Second; time.Sleep(50 * time.Millisecond) {
			for _, m := range s.machines {
				if m.disk.SetSyncTime(s.syncTime); m.leads() > 0 {
					m.disk.SetSyncTime(15 * time.Millisecond)
				}
			}
			s.write(s.machines[0], 1)
		}
		// The group goes round once. After that, only its preferred node asks for it, every 20 s, and gives it up again.
		if n := s.elections() - before; n == 0 || n > 8 {
			s.t.Errorf("there were %d elections", n)
		}
	})
}
