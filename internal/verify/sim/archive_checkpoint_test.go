package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestACheckpointAfterARecentOneNeedsNoArchiveOnANewDisk(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		checkpoint := func(via *machine) error {
			_, err := callService(via, recantpb.NewEvidenceClient, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{})
			return err
		}
		vault := s.age(30 * time.Second)
		s.await(func() error { return checkpoint(s.machines[0]) })
		vault.Set(archivetest.Down)
		s.emptyCaches()
		s.machines[0].lose(dataDir)
		s.machines[0].start()
		s.awaitHealth()
		time.Sleep(5 * time.Second) // each preferred leader takes its group
		for premium, m := range s.machines {
			s.edit("ann", premium)
			if err := checkpoint(m); err != nil {
				s.t.Errorf("through %s: %v", m, err)
			}
		}
	})
}

func TestACheckpointOnFullDisksSparesTheNextTheArchive(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		checkpoint := func() error {
			_, err := callService(s.machines[0], recantpb.NewEvidenceClient, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{})
			return err
		}
		vault := s.age(30 * time.Second)
		s.leaveFree(nearlyFull)
		s.await(checkpoint)
		s.leaveFree(roomy)
		s.loseArchive(vault)
		s.must(checkpoint())
		vault.Set(archivetest.Sound)
	})
}

// The leader dies before its followers know that the first checkpoint's row has committed. The next is elected with that row unapplied.
func TestACheckpointAmidAnElectionBuildsOnTheLast(t *testing.T) {
	sh := archiveShape()
	sh.groups = 1
	runScenario(t, sh, func(s *scenario) {
		checkpoint := func(via *machine) error {
			_, err := callService(via, recantpb.NewEvidenceClient, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{})
			return err
		}
		vault := s.age(30 * time.Second)
		leader, others := s.roles()
		for _, m := range others {
			defer s.network.Lengthen(leader.host, m.host, 5*time.Millisecond)()
			m.disk.SetSyncTime(50 * time.Millisecond)
		}
		time.Sleep(time.Second)
		s.must(checkpoint(leader))
		leader.killAtOnce()
		for _, m := range others {
			s.network.Reset(leader.host, m.host)
		}
		vault.Set(archivetest.Down)
		if err := checkpoint(others[0]); err != nil {
			t.Error(err)
		}
		vault.Set(archivetest.Sound)
		leader.start()
	})
}
