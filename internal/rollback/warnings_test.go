package rollback_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/rollback"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Each driver goes on from the last one's checkpoint, and must count no write twice and miss none.
func TestWarningsOutliveTheirDrivers(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	d := h.badDay("job", 1000)
	id := h.create(d.request())
	reverted := h.await(id, complete).GetCounts().GetReverted()
	undo := h.create(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Rollback: id}})
	h.await(undo, complete)
	for round := 1; round <= 3; round++ {
		h.write(100, func(i int) *recantpb.Write { return patch("bob", d.key(i)) })
		h.status(id)
		h.write(100, func(i int) *recantpb.Write { return patch("bob", d.key(i)) })
		driver := h.driverOf(id)
		h.Kill(driver)
		h.Restart(driver)
		h.conflicts(&recantpb.ListConflictsRequest{Id: id}) // which waits for the trace
		status := h.status(id)
		got := fmt.Sprint(nameCounts(status.GetUnconditionalActors()), nameCounts(status.GetUndoneBy()))
		if want := fmt.Sprint(map[string]int{"bob": 200 * round}, map[string]uint64{undo: reverted}); got != want {
			t.Fatalf("after %d crashes the status has %s, want %s", round, got, want)
		}
	}
}

func nameCounts(list []*recantpb.NameCount) map[string]uint64 {
	counts := map[string]uint64{}
	for _, n := range list {
		counts[n.GetName()] = n.GetCount()
	}
	return counts
}

func TestAnUndoersRowGoesWithItsRollbacksRecord(t *testing.T) {
	var heirs []int
	heirOf := func(key string) int { return map[string]int{"_rollback/rb-a": 2}[key] }
	splitter := rollback.NewSplitter(3, heirOf, func(heir int, _ store.Row) { heirs = append(heirs, heir) })
	if err := splitter.Split(store.Row{Key: table.UndoerRows("rb-a") + "rb-b", Value: []byte{1}}); err != nil || fmt.Sprint(heirs) != "[2]" {
		t.Errorf("the row went to %v, with the error %v", heirs, err)
	}
}

// Rollbacks come in pairs, and each lists one revert of both before it, so 2^21 paths lead from the first.
// Each is undone wholly or not at all, so no keys are read, and their time limit cannot end the walk.
func TestAStatusVisitsEachLaterRollbackOnce(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	newest := h.write(4, func(i int) *recantpb.Write { return put("job", fmt.Sprint("k/", i), "1") })
	var ids []string
	for range 22 {
		var reverts []*recantpb.Ref
		for i := range 2 {
			id := h.create(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Changes: []*recantpb.Ref{newest[i], newest[i+2]}}})
			h.await(id, complete)
			ids = append(ids, id)
			for _, c := range h.audit(&recantpb.AuditRequest{Rollback: id}) {
				reverts = append(reverts, &recantpb.Ref{Key: c.GetKey(), Version: c.GetVersion()})
			}
		}
		newest = reverts
	}
	ctx, stop := context.WithTimeout(h.ctx, patience)
	defer stop()
	status, err := try(ctx, h, api.GetRollback, &recantpb.GetRollbackRequest{Id: ids[0]})
	if err != nil {
		t.Fatal(err)
	}
	if got, want := fmt.Sprint(nameCounts(status.GetUndoneBy())), fmt.Sprint(map[string]int{ids[2]: 1, ids[3]: 1}); got != want {
		t.Errorf("it is undone by %s, want %s", got, want)
	}
}
