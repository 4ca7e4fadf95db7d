package sim

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// Free space at which a node takes no writes as leader, and at which it takes none as follower either.
const (
	nearlyFull = 900 << 20
	quiteFull  = 100 << 20
	roomy      = simdisk.Capacity / 2
)

// The write needs the follower's sync, as the third replica is dead.
func TestAFailedLogSyncIsNotAcknowledged(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		others[1].kill()
		others[0].failOnce(syscall.EIO, isLogSync)
		if _, err := s.tryWrite(leader); err == nil {
			t.Error("a write that only one replica synced was acknowledged")
		}
		others[0].requireExit(syscall.EIO)
		others[0].start()
		others[1].start()
	})
}

func TestAFailedSyncStopsTheNode(t *testing.T) {
	for name, matches := range map[string]func(simdisk.Op) bool{"log": isLogSync, "history": isHistorySync} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				leader, others := s.roles()
				leader.failOnce(syscall.EIO, matches)
				for range 100 {
					_, _ = s.tryWrite(others[0]) // one that is in flight may have an unknown outcome
				}
				leader.requireExit(syscall.EIO)
				s.write(others[0], 3)
				leader.start()
			})
		})
	}
}

func TestFullDisksRefuseWritesAndServeReads(t *testing.T) {
	for _, free := range []uint64{nearlyFull, quiteFull} {
		t.Run(fmt.Sprint(free>>20, " MiB free"), func(t *testing.T) {
			sh := oneGroup(3)
			sh.groups = 3
			runScenario(t, sh, func(s *scenario) {
				for i, m := range s.machines {
					m.disk.SetFree(free)
					time.Sleep(2 * time.Second)
					if i == 0 { // the other two are a majority
						s.write(m, 20)
					} else if _, err := s.tryWrite(m); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "full") {
						t.Fatalf("with %d full disks a write gave %v", i+1, err)
					}
					s.requireAcked(m)
					if status, err := m.status(); err != nil || !status.Nodes[i].DiskFull {
						t.Errorf("the status should show that %s is full: %v, %v", m, status, err)
					}
				}
				for _, m := range s.machines {
					m.disk.SetFree(roomy)
				}
				time.Sleep(time.Second)
			})
		})
	}
}

func TestOneSlowDiskDoesNotHoldUpTheMajority(t *testing.T) {
	const slow, quick = 2 * time.Second, 50 * time.Millisecond
	for i, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				leader, others := s.roles()
				sluggish := set(leader, others[0])[i]
				sluggish.disk.SetSyncTime(slow)
				var took []time.Duration
				for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(quick) {
					began := time.Now()
					s.write(others[1], 1)
					took = append(took, time.Since(began))
				}
				// A slow leader delays the write in flight, while it is found out and hands over.
				if slowed := slices.DeleteFunc(took, func(d time.Duration) bool { return d < quick }); len(slowed) > 1-i {
					t.Errorf("writes took %v", slowed)
				}
				sluggish.disk.SetSyncTime(s.syncTime)
			})
		})
	}
}

// No read meets the damage before the scrub does. The mended node is then the only source for the others.
func TestDamageIsFoundAndRepaired(t *testing.T) {
	slow.Test(t)
	for _, dir := range []string{logDir, historyDir, rowsDir} {
		t.Run(dir[strings.LastIndex(dir, "/")+1:], func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				leader, others := s.roles()
				s.write(leader, 200)
				leader.stop()
				for _, name := range leader.disk.Files(dir) {
					if dir != rowsDir || strings.HasSuffix(name, ".sst") {
						leader.disk.Flip(name)
					}
				}
				leader.start()
				time.Sleep(90 * time.Second)
				s.awaitHealth()
				for _, m := range others {
					m.lose(dataDir)
				}
				for _, m := range others {
					m.start()
				}
				s.requireWaitForLostMajority()
				s.acceptLostMajority(leader) // so all that is served from here on is the repaired replica's
			})
		})
	}
}

// If Pebble retried the compaction without a pause, simulated time would stand still and this would hang.
func TestACompactionThatMeetsDamage(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		for strings.Count(s.diary.String(), "will be rebuilt") == 0 {
			if s.write(leader, 1); len(s.acked) > 900 {
				t.Fatal("the damage was never found")
			}
			for _, name := range others[0].disk.Files(rowsDir) {
				if strings.HasSuffix(name, ".sst") {
					others[0].disk.Flip(name)
				}
			}
		}
	})
}

// Two requests whose bodies are slow to come keep the node stopping. One of them then reads the damaged rows.
func TestDamageFoundDuringAStopDoesNotFailIt(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		m := others[0]
		s.write(leader, 200)
		m.stop() // so that the rows are in tables, and not in its cache
		m.start()
		s.roles()

		const body = `{"keys":["policy/1"]}`
		begin := func() net.Conn {
			conn, err := s.callers.Dial(context.Background(), string(m.host)+":1")
			if err != nil {
				t.Fatal(err)
			}
			fmt.Fprintf(conn, "POST /v1/read HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", m.host, s.token, len(body))
			return conn
		}
		reader, idler := begin(), begin()
		time.Sleep(10 * time.Millisecond)
		m.process.Load().stop()
		time.Sleep(10 * time.Millisecond)
		for _, name := range m.disk.Files(rowsDir) {
			for i := 0; i < 100 && strings.HasSuffix(name, ".sst"); i++ {
				m.disk.Flip(name)
			}
		}
		fmt.Fprint(reader, body)
		time.Sleep(time.Second)
		reader.Close()
		idler.Close()

		m.requireExit(nil)
		if !strings.Contains(s.diary.String(), "will be rebuilt") {
			t.Error("the store was not set aside")
		}
		m.start()
	})
}

// One bit in one table at a time, so that the node often opens and meets the damage in the background.
func TestARestartThatMeetsDamage(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		flips := 0
		for range 8 {
			s.write(leader, 100)
			others[0].stop()
			tables := slices.DeleteFunc(others[0].disk.Files(rowsDir), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
			if len(tables) > 0 { // it has none if it had just begun to rebuild
				others[0].disk.Flip(tables[0])
				flips++
			}
			others[0].start()
			time.Sleep(time.Second)
			s.roles()
		}
		if flips < 4 { // a restart with none is followed by one with some
			s.t.Errorf("only %d of the restarts had a table to damage", flips)
		}
	})
}
