package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

type api = recantpb.RecantClient

// A request is held up on its way to one node, and repeated through another. A later request reverses
// it, and then the first attempt arrives. It must change nothing, even if its repeat found nothing to do.
func TestALateAttemptDoesNotUndoALaterRequest(t *testing.T) {
	slow.Test(t)
	type request func(via *machine, key string) error
	type setting struct {
		set, reverse request
		isReversed   func() bool
	}
	for name, prepare := range map[string]func(s *scenario) setting{
		"a resume": func(s *scenario) setting {
			id := s.pausedRollback()
			control := func(action recantpb.RollbackAction) request {
				return asking(api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: action})
			}
			return setting{control(recantpb.RollbackAction_ROLLBACK_ACTION_RESUME), control(recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE), func() bool {
				return answer(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}).State == recantpb.RollbackState_ROLLBACK_STATE_PAUSED
			}}
		},
		"the lifting of a suspension": func(s *scenario) setting {
			return setting{
				asking(api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job"}),
				asking(api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true}),
				func() bool {
					w := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "k", Value: []byte("1"), Overwrite: true, Actor: "job"}
					return answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}}).Results[0].Error.GetCode() == recantpb.Code_CODE_ACTOR_SUSPENDED
				},
			}
		},
		"turning off the second operator": func(s *scenario) setting {
			return setting{
				asking(api.SetSecondOperator, &recantpb.SetSecondOperatorRequest{}),
				asking(api.SetSecondOperator, &recantpb.SetSecondOperatorRequest{Required: true}),
				func() bool { return answer(s, api.GetSecondOperator, &recantpb.GetSecondOperatorRequest{}).Required },
			}
		},
		"a subject's revocation": func(s *scenario) setting {
			var token string
			return setting{
				asking(api.Revoke, &recantpb.RevokeRequest{Subject: "job"}),
				func(via *machine, key string) error {
					issued, err := call(via, keyed(key, api.IssueToken), &recantpb.IssueTokenRequest{Subject: "job", Roles: []string{"reader"}})
					token = issued.GetToken()
					return err
				},
				func() bool {
					admin := s.token
					defer func() { s.token = admin }()
					s.token = token
					_, err := get(s.machines[0], "k")
					return err == nil
				},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sh := oneGroup(3)
			sh.nodes = 4
			runScenario(t, sh, func(s *scenario) {
				time.Sleep(2 * time.Second) // the preferred leader takes the group
				stalled, other := s.machines[3], s.machines[0]
				// The stall begins later in each round, so that it catches each of the node's own calls.
				for round := range 16 {
					it, key := prepare(s), fmt.Sprint("round ", round)
					if round%2 == 1 {
						s.must(it.set(other, "before "+key))
					}
					late := make(chan struct{})
					time.AfterFunc(time.Duration(round)*time.Millisecond/2, func() {
						for _, m := range s.except(stalled) {
							time.AfterFunc(time.Second, s.network.Cut(stalled.host, m.host))
						}
					})
					go func() {
						defer close(late)
						_ = it.set(stalled, key) // its caller has given it up
					}()
					time.Sleep(20 * time.Millisecond)
					s.must(it.set(other, key))
					s.must(it.reverse(other, "after "+key))
					<-late
					s.must(it.set(stalled, key)) // and one that was late from the start
					time.Sleep(5 * time.Second)
					if !it.isReversed() {
						t.Fatalf("in round %d, a late attempt undid a later request", round)
					}
				}
			})
		})
	}
}

// No shard is up to remember a vouch. Its late attempt must not end the doubt of a later start, when the
// disk may be another, nor that of a node which was not waiting at the time.
func TestALateVouchDoesNotEndALaterDoubt(t *testing.T) {
	slow.Test(t)
	for _, all := range []bool{false, true} {
		runScenario(t, oneGroup(3), func(s *scenario) {
			dead, others := s.roles()
			dead.kill()
			reboot := func(m *machine) {
				m.losePower(0)
				m.start()
				s.requireNoService(others...)
			}
			vouchFor := func(m *machine) func(*machine, string) error {
				if all {
					return asking(api.Vouch, &recantpb.VouchRequest{All: true})
				}
				return asking(api.Vouch, &recantpb.VouchRequest{Node: m.name})
			}
			reboot(others[0])
			first := vouchFor(others[0])
			s.must(first(others[1], "first"))
			s.write(others[1], 1)
			for _, m := range others {
				reboot(m)
				_ = first(others[1], "first") // its caller has given it up
				s.requireNoService(others...)
				s.must(vouchFor(m)(others[1], "again for "+m.name))
				s.write(others[1], 1)
			}
			dead.start()
		})
	}
}

func asking[Req, Resp any](rpc method[Req, Resp], req Req) func(via *machine, key string) error {
	return func(via *machine, key string) error {
		_, err := call(via, keyed(key, rpc), req)
		return err
	}
}

func answer[Req, Resp any](s *scenario, rpc method[Req, Resp], req Req) Resp {
	s.t.Helper()
	resp, err := call(s.machines[0], rpc, req)
	s.must(err)
	return resp
}

func (s *scenario) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// pausedRollback returns one with too many targets to finish between a resume and the next pause.
func (s *scenario) pausedRollback() string {
	if first, _ := get(s.machines[0], "bad/0"); first.GetVersion() == 0 {
		var writes []*recantpb.Write
		for i := range 60_000 {
			writes = append(writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("bad/", i), Value: []byte("1"), Run: "bad"})
		}
		for batch := range slices.Chunk(writes, 5000) {
			answer(s, api.Write, &recantpb.WriteRequest{Writes: batch})
		}
	}
	id := answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad"}}).Id
	answer(s, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE})
	return id
}
