package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAFencedNodeRefusesAnOperatorWhoWasRevokedLater(t *testing.T) {
	slow.Test(t)
	simulate(t, oneGroup(3), func(w *world) {
		s := &scenario{world: w}
		olga := s.issue("olga", time.Hour)
		fenced, _ := s.vouchWrongly(func() {}, func() {})
		s.awaitKept(fenced)
		serving := s.except(fenced)
		s.requireStatusCode(fenced, "olga's good", olga, recantpb.Code_CODE_UNSPECIFIED)
		s.mustRevoke(serving[0], "olga")
		s.requireShutOut(olga, s.machines...)
		s.requireStatusCode(fenced, "olga's", olga, recantpb.Code_CODE_FORBIDDEN)
		if _, err := get(fenced.bearer(olga), "any"); err == nil || strings.Contains(err.Error(), "salvage/") {
			t.Errorf("a refusal should not say what the node holds, and it is %v", err)
		}
		if advice := s.adviceOf(fenced); !strings.Contains(advice, fenced.name+" is fenced") {
			t.Errorf("another operator is advised %q", advice)
		}

		// One node of the later epoch is enough, although it has no majority and both have just started.
		killSettled(s.machines...)
		startAll(serving[1], fenced)
		s.await(func() error { _, err := fenced.status(); return err })
		s.requireStatusCode(fenced, "olga's", olga, recantpb.Code_CODE_FORBIDDEN)
	})
}

func TestAFencedNodeTellsALaterOperatorThatItIsFenced(t *testing.T) {
	slow.Test(t)
	simulate(t, oneGroup(3), func(w *world) {
		s := &scenario{world: w}
		retired := s.token
		fenced, _ := s.vouchWrongly(func() {}, both(s.rotateKeys, s.retireKeys))
		s.awaitKept(fenced)
		if _, err := fenced.status(); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "this node is fenced") {
			t.Errorf("a token of a later key gets %v", err)
		}
		s.requireStatusCode(fenced, "the retired", retired, recantpb.Code_CODE_FORBIDDEN)
	})
}

func TestAFencedNodeThatWasRemovedRefusesARevokedOperator(t *testing.T) {
	slow.Test(t)
	simulate(t, oneGroup(3), func(w *world) {
		s := &scenario{world: w}
		olga, third := s.issue("olga", time.Hour), s.machines[2]
		s.vouchWrongly(func() {}, func() {
			s.machines = s.except(third)
			s.grow(4, "")
			s.change(remove, third)
			s.machines = append(s.machines, third)
			s.mustRevoke(s.machines[0], "olga")
		})
		if _, err := third.bearer(olga).status(); err == nil || !strings.Contains(err.Error(), third.name+" is fenced") {
			t.Errorf("the status gave %v", err)
		}
	})
}

func TestFencedNodesThatKnowTheTimeTakeNoRecoveryFromARevokedOperator(t *testing.T) {
	slow.Test(t)
	simulate(t, withGroups(oneGroup(3), 4, 4), func(w *world) {
		s := &scenario{world: w}
		applier, mallory := s.token, s.issue("mallory", time.Hour)
		serving, fenced := s.fenceHalf()
		s.mustRevoke(serving[0], "mallory")
		via := fenced[0].bearer(mallory)
		_, plan := call(via, api.PlanRecovery, &recantpb.PlanRecoveryRequest{})
		_, apply := call(via, api.Recover, &recantpb.RecoverRequest{Plan: "any", AcceptLoss: true})
		_, vouch := call(via, api.Vouch, &recantpb.VouchRequest{All: true})
		for name, err := range map[string]error{"a plan": plan, "a recovery": apply, "a vouch": vouch} {
			if recantpb.CodeOf(err) != recantpb.Code_CODE_FORBIDDEN {
				t.Errorf("%s gave %v", name, err)
			}
		}
		_, err := call(fenced[0].bearer(applier), api.PlanRecovery, &recantpb.PlanRecoveryRequest{LeaveOut: []string{serving[0].name, serving[1].name}})
		if recantpb.CodeOf(err) != recantpb.Code_CODE_FORBIDDEN || !strings.Contains(err.Error(), "runs on a later history") {
			t.Errorf("not even a token that both histories let in should fence nodes that serve, and it got %v", err)
		}
	})
}

func TestAFencedHistorysOperatorGoesBackToItOnceTheLaterEpochIsDestroyed(t *testing.T) {
	slow.Test(t)
	simulate(t, oneGroup(3), func(w *world) {
		s := &scenario{world: w}
		own := s.token
		fenced, _ := s.vouchWrongly(func() { s.overwrite(s.machines[0], "kept", "1") }, both(s.rotateKeys, s.retireKeys))
		s.requireStatusCode(fenced, "the retired", own, recantpb.Code_CODE_FORBIDDEN)
		later := s.except(fenced)
		s.destroy(later...)
		s.requireStatusCode(fenced, "its own operator's", own, recantpb.Code_CODE_UNSPECIFIED)
		s.token = own
		s.standIn(fenced, later...)
		s.recoverWithLoss(fenced)
		s.awaitHealth()
		if record, err := get(fenced, "kept"); string(record.GetValue()) != "1" {
			t.Errorf("the fenced history's write reads as %v, %v", record, err)
		}
	})
}
