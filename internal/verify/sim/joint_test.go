package sim

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// changesInAMove are a learner's seat, the joint membership, and the end of that.
const changesInAMove = 3

// drainUntil drains a machine, and returns as a leader applies one of the changes of members in the first move whose group's name begins so.
func (s *scenario) drainUntil(m *machine, group string, change int32) {
	s.t.Helper()
	reached, seen := make(chan struct{}), new(atomic.Int32)
	pattern := regexp.MustCompile(`"changed members" .*shards="` + group + `[^"]*"`)
	first := ""
	s.diary.watch(func(line string) {
		_, name, found := strings.Cut(pattern.FindString(line), "shards=")
		if first = cmp.Or(first, name); found && name == first && seen.Add(1) == change {
			close(reached)
		}
	})
	defer s.diary.watch(nil)
	go func() { _ = s.machines[1].ask(drain, m) }() // the fault may take its reply
	select {
	case <-reached:
	case <-time.After(healPatience):
		s.t.Fatalf("%s had only %d changes of members", group, seen.Load())
	}
}

// withStandIn adds a machine to the first one's zone, which is where that one's replicas go. It returns the zone.
func (s *scenario) withStandIn() []*machine {
	first := s.machines[0]
	standIn := s.grow(s.nodes+1, first.name)
	s.awaitRest()
	s.machines = append(s.except(first), first)
	return set(first, standIn)
}

func TestNoMomentOfAMoveHangsOnOneZone(t *testing.T) {
	slow.Test(t)
	for _, group := range []string{"shards", "the control group"} {
		for change := range int32(changesInAMove) {
			t.Run(fmt.Sprint(group, ", change ", change+1), func(t *testing.T) {
				runScenario(t, withGroups(oneGroup(3), 3, 6), func(s *scenario) {
					s.replaceAfter(5)
					zone := s.withStandIn()
					s.drainUntil(zone[0], group, change+1)
					s.destroy(zone...)
					s.await(func() error { _, err := s.tryWrite(s.machines[0]); return err })
					s.await(func() error {
						_, err := call(s.machines[0], recantpb.RecantClient.GetNode, &recantpb.GetNodeRequest{Node: zone[0].name})
						return err
					})
					s.grow(5, "new")
					s.awaitRest()
				})
			})
		}
	}
}

// Each doubtful replica must hear from both sets of voters, and none may be left waiting for one that has gone.
func TestAMoveOutlastsRebootsInItsJointMembership(t *testing.T) {
	slow.Test(t)
	for name, rebooted := range map[string][]int{"one that stays": {0}, "the new one": {2}, "the one that leaves": {3}, "all": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, withGroups(oneGroup(3), 3, 6), func(s *scenario) {
				zone := s.withStandIn()
				s.drainUntil(zone[0], "shards", 2)
				for _, i := range rebooted {
					s.machines[i].losePower(0)
				}
				for _, i := range rebooted {
					s.machines[i].start()
				}
				s.change(drain, zone[0])
				s.awaitRest()
			})
		})
	}
}

// A leader sends entries before it has written them, so the newcomer's quick disk has the longest log, and it cannot yet lead.
func TestAPowerCutAsANewcomerGetsItsVoteNeedsNoOperator(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		old := holders(s.awaitRest().Groups[0], s.machines)
		leader := old[0].leader()
		followers := slices.DeleteFunc(slices.Clone(old), func(m *machine) bool { return m == leader })
		s.drainUntil(followers[1], "shards", 1)
		for _, m := range followers {
			m.disk.SetSyncTime(time.Minute)
		}
		time.Sleep(2 * time.Second) // the leader logs the joint membership, and cannot commit it
		leader.disk.SetSyncTime(time.Minute)
		time.AfterFunc(100*time.Millisecond, func() {
			for _, m := range s.machines {
				m.losePower(0)
				m.disk.SetSyncTime(s.syncTime)
			}
		})
		if _, err := s.tryWrite(leader); err == nil {
			t.Fatal("a write was acknowledged")
		}
		time.Sleep(time.Second)
		for _, m := range s.machines {
			m.start()
		}
		s.awaitRest()
	})
}
