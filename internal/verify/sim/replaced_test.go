package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestAReplicaThatWasReplacedAfterAWrongVouchIsFenced(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		groups     uint32
		lostWrites int
	}{
		"its group has moved":       {groups: 2, lostWrites: 8},
		"and has been split":        {groups: 4, lostWrites: 8},
		"its log is the longer one": {groups: 2, lostWrites: 200},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, twoTrios(), func(s *scenario) {
				old, third := s.machines[3:5], s.machines[5]
				putBack := s.copyDisks(old...)
				s.write(third, c.lostWrites)
				s.awaitHealth()
				killSettled(third)
				ofThird := putBack()
				s.startForVouch(old...)
				s.vouchForAll(old[0], old...)
				s.replaceAfter(10)
				s.awaitRest()
				s.splitInto(c.groups)
				s.awaitGroups(int(c.groups))

				third.start()
				time.Sleep(10 * time.Second) // time enough to compare
				s.awaitKept(third)
				if s.requireSalvaged(old[0], third, ofThird) == 0 {
					t.Fatal("the vouch gave up no write")
				}
				third.disk.Remove("/salvage")
				giveUpHistoryOf(third)
				s.awaitRest()
				s.awaitAdvice("")
			})
		})
	}
}
