package sim

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// The writers make one attempt each, so no retry of theirs hides an error.
func TestACleanStopCostsCallersNothing(t *testing.T) {
	slow.Test(t)
	const writers, longest = 4, 300 * time.Millisecond
	sh := oneGroup(3)
	sh.groups = 6
	runScenario(t, sh, func(s *scenario) {
		for _, stopping := range s.machines {
			ctx, done := context.WithCancel(context.Background())
			var wg sync.WaitGroup
			for i := range writers {
				wg.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
						began := time.Now()
						if _, err := s.tryWrite(s.except(stopping)[i%2]); err != nil || time.Since(began) > longest {
							t.Errorf("while %s stopped, a write took %v and gave %v", stopping, time.Since(began), err)
						}
					}
				})
			}
			time.Sleep(100 * time.Millisecond)
			stopping.stop()
			time.Sleep(100 * time.Millisecond)
			done()
			wg.Wait()
			stopping.start()
			time.Sleep(2 * time.Second) // it takes its groups back
		}
	})
}

func TestWritesResumeWithinTwoSeconds(t *testing.T) {
	for name, fault := range map[string]func(*machine) (heal func()){
		"killed":     func(m *machine) func() { m.kill(); return m.start },
		"power lost": func(m *machine) func() { m.losePower(0); return m.start },
		"cut off":    func(m *machine) func() { return m.world.isolate(m) },
		"deaf":       func(m *machine) func() { return m.world.cutOneWay(m.world.except(m), set(m)) },
		"mute":       func(m *machine) func() { return m.world.cutOneWay(set(m), m.world.except(m)) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				leader, others := s.roles()
				heal, began := fault(leader), time.Now()
				s.await(func() error { _, err := s.tryWrite(others[0]); return err })
				if took := time.Since(began); took > 2*time.Second {
					t.Errorf("writes resumed after %v", took)
				}
				heal()
			})
		})
	}
}

// A deaf leader cannot know which follower has more of its log. If it picks the other, that one is refused
// its votes, and the group must not then wait for a timeout.
func TestADeafLeaderIsReplacedQuicklyIfItsSuccessorIsBehind(t *testing.T) {
	slow.Test(t)
	const limit = 1400 * time.Millisecond
	runScenario(t, oneGroup(3), func(s *scenario) {
		for round := range 8 {
			time.Sleep(2*time.Second + time.Duration(round)*30*time.Millisecond) // leadership returns, and the ticks' phase shifts
			leader, others := s.roles()
			heal := both(s.network.Delay(leader.host, others[round%2].host, 40*time.Millisecond), s.cutOneWay(others, set(leader)))
			var writers sync.WaitGroup
			var resumed atomic.Bool
			for began := time.Now(); time.Since(began) < limit; time.Sleep(10 * time.Millisecond) {
				writers.Go(func() { _, _ = s.tryWrite(leader) }) // these keep one follower ahead
				writers.Go(func() {
					if _, err := s.tryWrite(others[0]); err == nil {
						resumed.Store(true)
					}
				})
			}
			if !resumed.Load() {
				t.Errorf("in round %d, no write got through in %v", round, limit)
			}
			heal()
			writers.Wait()
		}
	})
}

// The others see their connections break and elect at once, while the old leader's own timer has yet to run out.
func TestADeposedLeaderServesNoStaleRead(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		deposed, others := s.roles()
		heal := s.isolate(deposed)
		for _, m := range others {
			s.network.Reset(deposed.host, m.host)
		}
		key, err := s.tryWrite(others[0])
		if err != nil {
			t.Fatal(err)
		}
		if record, err := get(deposed, key); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Errorf("a read through the deposed leader gave %v, %v", record, err)
		}
		heal()
	})
}

// Any one replica can answer for a cursor's cut, so a group is out of reach only with all three gone.
func TestAnAuditFailsRatherThanSkipAShard(t *testing.T) {
	sh := oneGroup(3)
	sh.nodes, sh.groups = 4, 4
	runScenario(t, sh, func(s *scenario) {
		via := s.machines[0]
		s.write(via, 30)
		query := &recantpb.AuditRequest{Prefix: "policy/", Limit: 1}
		first, err := call(via, recantpb.RecantClient.Audit, query)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		for _, m := range s.except(via) {
			m.kill()
		}
		query.Cursor, query.Limit = first.Cursor, 100
		rest, err := call(via, recantpb.RecantClient.Audit, query)
		if recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "shards ") {
			t.Errorf("the audit should fail and name the shards, and gave %d of %d changes and %v", len(rest.GetChanges()), len(s.acked)-1, err)
		}
		for _, m := range s.except(via) {
			m.start()
		}
	})
}
