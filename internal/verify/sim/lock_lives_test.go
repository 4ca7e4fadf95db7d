package sim

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// slowLinks delays every message between some machines and the others. It does so in steps, for the nodes to follow.
func (w *world) slowLinks(d time.Duration, slowed ...*machine) {
	const steps = 5
	for range steps {
		for i, m := range slowed {
			for _, other := range w.except(slowed[:i+1]...) {
				w.network.Lengthen(m.host, other.host, d/steps)
				w.network.Lengthen(other.host, m.host, d/steps)
			}
		}
		time.Sleep(3 * time.Second)
	}
}

// requireFreed needs a read of the locked key to end within two seconds.
func (x *crossing) requireFreed() {
	x.t.Helper()
	began := time.Now()
	locked, err := get(x.locker, x.locked)
	if took := time.Since(began); err != nil || took > 2*time.Second {
		x.t.Fatalf("after %v, the read gave %v", took, err)
	}
	x.requireValue(x.decider, x.anchor, string(locked.Value))
}

func TestALockEndsThoughItsLeaderCannotReachTheDecider(t *testing.T) {
	atEachStage(t, func(x *crossing, at stage) {
		x.holdAt(at, 500*time.Millisecond)
		defer x.cut(set(x.locker), set(x.decider))()
		x.abandon()
		x.requireFreed()
		x.coordinator.start()
	})
}

func TestASlowCoordinatorsLocksEndSoonAfterItDies(t *testing.T) {
	cross(t, func(x *crossing) {
		x.slowLinks(250*time.Millisecond, x.coordinator)
		x.holdAt(prepared, 500*time.Millisecond)
		x.abandon()
		x.requireFreed()
		x.coordinator.start()
	})
}

// slowBystander makes the coordinator give its attempts about 7 s, though they need nothing of the slow node.
func (x *crossing) slowBystander() (restore func()) {
	slowed := x.except(x.locker, x.coordinator)[0]
	slowed.disk.SetSyncTime(time.Second)
	for range 6 {
		mustCall(x.locker, api.Write, &recantpb.WriteRequest{Writes: settingAll("0", x.locked).Writes})
		time.Sleep(500 * time.Millisecond)
	}
	return func() { slowed.disk.SetSyncTime(time.Millisecond) }
}

func TestALockEndsSoonThoughTheStepThatFreesItIsLost(t *testing.T) {
	cross(t, func(x *crossing) {
		defer x.slowBystander()()
		defer x.network.Lengthen(x.coordinator.host, x.locker.host, 20*time.Millisecond)()
		anchor := x.request.Writes[1]
		anchor.Overwrite, anchor.IfVersion = false, x.acked[0].Version
		if _, err := call(x.coordinator, api.Transact, x.request); err == nil {
			t.Fatal("a transaction with a wrong version was not refused")
		}
		time.Sleep(5 * time.Millisecond)
		x.network.Reset(x.coordinator.host, x.locker.host)
		x.requireFreed()
	})
}

func TestALockEndsSoonThoughItsCoordinatorIsBackAtOnce(t *testing.T) {
	cross(t, func(x *crossing) {
		defer x.slowBystander()()
		x.holdAt(prepared, 500*time.Millisecond)
		x.abandon()
		x.coordinator.start()
		x.requireFreed()
	})
}

// patiently gives a call a minute.
func patiently[Req, Resp any](rpc method[Req, Resp]) method[Req, Resp] {
	return func(c recantpb.RecantClient, ctx context.Context, req Req, options ...grpc.CallOption) (Resp, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
		defer cancel()
		return rpc(c, ctx, req, options...)
	}
}

// inSlowCluster gives a test the keys of two groups.
func inSlowCluster(t *testing.T, trip time.Duration, keys int, test func(*scenario, []string)) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		s.awaitRest()
		s.slowLinks(trip, s.machines...)
		s.awaitHealth()
		var all []string
		for i := range keys / 2 {
			all = append(all, s.keyInGroup(fmt.Sprint("a/", i, "/"), 1), s.keyInGroup(fmt.Sprint("b/", i, "/"), 2))
		}
		test(s, all)
	})
}

func TestNoCallFailsForALiveLockInASlowCluster(t *testing.T) {
	inSlowCluster(t, 900*time.Millisecond, 2, func(s *scenario, keys []string) {
		var committed atomic.Bool
		var writers sync.WaitGroup
		writers.Go(func() {
			defer committed.Store(true)
			if _, err := call(s.machines[0], patiently(api.Transact), settingAll("1", keys...)); err != nil {
				t.Error(err)
			}
		})
		for ; !committed.Load(); time.Sleep(250 * time.Millisecond) {
			writers.Go(func() {
				reply, err := call(s.machines[2], patiently(api.Write), &recantpb.WriteRequest{Writes: settingAll("2", keys[1]).Writes})
				if err != nil || reply.Results[0].Error != nil {
					t.Errorf("a write beside the transaction got %v, %v", reply, err)
				}
			})
		}
		writers.Wait()
	})
}

// keepTransacting has some callers each send one request again and again.
func (s *scenario) keepTransacting(callers int, request func(caller int) (*machine, *recantpb.TransactRequest)) (stop func()) {
	var ended atomic.Bool
	var all sync.WaitGroup
	for caller := range callers {
		all.Go(func() {
			for via, req := request(caller); !ended.Load(); {
				_, _ = call(via, api.Transact, req)
			}
		})
		time.Sleep(37 * time.Millisecond) // so that they are out of step
	}
	return func() { ended.Store(true); all.Wait() }
}

// requireOldestFirst writes all the keys in one transaction, while others keep writing pairs of them.
func (s *scenario) requireOldestFirst(keys []string) {
	defer s.keepTransacting(16, func(i int) (*machine, *recantpb.TransactRequest) {
		return s.machines[i%3], settingAll("1", keys[i], keys[(i+1)%len(keys)])
	})()
	if _, err := call(s.machines[0], patiently(api.Transact), settingAll("2", keys...)); err != nil {
		s.t.Error(err)
	}
}

func TestTheOldestTransactionGoesFirstInASlowCluster(t *testing.T) {
	inSlowCluster(t, 300*time.Millisecond, 16, (*scenario).requireOldestFirst)
}

func TestAKeyThatBecomesStuckFailsAloneInItsBatch(t *testing.T) {
	cross(t, func(x *crossing) {
		x.holdAt(prepared, 500*time.Millisecond)
		for _, m := range x.deciders {
			m.kill()
		}
		results := mustCall(x.locker, api.Write, &recantpb.WriteRequest{Writes: settingAll("2", x.locked, x.keyInGroup("free", 0)).Writes}).Results
		if results[0].Error.GetCode() != recantpb.Code_CODE_UNAVAILABLE || results[1].Error != nil {
			t.Errorf("the results are %v", results)
		}
		startAll(x.deciders...)
		<-x.answered
	})
}

// The job's calls keep a queue for the room that the node gives to bulk transactions.
func TestTheOldestTransactionGoesFirstBesideAJob(t *testing.T) {
	slow.Test(t)
	inSlowCluster(t, 25*time.Millisecond, 70, func(s *scenario, keys []string) {
		defer s.keepTransacting(24, func(caller int) (*machine, *recantpb.TransactRequest) {
			req := settingAll("1", fmt.Sprint("job/", caller))
			for i := range 1000 {
				req.Checks = append(req.Checks, &recantpb.Ref{Key: fmt.Sprint(caller, "/", i)})
			}
			return s.machines[0], req
		})()
		s.requireOldestFirst(keys)
	})
}
