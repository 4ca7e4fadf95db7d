package sim

import (
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

func (s *scenario) signCheckpoint() []byte {
	return askEvidence(s, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{}).Document
}

func (s *scenario) requireVerifies(checkpoint []byte) {
	s.t.Helper()
	if v := askEvidence(s, recantpb.EvidenceClient.Verify, &recantpb.VerifyRequest{Checkpoint: checkpoint}); !v.Intact {
		s.t.Errorf("verify finds %v", v)
	}
}

func TestHeirsKeepOneCopyOfTheirParentsOpenSegments(t *testing.T) {
	sh := oneGroup(1)
	sh.segmentBytes = 1 << 20
	runScenario(t, sh, func(s *scenario) {
		s.write(s.machines[0], 100)
		before := s.signCheckpoint()
		var copies sync.Map
		s.machines[0].disk.Trap(func(op simdisk.Op) error {
			if op.Kind == simdisk.Write && strings.Contains(op.Path, ".unborn/data-000000-") {
				copies.Store(path.Dir(op.Path), true)
			}
			return nil
		})
		s.splitInto(8)
		s.awaitGroups(8)
		var folders []any
		for folder := range copies.Range {
			folders = append(folders, folder)
		}
		if len(folders) != 1 {
			t.Errorf("the first segment was copied to %v", folders)
		}
		s.requireAudit(s.machines[0])
		s.requireVerifies(before)
	})
}

// The node is the only replica, so nothing could mend what it lost.
func TestACheckpointVerifiesAfterAPowerCutAtAnySyncOfASplit(t *testing.T) {
	slow.Test(t)
	for n, struck := int64(1), true; struck; n++ {
		runScenario(t, oneGroup(1), func(s *scenario) {
			m := s.machines[0]
			s.edit("clerk", 1)
			s.write(m, 30)
			before := s.signCheckpoint()
			var begun atomic.Bool
			var syncs atomic.Int64
			m.disk.Trap(func(op simdisk.Op) error {
				if strings.Contains(op.Path, ".unborn/") {
					begun.Store(true)
				}
				if begun.Load() && op.Kind == simdisk.Sync && strings.Contains(op.Path, "/store/") && !strings.Contains(op.Path, "owner") && syncs.Add(1) == n {
					m.losePower(int(n%3) * 50)
				}
				return nil
			})
			s.splitInto(2)
			m.process.Load().exitsWithin(10 * time.Second)
			if struck = syncs.Add(n) >= 2*n; struck { // if not, it now never will be
				m.wait()
				m.start()
			}
			s.awaitGroups(2)
			s.write(m, 30)
			s.requireVerifies(before)
			if !struck && n < 10 {
				t.Errorf("a split had only %d syncs", n-1)
			}
		})
	}
}
