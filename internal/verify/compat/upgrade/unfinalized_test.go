package upgrade_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
)

// A finalize needs every node, so without this there would be no way on.
func TestAVouchBeforeTheFinalizeEndsTheUpgrade(t *testing.T) {
	slow.Test(t)
	last, next := compileRelease(t, lastRelease), compile(t)
	s := up(t, last)
	s.run(last, "put", "before", "1")
	s.run(last, "cluster", "status", "--wait-whole", "1m")
	s.cutPower()
	check(s.restart("n1", next))
	check(s.restart("n2", next))
	s.vouch(next)
	s.run(next, "put", "since", "2")
	s.wantRefusedByPeers("n3", last)
	check(s.restart("n3", next))
	s.run(next, "cluster", "status", "--wait-whole", "1m")
	s.awaitWhole(s.dial(s.Token), newestFormat)
	if before, since := s.run(next, "get", "before"), s.run(next, "get", "since"); before != "1" || since != "2" {
		t.Errorf("the records are %s and %s", before, since)
	}
}

func TestAVouchThatEndsTheUpgradeEndsTheFirstReleasesTokensToo(t *testing.T) {
	slow.Test(t)
	first, next := compileRelease(t, firstRelease), compile(t)
	s := up(t, first)
	admin := s.issue(first, s.Token, "admin", "operator")
	check(s.Down(t.Context()))
	s.upgrade(next)
	ofAdmin, traced := s.issue(next, admin.Token, "job", "reader"), s.issue(next, s.Token, "job", "reader")
	s.awaitSavedUpgrade()
	s.run(next, "cluster", "status", "--wait-whole", "1m")
	s.cutPower()
	check(s.restart("n1", next))
	check(s.restart("n2", next))
	s.vouch(next)
	s.wantGood(false, admin, ofAdmin)
	s.wantGood(true, traced, issued{Token: s.Token})
}

func (s site) vouch(next build) {
	s.eventually("a vouch has begun an epoch", func() bool {
		_, err := s.try(next, "cluster", "vouch", "--all", "--reason", "a power cut") // it does nothing until the replicas wait
		status, _ := s.try(next, "cluster", "status")
		return err == nil && strings.Contains(status, "epoch 1: 512 of 512")
	})
}

// The last release might trace the loss differently from the upgraded node.
func TestAnEarlierReleaseCannotLeadAnUpgradedNodeIntoALoss(t *testing.T) {
	slow.Test(t)
	last, next := compileRelease(t, lastRelease), compile(t)
	s := up(t, last)
	s.run(last, "put", "before", "1")
	s.run(last, "cluster", "status", "--wait-whole", "1m")
	s.loseTwo(last)
	check(s.restart("n1", next))
	// The last release compares the builds itself, or else the upgraded node refuses it.
	refusal := regexp.MustCompile("must run one release|n2 runs an earlier release")
	for via := range 2 {
		s.wantPlanRefused(via, refusal)
	}
}

// The last release would make this plan, as it loses nothing.
func TestAnEarlierReleaseLeadsNoRecoveryOfAnUpgradedNode(t *testing.T) {
	slow.Test(t)
	last, next := compileRelease(t, lastRelease), compile(t)
	s := up(t, last)
	s.run(last, "put", "before", "1")
	s.run(last, "cluster", "status", "--wait-whole", "1m")
	s.cutPower()
	check(s.restart("n1", next))
	s.awaitReadiness("n1", "{")
	check(s.restart("n2", last))
	s.wantPlanRefused(1, regexp.MustCompile("n2 runs an earlier release, so it cannot lead this recovery; ask n1"))
}

func (s site) wantPlanRefused(via int, refusal *regexp.Regexp) {
	t := s.t
	s.eventually("a plan is refused by "+s.Nodes[via].Name, func() bool {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, s.Nodes[via].HTTP+"/v1/recovery/plan", strings.NewReader("{}")))
		req.Header, req.Close = http.Header{"Authorization": {"Bearer " + s.Token}, "Content-Type": {"application/json"}}, true
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		reply := string(must(io.ReadAll(resp.Body)))
		if resp.StatusCode == http.StatusOK {
			t.Fatalf("the plan is %s", reply)
		}
		return refusal.MatchString(reply)
	})
}

// cutPower kills every node, and takes away the marks that a reboot would.
func (s site) cutPower() {
	s.killAll()
	for _, mark := range must(filepath.Glob("/dev/shm/recant-" + must(node.KnownLayout(filepath.Join(s.Dir, "n1"))).ID + "-*.mark")) {
		check(os.Remove(mark))
	}
}
