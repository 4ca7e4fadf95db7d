package sim

import (
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

func cutPower(machines ...*machine) {
	for _, m := range machines {
		m.losePower(0)
	}
	for _, m := range machines {
		m.wait()
	}
}

func (m *machine) logFiles() []string {
	return slices.DeleteFunc(m.disk.Files(logDir), func(name string) bool { return path.Ext(name) != ".log" })
}

// restartAndWrite leaves each store with the writes so far, and each log with one more in a new file.
func (s *scenario) restartAndWrite() {
	time.Sleep(31 * time.Second) // for a checkpoint
	for _, m := range s.machines {
		m.stop()
	}
	s.startAll()
	s.awaitHealth()
	s.write(s.machines[0], 1)
}

func (s *scenario) startAll() {
	for _, m := range s.machines {
		m.start()
	}
}

func (s *scenario) recoverFromLostLogs() {
	s.requireNoService(s.machines...)
	s.recover(s.machines[0])
}

// giveUpWritesAfter makes the recovery that the cluster must ask for. Each acknowledged write after so many must lie in a gap.
func (s *scenario) giveUpWritesAfter(kept int, via *machine) {
	s.t.Helper()
	s.acceptLostMajority(via)
	gaps := mustCall(via, api.Audit, &recantpb.AuditRequest{}).Gaps
	for _, ref := range s.acked[kept:] {
		if !s.inGap(ref, gaps) {
			s.t.Errorf("%v is given up, and the gaps are %v", ref, gaps)
		}
	}
	s.acked = s.acked[:kept]
}

// requireRecoveryForLastWrite starts machines that have all lost the last acknowledged write.
func (s *scenario) requireRecoveryForLastWrite() {
	s.startAll()
	s.requireNoService(s.machines...)
	s.giveUpWritesAfter(len(s.acked)-1, s.machines[0])
	s.awaitHealth()
	cutPower(s.machines...) // the loss must not be found a second time
	s.startAll()
}

func onOneAndThree(t *testing.T, test func(*scenario)) {
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) { runScenario(t, oneGroup(replicas), test) })
	}
}

func TestALogThatKeepsOnlyItsStampIsNotServedFrom(t *testing.T) {
	onOneAndThree(t, func(s *scenario) {
		s.restartAndWrite()
		cutPower(s.machines...)
		for _, m := range s.machines {
			for _, name := range m.logFiles() {
				m.disk.Remove(name)
			}
		}
		s.requireRecoveryForLastWrite()
	})
}

func TestALogWithoutItsNewestFileIsNotServedFrom(t *testing.T) {
	onOneAndThree(t, func(s *scenario) {
		s.restartAndWrite()
		cutPower(s.machines...)
		for _, m := range s.machines {
			m.disk.Remove(slices.Max(m.logFiles()))
		}
		s.requireRecoveryForLastWrite()
	})
}

// copyThenWrite copies the disks, has one more write acknowledged, and cuts the power, all before any count advances.
func (s *scenario) copyThenWrite() (old []simdisk.Image) {
	var stamped atomic.Bool
	for _, m := range s.machines {
		m.disk.Trap(func(op simdisk.Op) error {
			if op.Path == logDir+"/owner.stamp" {
				stamped.Store(true)
			}
			return nil
		})
	}
	for s.write(s.machines[0], 1); !stamped.Load(); {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond) // the nodes started together, so each has now stamped, and will not for a while
	for _, m := range s.machines {
		old = append(old, m.disk.Snapshot())
	}
	s.write(s.machines[0], 1)
	time.Sleep(100 * time.Millisecond) // for the last replica to log it
	cutPower(s.machines...)
	return old
}

func TestALogFromJustBeforeACrashIsNotServedFrom(t *testing.T) {
	onOneAndThree(t, func(s *scenario) {
		for i, old := range s.copyThenWrite() {
			s.machines[i].disk.RestoreFolder(old, logDir)
		}
		s.requireRecoveryForLastWrite()
	})
}

func TestAWholeLogMakesUpForOthersFromJustBeforeACrash(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		for copies := 1; copies <= 2; copies++ {
			for i, old := range s.copyThenWrite()[:copies] {
				s.machines[i].disk.RestoreFolder(old, logDir)
			}
			s.startAll()
			if copies == 2 { // as for any group in which most disks have lost writes and the rest have rebooted
				s.recoverFromLostLogs()
			} else {
				s.vouchBesideALostDisk(s.machines[2])
			}
			s.awaitHealth()
		}
	})
}

// A sole replica that took one of these for a loss would wait for a vouch.
func TestNoPowerCutAmidWritesIsTakenForALoss(t *testing.T) {
	runScenario(t, oneGroup(1), func(s *scenario) {
		m := s.machines[0]
		for n := range int64(16) {
			var seen atomic.Int64
			m.disk.Trap(func(op simdisk.Op) error {
				if (op.OnLog() || path.Base(op.Path) == "owner.stamp") && seen.Add(1) == n/2+1 {
					m.losePower(int(n%2) * 50)
				}
				return nil
			})
			for seen.Load() <= n/2 {
				_, _ = s.tryWrite(m) // the cut may fail it
			}
			m.start()
			s.awaitHealth()
		}
	})
}
