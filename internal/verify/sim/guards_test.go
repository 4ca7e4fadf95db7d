package sim

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	passes    = recantpb.Code_CODE_UNSPECIFIED
	violates  = recantpb.Code_CODE_GUARD_VIOLATED
	suspended = recantpb.Code_CODE_ACTOR_SUSPENDED
)

func (s *scenario) guard(g *recantpb.Guard) {
	s.t.Helper()
	g.Name, g.Prefix = "guard", new("guarded/")
	answer(s, api.SetGuard, &recantpb.SetGuardRequest{Guard: g})
}

func fourGroups() shape {
	sh := oneGroup(3)
	sh.groups = 4
	return sh
}

func guardedWrite(n int, run string) *recantpb.Write {
	key := fmt.Sprint("guarded/", run, n)
	return &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("1"), Actor: "job", Run: run, IdempotencyKey: []byte(key)}
}

// flood writes new records in batches, through each machine, until some is refused in every batch for a second. It returns how many landed.
func (s *scenario) flood(run string, pause time.Duration) int {
	var next, landed atomic.Int64
	var jobs sync.WaitGroup
	for _, via := range s.machines {
		jobs.Go(func() {
			for lastLanding := time.Now(); time.Since(lastLanding) < time.Second && next.Load() < 20_000; time.Sleep(pause) {
				batch := &recantpb.WriteRequest{}
				for range 100 {
					batch.Writes = append(batch.Writes, guardedWrite(int(next.Add(1)), run))
				}
				for len(batch.Writes) > 0 {
					reply, _ := call(via, api.Write, batch)
					var again []*recantpb.Write
					for i, w := range batch.Writes {
						if reply == nil || reply.Results[i].Error != nil && reply.Results[i].Error.Code != violates {
							again = append(again, w)
						} else if reply.Results[i].Error == nil {
							landed.Add(1)
							lastLanding = time.Now()
						}
					}
					if batch.Writes = again; len(again) > 0 {
						time.Sleep(200 * time.Millisecond)
					}
				}
			}
		})
	}
	jobs.Wait()
	return int(landed.Load())
}

func TestALimitHoldsThroughNewLeadersAndASplit(t *testing.T) {
	slow.Test(t)
	runScenario(t, fourGroups(), func(s *scenario) {
		const limit = 2000
		s.guard(&recantpb.Guard{MaxChangesPerRun: new(uint64(limit))})
		for run, meanwhile := range map[string]func(){
			"calm": func() {},
			"kills": func() {
				for _, m := range s.machines[:2] {
					time.Sleep(500 * time.Millisecond)
					m.kill()
					time.Sleep(2 * time.Second)
					m.start()
				}
			},
			"split": func() { s.splitInto(8); s.awaitGroups(8) },
		} {
			var landed int
			var job sync.WaitGroup
			job.Go(func() { landed = s.flood(run, 400*time.Millisecond) })
			meanwhile()
			job.Wait()
			s.awaitHealth()
			if landed < limit || landed > limit*11/10 {
				t.Errorf("%s: %d changes landed under a limit of %d", run, landed, limit)
			}
		}
	})
}

func TestAnHourlyLimitOutlastsRunsAndEndsWithItsHour(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(1), func(s *scenario) {
		s.guard(&recantpb.Guard{MaxChangesPerHour: new(uint64(3)), MaxChangesPerRun: new(uint64(2))})
		n := 0
		want := func(run string, code recantpb.Code) {
			if n++; put(s.machines[0], guardedWrite(n, run)) != code {
				t.Errorf("write %d, in the run %q, did not get %v", n, run, code)
			}
		}
		after := func(wait time.Duration) {
			s.machines[0].stop()
			time.Sleep(wait)
			s.machines[0].start()
			s.awaitHealth()
		}
		want("a", passes)
		want("a", passes)
		want("a", violates)
		want("b", passes)
		want("c", violates)
		after(time.Hour)
		want("a", violates)
		want("", passes)
		want("", passes)
		want("", violates)
		after(23 * time.Hour)
		want("a", violates)
		want("b", passes)
		want("b", violates)
	})
}

// The suspension's record is out of reach when the breach comes, and then the leader that judged it dies.
func TestAGuardsSuspensionOutlivesItsLeader(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.guard(&recantpb.Guard{Rule: `run == "good"`, Mode: recantpb.GuardMode_GUARD_MODE_SUSPEND})
		for delay := time.Duration(0); delay < 12*time.Millisecond; delay += time.Millisecond {
			leader, others := s.roles()
			bad := guardedWrite(int(delay), "bad")
			var attempt sync.WaitGroup
			attempt.Go(func() { put(leader, bad) })
			time.Sleep(delay)
			leader.killAtOnce()
			attempt.Wait()
			if code := s.mustAnswer(others[0], bad).Error.GetCode(); code != violates {
				t.Fatalf("after %v, the repeat got %v", delay, code)
			}
			if code := put(others[0], guardedWrite(int(delay), "good")); code != suspended {
				t.Fatalf("after %v, the next write got %v", delay, code)
			}
			leader.start()
			s.await(func() error {
				if len(answer(s, api.ListSuspensions, &recantpb.ListSuspensionsRequest{}).Suspensions) != 1 {
					return errors.New("the suspension is not on record")
				}
				return nil
			})
			answer(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job"})
			s.awaitHealth()
			if code := put(others[0], guardedWrite(int(delay)+1, "good")); code != passes {
				t.Fatalf("after %v, the resumed actor got %v", delay, code)
			}
		}
	})
}

// A single-use key leaves no row for a write that lands, so the leader looks for one only if the actor has ever been refused.
func TestALateAttemptAtARefusedWriteStaysRefused(t *testing.T) {
	runScenario(t, oneGroup(1), func(s *scenario) {
		s.guard(&recantpb.Guard{Rule: "false"})
		w := guardedWrite(1, "")
		w.IdempotencyKey = []byte(recantpb.SingleUsePrefix + "0123456789abcdef")
		first := put(s.machines[0], w)
		answer(s, api.DeleteGuard, &recantpb.DeleteGuardRequest{Name: "guard"})
		if late := put(s.machines[0], w); first != violates || late != violates {
			t.Errorf("the write got %v, and its late attempt %v", first, late)
		}
	})
}

func TestARecoveredShardObeysTheGuardsThatItsSurvivorMissed(t *testing.T) {
	slow.Test(t)
	for name, missed := range map[string]func(r *lossAhead){
		"changed": func(r *lossAhead) { r.guard(&recantpb.Guard{Rule: "true"}) },
		"first":   func(*lossAhead) {},
	} {
		t.Run(name, func(t *testing.T) {
			runRevival(t, func(r *lossAhead) {
				missed(r)
				r.whileAway(func() { r.guard(&recantpb.Guard{Rule: "after == 2"}) })
				for group := range r.groups {
					if code := put(r.machines[0], &recantpb.Write{Key: r.keyIn(group, "guarded/"), Value: []byte("1")}); code != violates {
						t.Errorf("a bad write to group %d gets %v", group, code)
					}
				}
				if list := answer(r.scenario, api.ListGuards, &recantpb.ListGuardsRequest{}).Guards; len(list) != 1 || list[0].Rule != "after == 2" {
					t.Errorf("the guards are %v", list)
				}
			})
		})
	}
}

// A transaction's breach is noted in its anchor's group, which may not have the key.
func TestGroupsSplitAfterAGuardHasRefusedTransactionsAcrossThem(t *testing.T) {
	slow.Test(t)
	runScenario(t, fourGroups(), func(s *scenario) {
		const refused = 8
		s.guard(&recantpb.Guard{Rule: "after < 10"})
		for i := range refused {
			good, bad := guardedWrite(i, "a"), guardedWrite(i, "b")
			good.IdempotencyKey, bad.IdempotencyKey, bad.Value = nil, nil, []byte("99")
			_, err := call(s.machines[0], api.Transact, &recantpb.TransactRequest{Writes: []*recantpb.Write{good, bad}, IdempotencyKey: []byte(good.Key)})
			if recantpb.CodeOf(err) != violates {
				t.Fatalf("a transaction got %v", err)
			}
		}
		s.splitInto(8)
		s.awaitGroups(8)
		if got := answer(s, api.ListGuards, &recantpb.ListGuardsRequest{}).Guards[0].Breaches.GetCount(); got != refused {
			t.Errorf("after the split, %d of the %d breaches are counted", got, refused)
		}
	})
}
