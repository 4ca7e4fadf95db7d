package upgrade_test

import (
	stdcmp "cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// fromEachOldFormat runs a test on clusters that take --upgrade.
func fromEachOldFormat(t *testing.T, test func(s site, old, this build)) {
	slow.Test(t)
	this := compile(t)
	for name, commits := range map[string][]string{
		"0.1.0": {firstRelease}, "0.2.0": {secondRelease}, "0.3.0": {thirdRelease}, "0.4.0": {fourthRelease},
		"0.5.0, never finalized": {fourthRelease, lastRelease},
	} {
		t.Run(name, func(t *testing.T) {
			old := compileRelease(t, commits[0])
			s := up(t, old)
			if len(commits) > 1 {
				old = compileRelease(t, commits[1])
				check(s.Down(t.Context()))
				s.run(old, "local", "up")
			}
			test(s, old, this)
		})
	}
}

func (s site) wantUnchanged(name string, do func()) {
	s.t.Helper()
	check(s.Stop(s.t.Context(), name))
	before := s.files(name)
	do()
	check(s.Stop(s.t.Context(), name))
	if diff := cmp.Diff(before, s.files(name)); diff != "" {
		s.t.Errorf("%s wrote:\n%s", name, diff)
	}
}

func (s site) awaitSavedUpgrade() {
	for _, n := range s.Nodes {
		s.eventually(n.Name+" has saved the new format", func() bool {
			layout, _ := os.ReadFile(filepath.Join(s.Dir, n.Name, "layout"))
			return strings.Contains(string(layout), fmt.Sprintf(`"format":%d`, lastFormat))
		})
	}
}

func TestAnOldClusterUpgradesOnlyWholeAndWhenAsked(t *testing.T) {
	fromEachOldFormat(t, func(s site, old, this build) {
		t, c := s.t, s.dial(s.Token)
		stop := countUp(t, c)
		s.wantUnchanged("n2", func() {
			if err := s.restart("n2", this); err == nil || !strings.Contains(err.Error(), "start each with --upgrade") {
				t.Errorf("with no flag, the node gave %v", err)
			}
			check(s.upgrading().restart("n2", this))
			s.awaitReadiness("n2", "n1 still runs an earlier release; n3 still runs an earlier release")
			s.run(old, "put", "meanwhile", "1")
		})
		check(s.restart("n2", old))
		s.awaitReadiness("n2", `"ok"`)
		check(s.Stop(t.Context(), "n1")) // so n2 must be taking part
		s.run(old, "put", "afterwards", "1")
		counts := stop()

		s.killAll()
		s.wantUnchanged("n3", func() {
			if _, err := s.try(this, "local", "up"); err == nil || !strings.Contains(err.Error(), "recant local up --upgrade") {
				t.Errorf("with no flag, the cluster gave %v", err)
			}
		})
		s.upgrade(this)
		wantCounted(t, c, counts)
		s.awaitSavedUpgrade()
		s.killAll()
		s.run(this, "local", "up") // it takes the flag only once
		s.run(this, "cluster", "finalize")
		s.awaitWhole(c, newestFormat)
		wantCounted(t, c, counts)
		if err := s.restart("n2", old); err == nil && must(s.Running("n2")) {
			s.eventually("the earlier release exits", func() bool { return !must(s.Running("n2")) })
		}
	})
}

func TestAnOldClusterUpgradesWithoutANode(t *testing.T) {
	fromEachOldFormat(t, func(s site, old, this build) {
		ctx := s.t.Context()
		s.run(old, "put", "old", "1")
		check(s.Down(ctx))
		check(s.upgrading().restart("n1", this))
		check(s.upgrading().restart("n2", this))
		s.awaitReadiness("n1", "n3 does not answer")

		check(s.Stop(ctx, "n1"))
		s.startWith(this, "n1", "--upgrade", "--upgrade-without", "n3")
		s.awaitReadiness("n2", `"ok"`)
		s.run(this, "put", "new", "2")

		// The absent node comes back on the old build, which may hear that it is unfit. It then follows, with no flag.
		_ = s.restart("n3", old)
		s.run(this, "put", "newer", "3")
		check(s.restart("n3", this))
		s.awaitWhole(s.dial(s.Token), lastFormat)
		check(s.Stop(ctx, "n2"))
		for key, want := range map[string]string{"old": "1", "new": "2", "newer": "3"} {
			if got := must(s.dial(s.Token).Get(ctx, key)).Value; string(got) != want {
				s.t.Errorf("%s is %s", key, got)
			}
		}
	})
}

// Its identity is from before format 5, and nothing else in its folder says what has happened since.
func TestAnEmptiedNodeOfAFinalizedClusterNeedsNoFlag(t *testing.T) {
	slow.Test(t)
	fourth, last, this := compileRelease(t, fourthRelease), compileRelease(t, lastRelease), compile(t)
	s := up(t, fourth)
	check(s.Down(t.Context()))
	s.run(last, "local", "up")
	s.run(last, "cluster", "finalize")
	c := s.dial(s.Token)
	s.awaitWhole(c, lastFormat)
	check(s.Stop(t.Context(), "n1"))
	check(os.RemoveAll(must(s.Node("n1")).Data))
	check(os.Remove(filepath.Join(s.Dir, "n1", "layout")))
	check(s.restart("n1", this))
	s.awaitWhole(c, lastFormat)
}

// Its control group cannot commit the upgrade, so the recovery has to.
func TestAnOldClusterThatHasLostItsMajorityUpgradesAndRecovers(t *testing.T) {
	slow.Test(t)
	third, this := compileRelease(t, thirdRelease), compile(t)
	s := up(t, third)
	s.run(third, "put", "before", "1")
	s.run(third, "cluster", "status", "--wait-whole", "1m")
	s.loseTwo(third)
	s.killAll()
	for _, name := range threeNodes {
		check(s.upgrading().restart(name, this))
	}
	c := s.dial(s.Token)
	var plan *pb.RecoveryPlan
	s.eventually("there is a plan with every node", func() bool {
		plan, _ = c.Service().PlanRecovery(t.Context(), &pb.PlanRecoveryRequest{})
		return len(plan.GetNodes()) == len(threeNodes)
	})
	reply := must(c.Service().Recover(t.Context(), &pb.RecoverRequest{Plan: plan.Id, AcceptLoss: true}))
	c = s.dial(stdcmp.Or(reply.Token, s.Token))
	s.awaitWhole(c, newestFormat)
	if value := must(c.Get(t.Context(), "before")).Value; string(value) != "1" {
		t.Errorf("the record is %s", value)
	}
}
