package sim

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const storeDir = dataDir + "/store"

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
