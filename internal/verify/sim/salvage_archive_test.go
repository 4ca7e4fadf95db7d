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
		for premium := range 20 {
			s.edit("clerk", premium)
			time.Sleep(time.Second)
		}
		// The search for where the histories part goes back 1, 3, 7 and at last 127 s from the last write, into those edits.
		lastWrite := time.Now().Add((127 - 15) * time.Second)
		s.awaitEviction(s.machines[1].segments()/2, s.machines[1])
		time.Sleep(time.Until(lastWrite.Add(-70 * time.Second)))
		left, lost := s.machines[2], s.except(s.machines[2])
		left.stop()
		time.Sleep(3 * time.Second)
		s.edit("lost", 77)
		time.Sleep(time.Until(lastWrite))
		s.edit("lost", 78)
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
