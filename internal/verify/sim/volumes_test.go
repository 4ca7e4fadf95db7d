package sim

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/recantpb"
)

const storeDir = dataDir + "/store"

// acceptLoss is the runbook's step for a stopped node that has lost one volume for good.
func (m *machine) acceptLoss() {
	disk, _ := m.disk.Mount()
	if err := durable.Write(disk, dataDir+"/accept-loss", nil); err != nil {
		m.world.t.Error(err)
	}
}

func TestEitherFullVolumeRefusesWritesAndServesReads(t *testing.T) {
	for _, dir := range []string{storeDir, logDir} {
		t.Run(path.Base(dir), func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				leave := func(free uint64) {
					for _, m := range s.machines {
						m.disk.SetVolume(dir, free)
					}
					time.Sleep(2 * time.Second)
				}
				m := s.machines[0]
				s.write(m, 20)
				leave(nearlyFull)
				if _, err := s.tryWrite(m); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "full") {
					t.Errorf("a write gave %v", err)
				}
				s.requireAcked(m)
				if status, err := m.status(); err != nil || !status.Nodes[0].DiskFull || status.Nodes[0].DiskFreeBytes != nearlyFull {
					t.Errorf("the status is %v, %v", status.GetNodes(), err)
				}
				leave(roomy)
			})
		})
	}
}

func (m *machine) requireRefusal(reason string) {
	m.launch(true)
	m.wait()
	if err := m.process.Load().err; err == nil || !strings.Contains(err.Error(), reason) {
		m.world.t.Errorf("%s returned %v, and should have said %q", m, err, reason)
	}
}

func TestAnOldOrEmptyVolumeIsRefusedAndLosesNothing(t *testing.T) {
	ends := map[string]func(*machine){
		"a stop":      func(m *machine) { m.stop() },
		"a power cut": func(*machine) { time.Sleep(1100 * time.Millisecond) },
	}
	for _, dir := range []string{storeDir, logDir} {
		for how, end := range ends {
			t.Run(path.Base(dir)+" after "+how, func(t *testing.T) {
				runScenario(t, oneGroup(1), func(s *scenario) {
					m, old := s.machines[0], s.machines[0].disk.Snapshot()
					s.write(m, 3)
					end(m)
					m.losePower(0)
					m.wait()
					current := m.disk.Snapshot()
					for _, spoil := range []func(){func() { m.disk.RestoreFolder(old, dir) }, func() { m.disk.Remove(dir) }} {
						spoil()
						m.requireRefusal(dir[1:] + " is empty, or older")
					}
					m.disk.RestoreFolder(current, dir)
					m.start()
				})
			})
		}
	}
}

func TestALostVolumeIsFilledFromTheOthers(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		for _, dir := range []string{storeDir, logDir} {
			m := s.machines[0]
			m.lose(dir)
			m.acceptLoss()
			m.start()
			s.awaitHealth()
			s.write(m, 3)
		}
	})
}

// No mark is left to show the loss.
func TestASoleReplicaWithAnOldLogWaitsForAVouch(t *testing.T) {
	for how, excuse := range map[string]func(*machine){
		"accepted":      (*machine).acceptLoss,
		"with no stamp": func(m *machine) { m.disk.Remove(logDir + "/owner.stamp") },
	} {
		t.Run(how, func(t *testing.T) {
			runScenario(t, oneGroup(1), func(s *scenario) {
				m, old, kept := s.machines[0], s.machines[0].disk.Snapshot(), len(s.acked)
				s.write(m, 3)
				m.stop()
				m.losePower(0)
				m.disk.RestoreFolder(old, logDir)
				excuse(m)
				m.start()
				s.requireNoService(m)
				s.giveUpWritesAfter(kept, m)
			})
		})
	}
}

func TestAnIdleFollowerStopsThoughItsLogHangs(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		time.Sleep(5 * time.Second)
		status, err := s.machines[0].status()
		succeed(t, err)
		m := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool {
			return m.name != status.Control.Leader && m.name != status.Groups[0].Leader
		})]
		m.disk.HangWrites(logDir)
		time.Sleep(2 * time.Second)
		m.stop()
		m.kill()
		m.start()
	})
}

func TestAStoreOnItsOwnVolumeIsRebuiltThere(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		const setAside = storeDir + "/damaged/history/0"
		victim, others := s.roles()
		victim.disk.SetVolume(storeDir, roomy)
		s.write(victim, 200)
		victim.stop()
		for _, name := range victim.disk.Files(rowsDir) {
			if strings.Contains(name, "MANIFEST") {
				victim.disk.Remove(name)
			}
		}
		for _, m := range others {
			m.kill()
		}
		victim.start()
		if time.Sleep(5 * time.Second); len(victim.disk.Files(setAside)) == 0 {
			t.Fatal("the old history has not been kept")
		}
		for _, m := range others {
			m.start()
		}
		s.awaitHealth()
		if time.Sleep(5 * time.Second); len(victim.disk.Files(setAside)) > 0 {
			t.Error("the old history outlasts its replacement's healing")
		}
	})
}
