package sim

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// eachHome runs a test with some record in the group that loses writes, and in one that does not.
func eachHome(t *testing.T, test func(r *lossAhead, home int)) {
	t.Run("its record is lost", func(t *testing.T) { runRevival(t, func(r *lossAhead) { test(r, 0) }) })
	t.Run("its record is kept", func(t *testing.T) { runRevival(t, func(r *lossAhead) { test(r, r.apart) }) })
}

func TestARecoveredShardObeysTheSuspensionsThatItsSurvivorMissed(t *testing.T) {
	slow.Test(t)
	eachHome(t, func(r *lossAhead, home int) {
		lifted, stopped := "a"+r.nameIn(home, "_suspension/a"), "b"+r.nameIn(home, "_suspension/b")
		suspend := func(actor string, on bool) {
			answer(r.scenario, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: actor, Suspended: on})
		}
		writeAs := func(actor string, group int) recantpb.Code {
			return put(r.machines[0], &recantpb.Write{Key: r.keyIn(group, "policy/"), Value: []byte("1"), Actor: actor, Overwrite: true})
		}
		suspend(lifted, true)
		var job sync.WaitGroup
		over := make(chan struct{})
		r.whileAway(func() {
			suspend(lifted, false)
			suspend(stopped, true)
			job.Go(func() { // its writes wait for the shard, and so are the first that it gets
				for {
					select {
					case <-over:
						return
					case <-time.After(20 * time.Millisecond):
						if writeAs(stopped, 0) == recantpb.Code_CODE_UNSPECIFIED {
							r.t.Error("a suspended actor wrote")
						}
					}
				}
			})
		})
		close(over)
		job.Wait()
		for _, group := range []int{0, r.apart} {
			if a, b := writeAs(lifted, group), writeAs(stopped, group); a != recantpb.Code_CODE_UNSPECIFIED || b != recantpb.Code_CODE_ACTOR_SUSPENDED {
				r.t.Errorf("in group %d, the resumed actor gets %v and the suspended one %v", group, a, b)
			}
		}
		if list := answer(r.scenario, api.ListSuspensions, &recantpb.ListSuspensionsRequest{}).Suspensions; len(list) != 1 || list[0].Actor != stopped {
			r.t.Errorf("only %s is suspended, and the list is %v", stopped, list)
		}
		suspend(stopped, false)
		r.overwrite(stopped, r.keyIn(0, "policy/"), "2")
	})
}

func TestARecoveredShardIsReadOnlyIfTheOthersAre(t *testing.T) {
	slow.Test(t)
	for _, on := range []bool{true, false} {
		t.Run(fmt.Sprint(on), func(t *testing.T) {
			runRevival(t, func(r *lossAhead) {
				order := func(on bool) {
					_, err := callService(r.machines[0], recantpb.NewBackupsClient, recantpb.BackupsClient.SetReadOnly, &recantpb.SetReadOnlyRequest{ReadOnly: on})
					r.must(err)
				}
				requireObeyed := func(on bool) {
					for group := range r.groups {
						if code := put(r.machines[0], &recantpb.Write{Key: r.keyIn(group, "policy/"), Value: []byte("1"), Overwrite: true}); (code != recantpb.Code_CODE_UNSPECIFIED) != on {
							t.Errorf("read-only is %v, and a write to group %d gets %v", on, group, code)
						}
					}
				}
				order(!on)
				r.whileAway(func() { order(on) })
				requireObeyed(on)
				order(!on)
				requireObeyed(!on)
			})
		})
	}
}

func (s *scenario) rollback(id string) *recantpb.Rollback {
	s.t.Helper()
	return answer(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id})
}

func (s *scenario) finishRollback(id string, action recantpb.RollbackAction) *recantpb.Rollback {
	s.t.Helper()
	answer(s, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: action})
	s.awaitRollback(id)
	return s.rollback(id)
}

// planAt returns a plan to undo the job, whose record is in a group.
func (r *lossAhead) planAt(home int) (id string) {
	for id == "" || int(r.layout.GroupOf("_rollback/"+id)) != home {
		id = answer(r.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}, DryRun: true}).Id
	}
	r.await(func() error {
		if plan := r.rollback(id); plan.State != recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
			return fmt.Errorf("the plan should end: %v", plan)
		}
		return nil
	})
	return id
}

func (s *scenario) requireConflicts(id string, want ...string) {
	s.t.Helper()
	var keys []string
	for _, c := range answer(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, State: recantpb.ConflictState_CONFLICT_STATE_OPEN}).Conflicts {
		keys = append(keys, c.Key)
	}
	if status := s.rollback(id); !slices.Equal(keys, slices.Sorted(slices.Values(want))) || int(status.Counts.Open) != len(want) {
		s.t.Errorf("the open conflicts should be %q, and are %q in %v", want, keys, status)
	}
}

func TestARollbackWhoseRevertsAreLostIsPausedAndResumesWithItsCut(t *testing.T) {
	slow.Test(t)
	eachHome(t, func(r *lossAhead, home int) {
		lost, kept, mended := r.keyIn(0, "policy/"), r.keyIn(r.apart, "policy/"), r.keyIn(0, "mended/")
		var derived []string
		for _, key := range []string{lost, kept} {
			r.overwrite("ann", key, `"old"`)
			bad := r.overwrite("job", key, `"bad"`)
			for _, group := range []int{0, r.apart} {
				derived = append(derived, r.overwrite("bob", r.keyIn(group, "invoice/"+key), "1", bad).Key)
			}
		}
		id := r.planAt(home)
		var first *recantpb.Rollback
		r.whileAway(func() {
			first = r.finishRollback(id, recantpb.RollbackAction_ROLLBACK_ACTION_START)
			r.overwrite("job", kept, `"mended"`)
		})
		paused := r.rollback(id)
		if paused.State != recantpb.RollbackState_ROLLBACK_STATE_PAUSED || paused.Counts.Reverted != 1 || len(paused.Gaps) == 0 || len(paused.Warnings) == 0 {
			r.t.Fatalf("one of its two reverts is lost, and the rollback is %v", paused)
		}
		r.overwrite("job", mended, `"mended"`)
		if again := r.finishRollback(id, recantpb.RollbackAction_ROLLBACK_ACTION_RESUME); again.Cut != first.Cut || again.Counts.Reverted != 2 || again.Counts.Targets != 2 {
			r.t.Errorf("the rollback was %v, and is %v", first, again)
		}
		for key, want := range map[string]string{lost: `"old"`, kept: `"mended"`, mended: `"mended"`} {
			if record, err := get(r.machines[0], key); err != nil || string(record.Value) != want {
				r.t.Errorf("%s should be %s, and is %v, %v", key, want, record, err)
			}
		}
		if reverts := answer(r.scenario, api.Audit, &recantpb.AuditRequest{Rollback: id}).Changes; len(reverts) != 2 {
			r.t.Errorf("each key should have one revert: %v", reverts)
		}
		r.requireConflicts(id, derived...)
	})
}

func TestARepairOutlastsItsLeader(t *testing.T) {
	slow.Test(t)
	for _, syncs := range []int64{15, 30, 45} {
		t.Run(fmt.Sprint("killed after ", syncs, " syncs"), func(t *testing.T) {
			runRevival(t, func(r *lossAhead) {
				for _, group := range []int{0, r.apart} {
					r.overwrite("job", r.keyIn(group, "policy/"), "1")
				}
				id, actor := r.planAt(r.apart), r.nameIn(0, "_suspension/")
				r.loseWhat(func() {
					r.finishRollback(id, recantpb.RollbackAction_ROLLBACK_ACTION_START)
					answer(r.scenario, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: actor, Suspended: true})
				})
				time.Sleep(10 * time.Second)
				plan := answer(r.scenario, api.PlanRecovery, &recantpb.PlanRecoveryRequest{})
				leader := r.machines[slices.IndexFunc(r.machines, func(m *machine) bool { return m.name == plan.Groups[r.layout.GroupOf("_recovery/")].Source })]
				struck := leader.atSync(epochDraft, 3, syncs, leader.killAtOnce)
				go func() { <-struck; leader.start() }()
				r.await(func() error {
					reply, err := call(r.except(leader)[0], api.Recover, &recantpb.RecoverRequest{Plan: plan.Id, AcceptLoss: true})
					r.token = cmp.Or(reply.GetToken(), r.token)
					return err
				})
				<-struck
				r.awaitHealth()
				if status := r.rollback(id); status.State != recantpb.RollbackState_ROLLBACK_STATE_PAUSED || status.Counts.Reverted != 1 {
					t.Errorf("the rollback is %v", status)
				}
				if code := put(r.left, &recantpb.Write{Key: r.keyIn(0, "late/"), Value: []byte("1"), Actor: actor}); code != recantpb.Code_CODE_ACTOR_SUSPENDED {
					t.Errorf("the suspended actor gets %v", code)
				}
				if changes := answer(r.scenario, api.Audit, &recantpb.AuditRequest{Keys: []string{"_recovery/1", "_suspension/" + actor}}).Changes; len(changes) != 2 {
					t.Errorf("each record should be written once: %v", changes)
				}
			})
		})
	}
}

func TestARollbackThatAGapDidNotTouchStaysComplete(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		bad := r.overwrite("job", r.keyIn(0, "rate/"), "1")
		early := r.overwrite("bob", r.keyIn(0, "invoice/"), "1", bad).Key
		before := r.rollback(r.machines[0].undoJob())
		answer(r.scenario, api.Audit, &recantpb.AuditRequest{}) // every log passes its end
		r.whileAway(func() { r.overwrite("ann", r.keyIn(0, "policy/"), "1") })
		r.requireConflicts(before.Id, early)
		if after := r.rollback(before.Id); after.State != before.State || !proto.Equal(after.Counts, before.Counts) || len(after.Gaps) > 0 {
			t.Errorf("the rollback was %v, and is %v", before, after)
		}
		r.machines[0].awaitMark(r.overwrite("bob", r.keyIn(0, "late/"), "1", bad).Key, before.Id)
	})
}

func TestARollbackThatLostItsWholeRecordCanStillBeUndone(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		bad := r.overwrite("job", r.keyIn(r.apart, "rate/"), "1")
		derived := r.overwrite("bob", r.keyIn(r.apart, "invoice/"), "1", bad).Key
		var id string
		r.whileAway(func() {
			id = r.finishRollback(r.planAt(0), recantpb.RollbackAction_ROLLBACK_ACTION_START).Id
			r.machines[0].awaitMark(derived, id)
		})
		if status := r.rollback(id); status.State != recantpb.RollbackState_ROLLBACK_STATE_CANCELLED || status.Counts.Reverted != 1 {
			t.Errorf("the rollback is %v", status)
		}
		if list := answer(r.scenario, api.ListRollbacks, &recantpb.ListRollbacksRequest{}).Rollbacks; !slices.ContainsFunc(list, func(r *recantpb.Rollback) bool { return r.Id == id }) {
			t.Errorf("the list lacks %s", id)
		}
		if record, err := get(r.machines[0], derived); err != nil || len(record.OpenConflicts) > 0 {
			t.Errorf("nobody could close the conflict of %v, %v", record, err)
		}
		if undo := r.planAndUndo(&recantpb.Selector{Rollback: id}); undo.Counts.Reverted != 1 {
			t.Errorf("its undo is %v", undo)
		}
	})
}

func TestABulkResolutionWhoseResolvesAreLostIsCancelled(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		bad := r.overwrite("job", r.keyIn(r.apart, "rate/"), "1")
		id := r.machines[0].undoJob()
		var open []string
		for i := range 60 {
			r.overwrite("bob", r.keyIn(r.apart, fmt.Sprint("invoice/", i, "/")), "1", bad)
			open = append(open, r.overwrite("bob", r.keyIn(0, fmt.Sprint("invoice/", i, "/")), "1", bad).Key)
		}
		job := &recantpb.GetResolutionRequest{Id: id}
		r.whileAway(func() {
			for i := 0; job.Job == "" || len(holders(r.status.Groups[r.layout.GroupOf("_resolution/"+id+"/"+job.Job)], append(set(r.left), r.lost...))) > 1; i++ {
				job.Job = answer(r.scenario, api.CreateResolution, &recantpb.CreateResolutionRequest{
					Id: id, Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP, Filter: &recantpb.ConflictFilter{Prefix: fmt.Sprint("invoice/", i, "/")},
				}).Id
				r.await(func() error {
					if status := answer(r.scenario, api.GetResolution, job); status.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
						return fmt.Errorf("the job should end: %v", status)
					}
					return nil
				})
			}
		})
		if status := answer(r.scenario, api.GetResolution, job); status.State != recantpb.RollbackState_ROLLBACK_STATE_CANCELLED || status.Counts.Resolved != 1 {
			t.Errorf("one of its two resolves is lost, and the job is %v", status)
		}
		for _, key := range open {
			r.machines[0].awaitMark(key, id)
		}
	})
}

func TestWhatWasBuiltOnALostWriteIsListedAsAConflict(t *testing.T) {
	runRevival(t, func(r *lossAhead) {
		const id = "rb-recovery-1"
		in := func(prefix string) string { return r.keyIn(r.apart, prefix) }
		early := r.overwrite("ann", r.keyIn(0, "early/"), "1")
		var cause, effect, second *recantpb.Ref
		r.whileAway(func() {
			cause = r.overwrite("ann", r.keyIn(0, "claim/"), "1")
			r.overwrite("bob", in("effect/"), `"before"`)
			effect = r.overwrite("bob", in("effect/"), "1", early, cause)
			second = r.overwrite("cat", in("second/"), "1", effect)
			r.overwrite("bob", in("sound/"), "1", early, r.overwrite("ann", in("other/"), "1"))
			scan := answer(r.scenario, api.Scan, &recantpb.ScanRequest{Prefix: "claim/"})
			put(r.machines[0], &recantpb.Write{Key: in("total/"), Value: []byte("1"), ReadSets: []string{scan.ReadSet}})
		})
		r.awaitRollback(id)
		r.requireConflicts(id, effect.Key, second.Key, in("total/"))
		if status := r.rollback(id); status.Counts.Keys > 0 || status.MatchedNothing || len(status.Gaps) == 0 {
			t.Errorf("the trace is %v", status)
		}
		if record, err := get(r.machines[0], effect.Key); err != nil || record.Version != effect.Version {
			t.Errorf("nothing should be reverted, and %v is %v, %v", effect, record, err)
		}
		if because := answer(r.scenario, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: effect.Key}).Conflict.Because; !proto.Equal(because, cause) {
			t.Errorf("%v read %v, and is blamed on %v", effect, cause, because)
		}
		for key, length := range map[string]int{second.Key: 3, in("total/"): 2} {
			if steps := answer(r.scenario, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: id, Key: key}).Steps; len(steps) != length || !steps[length-1].Lost {
				t.Errorf("the path of %s is %v", key, steps)
			}
		}

		// A program may save what it read long after the recovery.
		late := r.overwrite("bob", r.keyIn(0, "late/"), "1", cause)
		r.machines[0].awaitMark(late.Key, id)
		r.machines[0].settleByKeeping(id, second)
		answer(r.scenario, api.Resolve, &recantpb.ResolveRequest{Id: id, Key: effect.Key, IfVersion: effect.Version, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE})
		if record, err := get(r.machines[0], effect.Key); err != nil || string(record.Value) != `"before"` {
			t.Errorf("a restore has left %v, %v", record, err)
		}
		r.requireConflicts(id, late.Key, in("total/"))
	})
}

func TestAPathThroughALostWriteEndsThere(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		bad := r.overwrite("job", r.keyIn(r.apart, "rate/"), "1")
		id := r.planAt(r.apart)
		var lost, derived *recantpb.Ref
		r.whileAway(func() {
			lost = r.overwrite("ann", r.keyIn(0, "policy/"), "1", bad)
			derived = r.overwrite("bob", r.keyIn(r.apart, "invoice/"), "1", lost)
			r.finishRollback(id, recantpb.RollbackAction_ROLLBACK_ACTION_START)
		})
		r.requireConflicts(id, derived.Key)
		steps := answer(r.scenario, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: id, Key: derived.Key}).Steps
		if len(steps) != 2 || !proto.Equal(steps[1], &recantpb.PathStep{Key: lost.Key, Version: lost.Version, Lost: true}) {
			t.Errorf("the path is %v", steps)
		}
	})
}
