package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

func (s *scenario) firstPage(via *machine, req *recantpb.AuditRequest) *recantpb.AuditResponse {
	s.t.Helper()
	page, err := call(via, recantpb.RecantClient.Audit, req)
	if err != nil {
		s.t.Fatalf("an audit through %s: %v", via, err)
	}
	return page
}

// costOf returns the log's syncs during some work, and the packets beyond those of as long a rest.
func (w *world) costOf(work func()) (syncs, packets float64) {
	var synced atomic.Int64
	for _, m := range w.machines {
		m.disk.Trap(func(op simdisk.Op) error {
			if isLogSync(op) {
				synced.Add(1)
			}
			return nil
		})
	}
	began, before := time.Now(), w.network.Writes()
	work()
	syncs, after := float64(synced.Load()), w.network.Writes()
	time.Sleep(time.Since(began))
	return syncs, float64(after - before - (w.network.Writes() - after))
}

func TestAFirstPageOnQuietGroupsSyncsNothing(t *testing.T) {
	slow.Test(t)
	const groups, pages = 24, 100
	runScenario(t, withGroups(oneGroup(3), 12, groups), func(s *scenario) {
		c := s.readyClient("policy/1") // which sends back each reply's causal token
		defer c.Close()
		audit := func() {
			if _, err := c.AuditPage(s.t.Context(), &recantpb.AuditRequest{Actors: []string{"nobody"}}); err != nil {
				s.t.Fatal(err)
			}
		}
		time.Sleep(2 * time.Second) // the preferred leaders take their groups
		for range s.machines {      // they connect, and every group comes up to the token
			audit()
		}
		time.Sleep(time.Second)
		syncs, packets := s.costOf(func() {
			for range pages {
				audit()
			}
		})
		if t.Logf("%.2f syncs and %.2f packets for each group", syncs/pages/groups, packets/pages/groups); syncs > 0 || packets > 3*pages*groups {
			t.Error("that is too many")
		}
	})
}

// The node that is asked holds no replica, and so still takes the deposed one for the leader. That one does too.
func TestADeposedLeaderGivesNoStaleCut(t *testing.T) {
	for _, follows := range []bool{false, true} {
		runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
			time.Sleep(2 * time.Second)
			deposed, others := s.roles()
			outsider := others[slices.IndexFunc(others, func(m *machine) bool { return deposed.replicaOf(m).Node == "" })]
			majority := s.except(deposed, outsider)
			s.requireAudit(outsider)
			defer s.cut(set(deposed), majority)()
			for _, m := range majority {
				s.network.Reset(deposed.host, m.host)
			}
			s.write(majority[0], 1)
			if !follows {
				s.requireAudit(outsider)
			} else if page, err := call(outsider, recantpb.RecantClient.Feed, &recantpb.FeedRequest{}); len(page.GetChanges()) != len(s.acked) {
				t.Errorf("of %d writes, a feed has %d: %v", len(s.acked), len(page.GetChanges()), err)
			}
		})
	}
}

// Only one group is written to, so the others have nothing but the audits to tell them how far time had come.
func TestQuietGroupsKeepACutThroughAPowerLossAndClocksSetBack(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 4), func(s *scenario) {
		var last *recantpb.AuditResponse
		for n := range 40 {
			s.overwrite(s.machines[0], "busy", fmt.Sprint(n))
			last = s.firstPage(s.machines[n%3], &recantpb.AuditRequest{})
		}
		for _, m := range s.machines {
			m.losePower(0)
			m.skew.Store(int64(-time.Hour))
		}
		for _, m := range s.machines {
			m.start()
		}
		s.awaitHealth()
		s.write(s.machines[1], 20)
		if again := s.firstPage(s.machines[2], &recantpb.AuditRequest{To: last.AsOf + 1}); len(again.Changes) != len(last.Changes) {
			t.Errorf("there were %d changes up to a cut, and now there are %d", len(last.Changes), len(again.Changes))
		}
	})
}

func TestAPageThatEndsInThePastNeedsNoBarrier(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 4), func(s *scenario) {
		via := s.machines[0]
		time.Sleep(2 * time.Second)
		s.write(via, 20)
		s.firstPage(via, &recantpb.AuditRequest{})
		s.write(via, 1)
		time.Sleep(time.Second)
		var first *recantpb.AuditResponse
		if syncs, _ := s.costOf(func() { first = s.firstPage(via, &recantpb.AuditRequest{Limit: 10}) }); syncs > 0 {
			t.Errorf("it took %v syncs", syncs)
		}
		rows := slices.Concat(first.Changes, s.firstPage(s.machines[1], &recantpb.AuditRequest{Cursor: first.Cursor}).Changes)
		if !slices.EqualFunc(rows, s.acked, func(c *recantpb.Change, ref *recantpb.Ref) bool { return c.Version == ref.Version }) {
			t.Errorf("the pages have %d changes, which are not the %d written", len(rows), len(s.acked))
		}
	})
}
