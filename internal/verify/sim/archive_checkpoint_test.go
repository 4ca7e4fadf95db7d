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
