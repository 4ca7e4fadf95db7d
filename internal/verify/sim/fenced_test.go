package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// parting is a cluster whose first two nodes went back to old disks, and were vouched for while the third was down.
type parting struct {
	*scenario
	vouched []*machine
	third   *machine
	// ofThird has the writes that the third node holds. Those of the others are in acked.
	ofThird []*recantpb.Ref
}

// part runs lost after the old disks were copied, and since after the vouch. Writes follow each. Then the third node returns.
func (s *scenario) part(lost, since func()) parting {
	p := parting{scenario: s, vouched: s.machines[:2], third: s.machines[2]}
	s.awaitHealth()
	images, common := []simdisk.Image{p.vouched[0].disk.Snapshot(), p.vouched[1].disk.Snapshot()}, slices.Clone(s.acked)
	lost()
	s.write(p.third, 10)
	s.awaitHealth()
	time.Sleep(time.Second) // so that its layout and what is committed are on disk
	p.third.kill()
	for i, m := range p.vouched {
		m.swapDisk(images[i])
		m.losePower(100)
	}
	for _, m := range p.vouched {
		m.start()
	}
	p.ofThird, s.acked = s.acked, common
	time.Sleep(5 * time.Second)
	s.vouchForAll(p.vouched[0], p.vouched...)
	since()
	s.write(p.vouched[0], 10)
	p.third.start()
	time.Sleep(10 * time.Second) // time enough to do harm
	return p
}

// keepThird follows the runbook.
func (p parting) keepThird() {
	giveUpHistoryOf(p.vouched...)
	time.Sleep(4 * time.Second)
	p.recover(p.vouched[0])
	p.acked = p.ofThird
	p.awaitHealth()
}

func (s *scenario) setReplaceAfter(seconds uint64) {
	s.t.Helper()
	if _, err := call(s.machines[0], recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{ReplaceAfterS: seconds}); err != nil {
		s.t.Fatal(err)
	}
}

// requireOneLayout has every node show so many groups and that setting, and advise nothing.
func (s *scenario) requireOneLayout(groups int, replaceAfterS uint64) {
	s.t.Helper()
	for _, m := range s.machines {
		s.await(func() error {
			status, err := m.status()
			if len(status.GetGroups()) != groups || status.Settings.ReplaceAfterS != replaceAfterS || len(status.Advice) > 0 {
				return fmt.Errorf("%s shows %v, %w", m, status, err)
			}
			return nil
		})
	}
}

func TestANodeWithAnotherLayoutIsFencedUntilTheOperatorChooses(t *testing.T) {
	slow.Test(t)
	for name, changes := range map[string]uint64{"the returning node's version is higher": 1, "it is lower": 20} {
		run := func(t *testing.T, choose func(parting)) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				p := s.part(func() {
					s.setReplaceAfter(900)
					s.splitInto(2)
					s.awaitGroups(2)
				}, func() {
					for left := changes; left > 0; left-- {
						s.setReplaceAfter(599 + left)
					}
				})
				for _, m := range p.vouched {
					s.requireAcked(m)
					if status, err := m.status(); !strings.Contains(strings.Join(status.GetAdvice(), " "), p.third.name+" is fenced") {
						t.Errorf("%s gives the advice %q, %v", m, status.GetAdvice(), err)
					}
				}
				if record, err := get(p.third, s.acked[len(s.acked)-1].Key); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
					t.Errorf("a read through %s gave %v, %v", p.third, record, err)
				}
				p.third.disk.Remove("/salvage")
				choose(p)
				s.requireAudit(p.third)
				s.setReplaceAfter(1200) // the layout moves on
				s.splitInto(4)
				s.awaitGroups(4)
				s.requireOneLayout(4, 1200)
			})
		}
		t.Run(name+", and it is given up", func(t *testing.T) {
			run(t, func(p parting) {
				giveUpHistoryOf(p.third)
				p.awaitHealth()
				p.requireOneLayout(1, 600)
			})
		})
		t.Run(name+", and it is kept", func(t *testing.T) {
			run(t, func(p parting) {
				p.keepThird()
				p.requireOneLayout(2, 900)
			})
		})
	}
}

func TestANodeThatMissedATrueVouchTakesTheLayoutsSince(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.setReplaceAfter(900)
		dead, others := s.powerCut()
		time.Sleep(5 * time.Second)
		s.vouchForAll(others[0], others...)
		dead.start()
		s.awaitHealth()
		s.splitInto(2)
		s.awaitGroups(2)
		s.requireOneLayout(2, 900)
	})
}

func TestAVouchAmongNodesThatAreCutOffChangesNothing(t *testing.T) {
	runScenario(t, twoTrios(), func(s *scenario) {
		unseated, timekeeper := s.machines[2], s.machines[3]
		s.change(drain, timekeeper) // so that nothing moves to it during the cut
		s.awaitRest()
		unseated.losePower(0)
		heal := s.isolate(unseated, timekeeper)
		s.change(drain, unseated)
		unseated.start()
		time.Sleep(5 * time.Second)
		if reply, err := call(timekeeper, api.Vouch, &recantpb.VouchRequest{Node: unseated.name, Reason: "a reboot"}); len(reply.GetNodes()) > 0 {
			t.Fatalf("the vouch gave %v, %v", reply, err)
		}
		heal()
		s.setReplaceAfter(900)
		s.requireOneLayout(2, 900)

		s.change(drain, s.machines[1]) // so that it may be given a seat again
		s.change(undrain, unseated)
		s.splitInto(4)
		s.awaitGroups(4)
		s.requireOneLayout(4, 900)
	})
}

// vouchAfterPowerCut starts two of three nodes, with every clock so far ahead, and vouches for them.
func (s *scenario) vouchAfterPowerCut(ahead time.Duration, running ...*machine) {
	s.t.Helper()
	for _, m := range s.machines {
		m.losePower(0)
		m.skew.Store(int64(ahead))
	}
	s.startForVouch(running...)
	mustCall(running[0], api.Vouch, &recantpb.VouchRequest{All: true, Reason: "a power cut"})
	s.write(running[0], 10)
}

// The first two nodes go back to disks from before a true vouch, and get a wrong one. Neither epoch descends from the other.
func TestSeparateRecoveriesRefuseEachOther(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		vouchedBefore bool
		aheadAtFirst  time.Duration
		keepThird     bool
	}{
		"and the third is kept":       {keepThird: true},
		"and the third is given up":   {},
		"after an earlier one":        {vouchedBefore: true, keepThird: true},
		"the first with clocks ahead": {aheadAtFirst: time.Hour, keepThird: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				p := parting{scenario: s, vouched: s.machines[:2], third: s.machines[2]}
				if c.vouchedBefore {
					s.vouchAfterPowerCut(time.Hour, p.vouched...)
					p.third.start()
				}
				putBack := s.copyDisks(p.vouched...)
				s.vouchAfterPowerCut(c.aheadAtFirst, p.vouched[0], p.third)
				p.vouched[1].start()
				s.awaitRest()
				killSettled(s.machines...)
				p.ofThird = s.acked
				putBack()
				s.vouchAfterPowerCut(0, p.vouched...)
				s.write(p.vouched[0], 30)
				p.third.start()

				time.Sleep(10 * time.Second) // time enough to do harm
				for _, m := range p.vouched {
					s.requireAcked(m)
					if advice := s.adviceOf(m); !strings.Contains(advice, "separate recovery has gone on with "+p.third.name) {
						t.Errorf("%s gives the advice %q", m, advice)
					}
				}
				if c.keepThird {
					p.keepThird()
				} else {
					giveUpHistoryOf(p.third)
				}
			})
		})
	}
}

func TestRecoveringFromTheFencedSideFencesTheOther(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		p := s.part(func() {}, func() {})
		s.awaitKept(p.third)
		if lost := s.requireSalvaged(p.vouched[0], p.third, p.ofThird); lost != 10 {
			t.Fatalf("%d writes are lost", lost)
		}
		emptied, other, since := p.vouched[0], p.vouched[1], s.acked
		giveUpHistoryOf(emptied)
		time.Sleep(5 * time.Second)
		s.recover(emptied, other.name)
		s.acked = p.ofThird
		s.awaitKept(other)
		if lost := s.requireSalvaged(p.third, other, since); lost != 30 {
			t.Fatalf("%d writes are lost", lost)
		}
		giveUpHistoryOf(other)
	})
}

func TestASurvivorThatWasHealingHealsFromAFencedDisk(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		survivor, whole, lost := s.machines[0], s.machines[1], s.machines[2]
		s.write(whole, 150)
		survivor.lose(dataDir)
		survivor.start()
		release := survivor.stallHealing()
		survivor.awaitState("healing")
		killSettled(whole)
		s.destroy(lost)
		release()
		s.standIn(survivor, lost)
		time.Sleep(5 * time.Second)
		if plan := s.recover(survivor); plan.Groups[0].LacksHistoryTo == 0 {
			t.Fatalf("the plan is %v", plan)
		}
		whole.start()
	})
}

// The survivor lacks the start of history, and must give the stand-in a copy all the same.
func TestASurvivorHealsFromFencedHeirsThatItHasNeverHeardOf(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		survivor, whole, lost := s.machines[0], s.machines[1], s.machines[2]
		s.write(whole, 150)
		survivor.lose(dataDir)
		survivor.start()
		release := survivor.stallHealing()
		survivor.awaitState("healing")
		survivor.stop()
		release()

		s.machines = s.except(survivor)
		added := s.grow(4, "")
		s.replaceAfter(5)
		s.awaitRest()
		s.splitInto(2)
		s.awaitGroups(2)
		time.Sleep(5 * time.Second) // for the parent to be dropped
		whole.kill()
		s.destroy(added, lost)

		s.machines = append(set(survivor), s.machines...)
		survivor.start()
		s.standIn(survivor, lost)
		time.Sleep(5 * time.Second)
		s.recover(survivor)
		s.write(survivor, 5)
		whole.start()
		s.awaitKept(whole) // it has the records of those orders
		giveUpHistoryOf(whole)
	})
}
