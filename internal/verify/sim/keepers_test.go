package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// nearSide returns the fewest machines that have majorities of the policy's group and of the control group.
func (s *scenario) nearSide() []*machine {
	policy, _ := s.policyHolders()
	control := holders(s.awaitRest().Control, s.machines)
	near := slices.DeleteFunc(slices.Clone(policy), func(m *machine) bool { return !slices.Contains(control, m) })
	if len(near) < 2 {
		s.t.Fatalf("only %v hold both", near)
	}
	return near[:2]
}

func TestNodesThatJoinDuringASplitAcknowledgeNoRevocation(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 5, 1), func(s *scenario) {
		token, near := s.issue("leaked", time.Hour), s.nearSide()
		far := s.except(near...)
		join := answer(s, recantpb.RecantClient.CreateJoinToken, &recantpb.CreateJoinTokenRequest{})
		fresh := set(s.blankMachine(6), s.blankMachine(7))
		heal := s.cut(slices.Concat(near, fresh), far)
		time.Sleep(5 * time.Second)
		for _, m := range fresh {
			s.await(func() error { return m.join(join, "") })
			s.machines = append(s.machines, m)
			m.start()
		}
		time.Sleep(5 * time.Second)
		if err := revoke(near[0], "leaked"); recantpb.CodeOf(err) != recantpb.Code_CODE_OUTCOME_UNKNOWN {
			t.Errorf("a revocation that most of the earlier members lack gave %v", err)
		}
		heal()
		s.awaitRest()
		s.mustRevoke(near[0], "leaked")
		time.Sleep(2 * time.Second)
		s.requireShutOut(token, s.machines...)
	})
}

// They keep their replicas, and so could answer for the past.
func TestNodesThatAreRemovedDuringASplitServeNobody(t *testing.T) {
	sh := oneGroup(3)
	sh.nodes = 7
	runScenario(t, sh, func(s *scenario) {
		token, past := answer(s, recantpb.RecantClient.IssueToken, &recantpb.IssueTokenRequest{Subject: "leaked", Roles: []string{"auditor"}}).Token, s.acked[0]
		policy, _ := s.policyHolders()
		control := holders(s.awaitRest().Control, s.machines)
		near := append(slices.Clone(policy[:2]), slices.DeleteFunc(control, func(m *machine) bool { return slices.Contains(policy, m) })[0])
		far := s.except(near...)
		s.replaceAfter(5)
		s.cut(near, far)
		s.machines = near
		time.Sleep(10 * time.Second)
		for _, m := range far {
			s.change(remove, m)
		}
		s.mustRevoke(near[0], "leaked")
		time.Sleep(2 * time.Second)
		if _, err := call(policy[2].bearer(token), recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: []string{past.Key}, AsOf: past.Version}); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Errorf("a removed node answered a revoked token with %v", err)
		}
		s.destroy(far...)
	})
}

func TestTheKeepersFollowTheMembers(t *testing.T) {
	slow.Test(t)
	runScenario(t, manyGroups(3), func(s *scenario) {
		for number := 4; number <= 7; number++ {
			s.grow(number, "")
		}
		status := s.awaitRest()
		// Most of the founders go down too, if they do not hold the policy.
		down := s.machines[:2:2]
		for _, g := range status.Groups {
			if shard := recantpb.ShardOf(auth.PolicyKey, s.layout.Shards); g.FirstShard <= shard && shard <= g.LastShard {
				down = append(down, holders(g, s.except(down...))...)
			}
		}
		down = down[:min(len(down), 3)]
		for _, m := range down {
			m.kill()
		}
		time.Sleep(5 * time.Second)
		if via := s.except(down...)[0]; served(via) == 0 {
			t.Errorf("%s serves nothing with %v down", via, down)
		}
		for _, m := range down {
			m.start()
		}
	})
}

func TestTheKeepersFollowTheMembersOfAReadOnlyCluster(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		setReadOnly := func(on bool) {
			_, err := callService(s.machines[0], recantpb.NewBackupsClient, recantpb.BackupsClient.SetReadOnly, &recantpb.SetReadOnlyRequest{ReadOnly: on})
			s.must(err)
		}
		setReadOnly(true)
		s.grow(4, "")
		s.await(func() error {
			record, err := get(s.machines[0], auth.PolicyKey)
			if err == nil && !strings.Contains(string(record.Value), `"sets":[[1,2,3,4]]`) {
				err = fmt.Errorf("the policy is %q", record.Value)
			}
			return err
		})
		if err := revoke(s.machines[0], "leaked"); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Errorf("a revocation, which the final backup would lack, gave %v", err)
		}
		setReadOnly(false)
	})
}

// forgetRevocation has the only keeper of a majority that saved a revocation come back without it. It returns what that majority serves.
func forgetRevocation(t *testing.T, before func(*machine) (comeBack func())) (broken error) {
	runScenario(t, manyGroups(5), func(s *scenario) {
		token := s.issue("leaked", time.Hour)
		holders, rest := s.policyHolders()
		time.Sleep(2 * time.Second)
		comeBack := before(holders[2])
		s.awaitHealth()
		heal := s.cut(holders, rest)
		s.mustRevoke(holders[0], "leaked")
		comeBack()
		defer s.isolate(holders[:2]...)()
		heal()
		holders[2].start()
		time.Sleep(5 * time.Second)
		for _, m := range s.except(holders[:2]...) {
			if n := served(m.bearer(token)); n > 0 {
				broken = errors.Join(broken, fmt.Errorf("%s served %d requests with a revoked token", m, n))
			}
		}
	})
	return broken
}

func TestAnOldDiskDoesNotMakeAMajority(t *testing.T) {
	slow.Test(t)
	for _, reboot := range []bool{false, true} {
		err := forgetRevocation(t, func(m *machine) func() {
			image := m.disk.Snapshot()
			return func() {
				if reboot {
					m.losePower(100)
				}
				m.swapDisk(image)
			}
		})
		if err != nil {
			t.Errorf("with a reboot %v: %v", reboot, err)
		}
	}
}

func TestAMachineThatWasLeftDoesNotMakeAMajority(t *testing.T) {
	err := forgetRevocation(t, func(m *machine) func() {
		left := m.move()
		m.start()
		return func() { m.goBack(left) }
	})
	if err != nil {
		t.Error(err)
	}
}

// The far side never hears of the move, so it would take the old machine for the node's only one.
func TestAKeeperThatMovesDuringASplitDoesNotCount(t *testing.T) {
	slow.Test(t)
	runScenario(t, manyGroups(5), func(s *scenario) {
		token := s.issue("leaked", time.Hour)
		holders, rest := s.policyHolders()
		time.Sleep(2 * time.Second)
		heal := s.cut(holders, rest)
		left := holders[2].move()
		holders[2].start()
		time.Sleep(5 * time.Second)
		revoked := revoke(holders[0], "leaked")
		holders[2].goBack(left)
		defer s.isolate(holders[:2]...)()
		heal()
		holders[2].start()
		time.Sleep(5 * time.Second)
		if revoked != nil && recantpb.CodeOf(revoked) != recantpb.Code_CODE_OUTCOME_UNKNOWN {
			t.Errorf("the revocation gave %v", revoked)
		} else if n := served(rest[0].bearer(token)); revoked == nil && n > 0 {
			t.Errorf("%d requests were served with a revoked token", n)
		}
	})
}

func TestAKeeperThatRestartsDuringASplitCounts(t *testing.T) {
	runScenario(t, manyGroups(5), func(s *scenario) {
		holders, rest := s.policyHolders()
		time.Sleep(2 * time.Second)
		defer s.cut(holders, rest)()
		holders[2].kill()
		holders[2].start()
		time.Sleep(5 * time.Second)
		s.mustRevoke(holders[0], "leaked")
	})
}

func TestARebootedKeeperCountsOnlyInARecovery(t *testing.T) {
	runScenario(t, manyGroups(5), func(s *scenario) {
		holders, rest := s.policyHolders()
		time.Sleep(2 * time.Second)
		defer s.isolate(holders[:2]...)()
		holders[2].losePower(100)
		holders[2].start()
		time.Sleep(5 * time.Second)
		if served(rest[0]) > 0 {
			t.Error("a node that has rebooted made a majority")
		}
		s.recover(rest[0])
		if served(rest[0]) == 0 {
			t.Error("nothing is served after a recovery")
		}
	})
}

// The others were sure a moment before the revocation, and say so for two seconds.
func TestAStartingNodeGoesByNoNewsFromBeforeItsStart(t *testing.T) {
	slow.Test(t)
	runScenario(t, manyGroups(5), func(s *scenario) {
		token := s.issue("leaked", time.Hour)
		holders, rest := s.policyHolders()
		starting := rest[0]
		starting.stop()
		time.Sleep(3 * time.Second)
		s.write(rest[1], 1)
		defer s.cut(holders, rest)()
		s.mustRevoke(holders[0], "leaked")
		starting.start()
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			if _, err := call(starting.bearer(token), recantpb.RecantClient.GetNode, &recantpb.GetNodeRequest{Node: starting.name}); err == nil {
				t.Fatal("a node that started after a revocation accepted the token")
			}
		}
	})
}
