package rollback_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// chain writes that many records, each built on the one before.
func (h *harness) chain(from *recantpb.Ref, hops int) {
	job, _, _ := strings.Cut(from.GetKey(), "/")
	for hop := range hops {
		from = h.writeOne(put("clerk", fmt.Sprint(job, "/hop/", hop), "{}", from))
	}
}

func TestASearchFindsTheReadersOfEachEditOfAHotKey(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t, func(o *node.Options) { o.SearchAllowance = 1 << 40 })
	edits, letters, hops := scaled(scaled(2500)), scaled(30_000), 20
	long := strings.Repeat("x", 480)
	bad := h.writeOne(put("job", "job/"+long, "{}"))
	hot := make([]*recantpb.Ref, edits)
	for i := range hot {
		hot[i] = h.writeOne(patch("clerk", bad.GetKey()))
	}
	h.write(letters, func(i int) *recantpb.Write { return put("clerk", fmt.Sprint("letter/", i), "{}", hot[i%edits]) })
	h.chain(hot[0], hops)
	h.writeOne(put("clerk", "letter/clean", "{}", &recantpb.Ref{Key: bad.GetKey(), Version: bad.GetVersion() - 1}))

	id := h.create(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Changes: []*recantpb.Ref{bad}}, DryRun: true})
	if c := h.await(id, planned).GetCounts(); c.GetDerived() != uint64(letters+hops) || c.GetConflict() != 1 {
		t.Errorf("the plan counts %v", c)
	}
	h.control(id, start)
	h.await(id, complete)
	if list := h.conflicts(&recantpb.ListConflictsRequest{Id: id}); len(list) != 1+letters+hops {
		t.Errorf("%d conflicts, want %d", len(list), 1+letters+hops)
	}
}

// undoJobs makes that many complete rollbacks, each of its own job's one change.
func (h *harness) undoJobs(name string, n int) (ids []string, bad []*recantpb.Ref) {
	bad = h.write(n, func(i int) *recantpb.Write {
		w := put(fmt.Sprint(name, i), fmt.Sprint(name, i, "/policy"), "{}")
		w.Run = w.GetActor()
		return w
	})
	for i := range n {
		ids = append(ids, h.create(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: fmt.Sprint(name, i)}}))
	}
	for _, id := range ids {
		h.await(id, complete)
	}
	return ids, bad
}

// markLate writes a record on each bad version, and waits until reads of it name its rollback alone.
// It returns the newest of their versions.
func (h *harness) markLate(name string, ids []string, bad []*recantpb.Ref) (newest uint64) {
	req := &recantpb.GetRequest{}
	for _, ref := range h.write(len(bad), func(i int) *recantpb.Write { return put("clerk", fmt.Sprint(name, i), "{}", bad[i]) }) {
		req.Keys, newest = append(req.Keys, ref.GetKey()), max(newest, ref.GetVersion())
	}
	h.eventually("every late write is marked", func() bool {
		return slices.EqualFunc(call(h, api.Get, req).GetRecords(), ids, func(r *recantpb.Record, id string) bool {
			return slices.Equal(r.GetOpenConflicts(), []string{id})
		})
	})
	return newest
}

// Nothing here asks for a status or a list that would bring a trace up to date.
func TestCompleteRollbacksFollowNewWritesTogether(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	ids, bad := h.undoJobs("job", 30)
	h.markLate("first/", ids, bad)
	h.writeOne(patch("job7", "first/0")) // which means more to one rollback than to the others
	newest := h.markLate("second/", ids, bad)
	var list []*recantpb.Rollback
	h.eventually("every rollback's counts are as of the last write", func() bool { // a mark can show sooner
		list = call(h, api.ListRollbacks, &recantpb.ListRollbacksRequest{}).GetRollbacks()
		return !slices.ContainsFunc(list, func(status *recantpb.Rollback) bool { return status.GetTracedTo() < newest })
	})
	for _, status := range list {
		var afterCut uint64
		if status.GetId() == ids[7] {
			afterCut = 1
		}
		if c := status.GetCounts(); c.GetDerived() != 2 || c.GetOpen() != 2 || c.GetAfterCut() != afterCut {
			t.Errorf("%v counts %v", status.GetSelect(), c)
		}
	}
}

var histories = flag.String("histories", "200000,2000000", "the lengths of history for BenchmarkOldDamage")

// BenchmarkOldDamage times a plan, its start and its list, under ever more unrelated history. Run it with -benchtime 1x.
func BenchmarkOldDamage(b *testing.B) {
	h, lengths := newHarness(b), strings.Split(*histories, ",")
	cases := []struct {
		name           string
		targets, chain int
	}{{"one", 1, 0}, {"many", 30_000, 0}, {"chain", 1, 1000}}
	for _, length := range lengths {
		for _, c := range cases {
			h.chain(h.badDay(c.name+length, c.targets).bad[0], c.chain)
		}
	}
	written := 0
	for _, length := range lengths {
		var changes int
		if _, err := fmt.Sscan(length, &changes); err != nil {
			b.Fatal(err)
		}
		for ; written < changes; written += 50_000 {
			h.unrelated(50_000, written)
		}
		time.Sleep(2 * time.Second) // for the index
		for _, c := range cases {
			b.Run(c.name+"/"+length, func(b *testing.B) {
				id := h.create(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: c.name + length}, DryRun: true})
				h.await(id, planned)
				b.ReportMetric(b.Elapsed().Seconds(), "plan-s")
				h.control(id, start)
				h.await(id, complete)
				b.ReportMetric(float64(len(h.conflicts(&recantpb.ListConflictsRequest{Id: id, Limit: recantpb.MaxPageRows}))), "conflicts")
			})
		}
	}
}

// unrelated writes changes to 100,000 other records, three in ten of which declare a read.
func (h *harness) unrelated(n, from int) {
	rates := h.write(64, func(i int) *recantpb.Write { return put("actuary", fmt.Sprint("rates/", i), "{}") })
	h.write(n, func(i int) *recantpb.Write {
		w := put(fmt.Sprint("batch", i/500), fmt.Sprint("other/", (from+i)%100_000), "{}")
		if i%10 < 3 {
			w.Reads = []*recantpb.Ref{rates[i%len(rates)]}
		}
		return w
	})
}

// BenchmarkOldRollbacks times a late write's mark and a new undo beside other writes. Run it with -benchtime 1x.
func BenchmarkOldRollbacks(b *testing.B) {
	for _, old := range []int{1, 200} {
		h := newHarness(b)
		ids, bad := h.undoJobs("old", old)
		day := h.badDay("job", 30_000)
		h.unrelated(200_000, 0)
		b.Run(fmt.Sprint("mark/", old), func(*testing.B) { h.markLate("late/", ids, bad) })
		h.unrelated(200_000, 0)
		b.Run(fmt.Sprint("undo/", old), func(*testing.B) { h.await(h.create(day.request()), complete) })
		for i := range 3 {
			h.Stop(i)
		}
	}
}
