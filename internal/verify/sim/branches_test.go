package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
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
	for _, m := range p.vouched {
		m.lose(dataDir)
	}
	for _, m := range p.vouched {
		m.start()
	}
	time.Sleep(4 * time.Second)
	if _, err := call(p.third, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{Node: p.third.name, Reason: "keep"}); err != nil {
		p.t.Fatal(err)
	}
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

func TestLayoutsThatPartedAtAVouchWaitForTheOperatorsChoice(t *testing.T) {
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
					if status, err := m.status(); !strings.Contains(strings.Join(status.GetAdvice(), " "), "The layout of "+p.third.name) {
						t.Errorf("%s gives the advice %q, %v", m, status.GetAdvice(), err)
					}
				}
				if record, err := get(p.third, s.acked[len(s.acked)-1].Key); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
					t.Errorf("a read through %s gave %v, %v", p.third, record, err)
				}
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
				p.third.lose(dataDir)
				p.third.disk.Remove("/layout")
				p.third.start()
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

func TestAVouchedNodeThatHasLostItsSeatTakesTheLayoutsSince(t *testing.T) {
	runScenario(t, twoTrios(), func(s *scenario) {
		unseated, timekeeper := s.machines[2], s.machines[3]
		s.change(drain, timekeeper) // so that nothing moves to it during the cut
		s.awaitRest()
		unseated.losePower(0)
		heal := s.isolate(unseated, timekeeper)
		s.change(drain, unseated)
		unseated.start()
		s.await(func() error {
			// It applies, and may then wait in vain for the shard of its own record.
			_, _ = call(timekeeper, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{Node: unseated.name, Reason: "a reboot"})
			status, err := unseated.status()
			if !slices.ContainsFunc(status.GetControl().GetReplicas(), func(r *recantpb.ReplicaStatus) bool { return r.Term > cluster.VouchTerms }) {
				return fmt.Errorf("no vouch shows in %v, %w", status.GetControl(), err)
			}
			return nil
		})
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

func TestTheSettingsOfAHistoryThatIsGivenUpGoWithIt(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.setReplaceAfter(900)
		p := s.part(func() {}, func() { s.setReplaceAfter(600) })
		p.keepThird()
		status, err := p.third.status()
		if err != nil {
			t.Fatal(err)
		}
		record, _ := get(p.third, "_cluster/settings")
		t.Logf("%s", record.GetValue())
		if got := status.Settings.ReplaceAfterS; got != 900 {
			err = fmt.Errorf("the history that was kept has 900 s, and the status shows %d s", got)
		}
		knownbug.Shows(t, "dropped-history-leaves-its-settings", err)
	})
}
