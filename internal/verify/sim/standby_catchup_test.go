package sim

import (
	"crypto/rand"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// burst writes so many values of 8 kB in one request.
func (r *regions) burst(values int) {
	req := &recantpb.WriteRequest{}
	for range values {
		req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "burst/" + rand.Text(), Value: fmt.Appendf(nil, "%q", strings.Repeat(rand.Text(), 300))})
	}
	answer(r.scenario, api.Write, req)
}

// shortLogs is a shape whose logs do not outlast a burst.
func shortLogs(groups int) shape {
	sh := longLogs(groups)
	sh.keptLogBytes, sh.retainBytes, sh.logFileBytes = 1, 16<<10, 4<<10
	return sh
}

// A write that waits for its shard comes before the first barrier, so the cut rises to just below it.
func TestAStandbyCatchesUpAfterALongOutage(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		heal := r.cut(r.machines, r.standby)
		time.Sleep(33*time.Second + 30*time.Millisecond)
		r.write(r.machines[0], 1)
		r.burst(600) // a reply ends before the next barrier
		heal()
		r.awaitWholeStandby()
	})
}

func TestNoMirrorWaitsForOneThatCannotCopy(t *testing.T) {
	inRegions(t, shortLogs(1), func(r *regions) {
		powerOff(r.standby...)
		r.outrunTheLog()
		r.standby[0].disk.SetFree(1 << 20)
		startAll(r.standby...)
		r.awaitStandby()
		r.standby[0].disk.SetFree(roomy)
		r.awaitWholeStandby()
	})
}

func (r *regions) outrunTheLog() {
	for range 12 {
		r.burst(20)
		time.Sleep(time.Second)
	}
}

func TestAStandbyCanTakeOverAfterAnyOfItsCopies(t *testing.T) {
	slow.Test(t)
	for _, copies := range []int{2, 5, 8} {
		for _, splits := range []bool{false, true} {
			t.Run(fmt.Sprintf("copies=%d,splits=%v", copies, splits), func(t *testing.T) {
				inRegions(t, shortLogs(3), func(r *regions) { r.loseRegionAmidCopies(copies, splits) })
			})
		}
	}
}

func (r *regions) loseRegionAmidCopies(copies int, splits bool) {
	r.write(r.machines[0], 20)
	r.awaitStandby()
	had := len(r.acked)
	powerOff(r.standby...)
	if splits {
		r.splitInto(6)
		r.awaitGroups(6)
	}
	r.outrunTheLog()
	copies += r.copies()
	startAll(r.standby...)
	for began := time.Now(); r.copies() < copies; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.t.Fatalf("there are only %d copies", r.copies())
		}
	}
	powerOff(r.machines...)
	time.Sleep(2 * time.Second)
	if status, err := r.standby[0].status(); !status.GetStandby().GetReady() {
		r.t.Fatalf("the standby is %v, %v", status.GetStandby(), err)
	}
	if r.takeOver(r.standby[0], recantpb.TokensKeep); len(r.acked) < had {
		r.t.Fatalf("it had %d writes, and has kept %d", had, len(r.acked))
	}
	r.requireAcked(r.machines[0])
	r.bringBackAsStandby()
}

func TestAStandbyIsNotReadyBeforeItHasSavedItsLayout(t *testing.T) {
	runScenario(t, longLogs(2), func(s *scenario) {
		r := s.newStandby(3)
		for _, m := range r.standby {
			m.disk.Trap(func(op simdisk.Op) error {
				if strings.Contains(op.Path, "/layout") {
					return syscall.EIO
				}
				return nil
			})
		}
		time.Sleep(5 * time.Second)
		if status := answer(s, api.Status, &recantpb.StatusRequest{}); status.Standby.Ready {
			t.Fatalf("the standby is %v", status.Standby)
		}
		for _, m := range r.standby {
			m.disk.Trap(nil)
		}
		r.awaitStandby()
		r.rebootAndTakeOver()
	})
}

// rebootAndTakeOver wants all that was written.
func (r *regions) rebootAndTakeOver() {
	powerOff(append(r.machines, r.standby...)...)
	startAll(r.standby...)
	time.Sleep(5 * time.Second)
	if _, lost := r.takeOver(r.standby[0], recantpb.TokensKeep); len(lost) > 0 {
		r.t.Fatalf("%v are lost", lost)
	}
}

func TestWhatTheStandbyHadOutlastsANewEpochAndAReboot(t *testing.T) {
	for name, begin := range map[string]func(*regions){
		"recovery": func(r *regions) { r.recover(r.machines[0]) },
		"switch":   func(r *regions) { r.switchOver(r.machines[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			sh := longLogs(2)
			sh.logFileBytes = 64 << 20 // so no store takes a checkpoint of its own accord
			inRegions(t, sh, func(r *regions) {
				r.write(r.machines[0], 20)
				r.awaitStandby()
				begin(r)
				r.write(r.machines[0], 20)
				r.awaitStandby()
				r.rebootAndTakeOver()
			})
		})
	}
}

func TestAStandbyThatIsFarBehindIsNotWhole(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		powerOff(r.standby...)
		for _, m := range r.standby { // by their own time, they would be far more behind
			m.skew.Store(int64(time.Minute))
			m.start()
		}
		r.awaitWholeStandby()
		for _, m := range r.standby[1:] {
			m.disk.SetFree(1 << 20)
		}
		time.Sleep(15 * time.Second)
		for _, via := range []*machine{r.machines[0], r.standby[0]} {
			status, err := via.status()
			if s := status.GetStandby(); !s.GetReady() || !strings.Contains(s.GetIncomplete(), "lacks the last 1") || !strings.Contains(s.GetHeldBy(), "has no room for shards") ||
				!strings.Contains(strings.Join(status.Advice, " "), s.GetHeldBy()) {
				t.Fatalf("%s says %v, %v", via, status, err)
			}
		}
		for _, m := range r.standby[1:] {
			m.disk.SetFree(roomy)
		}
		r.awaitWholeStandby()
	})
}

func TestAStandbysNodeIsRemovedOnlyWithASuccessorOrWithAll(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		r.write(r.machines[0], 10)
		remove := func(m *machine) error { return r.machines[0].ask(recantpb.NodeAction_NODE_ACTION_REMOVE, m) }
		if err := remove(r.standby[0]); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
			t.Fatalf("the removal of one node of three gives %v", err)
		}
		powerOff(r.standby...)
		time.Sleep(10 * time.Second)
		for _, m := range r.standby {
			r.must(remove(m))
		}
		r.await(func() error {
			if status, err := r.machines[0].status(); err != nil || status.Standby != nil {
				return fmt.Errorf("the standby is %v, %w", status.GetStandby(), err)
			}
			return nil
		})
	})
}

func TestTheLogIsKeptForTheSlowestMirror(t *testing.T) {
	sh := shortLogs(2)
	sh.keptLogBytes = 0
	inRegions(t, sh, func(r *regions) {
		copies := r.copies()
		powerOff(r.standby[2])
		r.outrunTheLog()
		r.standby[2].start()
		powerOff(r.standby[1]) // so that the cut waits for the slowest
		r.awaitStandby()
		r.standby[1].start()
		if r.awaitWholeStandby(); r.copies() != copies {
			t.Fatalf("it took %d copies", r.copies()-copies)
		}
	})
}

func TestTheLogThatIsKeptForTheStandbyOutlastsARestart(t *testing.T) {
	sh := shortLogs(1)
	sh.keptLogBytes = 0
	inRegions(t, sh, func(r *regions) {
		copies := r.copies()
		powerOff(r.standby...)
		r.outrunTheLog()
		for _, m := range r.machines {
			m.stop()
			m.start()
			time.Sleep(3 * time.Second)
		}
		startAll(r.standby...)
		var broken error
		if r.awaitWholeStandby(); r.copies() != copies {
			broken = fmt.Errorf("it took %d copies", r.copies()-copies)
		}
		knownbug.Shows(t, "restart-forgets-kept-log", broken)
	})
}

func TestAFollowerThatLagsAtASwitchNeedsNoCopy(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		copies, slow := r.copies(), r.machines[2]
		heal := r.cut(set(slow), r.machines[:2])
		time.Sleep(3 * time.Second)
		r.write(r.machines[0], 20)
		r.awaitStandby()
		r.switchOver(r.standby[0])
		heal()
		if r.awaitWholeStandby(); r.copies() != copies {
			t.Fatalf("it took %d copies", r.copies()-copies)
		}
	})
}

func TestAMirrorThatWasGivenUpIsKeptUntilOthersHaveItsGroup(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		r.write(r.machines[0], 20)
		r.awaitStandby()
		r.replaceAfter(10)
		powerOff(r.standby...)
		time.Sleep(15 * time.Second)
		for range 3 {
			r.growStandby().disk.SetFree(1 << 20) // so its copies take for ever
		}
		time.Sleep(10 * time.Second)
		startAll(r.standby[:3]...)
		time.Sleep(time.Second)
		for _, m := range r.standby[3:] {
			m.disk.SetFree(roomy)
		}
		powerOff(r.machines...)
		time.Sleep(5 * time.Second)
		if _, lost := r.takeOver(r.standby[0], recantpb.TokensKeep); len(lost) > 0 {
			t.Fatalf("%v are lost", lost)
		}
		r.requireAcked(r.machines[0])
	})
}

func TestAParentIsNotKeptForAMirrorThatHasNoRoom(t *testing.T) {
	inRegions(t, longLogs(1), func(r *regions) {
		for _, m := range r.standby {
			m.disk.SetFree(1 << 20)
		}
		time.Sleep(2 * time.Second)
		r.splitInto(2)
		r.await(func() error {
			if n := strings.Count(r.diary.String(), "dropping a replica"); n < len(r.machines) {
				return fmt.Errorf("%d nodes have dropped it", n)
			}
			return nil
		})
	})
}
