package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// mustAnswer sends a keyed write until it is applied or rejected.
func (w *world) mustAnswer(via *machine, write *recantpb.Write) (result *recantpb.WriteResult) {
	w.t.Helper()
	w.await(func() error {
		resp, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{write}})
		if err != nil {
			return err
		}
		result = resp.Results[0]
		if code := result.Error.GetCode(); code == recantpb.Code_CODE_UNAVAILABLE || code == recantpb.Code_CODE_OUTCOME_UNKNOWN {
			return result.Error
		}
		return nil
	})
	return result
}

func TestNoJumpOfTheTimeShortensTheLifeOfAKey(t *testing.T) {
	slow.Test(t)
	skewAll := func(s *scenario, by time.Duration) {
		for _, m := range s.machines {
			m.skew.Store(int64(by))
		}
	}
	for name, jump := range map[string]func(*scenario){
		"while the nodes run": func(s *scenario) { skewAll(s, 72*time.Hour) },
		"before each restarts": func(s *scenario) {
			skewAll(s, 72*time.Hour)
			for _, m := range s.machines {
				time.Sleep(5 * time.Second)
				m.stop()
				m.start()
				s.awaitHealth()
			}
		},
		"while all are stopped": func(s *scenario) {
			s.stopAll()
			skewAll(s, 72*time.Hour)
			for _, m := range s.machines {
				m.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "k", Value: []byte("1"), Overwrite: true, IdempotencyKey: []byte("once")}
				configure := func(key string, seconds uint64) {
					s.await(func() error {
						_, err := call(s.machines[0], keyed(key, recantpb.RecantClient.Configure), &recantpb.ConfigureRequest{ReplaceAfterS: seconds})
						return err
					})
				}
				first := s.mustAnswer(s.machines[0], write)
				configure("first", 100)
				configure("second", 200)
				jump(s)
				time.Sleep(10 * time.Second)
				s.write(s.machines[0], 1)
				if stamped := time.Duration(s.acked[len(s.acked)-1].Version - first.Version); stamped < time.Hour {
					t.Fatalf("the time has moved by only %v", stamped)
				}
				if again := s.mustAnswer(s.machines[1], write); again.Version != first.Version {
					t.Errorf("a write got %v, and its repeat %v", first, again)
				}
				configure("first", 100)
				if got := s.awaitRest().Settings.ReplaceAfterS; got != 200 {
					t.Errorf("a repeated request set replace_after_s back to %d", got)
				}
			})
		})
	}
}

func TestTheKeyOfACreationExpires(t *testing.T) {
	slow.Test(t)
	for name, wait := range map[string]func(*scenario){
		"in a running cluster": func(*scenario) { time.Sleep(21 * time.Minute) },
		"in a stop of days": func(s *scenario) {
			s.stopAll()
			time.Sleep(72 * time.Hour)
			s.machines[0].start()
			time.Sleep(hlc.RetryWindow + time.Minute) // until then, the stop could have been a jump of the clocks
		},
		"in a quiet cluster that then restarts": func(s *scenario) {
			time.Sleep(26 * time.Minute)
			s.stopAll()
			s.machines[0].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(1), func(s *scenario) {
				via := s.machines[0]
				create := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "hold", Value: []byte("1"), IdempotencyKey: []byte("hold")}
				s.mustAnswer(via, create)
				deleted := s.mustAnswer(via, &recantpb.Write{Op: recantpb.Op_OP_DELETE, Key: "hold", Overwrite: true, IdempotencyKey: []byte("lift")})
				configure := func(key string, seconds uint64) {
					answer(s, keyed(key, recantpb.RecantClient.Configure), &recantpb.ConfigureRequest{ReplaceAfterS: seconds})
				}
				configure("first", 100)
				configure("second", 200)
				wait(s)
				if again := s.mustAnswer(via, create); again.Version <= deleted.Version {
					t.Errorf("the record was deleted at %x, and creating it much later gave %v", deleted.Version, again)
				}
				if configure("first", 100); s.awaitRest().Settings.ReplaceAfterS != 100 {
					t.Error("a request with a key from long ago changed nothing")
				}
			})
		})
	}
}

func TestARefusedChangeOfANodeIsNotGrantedLater(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		refused := func(name string, want recantpb.Code) {
			t.Helper()
			_, err := call(s.machines[0], keyed("once", recantpb.RecantClient.ChangeNode), &recantpb.ChangeNodeRequest{Node: name, Action: drain})
			if recantpb.CodeOf(err) != want {
				t.Fatalf("draining %s gave %v, not %v", name, err, want)
			}
		}
		s.awaitRest()
		refused(s.machines[2].name, recantpb.Code_CODE_INVALID)
		refused("n4", recantpb.Code_CODE_NOT_FOUND)
		added := s.grow(4, "z4")
		s.awaitRest()
		refused(s.machines[2].name, recantpb.Code_CODE_INVALID)
		refused(added.name, recantpb.Code_CODE_NOT_FOUND)
		s.requireNodeState(s.machines[2], "active")
		s.requireNodeState(added, "active")
	})
}

// The outage comes a little later in each round, and so meets the call at each of its steps.
func TestARollbackThatHasSuspendedAnActorIsNotCalledUnapplied(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		for round := range 30 {
			s.awaitHealth()
			_, others := s.roles()
			via, prefix := others[0], fmt.Sprint("job-", round, "-")
			req := &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{AllTime: true}, SuspendActor: true}
			for i := range 50 {
				req.Select.Actors = append(req.Select.Actors, fmt.Sprint(prefix, i))
			}
			healed := make(chan func(), 1)
			time.AfterFunc(50*time.Millisecond+time.Duration(round)*time.Millisecond*2/5, func() { healed <- s.isolate(via) })
			_, err := call(via, recantpb.RecantClient.CreateRollback, req)
			(<-healed)()
			var listed *recantpb.ListSuspensionsResponse
			s.await(func() (err error) {
				listed, err = call(via, recantpb.RecantClient.ListSuspensions, &recantpb.ListSuspensionsRequest{})
				return err
			})
			suspended := slices.ContainsFunc(listed.Suspensions, func(one *recantpb.Suspension) bool { return strings.HasPrefix(one.Actor, prefix) })
			if suspended && err != nil && recantpb.CodeOf(err) != recantpb.Code_CODE_OUTCOME_UNKNOWN {
				t.Fatalf("some actors are suspended, and the call gave %v", err)
			}
		}
	})
}

func TestAnArchiveLocationHasOneOutcomeForItsKey(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		vault := new(archivetest.Memory)
		for _, m := range s.machines {
			m.vault.Store(vault)
		}
		s.awaitRest()
		for _, step := range []struct {
			key   string
			fault archivetest.Fault
			want  recantpb.Code
		}{
			{"refused", archivetest.Full, recantpb.Code_CODE_INVALID}, {"refused", archivetest.Sound, recantpb.Code_CODE_INVALID},
			{"granted", archivetest.Sound, recantpb.Code_CODE_UNSPECIFIED}, {"granted", archivetest.Full, recantpb.Code_CODE_UNSPECIFIED},
		} {
			vault.Set(step.fault)
			_, err := call(s.machines[0], keyed(step.key, recantpb.RecantClient.Configure), &recantpb.ConfigureRequest{Archive: archiveDir})
			if recantpb.CodeOf(err) != step.want {
				t.Errorf("%+v gave %v", step, err)
			}
		}
		vault.Set(archivetest.Sound)
	})
}
