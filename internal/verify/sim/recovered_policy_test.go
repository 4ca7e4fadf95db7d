package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// rotateKeys begins a generation of signing keys, and has the scenario go on with a token of that.
func (s *scenario) rotateKeys() {
	s.t.Helper()
	if _, err := call(s.machines[0], recantpb.RecantClient.RotateKeys, &recantpb.RotateKeysRequest{}); err != nil {
		s.t.Fatal(err)
	}
	issued, err := call(s.machines[0], recantpb.RecantClient.IssueToken,
		&recantpb.IssueTokenRequest{Subject: "admin", Roles: []string{"writer", "operator", "auditor"}})
	if err != nil {
		s.t.Fatal(err)
	}
	s.token = issued.Token
}

func (s *scenario) retireKeys() {
	s.t.Helper()
	if _, err := call(s.machines[0], recantpb.RecantClient.RetireKeys, &recantpb.RetireKeysRequest{}); err != nil {
		s.t.Fatal(err)
	}
}

// requireStatusCode asks for the status, which even a node that is cut off gives to an operator.
func (s *scenario) requireStatusCode(m *machine, whose, token string, want recantpb.Code) {
	s.t.Helper()
	if _, err := m.bearer(token).status(); recantpb.CodeOf(err) != want {
		s.t.Errorf("%s answers %s token with %v, and should with %v", m, whose, err, want)
	}
}

func (s *scenario) requireLetIn(token string, at ...*machine) {
	s.t.Helper()
	for _, m := range at {
		if served(m.bearer(token)) == 0 {
			s.t.Errorf("%s refuses a good token", m)
		}
	}
}

// vouchWrongly has two of the policy's holders go on from disks that lack what lost does. The third, which it returns, comes back after since and is fenced.
func (s *scenario) vouchWrongly(lost, since func()) (fenced *machine, preferFenced func()) {
	s.awaitRest()
	holders, _ := s.policyHolders()
	slices.SortFunc(holders, func(a, b *machine) int { return strings.Compare(a.name, b.name) })
	fenced, common := holders[2], slices.Clone(s.acked)
	images := []simdisk.Image{holders[0].disk.Snapshot(), holders[1].disk.Snapshot()}
	lost()
	s.write(fenced, 10)
	s.awaitHealth()
	time.Sleep(time.Second) // so that its layout and what is committed are on disk
	fenced.kill()
	for i, image := range images {
		holders[i].losePower(100) // or its mark would show that the disk is old
		holders[i].swapDisk(image)
	}
	for i := range images {
		holders[i].start()
	}
	held := s.acked
	s.acked = common
	s.recoverWithLoss(holders[0])
	since()
	s.write(holders[0], 10)
	fenced.start()
	time.Sleep(10 * time.Second) // time enough to do harm
	return fenced, func() {
		giveUpHistoryOf(holders[:2]...)
		s.acked = held
		s.recoverWithLoss(holders[0])
		s.awaitRest()
	}
}

// The history that is given up has the later change of the policy, and its nodes keep their files.
func TestGoingBackToAFencedDiskLetsInNobodyWhomEitherHistoryRevoked(t *testing.T) {
	slow.Test(t)
	for name, keptRevokes := range map[string]bool{"both histories have a policy": true, "only the dropped one has": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				ann, bob := s.issue("ann", time.Hour), s.issue("bob", time.Hour)
				_, preferFenced := s.vouchWrongly(func() {
					if keptRevokes {
						s.mustRevoke(s.machines[0], "ann")
					}
				}, func() { s.mustRevoke(s.machines[0], "bob") })
				preferFenced()
				s.requireShutOut(ann, s.machines...)
				s.requireShutOut(bob, s.machines...)
				s.requireLetIn(s.issue("cat", time.Hour), s.machines...)
				stored := string(answer(s, api.Read, &recantpb.ReadRequest{Keys: []string{auth.PolicyKey}}).Records[0].Value)
				if strings.Contains(stored, `"ann"`) != keptRevokes || strings.Contains(stored, `"bob"`) {
					t.Errorf("the record should go on from the kept history's alone, and is %s", stored)
				}
			})
		})
	}
}

// The other history has the later change of the policy, and has never heard that the first key was retired.
func TestAFencedNodeGoesByItsOwnPolicy(t *testing.T) {
	slow.Test(t)
	for _, split := range []bool{false, true} {
		t.Run(fmt.Sprint("split=", split), func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				retired, kept := s.token, ""
				s.rotateKeys()
				bob := s.issue("bob", time.Hour)
				fenced, preferFenced := s.vouchWrongly(func() {
					if split {
						s.splitInto(2)
						s.awaitGroups(2)
					}
					// This node makes a signing key, which only this history lists.
					kept = mustCall(s.machines[1], api.IssueToken, &recantpb.IssueTokenRequest{Subject: "olga", Roles: []string{"writer", "operator", "auditor"}}).Token
					s.retireKeys()
				}, func() { s.mustRevoke(s.machines[0], "bob") })
				for range 2 {
					s.requireShutOut(retired, fenced)
					s.requireShutOut(bob, fenced)
					s.requireStatusCode(fenced, "the retired", retired, recantpb.Code_CODE_UNAUTHENTICATED)
					s.requireStatusCode(fenced, "olga's", kept, recantpb.Code_CODE_FORBIDDEN)
					heal := s.isolate(fenced)
					s.requireStatusCode(fenced, "the retired", retired, recantpb.Code_CODE_UNAUTHENTICATED)
					s.requireStatusCode(fenced, "olga's", kept, recantpb.Code_CODE_UNSPECIFIED)
					heal()
					fenced.kill()
					fenced.start()
					time.Sleep(5 * time.Second)
				}
				preferFenced()
				for _, m := range s.machines {
					s.requireShutOut(retired, m)
					s.requireStatusCode(m, "the retired", retired, recantpb.Code_CODE_UNAUTHENTICATED)
					s.requireStatusCode(m, "bob's", bob, recantpb.Code_CODE_UNAUTHENTICATED)
					s.requireLetIn(s.token, m)
				}
			})
		})
	}
}

func TestARefilledNodeGoesByThePolicyOfTheNewEpoch(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.mustRevoke(s.machines[0], "ann")
		retired := s.token
		fenced, _ := s.vouchWrongly(func() {}, func() {
			s.rotateKeys()
			s.retireKeys()
		})
		s.requireShutOut(retired, s.machines...)
		fenced.lose(dataDir)
		fenced.start()
		s.awaitRest()
		s.requireStatusCode(fenced, "the retired", retired, recantpb.Code_CODE_UNAUTHENTICATED)
		s.write(fenced, 1)
	})
}

// The other history has replaced the only operator's token, with a signing key that the fenced node's does not list.
func TestAFencedNodeAcceptsItsOwnOperatorsToken(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		newAdmin := func(via *machine) *recantpb.IssueTokenResponse {
			issued := mustCall(via, api.IssueToken, &recantpb.IssueTokenRequest{Subject: "admin", Roles: []string{"writer", "operator", "auditor"}})
			s.token = issued.Token
			return issued
		}
		s.rotateKeys()
		old := newAdmin(s.machines[0])
		fenced, preferFenced := s.vouchWrongly(func() { s.mustRevoke(s.machines[0], "ann") }, func() {
			newAdmin(s.machines[1])
			mustCall(s.machines[1], api.Revoke, &recantpb.RevokeRequest{Id: old.Id})
		})
		s.requireStatusCode(fenced, "the old", old.Token, recantpb.Code_CODE_FORBIDDEN)
		giveUpHistoryOf(s.except(fenced)...)
		for _, m := range s.except(fenced) {
			s.await(func() error { _, err := m.status(); return err })
		}
		s.requireStatusCode(fenced, "the old", old.Token, recantpb.Code_CODE_UNSPECIFIED)
		preferFenced()
		s.requireLetIn(s.token, s.machines...)
	})
}

func TestTheSettingsOfAnEpochThatIsGivenUpGoWithIt(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		answer(s, api.Configure, &recantpb.ConfigureRequest{ReplaceAfterS: 900})
		_, preferFenced := s.vouchWrongly(func() {}, func() { answer(s, api.Configure, &recantpb.ConfigureRequest{ReplaceAfterS: 600}) })
		preferFenced()
		for _, m := range s.machines {
			if got := mustCall(m, api.Status, &recantpb.StatusRequest{}).Settings.ReplaceAfterS; got != 900 {
				t.Errorf("the history that was kept has 900 s, and %s shows %d s", m, got)
			}
		}
	})
}

func TestAFencedDiskNamesTheOrdersThatOnlyItHas(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.machines[0].setSuspended("job", true)
		fenced, _ := s.vouchWrongly(func() { // the cluster gives neither of these again
			answer(s, api.RotateKeys, &recantpb.RotateKeysRequest{})
			s.machines[0].setSuspended("job", false)
		}, func() {})
		s.awaitKept(fenced)
		if advice := strings.Join(answer(s, api.Status, &recantpb.StatusRequest{}).Advice, " "); !strings.Contains(advice, `["_signin" "_suspension/job"]`) {
			t.Errorf("the advice is %q", advice)
		}
		giveUpHistoryOf(fenced)
	})
}

// fenceHalf has two of four nodes recover without the others, which come back and keep their data.
func (s *scenario) fenceHalf() (serving, fenced []*machine) {
	serving, fenced = s.machines[:2], s.machines[2:]
	s.awaitHealth()
	serving[0].kill()
	time.Sleep(3 * time.Second)
	s.write(fenced[0], 40)
	time.Sleep(time.Second)
	fenced[0].kill()
	fenced[1].kill()
	serving[0].start()
	s.recoverWithLoss(serving[0])
	startAll(fenced...)
	s.awaitKept(fenced...)
	return serving, fenced
}

func TestARevokedOperatorCannotTakeOverThroughFencedNodes(t *testing.T) {
	slow.Test(t)
	simulate(t, withGroups(oneGroup(3), 4, 4), func(w *world) {
		s := &scenario{world: w}
		mallory := s.issue("mallory", time.Hour)
		serving, fenced := s.fenceHalf()
		s.mustRevoke(serving[0], "mallory")
		plan, err := call(fenced[0].bearer(mallory), api.PlanRecovery, &recantpb.PlanRecoveryRequest{LeaveOut: []string{serving[0].name, serving[1].name}})
		if recantpb.CodeOf(err) != recantpb.Code_CODE_FORBIDDEN {
			t.Errorf("she gets the plan %v, %v", plan, err)
		}
	})
}

// Most keepers hold no replica of the policy's group, and have the revocation that its old disks lack.
func TestARevocationThatOnlyTheKeepersHaveOutlastsAWrongVouch(t *testing.T) {
	slow.Test(t)
	simulate(t, manyGroups(7), func(w *world) {
		s := &scenario{world: w}
		ann, cat := s.issue("ann", time.Hour), s.issue("cat", time.Hour)
		s.awaitRest()
		holders, _ := s.policyHolders()
		fenced, _ := s.vouchWrongly(func() { s.mustRevoke(s.machines[0], "ann") }, func() {
			s.requireShutOut(ann, s.except(holders...)...)
			s.mustRevoke(s.except(holders...)[0], "bob")
		})
		s.requireShutOut(ann, s.machines...)
		s.requireLetIn(cat, s.except(fenced)...)

		giveUpHistoryOf(slices.DeleteFunc(holders, func(m *machine) bool { return m == fenced })...)
		time.Sleep(10 * time.Second) // the policy's group has no leader, and others have
		s.requireShutOut(ann, s.machines...)
	})
}

func TestARecoveryThatMayHaveLostARevocationVoidsEveryToken(t *testing.T) {
	slow.Test(t)
	for _, readOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("readOnly=", readOnly), func(t *testing.T) {
			runWithProvider(t, func(s *scenario, token func(time.Time) string, use func(string) error) {
				setReadOnly := func(on bool) {
					_, err := callService(s.machines[0], recantpb.NewBackupsClient, recantpb.BackupsClient.SetReadOnly, &recantpb.SetReadOnlyRequest{ReadOnly: on})
					s.must(err)
				}
				applier, leaked, ofProvider := s.token, s.issue("leaked", time.Hour), token(time.Now())
				left, lost := s.machines[0], s.except(s.machines[0])
				setReadOnly(readOnly)
				s.awaitHealth()
				left.stop()
				if time.Sleep(3 * time.Second); !readOnly {
					s.mustRevoke(lost[0], "leaked")
				}
				s.destroy(lost...)
				left.start()
				s.standIn(left, lost...)
				first := s.recoverWithLoss(left)
				if s.token == applier || !first.VoidsTokens {
					t.Fatalf("the recovery gave %v", first)
				}
				setReadOnly(false)
				for _, m := range s.machines {
					s.requireShutOut(leaked, m)
					s.requireStatusCode(m, "the applier's", applier, recantpb.Code_CODE_UNAUTHENTICATED)
				}
				if time.Sleep(time.Second); use(ofProvider) == nil || use(token(time.Now())) != nil {
					t.Error("a provider's user should have to sign in again, and be able to")
				}

				repeat := &recantpb.RecoverRequest{Plan: first.Id, AcceptLoss: true}
				again, err := call(left.bearer(applier), api.Recover, repeat)
				s.must(err)
				s.requireLetIn(again.Token, s.machines...)
				if plan, err := call(left.bearer(applier), api.PlanRecovery, &recantpb.PlanRecoveryRequest{}); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
					t.Errorf("the replaced token plans another recovery: %v, %v", plan, err)
				}
				_, byLeaked := call(left.bearer(leaked), api.Recover, repeat)
				s.rotateKeys()
				s.retireKeys()
				if _, byApplier := call(left.bearer(applier), api.Recover, repeat); byLeaked == nil || byApplier == nil {
					t.Errorf("a repeat gives another token %v, and the applier's after a retirement %v", byLeaked, byApplier)
				}
			})
		})
	}
}
