package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// applyUntilDone repeats the call for longer than a repair waits for a record to heal.
func (s *scenario) applyUntilDone(via *machine, plan *recantpb.RecoveryPlan) {
	s.t.Helper()
	for end := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		reply, err := call(via, api.Recover, &recantpb.RecoverRequest{Plan: plan.Id, AcceptLoss: true})
		if s.token = cmp.Or(reply.GetToken(), s.token); err == nil {
			return
		} else if time.Now().After(end) {
			s.t.Fatalf("the recovery does not end: %v", err)
		}
	}
}

// inEitherFormat also runs a test on a cluster whose upgrade has yet to be finalized.
func inEitherFormat(t *testing.T, sh shape, test func(t *testing.T, s *scenario)) {
	supported := cluster.Supported
	t.Cleanup(func() { cluster.Supported = supported })
	for _, format := range []cluster.Format{supported.Oldest, supported.Newest} {
		t.Run(fmt.Sprint("format", format), func(t *testing.T) {
			cluster.Supported.Newest = format
			simulate(t, sh, func(w *world) {
				s := &scenario{world: w}
				if format != supported.Newest {
					for _, m := range s.machines {
						m.stop()
						m.wait()
					}
					cluster.Supported = supported
					startAll(s.machines...)
					s.awaitHealth()
				}
				s.write(w.machines[0], 3)
				test(w.t, s)
			})
		})
	}
}

func TestARecoveryEndsThoughOldOrdersAreUnreadable(t *testing.T) {
	slow.Test(t)
	sh := archiveShape()
	sh.groups, sh.keptLogBytes = 1, 0
	inEitherFormat(t, sh, func(t *testing.T, s *scenario) {
		token := s.issue("leaked", time.Hour)
		s.mustRevoke(s.machines[0], "leaked")
		answer(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true})
		answer(s, api.CreateIndex, &recantpb.CreateIndexRequest{Name: "renewals", Prefix: "claim/", Field: "due"})
		for premium := range 100 {
			s.edit("clerk", premium)
		}
		_, others := s.roles()
		left, lost := others[0], s.except(others[0])
		left.replaceDiskAndStall()
		s.destroy(lost...)
		left.disk.Trap(nil)
		s.standIn(left, lost...)
		time.Sleep(10 * time.Second)
		plan := mustCall(left, api.PlanRecovery, &recantpb.PlanRecoveryRequest{})
		if plan.Groups[0].LacksHistoryTo == 0 {
			t.Fatalf("the survivor should lack history: %v", plan)
		}
		s.applyUntilDone(left, plan)
		if list := answer(s, api.ListSuspensions, &recantpb.ListSuspensionsRequest{}).Suspensions; len(list) != 1 || list[0].By != cluster.Actor {
			t.Fatalf("no replica had the record, so the cluster should have written it anew: %v", list)
		}
		for _, m := range s.machines {
			m.overwrite("ann", "new/1")
		}
		if code := put(left, &recantpb.Write{Key: "new/2", Value: []byte("1"), Actor: "job"}); code != recantpb.Code_CODE_ACTOR_SUSPENDED {
			t.Errorf("the suspended actor gets %v", code)
		}
		s.requireShutOut(token, left)

		for i := range 40 { // past several of the key's skip pointers, and into the live state
			answer(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: i%2 == 0, Reason: strings.Repeat("why ", 100)})
			time.Sleep(time.Second / 2)
		}
		left.overwrite("job", "new/2")
		answer(s, api.CreateIndex, &recantpb.CreateIndexRequest{Name: "renewals", Prefix: "new/", Field: "due"})
		later := s.issue("ann", time.Hour)
		s.mustRevoke(left, "ann")
		s.requireShutOut(later, left)
		s.requireShutOut(token, left)
	})
}

// replaceDiskAndStall leaves the node voting, without its oldest history or the current values that lie there.
func (m *machine) replaceDiskAndStall() {
	m.lose(dataDir)
	m.start()
	m.disk.Trap(func(op simdisk.Op) error {
		heals := strings.Contains(op.Path, "/data-00000") || strings.Contains(op.Path, "live")
		if op.Kind == simdisk.Write && heals && !strings.Contains(op.Path, fmt.Sprint("/", cluster.ControlGroup, "/")) {
			return syscall.EIO
		}
		return nil
	})
	time.Sleep(10 * time.Second)
}

func TestARollbackThatARecoveryCouldNotReadIsMendedBeforeItIsShown(t *testing.T) {
	slow.Test(t)
	sh := archiveShape()
	sh.nodes, sh.groups, sh.keptLogBytes = 6, 2, 0
	inEitherFormat(t, sh, func(t *testing.T, s *scenario) {
		status, hurt := s.awaitRest(), int(s.layout.GroupOf("_recovery/1"))
		losers, home := holders(status.Groups[hurt], s.machines), holders(status.Groups[1-hurt], s.machines)
		s.machines = slices.Concat(home, losers)
		r := &lossAhead{s, losers[0], losers[1:], 1 - hurt, status}
		r.overwrite("job", r.keyIn(hurt, "rate/"), "1")
		id := r.planAt(r.apart)
		r.loseWhat(func() {
			r.finishRollback(id, recantpb.RollbackAction_ROLLBACK_ACTION_START)
			for premium := range 100 {
				s.edit("clerk", premium)
			}
			home[0].replaceDiskAndStall()
			home[1].replaceDiskAndStall()
		})
		time.Sleep(10 * time.Second)
		plan := answer(s, api.PlanRecovery, &recantpb.PlanRecoveryRequest{})
		struck := home[2].atSync(epochDraft, 3, 15, home[2].killAtOnce)
		s.applyUntilDone(home[0], plan)
		<-struck
		if got, err := call(home[0], api.GetRollback, &recantpb.GetRollbackRequest{Id: id}); err == nil {
			t.Fatalf("no running replica should have the record: %v", got)
		}
		for _, m := range home {
			m.disk.Trap(nil)
		}
		home[2].start()
		s.await(func() error {
			got, err := call(home[0], api.GetRollback, &recantpb.GetRollbackRequest{Id: id})
			if err == nil && got.State != recantpb.RollbackState_ROLLBACK_STATE_PAUSED {
				t.Fatalf("its only revert is lost, and the rollback is %v", got)
			}
			return err
		})
		if done := r.finishRollback(id, recantpb.RollbackAction_ROLLBACK_ACTION_RESUME); done.Counts.Reverted != 1 {
			t.Errorf("the rollback ends as %v", done)
		}
		s.mustRevoke(home[2], "leaked") // the policy is mended too
	})
}
