package sim

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// keepingLogs is a cluster whose memory holds a few dozen entries, and whose disks keep the rest for those who lag.
func keepingLogs(replicas int) shape {
	sh := oneGroup(replicas)
	sh.keptLogBytes = 0
	return sh
}

func (m *machine) copiesFetched() int {
	return strings.Count(m.world.diary.String(), fmt.Sprintf(`"fetched a copy" node=%s shards="shards 0-63"`, m))
}

func (m *machine) requireCopies(want int) {
	m.world.t.Helper()
	m.world.awaitHealth()
	if got := m.copiesFetched(); got != want {
		m.world.t.Errorf("%s fetched %d copies, not %d", m, got, want)
	}
}

// writeSlowly leaves time for checkpoints, which release the log's files.
func (s *scenario) writeSlowly(via *machine, count int) {
	for range count / 20 {
		s.write(via, 20)
		time.Sleep(100 * time.Millisecond)
	}
}

func TestAFollowerThatLagsIsServedFromTheLogOnDisk(t *testing.T) {
	slow.Test(t)
	for name, fault := range map[string]func(*machine) (heal func()){
		"killed":     func(m *machine) func() { m.kill(); return m.start },
		"power lost": func(m *machine) func() { m.losePower(0); return m.start },
	} {
		for _, role := range []string{"follower", "leader"} {
			t.Run(name+" "+role, func(t *testing.T) {
				runScenario(t, keepingLogs(3), func(s *scenario) {
					away, others := s.roles()
					if role == "follower" {
						away, others = others[0], s.except(others[0])
					}
					heal := fault(away)
					s.await(func() error { _, err := s.tryWrite(others[0]); return err })
					s.writeSlowly(others[0], 300)
					kept := len(others[0].disk.Files(logDir))
					heal()
					away.requireCopies(0)

					s.writeSlowly(others[0], 20)
					time.Sleep(5 * time.Second)
					if left := len(others[0].disk.Files(logDir)); left >= kept {
						t.Errorf("the log had %d files while a replica was away, and still has %d", kept, left)
					}
				})
			})
		}
	}
}

// The leader's files hold an entry that was never committed, and then the one that took its place.
func TestAnOverwrittenEntryIsNotServedFromTheLog(t *testing.T) {
	runScenario(t, keepingLogs(5), func(s *scenario) {
		leader, others := s.roles()
		away := others[3]
		away.kill()
		heal := s.isolate(leader)
		abandoned, _ := s.tryWrite(leader)
		s.write(others[0], 3)
		heal()
		leader.awaitState("leader")
		s.writeSlowly(leader, 200)
		away.start()
		away.requireCopies(0)
		reply, err := call(away, recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: []string{abandoned}})
		if err != nil || reply.Records[0].Version != 0 {
			t.Errorf("reading the abandoned write gave %v, %v", reply, err)
		}
	})
}

func TestAReplicaThatLosesPowerWhileItCatchesUpGoesOn(t *testing.T) {
	runScenario(t, keepingLogs(3), func(s *scenario) {
		leader, others := s.roles()
		away := others[0]
		away.kill()
		s.writeSlowly(leader, 300)
		for _, syncs := range []int{1, 2, 3} {
			reached := make(chan struct{})
			away.start()
			away.disk.Trap(func(op simdisk.Op) error {
				if isHistorySync(op) {
					if syncs--; syncs == 0 {
						close(reached)
					}
				}
				return nil
			})
			select {
			case <-reached:
			case <-time.After(2 * time.Second):
			}
			away.losePower(50)
			s.writeSlowly(leader, 100)
		}
		away.start()
		away.requireCopies(0)
	})
}

// Far more is written during the copy than memory holds, as with a group that is a year old.
func TestASlowCopyIsNotOutrunByTheLog(t *testing.T) {
	runScenario(t, keepingLogs(3), func(s *scenario) {
		leader, others := s.roles()
		s.write(leader, 600)
		slow := others[0]
		slow.lose(dataDir)
		slow.start()
		heal := s.network.Lengthen(leader.host, slow.host, 200*time.Millisecond)
		s.await(func() error {
			var writers sync.WaitGroup
			for range 16 {
				writers.Go(func() {
					for range 16 {
						_, _ = s.tryWrite(leader)
					}
				})
			}
			if writers.Wait(); slow.copiesFetched() == 0 {
				return errors.New("the copy has not ended")
			}
			return nil
		})
		heal()
		slow.requireCopies(1)
	})
}

func TestTheKeptLogLeavesMostOfTheDiskFree(t *testing.T) {
	runScenario(t, keepingLogs(3), func(s *scenario) {
		leader, others := s.roles()
		others[0].kill()
		s.writeSlowly(leader, 400)
		kept := len(leader.disk.Files(logDir))
		leader.disk.SetFree(nearlyFull)
		others[1].disk.SetFree(nearlyFull)
		time.Sleep(5 * time.Second)
		if left := len(leader.disk.Files(logDir)); left >= kept {
			t.Errorf("the log had %d files, and still has %d on a full disk", kept, left)
		}
		leader.disk.SetFree(roomy)
		others[1].disk.SetFree(roomy)
		others[0].start()
		others[0].requireCopies(1)
	})
}
