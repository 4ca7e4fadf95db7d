package sim

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// bearer returns a machine that stands for m in calls with another token.
func (m *machine) bearer(token string) *machine {
	return &machine{host: m.host, name: m.name, world: &world{callers: m.world.callers, token: token}}
}

func (s *scenario) issue(subject string, ttl time.Duration) string {
	s.t.Helper()
	issued, err := call(s.machines[0], recantpb.RecantClient.IssueToken,
		&recantpb.IssueTokenRequest{Subject: subject, Roles: []string{"writer", "operator"}, TtlS: uint64(ttl.Seconds())})
	if err != nil {
		s.t.Fatal(err)
	}
	return issued.Token
}

func revoke(via *machine, subject string) error {
	_, err := call(via, recantpb.RecantClient.Revoke, &recantpb.RevokeRequest{Subject: subject})
	return err
}

func (s *scenario) mustRevoke(via *machine, subject string) {
	s.t.Helper()
	if err := revoke(via, subject); err != nil {
		s.t.Fatal(err)
	}
}

// policyHolders returns the machines that hold the policy's group, and the rest.
func (w *world) policyHolders() (holders, rest []*machine) {
	for _, id := range w.layout.Groups[w.layout.GroupOf(auth.PolicyKey)] {
		holders = append(holders, w.machines[id-1])
	}
	return holders, w.except(holders...)
}

// served returns how many of a write and a read of each of some keys, which cover every group, succeed at once.
func served(via *machine) (count int) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for i := range 40 {
		calls.Go(func() {
			key := fmt.Sprint("probe/", i)
			_, err := get(via, key)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				count++
			}
		})
		calls.Go(func() {
			reply, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{
				Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("probe/", i), Value: []byte("1"), Overwrite: true}},
			})
			mu.Lock()
			defer mu.Unlock()
			if err == nil && reply.Results[0].Error == nil {
				count++
			}
		})
	}
	calls.Wait()
	return count
}

func (s *scenario) requireShutOut(token string, at ...*machine) {
	s.t.Helper()
	for _, m := range at {
		if n := served(m.bearer(token)); n > 0 {
			s.t.Errorf("%s served %d requests with a revoked token", m, n)
		}
	}
}

func manyGroups(nodes int) shape {
	sh := oneGroup(3)
	sh.nodes, sh.groups = nodes, 2*nodes
	return sh
}

func TestTheFarSideOfASplitServesNoRevokedToken(t *testing.T) {
	runScenario(t, manyGroups(6), func(s *scenario) {
		token := s.issue("leaked", time.Hour)
		near, far := s.policyHolders()
		defer s.cut(near, far)()
		s.mustRevoke(near[0], "leaked")
		time.Sleep(2 * time.Second)
		s.requireShutOut(token, s.machines...)
		if _, err := far[0].status(); err != nil {
			t.Errorf("the operator gets no status: %v", err)
		}
	})
}

func TestARevocationThatMostNodesCouldMissIsNotAcknowledged(t *testing.T) {
	slow.Test(t)
	runScenario(t, manyGroups(5), func(s *scenario) {
		token := s.issue("leaked", time.Hour)
		holders, _ := s.policyHolders()
		near, far := holders[:2], s.except(holders[:2]...)
		heal := s.cut(near, far)
		time.Sleep(5 * time.Second)
		if err := revoke(near[0], "leaked"); recantpb.CodeOf(err) != recantpb.Code_CODE_OUTCOME_UNKNOWN {
			t.Errorf("two nodes of five answered a revocation with %v", err)
		}
		if served(far[0]) == 0 {
			t.Error("three nodes of five serve nothing")
		}
		heal()
		s.awaitHealth()
		time.Sleep(2 * time.Second)
		s.requireShutOut(token, s.machines...)
	})
}

// A node that has lost its copy may have been the only one of a majority to have saved a revocation.
func TestANodeWithoutItsCopyDoesNotMakeAMajority(t *testing.T) {
	slow.Test(t)
	runScenario(t, manyGroups(5), func(s *scenario) {
		token := s.issue("leaked", time.Hour)
		holders, rest := s.policyHolders()
		for _, m := range s.machines { // so each is sure when the cut comes, and can say so for a moment after it
			s.write(m, 1)
		}
		heal := s.cut(holders, rest)
		s.mustRevoke(holders[0], "leaked")
		holders[2].lose("/signin")
		healLater := s.isolate(holders[:2]...)
		heal()
		holders[2].start()
		time.Sleep(5 * time.Second)
		s.requireShutOut(token, s.except(holders[:2]...)...)
		healLater()
	})
}

// To the node, this is what waking from a pause is like: its callers' requests race its first poll.
func TestANodeThatComesBackServesNoRevokedToken(t *testing.T) {
	runScenario(t, manyGroups(3), func(s *scenario) {
		token, away := s.issue("leaked", time.Hour), s.machines[2]
		heal := s.isolate(away)
		s.mustRevoke(s.machines[0], "leaked")
		time.Sleep(12 * time.Second)
		time.AfterFunc(500*time.Millisecond, heal)
		s.requireShutOut(token, away)
	})
}

func TestAHungSaveStopsNoRevocation(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		token, hung := s.issue("leaked", time.Hour), s.machines[2]
		thaw := make(chan struct{})
		defer close(thaw)
		hung.disk.Trap(func(op simdisk.Op) error {
			if strings.Contains(op.Path, "signin") {
				<-thaw
			}
			return nil
		})
		for _, subject := range []string{"another", "leaked"} {
			s.mustRevoke(s.machines[0], subject)
			time.Sleep(2 * time.Second)
		}
		s.requireShutOut(token, hung)
		s.write(hung, 1)
	})
}

func TestAWrongVersionInTheSavedPolicyHidesNoRevocation(t *testing.T) {
	slow.Test(t)
	for name, spoil := range map[string]func(first []byte) []byte{
		"format 2": func(first []byte) []byte { return slices.Concat([]byte("7"), first[1:]) },
		"format 1": func(first []byte) []byte { return slices.Concat([]byte("7"), first[1:16]) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				token, spoilt := s.issue("leaked", time.Hour), s.machines[1]
				s.mustRevoke(s.machines[0], "another")
				time.Sleep(2 * time.Second)
				spoilt.stop()
				fs, _ := spoilt.disk.Mount()
				file, err := fs.Open("/signin")
				if err != nil {
					t.Fatal(err)
				}
				text, _ := io.ReadAll(file)
				first, _, _ := bytes.Cut(text, []byte("\n"))
				if err := durable.Replace(fs, "/signin", slices.Concat(spoil(first), text[len(first):])); err != nil || file.Close() != nil {
					t.Fatal(err)
				}
				spoilt.start()
				s.awaitHealth()
				s.mustRevoke(s.machines[0], "leaked")
				time.Sleep(2 * time.Second)
				s.requireShutOut(token, s.machines...)
			})
		})
	}
}

func TestANodeThatStartsAloneAcceptsNoExpiredToken(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		token, alone := s.issue("brief", time.Minute), s.machines[0]
		for _, m := range s.machines {
			m.kill()
		}
		time.Sleep(2 * time.Minute)
		alone.start()
		time.Sleep(5 * time.Second)
		if _, err := alone.bearer(token).status(); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Errorf("an expired token's call for the status gave %v", err)
		}
		if _, err := alone.status(); err != nil {
			t.Errorf("the operator gets no status: %v", err)
		}
		for _, m := range s.except(alone) {
			m.start()
		}
	})
}
