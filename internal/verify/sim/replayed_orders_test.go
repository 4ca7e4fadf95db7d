package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func loseOrders(t *testing.T, sh shape, test func(s *scenario, admin *machine)) {
	simulate(t, sh, func(w *world) { test(&scenario{world: w}, w.machines[0]) })
}

// as is bearer for calls that must succeed.
func (m *machine) as(token string) *machine {
	other := m.bearer(token)
	other.world.t = m.world.t
	return other
}

func (m *machine) setSuspended(actor string, on bool) {
	mustCall(m, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: actor, Suspended: on})
}

func (m *machine) appoint(subject string) *recantpb.IssueTokenResponse {
	return mustCall(m, api.IssueToken, &recantpb.IssueTokenRequest{Subject: subject, Roles: []string{"writer", "operator", "auditor"}})
}

func (s *scenario) requireSuspended(actor string, want bool) {
	s.t.Helper()
	for i := range 20 { // these cover every group
		code := put(s.machines[0], &recantpb.Write{Key: fmt.Sprint("late/", i), Value: []byte("1"), Actor: actor, Overwrite: true})
		if want && code != recantpb.Code_CODE_ACTOR_SUSPENDED || !want && code != recantpb.Code_CODE_UNSPECIFIED {
			s.t.Fatalf("a write by %s gives %v", actor, code)
		}
	}
}

// requireReplayed checks how many orders the cluster has given again, and which records the status leaves to an operator.
func (s *scenario) requireReplayed(count int, left ...string) {
	s.t.Helper()
	if changes := mustCall(s.machines[0], api.Audit, &recantpb.AuditRequest{Prefix: recantpb.SystemPrefix, Via: cluster.Actor}).Changes; len(changes) != count {
		s.t.Errorf("%d orders should have been given again, and these were: %v", count, changes)
	}
	advice := s.adviceOf(s.machines[0])
	if named := strings.Contains(advice, "give them again"); named != (len(left) > 0) || named && !strings.Contains(advice, fmt.Sprintf("%q", left)) {
		s.t.Errorf("the advice should name %q, and is %q", left, advice)
	}
}

// vouchWithoutThird has two of three nodes go on from disks that lack what lost does. It returns the third, which is down.
func (s *scenario) vouchWithoutThird(lost func()) *machine {
	putBack := s.copyDisks(s.machines[:2]...)
	lost()
	killSettled(s.machines...)
	putBack()
	s.vouchAfterPowerCut(0, s.machines[:2]...)
	return s.machines[2]
}

// reportAgain has a fenced node offer its orders once more.
func (s *scenario) reportAgain(fenced *machine) {
	fenced.kill()
	fenced.start()
	s.awaitKept(fenced)
}

func TestTheOrdersThatOnlyAFencedDiskHasHoldOnceItIsBack(t *testing.T) {
	slow.Test(t)
	for name, sh := range map[string]shape{"one group": oneGroup(3), "many": manyGroups(3)} {
		t.Run(name, func(t *testing.T) {
			loseOrders(t, sh, func(s *scenario, admin *machine) {
				ann, bob := admin.appoint("ann"), admin.appoint("bob")
				void := []string{ann.Token, bob.Token, admin.as(bob.Token).appoint("bobs").Token}
				var good []string
				fenced, _ := s.vouchWrongly(func() {
					s.mustRevoke(admin, "ann")
					void = append(void, admin.as(bob.Token).appoint("bobs").Token)
					mustCall(admin, api.Revoke, &recantpb.RevokeRequest{Id: bob.Id})
					admin.setSuspended("job", true)
					admin.setSuspended("mended", true)
					admin.setSuspended("mended", false)
				}, func() {
					void = append(void, admin.as(ann.Token).appoint("ann").Token)
					void = append(void, admin.as(void[len(void)-1]).appoint("anns").Token)
					renewed := admin.appoint("ann").Token
					good = []string{s.token, renewed, admin.as(renewed).appoint("anns").Token}
				})
				s.awaitKept(fenced)
				s.requireSuspended("job", true)
				s.requireSuspended("mended", false)
				time.Sleep(2 * time.Second) // as for any revocation
				for _, token := range void {
					s.requireShutOut(token, s.machines...)
				}
				for _, token := range good {
					s.requireLetIn(token, s.except(fenced)...)
				}
				s.requireReplayed(3)

				admin.setSuspended("job", false)
				s.reportAgain(fenced)
				s.requireSuspended("job", false)
				s.requireReplayed(3)
			})
		})
	}
}

func TestALostOrderIsNotGivenOverALaterOne(t *testing.T) {
	slow.Test(t)
	loseOrders(t, oneGroup(3), func(s *scenario, admin *machine) {
		kept := admin.as(admin.appoint("ann").Token).appoint("anns")
		admin.setSuspended("old", false) // so that the later lifting says nothing new
		fenced, _ := s.vouchWrongly(func() {
			s.mustRevoke(admin, "ann")
			admin.setSuspended("old", true)
			admin.setSuspended("new", true)
		}, func() {
			mustCall(admin, api.Revoke, &recantpb.RevokeRequest{Subject: "ann", Keep: []string{kept.Id}})
			admin.setSuspended("old", false)
			admin.setSuspended("new", false)
		})
		s.awaitKept(fenced)
		s.requireReplayed(0)
	})
}

func TestTheLostOrdersOfARevokedOperatorAreOnlyNamed(t *testing.T) {
	slow.Test(t)
	for _, by := range []string{"subject", "id"} {
		t.Run(by, func(t *testing.T) {
			loseOrders(t, oneGroup(3), func(s *scenario, admin *machine) {
				mallory, second := admin.appoint("mallory"), ""
				fenced, _ := s.vouchWrongly(func() {
					s.mustRevoke(admin.as(mallory.Token), "ann")
					second = admin.as(mallory.Token).appoint("eve").Token // it has outlived a recall that is lost
					admin.as(second).setSuspended("job", true)
				}, func() {
					mustCall(admin, api.Revoke, map[string]*recantpb.RevokeRequest{"subject": {Subject: "mallory"}, "id": {Id: mallory.Id}}[by])
					s.requireShutOut(second, admin)
				})
				s.awaitKept(fenced)
				s.requireReplayed(0, "_signin", "_suspension/job")
			})
		})
	}
}

func TestALostRevocationDoesNotEndTheLastOperator(t *testing.T) {
	slow.Test(t)
	for name, keyIsLost := range map[string]bool{"the successor's key is lost": true, "the successor's token works": false} {
		t.Run(name, func(t *testing.T) {
			loseOrders(t, oneGroup(3), func(s *scenario, admin *machine) {
				var olga string
				fenced := s.vouchWithoutThird(func() {
					if keyIsLost {
						mustCall(admin, api.RotateKeys, &recantpb.RotateKeysRequest{})
					}
					olga = admin.appoint("olga").Token
					s.mustRevoke(admin.as(olga), "admin")
				})
				if fenced.start(); !keyIsLost {
					s.token = olga
				}
				s.awaitKept(fenced)
				if keyIsLost {
					s.requireReplayed(0, "_signin")
				} else {
					s.requireReplayed(1)
				}
				s.requireLetIn(s.token, admin)
			})
		})
	}
}

func TestTheOrdersOfASideThatWentOnServingAreOnlyNamed(t *testing.T) {
	slow.Test(t)
	loseOrders(t, oneGroup(3), func(s *scenario, admin *machine) {
		other, fenced := s.machines[1], s.machines[2]
		s.awaitRest()
		killSettled(s.machines...)
		before := other.move()
		admin.losePower(0)
		startAll(admin, other)
		s.recoverWithLoss(admin)
		killSettled(admin, other)
		recovered := other.move()
		other.goBack(before) // a copy of its machine makes a majority with the third
		startAll(other, fenced)
		s.write(fenced, 1)
		s.mustRevoke(fenced, "ann")
		fenced.setSuspended("job", true)
		killSettled(other, fenced)
		other.goBack(recovered)
		startAll(s.machines...)
		s.awaitKept(fenced)
		s.requireReplayed(0, "_signin", "_suspension/job")
	})
}

func TestTheOrdersOfAHistoryThatWasGivenUpAreOnlyNamed(t *testing.T) {
	slow.Test(t)
	loseOrders(t, oneGroup(3), func(s *scenario, admin *machine) {
		p := s.part(func() {}, func() { admin.setSuspended("job", true) })
		s.awaitKept(p.third)
		giveUpHistoryOf(admin)
		time.Sleep(5 * time.Second)
		s.recover(admin, p.vouched[1].name)
		s.awaitKept(p.vouched[1])
		s.requireReplayed(0, "_vouch/n1", "_vouch/n2", "_recovery/1", "_suspension/job")
	})
}

func TestAReadOnlyClusterGivesLostOrdersAgainOnceItIsReopened(t *testing.T) {
	slow.Test(t)
	loseOrders(t, oneGroup(3), func(s *scenario, admin *machine) {
		setReadOnly := func(on bool) {
			_, err := callService(admin, recantpb.NewBackupsClient, recantpb.BackupsClient.SetReadOnly, &recantpb.SetReadOnlyRequest{ReadOnly: on})
			s.must(err)
		}
		fenced := s.vouchWithoutThird(func() { admin.setSuspended("job", true) })
		setReadOnly(true)
		fenced.start()
		s.awaitKept(fenced)
		setReadOnly(false)
		s.await(func() error {
			if list, err := call(admin, api.ListSuspensions, &recantpb.ListSuspensionsRequest{}); len(list.GetSuspensions()) == 0 {
				return fmt.Errorf("nobody is suspended (%v)", err) //nolint:errorlint // it is usually nil
			}
			return nil
		})
		s.awaitKept(fenced)
		s.requireSuspended("job", true)
		s.requireReplayed(1)
	})
}

func TestTheOrdersOnARemovedNodesDiskAreNotTaken(t *testing.T) {
	slow.Test(t)
	loseOrders(t, oneGroup(3), func(s *scenario, admin *machine) {
		removed := s.vouchWithoutThird(func() { admin.setSuspended("job", true) })
		s.grow(4, "")
		s.change(remove, removed)
		removed.start()
		s.await(func() error {
			if !strings.Contains(s.diary.String(), "give them again") { // a removed node gives its status to nobody
				return fmt.Errorf("%s has not logged the orders", removed)
			}
			return nil
		})
		s.requireSuspended("job", false)
	})
}
