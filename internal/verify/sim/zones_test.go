package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestALostZoneFailsNoSaveAndDelaysNoneForLong(t *testing.T) {
	slow.Test(t)
	for how, lose := range map[string]func(*machine){"killed": (*machine).kill, "silent": func(m *machine) { m.losePower(0) }} {
		t.Run(how, func(t *testing.T) {
			runScenario(t, withGroups(serving(3), 3, 12), func(s *scenario) {
				for number := 4; number <= 6; number++ {
					s.grow(number, fmt.Sprint("n", number-3))
				}
				s.awaitRest()
				st := s.startStaff()
				defer st.stop()
				for zone := range 3 { // one has the keeper of the time, and one leads the sign-in policy's shard
					a, b := s.machines[zone], s.machines[zone+3]
					s.requireWithin(500*time.Millisecond, st.longest(func() { lose(a); lose(b); time.Sleep(time.Second) }), "the longest save at the loss")
					s.requireWithin(25*time.Millisecond, st.longest(func() { time.Sleep(time.Second) }), "the longest save three seconds later")
					a.start()
					b.start()
					time.Sleep(3 * time.Second)
				}
			})
		})
	}
}
