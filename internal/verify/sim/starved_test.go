package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/sim/simnet"
)

// slowness is that of every link and every log. Computing takes no simulated time, so long links also stand for nodes that are short of CPU.
type slowness struct{ late, jitter, sync time.Duration }

var slownesses = map[string]slowness{
	"messages 400ms late":       {late: 400 * time.Millisecond},
	"messages 1s late":          {late: time.Second},
	"messages 400ms to 1s late": {late: 400 * time.Millisecond, jitter: 600 * time.Millisecond},
	"syncs of 200ms":            {sync: 200 * time.Millisecond},
	"syncs of 1s":               {sync: time.Second},
}

func (w *world) slowDown(by slowness) (heal func()) {
	w.logf("all slow down: %+v", by)
	heal = func() { w.logf("all are quick again") }
	for _, from := range w.machines {
		from.disk.SetSyncTime(max(by.sync, w.syncTime))
		heal = both(heal, func() { from.disk.SetSyncTime(w.syncTime) })
		for _, to := range w.except(from) {
			heal = both(heal, w.slowRoute(from.host, to.host, by))
		}
	}
	return heal
}

func (w *world) slowRoute(from, to simnet.Host, by slowness) (heal func()) {
	return both(w.network.Lengthen(from, to, by.late), w.network.Delay(from, to, by.jitter))
}

// writeInOrder writes through each machine in turn, with no token and no retry.
func (s *scenario) writeInOrder(machines []*machine) {
	s.t.Helper()
	for range 3 {
		for _, via := range machines {
			s.write(via, 1)
			if a, b := s.acked[len(s.acked)-2], s.acked[len(s.acked)-1]; b.Version <= a.Version {
				s.t.Fatalf("%s sorts before %s, which it followed", b.Key, a.Key)
			}
		}
	}
}

func (s *scenario) awaitWrite(via *machine, after string) {
	s.t.Helper()
	began := time.Now()
	s.await(func() error { _, err := s.tryWrite(via); return err })
	s.t.Logf("a write succeeded %v after %s", time.Since(began), after)
}

func TestASlowClusterServesAndElects(t *testing.T) {
	slow.Test(t)
	for name, by := range slownesses {
		t.Run(name, func(t *testing.T) {
			runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
				defer s.slowDown(by)()
				time.Sleep(time.Minute)
				calm := s.elections()
				s.writeInOrder(s.machines)
				for _, m := range s.machines {
					if _, err := get(m, "policy/1"); err != nil {
						s.t.Errorf("a read through %s gave %v", m, err)
					}
				}
				if n := s.elections() - calm; n > 0 {
					s.t.Errorf("with every node up, there were %d elections", n)
				}
				s.awaitHealth()

				lost := s.machines[0]
				lost.kill()
				s.awaitWrite(s.machines[1], "a kill")
				time.Sleep(10 * time.Second)
				s.writeInOrder(s.except(lost))

				lost.losePower(0)
				lost.start()
				s.awaitWrite(lost, "a reboot")
			})
		})
	}
}

func TestAClusterStartsOverSlowLinks(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		s.stopAll()
		defer s.slowDown(slowness{late: time.Second})()
		for i, m := range s.machines {
			m.skew.Store(int64(i) * int64(5*time.Millisecond))
			m.start()
		}
		time.Sleep(time.Minute)
		s.writeInOrder(s.machines)
		for _, m := range s.machines {
			s.requireTrueTime(m)
		}
	})
}

func TestTheClientIsServedWhenItsOwnMessagesAreLateToo(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		c, by := s.dial(), slowness{late: time.Second}
		defer c.Close()
		defer s.slowDown(by)()
		for _, m := range s.machines {
			defer both(s.slowRoute(clientHost, m.host, by), s.slowRoute(m.host, clientHost, by))()
		}
		for i := range 20 {
			began := time.Now()
			_, err := c.Put(s.t.Context(), client.Write{Key: fmt.Sprint("claim/", i), Value: []byte("1")})
			if succeed(s.t, err); i >= 10 {
				s.requireWithin(7*time.Second, time.Since(began), "a round trip each for the save, the sign-in policy and the commit")
			}
		}
	})
}

func TestEveryPromiseHoldsInASlowCluster(t *testing.T) {
	slow.Test(t)
	for _, name := range []string{"messages 400ms to 1s late", "syncs of 1s"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, withGroups(oneGroup(3), 4, 4), func(w *world) {
				w.checkUnderLoad(w.machines, nil, func() []history.Window {
					defer w.slowDown(slownesses[name])()
					time.Sleep(30 * time.Second)
					w.machines[1].losePower(0)
					time.Sleep(15 * time.Second)
					w.machines[1].start()
					time.Sleep(30 * time.Second)
					return nil
				})
			})
		})
	}
}
