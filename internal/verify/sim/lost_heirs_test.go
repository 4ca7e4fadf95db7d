package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// Only n2 and n3 have the heirs' writes. Both get back disks that have the seal and no heirs, which their marks give away.
func TestHeirsOfALostParentAreLost(t *testing.T) {
	for name, crash := range map[string]bool{"at once": false, "after a crash": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				n1, n2, n3 := s.machines[0], s.machines[1], s.machines[2]
				copied, images := []*machine{n2, n3}, make([]simdisk.Image, 2)
				sealed := []<-chan struct{}{n1.atFirstHeir(1, n1.killAtOnce)}
				for i, m := range copied {
					sealed = append(sealed, m.atFirstHeir(1, func() { images[i] = m.disk.Snapshot() }))
				}
				s.splitInto(2)
				for _, c := range sealed {
					<-c
				}
				time.Sleep(3 * time.Second)
				s.write(n2, 10)
				for i, m := range copied {
					m.swapDisk(images[i])
				}
				for _, m := range copied {
					if crash {
						s.killOnceDivided(m)
					}
				}
				for _, m := range s.machines {
					m.start()
				}
				s.requireNoService(n1, n2, n3)
				s.acked = nil // no disk has them, and the operator gives them up
				s.acceptLostMajority(n1)
				s.awaitGroups(2)
				s.write(n1, 1)
			})
		})
	}
}

// killOnceDivided starts a machine, and kills it when its store has the heirs and its log has yet to hear of them.
func (w *world) killOnceDivided(m *machine) {
	var divided, killed atomic.Bool
	struck := make(chan struct{})
	w.diary.watch(func(line string) {
		if strings.Contains(line, "split a group") {
			divided.Store(true)
		}
	})
	defer w.diary.watch(nil)
	m.disk.Trap(func(simdisk.Op) error {
		if divided.Load() && !killed.Swap(true) {
			m.killAtOnce()
			close(struck)
		}
		return nil
	})
	m.start()
	<-struck
}
