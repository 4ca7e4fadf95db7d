package sim

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// The node is the only replica. Each of its lives lasts one sync longer than the last, from its first sync of rows or an index.
func TestWhatIndexesArchivedHistoryShrinksThroughPowerCuts(t *testing.T) {
	slow.Test(t)
	sh := oneGroup(1)
	sh.segmentBytes, sh.recentSegments = 512, 2
	runScenario(t, sh, func(s *scenario) {
		m := s.machines[0]
		for premium := range 30 {
			s.edit(fmt.Sprint("clerk-", premium/10), premium)
		}
		s.write(m, 200)
		before, vault := s.signCheckpoint(), s.useArchive(time.Second)
		for n := int64(1); n <= 30; n++ {
			var syncs atomic.Int64
			m.disk.Trap(func(op simdisk.Op) error {
				if op.Kind == simdisk.Sync && (strings.Contains(op.Path, "/store/rows") || strings.Contains(op.Path, "/store/index")) && syncs.Add(1) == n {
					m.losePower(int(n%3) * 50)
				}
				return nil
			})
			m.process.Load().exitsWithin(5 * time.Second)
			if struck := syncs.Add(n) >= 2*n; struck {
				m.wait()
				m.start()
			}
		}
		s.awaitHealth()
		s.await(func() error {
			if len(vault.Under("indexes/")) == 0 {
				return fmt.Errorf("no index has left, and %d segments are on the disk", m.segments())
			}
			return nil
		})
		s.awaitAudits()
		s.requireVerifies(before)
	})
}
