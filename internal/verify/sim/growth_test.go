package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func withGroups(sh shape, nodes, groups int) shape {
	sh.nodes, sh.groups = nodes, groups
	return sh
}

// writeThroughout keeps writing through a machine until stop is called. No write may fail.
func (s *scenario) writeThroughout(via *machine) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			if _, err := s.tryWrite(via); err != nil {
				s.t.Errorf("a write through %s failed: %v", via, err)
			}
			select {
			case <-stopping:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}()
	return func() { close(stopping); <-stopped }
}

func TestADoubledClusterEvensOutWithNoFailedWrite(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 8), func(s *scenario) {
		s.write(s.machines[0], 100)
		defer s.writeThroughout(s.machines[1])()
		for number := 4; number <= 6; number++ {
			s.grow(number, fmt.Sprint("n", number-3))
		}
		for _, n := range s.awaitRest().Nodes {
			if n.ShardsHeld != 32 || n.ShardsLed < 8 || n.ShardsLed > 16 {
				t.Errorf("%s holds %d of the 64 shards, and leads %d", n.Name, n.ShardsHeld, n.ShardsLed)
			}
		}
	})
}

func TestEveryFounderCanBeRemoved(t *testing.T) {
	slow.Test(t)
	for _, replicas := range []int{1, 3, 5} {
		runScenario(t, withGroups(oneGroup(replicas), replicas, 2), func(s *scenario) {
			founders := s.machines
			for number := range replicas {
				s.grow(10+number, "")
			}
			s.machines = slices.Concat(s.except(founders...), founders)
			time.Sleep(2 * time.Second)
			defer s.writeThroughout(s.machines[0])()
			for _, m := range founders {
				s.change(remove, m)
				m.requireExit(nil)
				if left := m.disk.Files(historyDir); len(left) > 0 {
					t.Errorf("%s still has %v", m, left)
				}
				s.machines = s.except(m)
			}
			s.awaitRest()
		})
	}
}

func TestADeadNodeIsReplacedAfterTheDelayAndNotBefore(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 4, 4), func(s *scenario) {
		s.replaceAfter(20)
		dead := s.machines[0] // it leads the control group
		s.destroy(dead)
		time.Sleep(19 * time.Second)
		if status, err := s.machines[0].status(); err != nil || status.Nodes[0].Dead || status.Nodes[0].ShardsHeld != 48 {
			t.Fatalf("before the delay: %v, %v", status, err)
		}
		if n := s.awaitRest().Nodes[0]; !n.Dead || n.ShardsHeld != 0 {
			t.Fatalf("after the delay: %v", n)
		}
		// The others no longer wait for it when they reboot.
		s.machines[0].losePower(0)
		s.machines[0].start()
		s.awaitRest()

		s.machines = append(s.machines, dead)
		dead.start()
		if n := s.awaitRest().Nodes[0]; n.Dead || n.ShardsHeld != 48 {
			t.Errorf("once it is back: %v", n)
		}
		page, err := call(dead, recantpb.RecantClient.Audit, &recantpb.AuditRequest{Prefix: "_cluster/node/"})
		if err != nil || len(page.Changes) != 2 {
			t.Errorf("history should have its death and its return, and has %v, %v", page, err)
		}
	})
}

func TestARemovedNodeThatComesBackIsShutOut(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 4, 4), func(s *scenario) {
		gone := s.machines[2]
		s.destroy(gone)
		s.change(remove, gone)
		for _, g := range s.awaitRest().Groups {
			if len(holders(g, s.machines)) != 3 {
				t.Errorf("a group is not whole without %s: %v", gone, g)
			}
		}
		gone.start()
		gone.requireExit(nil)
	})
}

// The first group moves from n1, n2 and n3 to n3, n4 and n5, and n3 then gets back a disk from before.
func TestADiskFromBeforeAChangeOfMembersAsksTheNewOnes(t *testing.T) {
	slow.Test(t)
	for _, formerMembers := range []string{"keep their tombstones", "lose their data", "are destroyed"} {
		t.Run(formerMembers, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				n1, n2, n3 := s.machines[0], s.machines[1], s.machines[2]
				image := n3.disk.Snapshot()
				n4, n5 := s.grow(4, ""), s.grow(5, "")
				s.change(drain, n1)
				s.change(drain, n2)
				s.awaitRest()
				switch s.machines = set(n4, n5, n3, n1, n2); formerMembers {
				case "lose their data":
					for _, m := range set(n1, n2) {
						m.lose(dataDir)
						m.disk.Remove("/layout")
						m.start()
					}
					time.Sleep(10 * time.Second)
				case "are destroyed":
					s.destroy(n2)
				}

				// Only n3 and n4 have this write.
				heal := s.isolate(n5)
				time.Sleep(3 * time.Second)
				s.write(n4, 1)
				n4.kill()
				n3.swapDisk(image)
				heal()
				n3.start()
				n3.awaitState("doubtful", n4)
				s.requireNoService(n3, n5, n1)
				n4.start()
				s.awaitRest()
			})
		})
	}
}

// A node that left a group long ago must not bring it back to life with others that left it too.
func TestFormerMembersWithOldDisksFormNoGroup(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		founders := s.machines
		image := founders[0].disk.Snapshot()
		s.machines = append(set(s.grow(4, ""), s.grow(5, ""), s.grow(6, "")), founders...)
		for _, m := range founders {
			s.change(drain, m)
		}
		s.write(s.machines[0], 1)
		time.Sleep(2 * time.Second)
		heal := s.isolate(founders...)
		founders[0].restore(image)
		for _, m := range founders[1:] {
			m.lose(dataDir)
			m.start()
		}
		s.requireNoService(founders...)
		heal()
		s.awaitRest()
	})
}

func TestAMoveOutlastsItsNewNodesReboot(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.write(s.machines[0], 100)
		n3, n4 := s.machines[2], s.grow(4, "")
		s.destroy(n3)
		n4.disk.SetSyncTime(300 * time.Millisecond)
		s.await(func() error { return s.machines[0].ask(remove, n3) })
		s.await(func() error {
			if len(n4.disk.Files(historyDir)) == 0 {
				return fmt.Errorf("%s has no copy under way", n4)
			}
			return nil
		})
		n4.losePower(0)
		n4.disk.SetSyncTime(s.syncTime)
		n4.start()
		s.change(remove, n3)
		s.awaitRest()
	})
}

func TestCallersDoWithoutTheControlGroup(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 7, 1), func(s *scenario) {
		// Three of its five seats, of which only one has shards.
		idle := holders(s.awaitRest().Control, s.machines)[2:]
		for _, m := range idle {
			m.kill()
		}
		via := s.except(idle...)[0]
		via.kill()
		via.start()
		time.Sleep(5 * time.Second)
		if err := via.ask(drain, via); err == nil || !strings.Contains(err.Error(), "control group") {
			t.Errorf("a drain should name the control group, and gave %v", err)
		}
		s.write(via, 3)
		s.requireAcked(via)
		if page, err := call(via, recantpb.RecantClient.Audit, &recantpb.AuditRequest{}); err != nil || len(page.Changes) != len(s.acked) {
			t.Errorf("an audit gave %v, %v", page, err)
		}
		rollback, err := call(via, recantpb.RecantClient.CreateRollback,
			&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Changes: s.acked[:1]}})
		if s.acked = s.acked[1:]; err != nil {
			t.Fatal(err)
		}
		s.await(func() error {
			rollback, err = call(via, recantpb.RecantClient.GetRollback, &recantpb.GetRollbackRequest{Id: rollback.Id})
			if rollback.GetState() != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE || rollback.GetCounts().GetReverted() != 1 {
				return fmt.Errorf("the rollback is %v, %w", rollback, err)
			}
			return nil
		})
		for _, m := range idle {
			m.start()
		}
		s.awaitRest()
	})
}

func TestJoinsThatMustBeRefused(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		token, err := call(s.machines[0], recantpb.RecantClient.CreateJoinToken, &recantpb.CreateJoinTokenRequest{TtlS: 60})
		if err != nil {
			t.Fatal(err)
		}
		refused := func(m *machine, text, why string) {
			t.Helper()
			if err := m.join(&recantpb.JoinToken{Token: text, Addresses: token.Addresses}, ""); err == nil || !strings.Contains(err.Error(), why) {
				t.Errorf("a join should fail with %q, and gave %v", why, err)
			}
		}
		altered := func(i int) string {
			return token.Token[:i] + map[bool]string{true: "B", false: "A"}[token.Token[i] == 'A'] + token.Token[i+1:]
		}
		refused(s.blankMachine(4), altered(20), "cluster that made the token")
		refused(s.blankMachine(4), altered(len(token.Token)-5), "did not make")
		twin := s.blankMachine(4)
		twin.name = "n2"
		refused(twin, token.Token, "is taken")
		time.Sleep(time.Minute)
		refused(s.blankMachine(4), token.Token, "expired")
		if nodes := s.awaitRest().Nodes; len(nodes) != 3 {
			t.Errorf("the nodes are %v", nodes)
		}
	})
}

func TestASlowReplicaDoesNotSetAnAuditsPace(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		group := holders(s.awaitRest().Groups[0], s.machines)
		via := s.except(group...)[0]
		s.write(via, 3)
		for _, slow := range group[1:] {
			heal := s.network.Delay(slow.host, via.host, 500*time.Millisecond)
			began := time.Now()
			for range 20 {
				if page, err := call(via, recantpb.RecantClient.Audit, &recantpb.AuditRequest{}); err != nil || len(page.Changes) != len(s.acked) {
					t.Fatalf("an audit gave %v, %v", page, err)
				}
			}
			if took := time.Since(began); took > time.Second {
				t.Errorf("with %s slow, 20 audits took %v", slow, took)
			}
			heal()
			time.Sleep(10 * time.Second)
		}
	})
}

func TestAStopDoesNotWaitForARequestToBeRecorded(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 7, 1), func(s *scenario) {
		group := holders(s.awaitRest().Groups[0], s.machines)
		via := s.machines[6]
		group[1].kill()
		group[2].kill()
		go via.ask(drain, via) //nolint:errcheck // The node stops under it.
		time.Sleep(3 * time.Second)
		via.stop()
		for _, m := range set(via, group[1], group[2]) {
			m.start()
		}
	})
}

// The writes go straight to one node, with no idempotency key and no second attempt.
func TestARollingRestartFailsNoRequest(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 6, 12), func(s *scenario) {
		for i, m := range s.machines {
			var stops []func()
			for range 8 {
				stops = append(stops, s.writeThroughout(s.machines[(i+1+len(stops)%5)%6]))
				time.Sleep(13 * time.Millisecond)
			}
			m.stop()
			time.Sleep(time.Second)
			m.start()
			time.Sleep(2 * time.Second)
			for _, stop := range stops {
				stop()
			}
			s.requireAcked(m)
			s.acked = s.acked[:1] // one read takes only so many
		}
	})
}

func TestTheClientOutlivesEveryNodeThatItWasGiven(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 4), func(s *scenario) {
		founders := s.machines
		c, err := client.Dial(s.t.Context(), client.Config{
			Addrs: []string{founders[0].address()}, Token: s.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(s.callers.Dial)},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		s.machines = append(set(s.grow(4, ""), s.grow(5, ""), s.grow(6, "")), founders...)
		for _, m := range founders {
			s.change(remove, m)
			for i := range 20 {
				if _, err := c.Put(s.t.Context(), client.Write{Key: fmt.Sprint(m, "/", i), Value: []byte("1")}); err != nil {
					t.Fatal(err)
				}
				time.Sleep(100 * time.Millisecond)
			}
			m.requireExit(nil)
			s.machines = s.except(m)
		}
		if routes, err := c.Service().Routes(s.t.Context(), &recantpb.RoutesRequest{}); err != nil || len(routes.Nodes) != 3 || routes.Nodes[0].Name != "n4" {
			t.Errorf("the routes are %v, %v", routes, err)
		}
	})
}

func TestEveryNodesStatusShowsAChangeAtOnce(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 7, 1), func(s *scenario) {
		for seconds, m := range s.machines {
			s.replaceAfter(uint64(100 + seconds))
			if status, err := m.status(); status.GetSettings().GetReplaceAfterS() != uint64(100+seconds) {
				t.Errorf("%s says %v, %v", m, status.GetSettings(), err)
			}
		}
	})
}

func TestWithOneReplicaADeadNodeIsRemovedOrTheRemovalIsRefused(t *testing.T) {
	t.Run("it has only a seat in the control group", func(t *testing.T) {
		runScenario(t, withGroups(oneGroup(1), 4, 1), func(s *scenario) {
			s.replaceAfter(5)
			status := s.awaitRest()
			seated := holders(status.Control, s.except(holders(status.Groups[0], s.machines)...))[0]
			s.destroy(append(s.except(holders(status.Control, s.machines)...), seated)...)
			s.change(remove, seated)
		})
	})
	t.Run("it has shards", func(t *testing.T) {
		runScenario(t, withGroups(oneGroup(1), 3, 3), func(s *scenario) {
			s.awaitRest()
			dead := s.machines[2]
			dead.kill()
			err := s.machines[0].ask(remove, dead)
			if recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID || !strings.Contains(err.Error(), "only replica") {
				t.Errorf("the removal gave %v", err)
			}
			dead.start()
			s.requireNodeState(dead, "active")
		})
	})
}

func TestAnEmptyNodeThatADrainWaitsForCannotBeDrained(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		first, leaver, successor := s.machines[0], s.machines[2], s.grow(4, "")
		successor.kill() // so that it stays empty
		if err := first.ask(drain, leaver); err != nil {
			t.Fatal(err)
		}
		if err := first.ask(drain, successor); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
			t.Errorf("draining the only successor gave %v", err)
		}
		successor.start()
		s.change(drain, leaver)
	})
}
