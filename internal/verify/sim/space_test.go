package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// liveLog returns the log's files that a restart would read, the oldest first.
func (m *machine) liveLog() []string {
	return slices.Sorted(slices.Values(slices.DeleteFunc(m.disk.Files(logDir), func(name string) bool { return !strings.HasSuffix(name, ".log") })))
}

// tryWriteTo is tryWrite with a key in one group.
func (s *scenario) tryWriteTo(g cluster.GroupID, via *machine) error {
	for s.layout.GroupOf(fmt.Sprint("policy/", s.keys+1)) != g {
		s.keys++
	}
	_, err := s.tryWrite(via)
	return err
}

// stopOneGroup kills the followers of the first group in turn. It returns them, the survivor, and a group of its that goes on.
func (s *scenario) stopOneGroup(between func(survivor *machine)) (dead []*machine, survivor *machine, healthy cluster.GroupID) {
	time.Sleep(2 * time.Second) // for the preferred leaders
	holders := s.layout.Wanted(0)
	survivor, dead = s.machines[holders[0]-1], set(s.machines[holders[1]-1], s.machines[holders[2]-1])
	groups := s.layout.GroupsOn(holders[0])
	healthy = groups[slices.IndexFunc(groups, func(g cluster.GroupID) bool {
		return g != cluster.ControlGroup && len(cluster.Without(s.layout.Wanted(g), holders[1:]...)) >= 2
	})]
	dead[0].kill()
	between(survivor)
	dead[1].kill()
	return dead, survivor, healthy
}

func TestAGroupThatHasLongHadNoLeaderKeepsNoLogForItsPeers(t *testing.T) {
	slow.Test(t)
	sh := withGroups(oneGroup(3), 5, 5)
	sh.keptLogBytes = 0
	runScenario(t, sh, func(s *scenario) {
		s.replaceAfter(20)
		dead, survivor, healthy := s.stopOneGroup(func(survivor *machine) {
			s.await(func() error { return s.tryWriteTo(0, survivor) })
			time.Sleep(time.Second)
		})
		for range 600 {
			s.await(func() error { return s.tryWriteTo(healthy, survivor) })
		}
		if time.Sleep(time.Minute); len(survivor.disk.Files(logDir)) > 14 {
			t.Errorf("the log has %d files", len(survivor.disk.Files(logDir)))
		}
		for _, m := range dead {
			m.start()
		}
		s.awaitRest()
	})
}

func TestOneGroupWithNoMajorityDoesNotPinTheSharedLog(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 5, 5), func(s *scenario) {
		const stuck = cluster.GroupID(0)
		dead, survivor, healthy := s.stopOneGroup(func(*machine) {})
		if s.tryWriteTo(stuck, survivor) == nil { // it stays in the survivor's log
			t.Fatal("a group with no majority took a write")
		}
		for range 300 {
			if err := s.tryWriteTo(healthy, survivor); err != nil {
				t.Fatal(err)
			}
		}
		if time.Sleep(time.Minute); len(survivor.liveLog()) > 4 {
			t.Errorf("a restart would read %d files", len(survivor.liveLog()))
		}
		survivor.kill()
		for _, m := range append(dead, survivor) {
			m.start()
		}
	})
}

func TestWritesInFlightAsDisksFillDoNotJamTheLog(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		var writers sync.WaitGroup
		for _, m := range others {
			defer s.network.Lengthen(m.host, leader.host, 20*time.Millisecond)() // so the leader hears of it late
			m.disk.SetFree(quiteFull)
		}
		for range 100 {
			writers.Go(func() {
				if _, err := s.tryWrite(leader); err != nil && !strings.Contains(err.Error(), "nearly full") {
					t.Errorf("a write was neither committed nor refused: %v", err)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		writers.Wait()
		s.requireAcked(leader)
		for _, m := range others {
			m.disk.SetFree(roomy)
		}
		time.Sleep(time.Second)
	})
}

func TestTheBacklogOfAFullFollowerIsNotSentWithEachWrite(t *testing.T) {
	sh := oneGroup(3)
	sh.retainBytes = 1 << 20
	runScenario(t, sh, func(s *scenario) {
		leader, others := s.roles()
		sound, full := others[0], others[1]
		full.disk.SetFree(quiteFull)
		time.Sleep(time.Second)
		s.write(leader, 200)
		toSound, toFull := s.network.Sent(leader.host, sound.host), s.network.Sent(leader.host, full.host)
		s.write(leader, 200)
		toSound, toFull = s.network.Sent(leader.host, sound.host)-toSound, s.network.Sent(leader.host, full.host)-toFull
		if toFull > 4*toSound {
			t.Errorf("the full follower was sent %d bytes, and the other %d", toFull, toSound)
		}
		full.disk.SetFree(roomy)
	})
}

func TestDamagedHistoryMakesWayOnlyIfItMustAndOthersHaveIt(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		const setAside = dataDir + "/store.damaged/history/0"
		victim, others := s.roles()
		s.write(victim, 200)
		victim.stop()
		for _, name := range victim.disk.Files(rowsDir) {
			if strings.Contains(name, "MANIFEST") {
				victim.disk.Remove(name)
			}
		}
		others[0].kill()
		victim.disk.SetFree(nearlyFull)
		victim.start()
		if time.Sleep(5 * time.Second); len(victim.disk.Files(setAside)) == 0 {
			t.Fatal("the old history has gone, with one other replica up")
		}
		others[0].start()
		if time.Sleep(5 * time.Second); len(victim.disk.Files(setAside)) > 0 {
			t.Error("the old history still takes the room that its replacement needs")
		}
		victim.disk.SetFree(roomy)
	})
}

func TestARefillBreaksOffBeforeItFillsTheDisk(t *testing.T) {
	// A first copy brings each column's last segments, and healing the rest, several to a request.
	for name, fillsAt := range map[string]string{"the first copy": ".seg", "healing": "-000003-"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				m := s.machines[2]
				s.write(s.machines[0], 600)
				m.lose(dataDir)
				var filled atomic.Pointer[string]
				m.start()
				m.disk.Trap(func(op simdisk.Op) error {
					if op.Kind != simdisk.Write || !strings.Contains(op.Path, "/history/0/") || !strings.HasSuffix(op.Path, ".seg") {
						return nil
					}
					if strings.Contains(op.Path, fillsAt) && filled.CompareAndSwap(nil, &op.Path) {
						m.disk.SetFree(quiteFull)
						time.Sleep(200 * time.Millisecond) // in which the node measures its disk; a copy holds no mutex here
					} else if last := filled.Load(); last != nil && *last != op.Path {
						t.Errorf("it went on to write %s", op.Path)
					}
					return nil
				})
				var refused, whole atomic.Bool
				s.diary.watch(func(line string) {
					refused.CompareAndSwap(false, strings.Contains(line, "the disk of node n3 is nearly full"))
					whole.CompareAndSwap(false, strings.Contains(line, `"has all history" node=n3`))
				})
				awaitLine := func(seen *atomic.Bool) {
					s.await(func() error {
						if !seen.Load() {
							return errors.New("n3 has not said so")
						}
						return nil
					})
				}
				awaitLine(&refused)
				m.disk.Trap(nil)
				m.disk.SetFree(roomy)
				awaitLine(&whole)
				s.diary.watch(nil)
			})
		})
	}
}

func TestReplicasHealInTurnOnADiskWithRoomForOne(t *testing.T) {
	slow.Test(t)
	const groups = 3
	runScenario(t, withGroups(oneGroup(3), 3, groups), func(s *scenario) {
		m := s.machines[2]
		s.write(s.machines[0], 600*groups)
		m.lose(dataDir)
		var whole, writing, overflows atomic.Int32
		s.diary.watch(func(line string) {
			if strings.Contains(line, `"has all history" node=n3`) && !strings.Contains(line, "control") {
				whole.Add(1)
			}
		})
		m.start()
		m.disk.Trap(func(op simdisk.Op) error {
			if op.Kind != simdisk.Write || !strings.Contains(op.Path, "-000003-") { // which only healing brings
				return nil
			}
			before := overflows.Load()
			if writing.Add(1) > 1 {
				overflows.Add(1)
				m.disk.SetFree(quiteFull)
			}
			time.Sleep(200 * time.Millisecond) // in which the node measures its disk
			if writing.Add(-1) == 0 {
				m.disk.SetFree(roomy)
			}
			if overflows.Load() > before {
				return syscall.ENOSPC
			}
			return nil
		})
		s.await(func() error {
			if whole.Load() < groups {
				return fmt.Errorf("%d replicas are whole, after %d overflows", whole.Load(), overflows.Load())
			}
			return nil
		})
		m.disk.Trap(nil)
		s.diary.watch(nil)
		if overflows.Load() == 0 {
			t.Error("the replicas never began together")
		}
	})
}
