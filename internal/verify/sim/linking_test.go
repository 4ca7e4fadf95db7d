package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// driverOf returns nil while the rollback's group has no leader.
func (s *scenario) driverOf(id string) *machine {
	groups, shard := answer(s, api.Status, &recantpb.StatusRequest{}).Groups, recantpb.ShardOf("_rollback/"+id, s.layout.Shards)
	leader := groups[slices.IndexFunc(groups, func(g *recantpb.GroupStatus) bool { return g.LastShard >= shard })].Leader
	if i := slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == leader }); i >= 0 {
		return s.machines[i]
	}
	return nil
}

// Slow syncs make linking take longer than any driver lasts.
func TestLinkingOutlastsItsDrivers(t *testing.T) {
	slow.Test(t)
	const transactions, each, sharing, driverLasts = 120, 64, 20, 4 * time.Second
	long := fmt.Sprintf("%0900d/", 0) // so that few keys fill a part
	runScenario(t, forLargeRecords(3, 3, 2), func(s *scenario) {
		for i := range transactions {
			txn := &recantpb.TransactRequest{Run: "bad", Writes: []*recantpb.Write{overwriting(fmt.Sprint("named/", i), "1")}}
			for _, key := range keysUnder(fmt.Sprint(long, i, "/"), each-1) {
				txn.Writes = append(txn.Writes, overwriting(key, "1"))
			}
			if i%(transactions/sharing) == 0 {
				txn.Writes = append(txn.Writes, overwriting("total", fmt.Sprint(i)))
			}
			answer(s, api.Transact, txn)
		}
		syncIn := func(d time.Duration) {
			for _, m := range s.machines {
				m.disk.SetSyncTime(d)
			}
		}
		syncIn(200 * time.Millisecond)
		id := answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad", Prefix: "named/"}, SplitLargeUnits: true}).Id
		drivers := 1
		for time.Sleep(driverLasts); answer(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}).Units.Linking; time.Sleep(driverLasts) {
			if drivers++; drivers > 30 {
				t.Fatal("30 drivers have not found the units")
			}
			if m := s.driverOf(id); m != nil {
				m.kill()
				m.start()
				s.await(func() error { _, err := call(m, api.Scan, &recantpb.ScanRequest{Prefix: "total"}); return err })
			}
			if drivers == 2 {
				s.splitInto(4)
			}
		}
		syncIn(time.Millisecond)
		undo := s.atItsEnd(id)
		s.requireSizedAs(undo, transactions*each+1, sharing*each+1)
		if u := undo.Units; u.Transactions != transactions || u.Count != transactions-sharing+1 || u.Added != transactions*(each-1)+sharing || u.SharedKey != "total" || undo.Counts.Targets != transactions*each+sharing {
			t.Errorf("after %d drivers, the units are %v, with %v", drivers, u, undo.Counts)
		}
		if left := answer(s, api.Scan, &recantpb.ScanRequest{Prefix: long}).Records; len(left) > 0 {
			t.Errorf("%d records are left", len(left))
		}
	})
}

// charges is a job's transactions, each of a customer's account and lines. Some customers are charged twice, and so are knotted.
type charges struct{ customers, lines, twiceEvery, editedEvery int }

func (c charges) account(customer int) string { return fmt.Sprintf("customer/%04d/account", customer) }

func (c charges) post(s *scenario) {
	var posts sync.WaitGroup
	for turn := range 2 {
		for customer := range c.customers {
			if turn == 1 && customer%c.twiceEvery != 0 {
				continue
			}
			txn := &recantpb.TransactRequest{Run: "bad", Writes: []*recantpb.Write{overwriting(c.account(customer), "1")}}
			for _, key := range keysUnder(fmt.Sprintf("customer/%04d/%d/", customer, turn), c.lines) {
				txn.Writes = append(txn.Writes, overwriting(key, "1"))
			}
			posts.Go(func() { answer(s, api.Transact, txn) })
			time.Sleep(time.Millisecond)
		}
		posts.Wait()
	}
	for customer := 0; customer < c.customers; customer += c.editedEvery {
		answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{overwriting(c.account(customer), "2")}})
	}
}

// requireUndone requires that the edited customers keep all their records, and the others none.
func (c charges) requireUndone(s *scenario, undo *recantpb.Rollback) {
	var transactions, kept int
	left := map[int]int{}
	for _, r := range answer(s, api.Scan, &recantpb.ScanRequest{Prefix: "customer/", Limit: recantpb.MaxPageRows}).Records {
		customer, _ := strconv.Atoi(strings.Split(r.Key, "/")[1])
		left[customer]++
	}
	for customer := range c.customers {
		charged, want := 1, 0
		if customer%c.twiceEvery == 0 {
			charged++
		}
		if customer%c.editedEvery == 0 {
			want = 1 + charged*c.lines
		}
		if transactions, kept = transactions+charged, kept+want; left[customer] != want {
			s.t.Errorf("customer %d has %d records, and should have %d", customer, left[customer], want)
		}
	}
	if u, n := undo.Units, undo.Counts; int(u.Transactions) != transactions || int(u.Count) != c.customers || u.Added != 0 ||
		int(n.Targets) != transactions*(1+c.lines) || int(n.Conflict) != kept || int(n.Reverted) != c.customers+transactions*c.lines-kept {
		s.t.Errorf("the units are %v, with %v", u, n)
	}
}

// Slow syncs stretch the groups' linking and reverts, so that each meets lost leaders, and one or the other a split.
func TestTheGroupsLinkAndRevertThroughFaults(t *testing.T) {
	slow.Test(t)
	for _, splitAt := range []int{1, 4} {
		runScenario(t, withGroups(oneGroup(3), 3, 2), func(s *scenario) {
			job := charges{customers: 300, lines: 9, twiceEvery: 7, editedEvery: 10}
			job.post(s)
			syncIn := func(d time.Duration) {
				for _, m := range s.machines {
					m.disk.SetSyncTime(d)
				}
			}
			syncIn(150 * time.Millisecond)
			id, shown := answer(s, api.CreateRollback, undoOfRun("bad")).Id, false
			for fault := range 6 {
				for range 10 {
					status, _ := call(s.machines[fault%3], api.GetRollback, &recantpb.GetRollbackRequest{Id: id})
					if u := status.GetUnits(); u.GetChangesLinked() > u.GetChangesFound() {
						t.Errorf("the units are %v", u)
					} else {
						shown = shown || u.GetChangesLinked() > 0 && u.GetChangesLinked() < u.GetChangesFound()
					}
					time.Sleep(50 * time.Millisecond)
				}
				if m := s.machines[fault%3]; fault == splitAt {
					s.splitInto(4)
				} else {
					m.kill()
					m.start()
					s.await(func() error { _, err := call(m, api.Scan, &recantpb.ScanRequest{Prefix: "none"}); return err })
				}
			}
			syncIn(time.Millisecond)
			if job.requireUndone(s, s.atItsEnd(id)); !shown {
				t.Error("no status showed how far linking had come")
			}
		})
	}
}
