package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
)

func TestASalvageGoesOnOnceTheArchiveIsBack(t *testing.T) {
	slow.Test(t)
	simulate(t, archiveShape(), func(w *world) {
		s := &scenario{world: w}
		s.write(w.machines[0], 3)
		vault := s.age(5 * time.Second)
		editFor := func(seconds int) {
			for premium := range seconds {
				s.edit("clerk", premium)
				time.Sleep(time.Second)
			}
		}
		editFor(30)
		left, lost := s.machines[2], s.except(s.machines[2])
		s.awaitHealth()
		left.stop()
		time.Sleep(3 * time.Second)
		editFor(15) // the search for where the histories part doubles its step, and so overshoots
		s.destroy(lost...)
		left.start()
		s.standIn(left, lost[0])[0].vault.Store(vault)
		s.recoverWithLoss(left)

		vault.Set(archivetest.Down)
		s.machines = append(s.machines, lost[1])
		lost[1].start()
		if time.Sleep(20 * time.Second); lost[1].salvage() != "" {
			t.Fatal("the salvage should need the archive")
		}
		vault.Set(archivetest.Sound)
		s.await(func() error {
			if lost[1].salvage() == "" {
				return errors.New("there is no salvage")
			}
			return nil
		})
	})
}
