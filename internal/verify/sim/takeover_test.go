package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestTheGapHasAllThatIsLostIfTheStandbysClocksAreBehind(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		powerOff(r.standby...)
		for _, m := range r.standby {
			m.skew.Store(int64(-time.Minute))
			m.start()
		}
		r.awaitStandby()
		r.cut(r.machines, r.standby)
		time.Sleep(2 * time.Second)
		r.write(r.machines[0], 5)
		powerOff(r.machines...)
		_, lost := r.takeOver(r.standby[0], recantpb.TokensKeep)
		if len(lost) != 5 {
			t.Fatalf("%d writes are lost", len(lost))
		}
		var gaps []*recantpb.Gap
		r.await(func() error {
			reply, err := call(r.machines[0], api.Audit, &recantpb.AuditRequest{})
			gaps = reply.GetGaps()
			return err
		})
		var broken error
		for _, ref := range lost {
			if !slices.ContainsFunc(gaps, func(g *recantpb.Gap) bool { return g.After < ref.Version && ref.Version <= g.UpTo }) {
				broken = fmt.Errorf("%v is lost, and the gaps are %v", ref, gaps)
			}
		}
		knownbug.Shows(t, "takeover-gap-ends-by-standbys-clock", broken)
	})
}

func TestTheNewestKeysTokenCanTakeOver(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		r.rotateKeys()
		r.requireStatusCode(r.standby[0], "a new", r.token, recantpb.Code_CODE_UNSPECIFIED) // it polls for that key, and then not for a while
		r.rotateKeys()
		r.retireKeys()
		powerOff(r.machines...)
		_, err := call(r.standby[0], api.PlanRecovery, &recantpb.PlanRecoveryRequest{Shift: recantpb.ShiftTakeover})
		if err != nil && !strings.Contains(err.Error(), "does not know the token's signing key") {
			t.Fatal(err)
		}
		knownbug.Shows(t, "standby-lacks-the-newest-key", err)
		for _, m := range r.machines {
			m.start()
		}
	})
}

func TestARegionThatIsLostAmidASwitchIsFenced(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		old := r.machines
		plan := answer(r.scenario, api.PlanRecovery, &recantpb.PlanRecoveryRequest{Shift: recantpb.ShiftSwitch})
		var switching sync.WaitGroup
		switching.Go(func() {
			_, _ = call(old[0], api.Recover, &recantpb.RecoverRequest{Plan: plan.Id, Shift: recantpb.ShiftSwitch}) // its node dies
		})
		for began := time.Now(); !strings.Contains(r.diary.String(), "began a new epoch"); time.Sleep(time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatal("no node has taken the plan")
			}
		}
		powerOff(old...)
		switching.Wait()
		r.takeOver(r.standby[0], recantpb.TokensKeep)
		for _, m := range old {
			m.start()
		}
		time.Sleep(10 * time.Second)
		var broken error
		if advice := r.adviceOf(r.machines[0]); strings.Contains(advice, "separate recovery") {
			broken = errors.New(advice)
		}
		knownbug.Shows(t, "region-lost-amid-switch-is-not-fenced", broken)
		for _, m := range old {
			m.kill()
		}
	})
}
