package sim

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// switchUntil begins a switch, and returns once something has happened. The function waits for the call's end.
func (r *regions) switchUntil(happened func() bool) (wait func()) {
	plan := answer(r.scenario, api.PlanRecovery, &recantpb.PlanRecoveryRequest{Shift: recantpb.ShiftSwitch})
	ended, via := make(chan struct{}), r.machines[0]
	go func() {
		defer close(ended)
		_, _ = call(via, api.Recover, &recantpb.RecoverRequest{Plan: plan.Id, Shift: recantpb.ShiftSwitch}) // the test cuts it short
	}()
	for began := time.Now(); !happened(); time.Sleep(100 * time.Microsecond) {
		if time.Since(began) > 10*time.Second {
			r.t.Fatal("the switch has not come that far")
		}
	}
	return func() { <-ended }
}

func TestTheOldRegionTakesOverIfTheNewIsLostAmidASwitch(t *testing.T) {
	inRegions(t, longLogs(3), func(r *regions) {
		var load sync.WaitGroup
		for _, m := range r.machines { // so that the logs end between cuts
			load.Go(func() {
				for err := error(nil); err == nil; time.Sleep(7 * time.Millisecond) {
					_, err = r.tryWrite(m)
				}
			})
		}
		wait := r.switchUntil(func() bool { return strings.Contains(r.diary.String(), `"began a new epoch" node=`+r.machines[0].name) })
		powerOff(r.standby...)
		wait()
		load.Wait()
		r.machines, r.standby = r.standby, r.machines
		r.await(func() error {
			status, err := r.standby[0].status()
			if err == nil && !status.Standby.GetReady() {
				err = recantpb.Invalidf("the standby is %v", status.Standby)
			}
			return err
		})
		if _, lost := r.takeOver(r.standby[0], recantpb.TokensKeep); len(lost) > 0 {
			t.Errorf("%v are lost", lost)
		}
		r.requireAcked(r.machines[0])
	})
}

func TestAPowerCutAmidASwitchLeavesNoGap(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		r.write(r.machines[0], 10)
		wait := r.switchUntil(func() bool {
			folder, _ := r.standby[0].disk.Mount()
			info, err := folder.Stat("/data/epoch")
			return err == nil && info.Size() > 1000 // with a plan
		})
		time.Sleep(2 * time.Millisecond)
		all := slices.Concat(r.machines, r.standby)
		powerOff(all...)
		wait()
		startAll(all...)
		r.machines, r.standby = r.standby, r.machines
		r.await(func() error { _, err := r.tryWrite(r.machines[0]); return err })
		r.requireAcked(r.machines[0])
		if gaps := answer(r.scenario, api.Audit, &recantpb.AuditRequest{}).Gaps; len(gaps) > 0 {
			t.Errorf("the gaps are %v", gaps)
		}
		r.awaitStandby()
	})
}
