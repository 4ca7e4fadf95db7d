package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

// revival is a cluster in which two replicas of a group went back to disks from before a split, and were vouched for.
type revival struct {
	*scenario
	// running also has one node of the control group. The others are down.
	running, vouched []*machine
	third            *machine
	// since has the writes that the vouched replicas have acknowledged. They are not in acked.
	since []*recantpb.Ref
}

// reviveParent runs lost after the old disks were copied.
func (s *scenario) reviveParent(lost func()) revival {
	r := revival{scenario: s, vouched: s.machines[3:5], third: s.machines[5]}
	r.running = set(s.machines[0], r.vouched[0], r.vouched[1]) // half the nodes, as they must agree on the time
	putBack := s.copyDisks(r.running...)
	lost()
	killSettled(s.machines...)
	putBack()
	s.startForVouch(r.running...)

	// It applies, and then waits in vain for the shard of its own record. The writes show that it has applied.
	via := r.vouched[1]
	_, _ = call(via, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{All: true, Reason: "a power cut"})
	before := len(s.acked)
	for range 4 {
		s.await(func() error { _, err := s.tryWrite(via); return err })
	}
	r.since, s.acked = slices.Clone(s.acked[before:]), s.acked[:before]
	if err := s.missingVia(via, r.since); err != nil {
		s.t.Fatal(err)
	}
	return r
}

func startAll(machines ...*machine) {
	for _, m := range machines {
		m.start()
	}
}

func (r revival) awaitLayoutOf(groups int) {
	r.t.Helper()
	for _, m := range r.vouched {
		r.await(func() error {
			if status, err := m.status(); len(status.GetGroups()) != groups {
				return fmt.Errorf("%s shows %v, %w", m, status, err)
			}
			return nil
		})
	}
}

func (s *scenario) awaitNamedAsContradicted(machines ...*machine) {
	s.t.Helper()
	s.await(func() error {
		status, err := s.machines[0].status()
		advice := strings.Join(status.GetAdvice(), " ")
		for _, m := range s.machines {
			if strings.Contains(advice, m.name+" holds committed") != slices.Contains(machines, m) {
				return errors.Join(err, fmt.Errorf("the advice is %q", advice))
			}
		}
		return nil
	})
}

// giveUpHistoryOf follows the runbook.
func giveUpHistoryOf(machines ...*machine) {
	for _, m := range machines {
		m.lose(dataDir)
		m.disk.Remove("/layout")
	}
	startAll(machines...)
}

func TestWritesSinceAVouchForSomeShardsOutlastAnEarlierSplit(t *testing.T) {
	allReturn := func(r revival, _ int) { startAll(r.except(r.running...)...) }
	for name, c := range map[string]struct {
		groups, lostWrites int
		rejoin             func(r revival, groups int)
	}{
		"the heirs took no writes": {4, 0, allReturn},
		"they took some":           {4, 12, allReturn},
		"they were split again":    {8, 12, allReturn},
		"the vouched nodes restart before the third returns": {4, 12, func(r revival, groups int) {
			startAll(r.machines[1:3]...)
			r.awaitLayoutOf(groups)
			killSettled(r.vouched...)
			startAll(r.machines[3:]...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, twoTrios(), func(s *scenario) {
				r := s.reviveParent(func() {
					s.splitInto(uint32(c.groups))
					s.awaitGroups(c.groups)
					s.write(s.machines[0], c.lostWrites)
				})
				c.rejoin(r, c.groups)
				r.awaitLayoutOf(c.groups)
				s.awaitNamedAsContradicted(r.third)
				for _, m := range s.machines {
					if err := s.missingVia(m, r.since); err != nil {
						t.Fatal(err)
					}
				}

				s.acked = append(s.acked, r.since...)
				giveUpHistoryOf(r.third)
			})
		})
	}
}

func TestARevivedParentThatCannotBeSealedStopsItsShards(t *testing.T) {
	runScenario(t, twoTrios(), func(s *scenario) {
		r := s.reviveParent(func() {
			s.splitInto(4)
			s.awaitGroups(4)
			s.write(s.machines[0], 12)
		})
		for _, m := range r.vouched {
			m.losePower(100)
		}
		startAll(s.machines[1:]...)
		s.awaitNamedAsContradicted(r.vouched...)
		time.Sleep(10 * time.Second) // time enough to fill heirs
		if record, err := get(s.machines[0], r.since[0].Key); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Errorf("a read gave %v, %v", record, err)
		}
		giveUpHistoryOf(r.vouched...)
		s.acceptLostMajority(s.machines[0])
		s.awaitRest()
	})
}

func TestAVouchByNameForARevivedParentLeavesAnAlert(t *testing.T) {
	runScenario(t, twoTrios(), func(s *scenario) {
		r := s.reviveParent(func() {
			s.splitInto(4)
			s.awaitGroups(4)
			s.write(s.machines[0], 12)
		})
		killSettled(r.vouched...)
		startAll(s.machines[1], s.machines[2], r.third)
		for i, m := range r.vouched { // one at a time, so that they elect nobody
			m.start()
			s.awaitNamedAsContradicted(r.vouched[:i+1]...)
		}
		time.Sleep(7 * time.Second) // so that they have just asked it again, and both take part before they next do
		var vouches sync.WaitGroup
		for _, m := range r.vouched {
			// It applies, and may then wait in vain for the shard of its own record.
			vouches.Go(func() {
				_, _ = call(s.machines[0], recantpb.RecantClient.Vouch, &recantpb.VouchRequest{Node: m.name, Reason: "keep"})
			})
		}
		vouches.Wait()
		time.Sleep(20 * time.Second) // time enough for the alert to return
		losers := r.vouched
		if strings.Contains(s.adviceOf(s.machines[0]), r.third.name+" holds committed") { // they had a leader before they heard of the seal
			losers = set(r.third)
		}
		s.awaitNamedAsContradicted(losers...)
		if giveUpHistoryOf(losers...); len(losers) > 1 {
			s.acceptLostMajority(s.machines[0])
		}
		s.awaitRest()
	})
}

func TestARevivedParentsShardsServeWithoutTheThirdReplica(t *testing.T) {
	runScenario(t, twoTrios(), func(s *scenario) {
		r := s.reviveParent(func() {
			s.splitInto(4)
			s.awaitGroups(4)
		})
		startAll(s.machines[1:3]...)
		r.awaitLayoutOf(4)
		time.Sleep(10 * time.Second) // time enough to make heirs
		_, err := get(r.vouched[0], r.since[0].Key)
		knownbug.Shows(t, "revived-parent-waits-for-the-third", err)

		r.third.start()
		s.awaitNamedAsContradicted(r.third)
		s.acked = append(s.acked, r.since...)
		giveUpHistoryOf(r.third)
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

func TestWritesSinceAVouchForSomeShardsOutlastAnEarlierMove(t *testing.T) {
	runScenario(t, twoTrios(), func(s *scenario) {
		r := s.reviveParent(func() {
			for _, m := range s.machines[3:] {
				s.change(drain, m)
			}
			s.awaitRest()
		})
		startAll(s.except(r.running...)...)
		s.awaitNamedAsContradicted(r.vouched...)
		s.awaitRest()
		knownbug.Shows(t, "move-hides-writes-since-partial-vouch", s.missingVia(s.machines[0], r.since))
		giveUpHistoryOf(r.vouched...)
	})
}
