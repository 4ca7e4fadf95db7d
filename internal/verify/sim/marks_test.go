package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func mustCall[Req, Resp any](m *machine, rpc method[Req, Resp], req Req) Resp {
	m.world.t.Helper()
	resp, err := call(m, rpc, req)
	if err != nil {
		m.world.t.Fatal(err)
	}
	return resp
}

func (m *machine) overwrite(actor, key string, reads ...*recantpb.Ref) *recantpb.Ref {
	m.world.t.Helper()
	w := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("1"), Actor: actor, Overwrite: true, Reads: reads}
	result := mustCall(m, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}}).Results[0]
	if result.Error != nil {
		m.world.t.Fatal(result.Error)
	}
	return &recantpb.Ref{Key: key, Version: result.Version}
}

func (m *machine) startUndo() string {
	m.world.t.Helper()
	return mustCall(m, recantpb.RecantClient.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}}).Id
}

// undoJob returns the ID of a complete rollback of all that the job wrote.
func (m *machine) undoJob() string {
	m.world.t.Helper()
	id := m.startUndo()
	m.world.await(func() error {
		status, err := call(m, recantpb.RecantClient.GetRollback, &recantpb.GetRollbackRequest{Id: id})
		if err == nil && status.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
			err = fmt.Errorf("the rollback should be complete: %v", status)
		}
		return err
	})
	return id
}

func (m *machine) awaitMark(key, id string) {
	m.world.t.Helper()
	m.world.await(func() error {
		record, err := get(m, key)
		if err == nil && !slices.Contains(record.OpenConflicts, id) {
			err = fmt.Errorf("%v should be marked", record)
		}
		return err
	})
}

func TestWritesOnABadValueAreMarkedDaysLater(t *testing.T) {
	simulate(t, oneGroup(3), func(w *world) {
		via := w.machines[0]
		bad := via.overwrite("job", "policy")
		id := via.undoJob()
		for _, m := range w.machines {
			m.stop()
		}
		time.Sleep(48 * time.Hour)
		for _, m := range w.machines {
			m.start()
		}
		w.awaitHealth()
		via.overwrite("clerk", "unrelated")
		time.Sleep(10 * time.Second)
		via.awaitMark(via.overwrite("billing", "invoice", bad).Key, id)
	})
}

func TestWritesOnABadValueAreMarkedAfterACancel(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		via, _ := s.roles()
		bad := via.overwrite("job", "policy")
		id := via.startUndo()
		mustCall(via, recantpb.RecantClient.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL})
		time.Sleep(time.Minute)
		via.awaitMark(via.overwrite("billing", "invoice", bad).Key, id)
	})
}

// Slow disks keep some groups' resolves in flight when their job is cancelled. The trace, which would take
// their marks off too, needs several more commits.
func TestTheMarkGoesWithAResolveWhoseJobIsCancelled(t *testing.T) {
	slow.Test(t)
	written := 0
	for delay := time.Duration(0); delay < 1200*time.Millisecond; delay += 100 * time.Millisecond {
		simulate(t, withGroups(oneGroup(3), 3, 6), func(w *world) {
			via, keys := w.machines[0], &recantpb.GetRequest{}
			for i := range 12 {
				key := via.overwrite("job", fmt.Sprint("policy/", i)).Key
				keys.Keys = append(keys.Keys, via.overwrite("clerk", key).Key)
			}
			id := via.undoJob()
			time.Sleep(5 * time.Second) // each preferred leader takes its group
			for i, m := range w.machines {
				m.disk.SetSyncTime(time.Duration(i+1) * 100 * time.Millisecond)
			}
			job := mustCall(via, recantpb.RecantClient.CreateResolution, &recantpb.CreateResolutionRequest{Id: id, Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP})
			time.Sleep(delay)
			_, _ = call(via, recantpb.RecantClient.CancelResolution, &recantpb.CancelResolutionRequest{Id: id, Job: job.Id}) // it may be complete
			for _, record := range mustCall(via, recantpb.RecantClient.Get, keys).Records {
				if resolved := record.Actor != "clerk"; resolved == (len(record.OpenConflicts) > 0) {
					t.Errorf("with a cancel after %v: %v", delay, record)
				} else if resolved {
					written++
				}
			}
		})
	}
	if written == 0 {
		t.Error("no job wrote anything")
	}
}

// One group loses its majority, so the trace cannot learn what is written in the others.
func TestTheStatusSaysWhenItsTraceIsBehind(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 5, 5), func(s *scenario) {
		s.machines[0].overwrite("job", "policy")
		get := &recantpb.GetRollbackRequest{Id: s.machines[0].undoJob()}
		if status := mustCall(s.machines[0], recantpb.RecantClient.GetRollback, get); status.Behind {
			t.Errorf("with no fault: %v", status)
		}
		via, heal := s.isolateAllButHomeOf(get.Id)
		if status := mustCall(via, recantpb.RecantClient.GetRollback, get); !status.Behind || len(status.Warnings) != 1 {
			t.Errorf("with a group down: %v", status)
		}
		heal()
	})
}

// settleByKeeping sends a resolve, or its repeat.
func (m *machine) settleByKeeping(id string, seen *recantpb.Ref) {
	m.world.t.Helper()
	mustCall(m, func(c recantpb.RecantClient, ctx context.Context, req *recantpb.ResolveRequest, _ ...grpc.CallOption) (*recantpb.Ref, error) {
		return c.Resolve(metadata.AppendToOutgoingContext(ctx, "idempotency-key", "keep "+seen.Key), req)
	}, &recantpb.ResolveRequest{Id: id, Key: seen.Key, Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP, IfVersion: seen.Version})
}

// Reads wait for the election at each survivor, and so are served before the new leader has read its conflicts back.
func TestANewLeadersFirstReadsAreMarked(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		via := others[0]
		bad := via.overwrite("job", "policy")
		earlier := &recantpb.WriteRequest{}
		for i := range 3000 {
			earlier.Writes = append(earlier.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("bill/", i), Value: []byte("1"), Reads: []*recantpb.Ref{bad}})
		}
		mustCall(via, recantpb.RecantClient.Write, earlier)
		via.overwrite("billing", "open", bad)
		settled := via.overwrite("billing", "settled", bad)
		id := via.undoJob()
		via.awaitMark("open", id)
		via.settleByKeeping(id, settled)
		leader.kill()
		var readers sync.WaitGroup
		var served atomic.Int32
		for i := range 40 {
			readers.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				resp, err := call(others[i%2], recantpb.RecantClient.Get, &recantpb.GetRequest{Keys: []string{"open", "settled"}})
				if err != nil || resp.Records[0].Error != nil {
					return
				}
				if served.Add(1); !slices.Equal(resp.Records[0].OpenConflicts, []string{id}) || len(resp.Records[1].OpenConflicts) > 0 {
					t.Errorf("the new leader read %v", resp)
				}
			})
		}
		if readers.Wait(); served.Load() == 0 {
			t.Error("no read was served")
		}
		leader.start()
	})
}

func TestARepeatedResolveLeavesANewMark(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		via := others[0]
		bad := via.overwrite("job", "policy")
		seen := via.overwrite("billing", "invoice", bad)
		id := via.undoJob()
		via.settleByKeeping(id, seen)
		via.awaitMark(via.overwrite("billing", "invoice", bad).Key, id)
		time.Sleep(5 * time.Second) // the trace is saved
		leader.kill()
		time.Sleep(5 * time.Second) // and read back
		via.settleByKeeping(id, seen)
		if record, err := get(via, "invoice"); len(record.GetOpenConflicts()) == 0 {
			t.Errorf("after the repeat: %v, %v", record, err)
		}
		leader.start()
	})
}

// A group that is cut off has not heard of the cancel, and could still revert a key.
func TestARefusalSaysCancelledOnlyOnceEveryGroupHasStopped(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 5, 5), func(s *scenario) {
		s.machines[0].overwrite("job", "policy")
		plan := &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}, DryRun: true}
		id := mustCall(s.machines[0], recantpb.RecantClient.CreateRollback, plan).Id
		via, heal := s.isolateAllButHomeOf(id)
		act := func(action recantpb.RollbackAction) error {
			_, err := call(via, recantpb.RecantClient.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: action})
			return err
		}
		_ = act(recantpb.RollbackAction_ROLLBACK_ACTION_START) // it is recorded, and cannot complete
		if err := act(recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL); recantpb.CodeOf(err) != recantpb.Code_CODE_OUTCOME_UNKNOWN {
			t.Errorf("the cancel: %v", err)
		}
		saysCancelled := func() bool {
			err := act(recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE)
			return recantpb.CodeOf(err) == recantpb.Code_CODE_INVALID && strings.Contains(err.Error(), "is cancelled")
		}
		if saysCancelled() {
			t.Error("a refusal says cancelled while a group is cut off")
		}
		heal()
		if s.awaitHealth(); !saysCancelled() {
			t.Error("a refusal does not say cancelled once every group is back")
		}
	})
}

// isolateAllButHomeOf leaves together the replicas of a rollback's record, and returns one of them.
func (s *scenario) isolateAllButHomeOf(id string) (via *machine, heal func()) {
	home := s.layout.Groups[s.layout.GroupOf("_rollback/"+id)]
	var lost []*machine
	for i, m := range s.machines {
		if !slices.ContainsFunc(home, func(n cluster.NodeID) bool { return int(n) == i+1 }) {
			lost = append(lost, m)
		}
	}
	heal = s.isolate(lost...)
	time.Sleep(5 * time.Second)
	return s.machines[home[0]-1], heal
}

// The leader is lost at one moment after another of the trace's saving of a resolve, which takes three slow commits.
func TestAResolvedRecordStaysUnmarkedThroughAFailover(t *testing.T) {
	slow.Test(t)
	for delay := time.Duration(0); delay < 600*time.Millisecond; delay += 100 * time.Millisecond {
		runScenario(t, oneGroup(3), func(s *scenario) {
			leader, others := s.roles()
			via := others[0]
			seen := via.overwrite("billing", "invoice", via.overwrite("job", "policy"))
			id := via.undoJob()
			for _, m := range s.machines {
				m.disk.SetSyncTime(200 * time.Millisecond)
				defer m.disk.SetSyncTime(s.syncTime)
			}
			via.settleByKeeping(id, seen)
			var asker sync.WaitGroup
			defer asker.Wait()
			asker.Go(func() { _, _ = call(leader, recantpb.RecantClient.GetRollback, &recantpb.GetRollbackRequest{Id: id}) }) // it moves the trace
			time.Sleep(delay)
			leader.kill()
			for range 20 {
				if record, _ := get(via, seen.Key); len(record.GetOpenConflicts()) > 0 {
					t.Fatalf("with the leader lost after %v: %v", delay, record)
				}
				time.Sleep(100 * time.Millisecond)
			}
			leader.start()
		})
	}
}
