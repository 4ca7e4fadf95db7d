package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// revival is a cluster that was recovered from old disks: two of each group's three.
type revival struct {
	*scenario
	running, away []*machine
	// lost has the writes since those disks were copied. They are not in acked.
	lost []*recantpb.Ref
}

// revive runs missed after the old disks were copied. It then writes some records before the recovery, and some after.
func (s *scenario) revive(lostWrites int, missed func()) revival {
	r := revival{scenario: s, away: set(s.machines[2], s.machines[5])}
	r.running = s.except(r.away...)
	putBack := s.copyDisks(r.running...)
	missed()
	s.write(s.machines[0], lostWrites)
	killSettled(s.machines...)
	r.lost = putBack()
	s.startForVouch(r.running...)
	s.recover(r.running[3])
	s.write(r.running[3], 8)
	return r
}

// rejoin starts the nodes that were away. The writes since the recovery must stay, and those before it be accounted for.
func (r revival) rejoin(holders ...*machine) {
	r.t.Helper()
	startAll(r.away...)
	time.Sleep(10 * time.Second) // time enough to do harm
	r.awaitKept(holders...)
	for _, m := range r.except(holders...) {
		r.requireAcked(m)
	}
	for _, ref := range r.lost {
		i := slices.IndexFunc(holders, func(m *machine) bool { return strings.Contains(m.salvage(), string(valueOf(ref.Key))) })
		if i < 0 || r.requireSalvaged(r.running[0], holders[i], []*recantpb.Ref{ref}) != 1 {
			r.t.Fatalf("%v should be lost, and salvaged", ref)
		}
	}
	giveUpHistoryOf(holders...)
	r.awaitRest()
}

func TestWritesSinceARecoveryOutlastAnEarlierSplit(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		groups, lostWrites int
		restart            bool
	}{
		"the heirs took no writes":    {4, 0, false},
		"they took some":              {4, 12, false},
		"they were split again":       {8, 12, false},
		"the recovered nodes restart": {4, 12, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, twoTrios(), func(s *scenario) {
				r := s.revive(c.lostWrites, func() {
					s.splitInto(uint32(c.groups))
					s.awaitGroups(c.groups)
				})
				for _, m := range r.running {
					if c.restart {
						m.kill()
						m.start()
					}
				}
				time.Sleep(10 * time.Second)
				s.requireAcked(r.running[2]) // with no word from the third replica
				if c.lostWrites == 0 {
					r.rejoin(r.away[0]) // it has the record of the order to split
				} else {
					r.rejoin(r.away...)
				}
			})
		})
	}
}

func TestWritesSinceARecoveryOutlastAnEarlierMove(t *testing.T) {
	slow.Test(t)
	runScenario(t, twoTrios(), func(s *scenario) {
		r := s.revive(12, func() {
			for _, m := range s.machines[3:] {
				s.change(drain, m)
			}
			s.awaitRest()
		})
		r.rejoin(r.away[0]) // the other was drained before those writes
	})
}

// The fenced nodes can end nobody's doubt, and have no helper until the shards serve.
func TestARebootBesideFencedNodesTakesAnotherRecovery(t *testing.T) {
	slow.Test(t)
	runScenario(t, twoTrios(), func(s *scenario) {
		r := s.revive(12, func() {
			s.splitInto(4)
			s.awaitGroups(4)
		})
		cutPower(r.running[2:]...)
		startAll(slices.Concat(r.running[2:], r.away)...)
		s.acceptLostMajority(r.running[0])
		killSettled(r.away...)
		r.rejoin(r.away...)
	})
}

func TestAnOldDiskFromBetweenATrueVouchAndASplitGetsItsHeirs(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.powerCut()
		time.Sleep(5 * time.Second)
		s.vouchForAll(others[0], others...)
		dead.start()
		s.awaitRest()
		image := others[0].disk.Snapshot()
		s.splitInto(4)
		s.awaitGroups(4)
		s.write(dead, 8)
		others[0].restoreAndReboot(image)
		s.awaitGroups(4)
	})
}

func TestAnOldNodeThatHearsTheOtherSideFirstFollowsTheRecovery(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		recovered, third, outsider := s.machines[:2], s.machines[2], s.machines[3]
		putBack := s.copyDisks(s.except(third)...)
		s.splitInto(2)
		s.awaitGroups(2)
		killSettled(third)
		putBack()
		s.startForVouch(recovered...)
		s.recover(recovered[0])
		s.write(recovered[0], 5)

		heal := s.isolate(recovered...)
		startAll(third, outsider)
		time.Sleep(5 * time.Second) // time enough to take the third's layout
		heal()
		time.Sleep(10 * time.Second) // and to think better of it
		s.requireAcked(outsider)
	})
}
