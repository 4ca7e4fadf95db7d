package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// padded returns a value with so many fields that hold n, beside some filler.
func padded(fields, n, filler int) string {
	text := fmt.Sprintf(`{"text":%q`, strings.Repeat("x", filler))
	for i := range fields {
		text += fmt.Sprintf(`,"f%d":%d`, i, n)
	}
	return text + "}"
}

// indexFields indexes the first fields of padded values.
func (s *scenario) indexFields(prefix string, fields int) {
	for i := range fields {
		answer(s, api.CreateIndex, &recantpb.CreateIndexRequest{Name: fmt.Sprint("f", i), Prefix: prefix, Field: fmt.Sprint("f", i)})
	}
	for i := range fields {
		s.await(func() error {
			_, err := call(s.machines[0], api.Query, &recantpb.QueryRequest{Index: fmt.Sprint("f", i), Equals: []byte("0")})
			return err
		})
	}
}

func undoOfRun(run string) *recantpb.CreateRollbackRequest {
	return &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run}}
}

func (s *scenario) requireSizedAs(status *recantpb.Rollback, reverted, large int) {
	s.t.Helper()
	if int(status.Counts.Reverted) != reverted || int(status.Units.LargeKeys) != large {
		s.t.Errorf("wanted %d keys reverted and %d in large units, and got %v, %v", reverted, large, status.Counts, status.Units)
	}
}

func TestAUnitIsHeldToTheValuesThatItReplaces(t *testing.T) {
	runScenario(t, forLargeRecords(1, 1, 2), func(s *scenario) {
		s.chained("large", "large", keysUnder("large/", 13), 2, padded(0, 0, 1_000_000))
		s.requireSizedAs(s.carryOut(undoOfRun("large")), 0, 14)

		s.chained("fits", "fits", keysUnder("fits/", 12), 2, padded(0, 0, 1_000_000))
		undo := s.carryOut(undoOfRun("fits"))
		s.requireSizedAs(undo, 13, 0)
		s.requireSizedAs(s.carryOut(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Rollback: undo.Id}}), 13, 0)
		s.pagesOf(&recantpb.AuditRequest{Prefix: "fits", From: undo.Cut + 1, Before: true, Fields: true}, func(page *recantpb.AuditResponse) {
			if len(page.Changes) != 13 {
				t.Errorf("a page has %d changes of an undo's 13", len(page.Changes))
			}
		})
	})
}

func TestAUnitIsHeldToItsRowsInIndexes(t *testing.T) {
	slow.Test(t)
	const fields = 64
	runScenario(t, forLargeRecords(1, 1, 1), func(s *scenario) {
		keys := keysUnder("doc/"+strings.Repeat("k", 1000), 350)
		s.chained("good", "total", keys, 100, padded(fields, 1, 0))
		s.chained("bad", "total", keys, 100, padded(fields, 2, 0))
		undo := s.carryOut(undoOfRun("bad"))
		s.requireSizedAs(undo, 351, 0)
		s.indexFields("doc/", fields)
		s.requireSizedAs(s.carryOut(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Rollback: undo.Id}}), 0, 351)

		s.chained("unindexed", "total", keys, 100, padded(fields, 1, 1))
		s.requireSizedAs(s.carryOut(undoOfRun("unindexed")), 351, 0)
	})
}

func TestALongReasonDoesNotMakeAUnitTooLarge(t *testing.T) {
	runScenario(t, forLargeRecords(1, 1, 2), func(s *scenario) {
		s.chained("bad", "total", keysUnder(strings.Repeat("k", 1000), recantpb.MaxUnitKeys-1), 100, "1")
		req := undoOfRun("bad")
		req.Reason = strings.Repeat("r", recantpb.MaxReasonBytes)
		s.requireSizedAs(s.carryOut(req), recantpb.MaxUnitKeys, 0)
	})
}

// largeUnit leaves a run "bad" whose unit is too large, though it would not be without any one of the keys that it returns.
func (s *scenario) largeUnit() []string {
	keys := keysUnder("doc/", 8)
	s.chained("good", "total", keys, 2, padded(1, 1, 420_000))
	s.chained("bad", "total", keys, 2, padded(1, 2, 420_000))
	return keys
}

func TestALargeUnitStaysSoAfterAnEdit(t *testing.T) {
	runScenario(t, forLargeRecords(3, 3, 2), func(s *scenario) {
		keys := s.largeUnit()
		answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{overwriting(keys[3], "1")}})
		req := undoOfRun("bad")
		req.DryRun = true
		plan := s.carryOut(req)
		if s.requireSizedAs(plan, 0, len(keys)+1); !strings.Contains(strings.Join(plan.Warnings, " "), `joined most by "total"`) {
			t.Errorf("the plan warns: %q", plan.Warnings)
		}
		req.DryRun, req.SplitLargeUnits = false, true
		s.requireSizedAs(s.carryOut(req), len(keys), len(keys)+1)
	})
}

// pauseAmidSplit returns a rollback that has reverted some keys of a large unit.
func (s *scenario) pauseAmidSplit(keys []string) string {
	s.machines[0].disk.SetSyncTime(50 * time.Millisecond)
	req := undoOfRun("bad")
	req.SplitLargeUnits = true
	id := answer(s, api.CreateRollback, req).Id
	for len(answer(s, api.Audit, &recantpb.AuditRequest{Rollback: id, Keys: keys[:1]}).Changes) == 0 {
		time.Sleep(time.Millisecond)
	}
	paused := answer(s, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: pausing})
	if int(paused.Counts.Reverted) >= len(keys) {
		s.t.Fatalf("the pause came too late, at %v", paused.Counts)
	}
	return id
}

func TestALargeUnitIsStillSplitAfterAPause(t *testing.T) {
	runScenario(t, forLargeRecords(1, 1, 1), func(s *scenario) {
		s.indexFields("doc/", 1) // so that its reverts take several fragments
		keys := keysUnder("doc/", 100)
		s.chained("good", "total", keys, 2, padded(1, 1, 420_000))
		s.chained("bad", "total", keys, 2, padded(1, 2, 420_000))
		id := s.pauseAmidSplit(keys)
		answer(s, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: resuming})
		s.requireSizedAs(s.atItsEnd(id), len(keys)+1, len(keys)+1)
	})
}

func TestFewRevertsOfLargeIndexedRecordsShareAFragment(t *testing.T) {
	runScenario(t, forLargeRecords(1, 1, 1), func(s *scenario) {
		s.indexFields("doc/", 1)
		keys := keysUnder("doc/", 40)
		for _, key := range keys {
			s.chained("good", "line/"+key, []string{key}, 1, padded(1, 1, 280_000))
			s.chained("bad", "line/"+key, []string{key}, 1, padded(1, 1, 280_001))
		}
		undo := s.carryOut(undoOfRun("bad"))
		s.requireSizedAs(undo, 2*len(keys), 0)
		var versions []hlc.Timestamp
		s.pagesOf(&recantpb.AuditRequest{Rollback: undo.Id, Keys: keys}, func(page *recantpb.AuditResponse) {
			for _, c := range page.Changes {
				versions = append(versions, hlc.Timestamp(c.Version))
			}
		})
		// Work takes no time here, so the few fragments that are proposed without a wait for a commit look like one.
		slices.Sort(versions)
		moments := slices.CompactFunc(versions, func(a, b hlc.Timestamp) bool { return a.Time().Sub(b.Time()).Abs() < s.syncTime/2 })
		if len(moments) < 5 {
			t.Errorf("22 MB of values were compared in %d goes", len(moments))
		}
	})
}

func TestAUnitIsStillSplitOnceItsIndexesAreDeleted(t *testing.T) {
	slow.Test(t)
	const fields = 64
	runScenario(t, forLargeRecords(1, 1, 1), func(s *scenario) {
		keys := keysUnder("doc/"+strings.Repeat("k", 1000), 350)
		s.chained("good", "total", keys, 100, padded(fields, 1, 0))
		s.chained("bad", "total", keys, 100, padded(fields, 2, 0))
		s.indexFields("doc/", fields)
		id := s.pauseAmidSplit(keys)
		for i := range fields {
			answer(s, api.DeleteIndex, &recantpb.DeleteIndexRequest{Name: fmt.Sprint("f", i)})
		}
		answer(s, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: resuming})
		s.requireSizedAs(s.atItsEnd(id), len(keys)+1, len(keys)+1)
	})
}
