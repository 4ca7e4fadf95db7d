package sim

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// Records of one size make parts of one size. Each comparison syncs a file, and holds up every group's first copy.
func TestAnEmptiedNodeComparesNoLivePartsOfUnrelatedGroups(t *testing.T) {
	runScenario(t, scanShape(4, 8<<10), func(s *scenario) {
		s.saveScans(600, 1, 500)
		m, comparisons := s.machines[2], new(atomic.Int32)
		s.useArchive(time.Second)
		time.Sleep(2 * time.Second)
		s.awaitEviction(16, s.machines...)
		m.lose(dataDir)
		m.start()
		m.disk.Trap(func(op simdisk.Op) error {
			if op.Kind == simdisk.Sync && op.Path == historyDir+"/twin" {
				comparisons.Add(1)
			}
			return nil
		})
		s.awaitHealth()
		parts := slices.DeleteFunc(m.disk.Files(historyDir), func(path string) bool { return !strings.Contains(path, "/live-") })
		if len(parts) < 8 || comparisons.Load() > 0 {
			t.Errorf("for %d parts, it made %d comparisons", len(parts), comparisons.Load())
		}
	})
}
