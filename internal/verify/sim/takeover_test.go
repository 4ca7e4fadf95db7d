package sim

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestTheGapHasAllThatIsLostIfTheStandbysClocksAreBehind(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		t.Run(fmt.Sprint("reboots=", reboots), func(t *testing.T) {
			inRegions(t, longLogs(2), func(r *regions) { r.loseWritesBehindSlowClocks(reboots) })
		})
	}
}

func (r *regions) loseWritesBehindSlowClocks(reboots bool) {
	reboot := func() {
		powerOff(r.standby...)
		for _, m := range r.standby {
			m.skew.Store(int64(-time.Minute))
			m.start()
		}
	}
	reboot()
	r.awaitStandby()
	r.cut(r.machines, r.standby)
	time.Sleep(2 * time.Second)
	r.write(r.machines[0], 5)
	powerOff(r.machines...)
	if reboots {
		reboot()
		time.Sleep(5 * time.Second)
	}
	_, lost := r.takeOver(r.standby[0], recantpb.TokensKeep)
	if len(lost) != 5 {
		r.t.Fatalf("%d writes are lost", len(lost))
	}
	var gaps []*recantpb.Gap
	r.await(func() error {
		reply, err := call(r.machines[0], api.Audit, &recantpb.AuditRequest{})
		gaps = reply.GetGaps()
		return err
	})
	for _, ref := range lost {
		if !slices.ContainsFunc(gaps, func(g *recantpb.Gap) bool { return g.After < ref.Version && ref.Version <= g.UpTo }) {
			r.t.Errorf("%v is lost, and the gaps are %v", ref, gaps)
		}
	}
	if past := time.Until(time.Unix(0, int64(gaps[0].UpTo))); past > time.Second {
		r.t.Errorf("the gap ends %v after the lost region's time", past)
	}
}

func TestTheNewestKeysTokenCanTakeOver(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		for range 2 { // so that some node has no mirror of the policy
			r.growStandby()
		}
		r.awaitStandby()
		r.rotateKeys()
		for _, m := range r.standby {
			r.requireStatusCode(m, "a new", r.token, recantpb.Code_CODE_UNSPECIFIED) // it polls for that key, and then not for a while
		}
		r.rotateKeys()
		r.retireKeys()
		powerOff(r.machines...)
		for _, m := range r.standby {
			_, err := call(m, api.PlanRecovery, &recantpb.PlanRecoveryRequest{Shift: recantpb.ShiftTakeover})
			r.must(err)
		}
		r.takeOver(r.standby[0], recantpb.TokensKeep)
	})
}

// loseRegionAmidSwitch cuts the serving region's power once the nodes' log has a line so many times.
func (r *regions) loseRegionAmidSwitch(line string, times int) {
	old := r.machines
	r.write(old[0], 5)
	plan := answer(r.scenario, api.PlanRecovery, &recantpb.PlanRecoveryRequest{Shift: recantpb.ShiftSwitch})
	var switching sync.WaitGroup
	switching.Go(func() {
		_, _ = call(old[0], api.Recover, &recantpb.RecoverRequest{Plan: plan.Id, Shift: recantpb.ShiftSwitch}) // its node dies
	})
	for began := time.Now(); strings.Count(r.diary.String(), line) < times; time.Sleep(time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			r.t.Fatalf("the log lacks %q", line)
		}
	}
	powerOff(old...)
	switching.Wait()
}

func (r *regions) bringBackAsStandby() {
	r.write(r.machines[0], 5)
	for _, m := range r.standby {
		m.start()
	}
	r.settleStandby()
}

func TestASwitchEndsIfItsRegionIsLostOnceThePlanIsTaken(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		r.loseRegionAmidSwitch("began a new epoch", 1)
		r.machines, r.standby = r.standby, r.machines
		r.await(func() error {
			reply, err := call(r.machines[0], api.Audit, &recantpb.AuditRequest{})
			if len(reply.GetGaps()) > 0 {
				t.Errorf("the switch left the gaps %v", reply.Gaps)
			}
			return err
		})
		r.bringBackAsStandby()
	})
}

func TestARegionThatIsLostAmidASwitchIsFenced(t *testing.T) {
	for _, frozen := range []int{1, 3, 6} {
		t.Run(fmt.Sprint(frozen, " frozen"), func(t *testing.T) {
			inRegions(t, longLogs(2), func(r *regions) {
				r.loseRegionAmidSwitch("frozen for a recovery", frozen)
				r.takeOver(r.standby[0], recantpb.TokensKeep)
				r.bringBackAsStandby()
			})
		})
	}
}
