package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// The holder knows that an election was committed, which contradicts the others, but may not know that its last write was.
func TestAContradictedNodeKeepsItsLastWriteWhileTheFormatHasNoGaps(t *testing.T) {
	supported := cluster.Supported
	t.Cleanup(func() { cluster.Supported = supported })
	cluster.Supported.Newest = cluster.FirstRolling
	runScenario(t, oneGroup(3), func(s *scenario) {
		old, holder := s.machines[:2], s.machines[2]
		left := snapshotMachines(old...)
		startAll(old...)
		s.awaitHealth()
		killSettled(old[1]) // so that the write needs the holder's disk
		s.await(func() error { _, err := get(holder, s.acked[0].Key); return err })
		common := len(s.acked)
		s.write(holder, 1)
		holder.losePower(0)
		lost := s.acked[common]
		s.acked = s.acked[:common]
		for range 4 { // elections, which take their terms past the holder's
			for i, m := range old {
				if m.kill(); left != nil {
					m.goBack(left[i])
				}
			}
			left = nil
			startAll(old...)
			s.await(func() error { _, err := s.tryWrite(old[0]); return err })
		}

		holder.start()
		s.await(func() error {
			if advice := s.adviceOf(old[0]); !strings.Contains(advice, "keeps its data") || !strings.Contains(advice, "which are in /salvage/") {
				return fmt.Errorf("the advice is %q", advice)
			}
			return nil
		})
		if salvaged := holder.salvage(); !strings.Contains(salvaged, string(valueOf(lost.Key))) {
			t.Errorf("the salvage lacks %s, and is %q", lost.Key, salvaged)
		}
		giveUpHistoryOf(holder)
	})
}
