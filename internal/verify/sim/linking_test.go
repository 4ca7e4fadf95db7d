package sim

import (
	"fmt"
	"slices"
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
