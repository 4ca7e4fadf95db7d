package sim

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
)

// outdated writes a record twice, and returns its two versions.
func (s *scenario) outdated(c *client.Client, key string) (old, newest client.Version) {
	results := c.Write(s.t.Context(), []client.Write{
		{Op: client.OpPut, Key: key, Value: []byte("1"), Overwrite: true}, {Op: client.OpPut, Key: key, Value: []byte("2"), Overwrite: true},
	})
	s.must(results[0].Err)
	s.must(results[1].Err)
	return results[0].Version, results[1].Version
}

func saveOn(ctx context.Context, c *client.Client, key string, version client.Version) client.Result {
	return c.Write(ctx, []client.Write{{Op: client.OpPut, Key: key, Value: []byte("3"), IfVersion: version}})[0]
}

func TestAnOutdatedSaveIsRefusedWithoutWaitingForASync(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		const saves, syncTime = 24, 100 * time.Millisecond // more than the client has requests in flight
		time.Sleep(2 * time.Second)                        // the preferred leader takes the group
		c := s.dial()
		defer c.Close()
		var old, newest [saves]client.Version
		for i := range saves {
			old[i], newest[i] = s.outdated(c, fmt.Sprint(i))
		}
		for _, m := range s.machines {
			m.disk.SetSyncTime(syncTime)
			defer m.disk.SetSyncTime(s.syncTime)
		}
		var people sync.WaitGroup
		for i := range saves {
			people.Go(func() {
				if i%2 == 0 {
					if result := saveOn(s.t.Context(), c, fmt.Sprint(i), newest[i]); result.Err != nil || result.Version <= newest[i] {
						t.Errorf("a save of the newest version gave %+v", result)
					}
					return
				}
				began := time.Now()
				err := saveOn(s.t.Context(), c, fmt.Sprint(i), old[i]).Err
				if client.CodeOf(err) != client.CodeVersionMismatch || time.Since(began) >= syncTime/2 { // the quickest sync
					t.Errorf("an outdated save gave %v after %v", err, time.Since(began))
				}
			})
		}
		people.Wait()
	})
}

// The newer version may never be committed, and the save is then good.
func TestASaveIsNotRefusedEarlyForAVersionInFlight(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		const syncTime = 100 * time.Millisecond
		time.Sleep(2 * time.Second)
		c := s.dial()
		defer c.Close()
		_, newest := s.outdated(c, "k")
		for _, m := range s.machines {
			m.disk.SetSyncTime(syncTime)
			defer m.disk.SetSyncTime(s.syncTime)
		}
		var people sync.WaitGroup
		var results [2]client.Result
		began := time.Now()
		for i := range results {
			people.Go(func() {
				if results[i] = saveOn(s.t.Context(), c, "k", newest); time.Since(began) < syncTime/2 {
					t.Errorf("%+v came before any sync", results[i])
				}
			})
		}
		if people.Wait(); (results[0].Err == nil) == (results[1].Err == nil) {
			t.Errorf("two saves of one version gave %+v", results)
		}
	})
}

// It could name as the newest a version that is not.
func TestALeaderThatIsCutOffRefusesNoSaveEarly(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		time.Sleep(2 * time.Second)
		c := s.dial()
		defer c.Close()
		old, _ := s.outdated(c, "k")
		leader, others := s.roles()
		for _, m := range others {
			defer s.network.Cut(leader.host, m.host)()
		}
		ctx, cancel := context.WithTimeout(s.t.Context(), 50*time.Millisecond) // too soon for another leader
		defer cancel()
		if err := saveOn(ctx, c, "k", old).Err; err == nil || client.CodeOf(err) == client.CodeVersionMismatch {
			t.Errorf("got %v", err)
		}
	})
}
