package rollback_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestHotKeyDoesNotStarveItsChunk(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	d := h.badDay("job", 1000)
	hot := d.key(0)
	edits := h.write(scaled(20_000), func(int) *recantpb.Write { return patch("clerk", hot) })
	ctx, stop := context.WithCancel(h.ctx)
	var writers sync.WaitGroup
	for _, node := range h.nodes {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = node.Write(h.ctx, &recantpb.WriteRequest{Writes: slices.Repeat([]*recantpb.Write{patch("racer", hot)}, 1000)})
			}
		})
	}
	id := h.create(d.request())
	h.await(id, complete)
	stop()
	writers.Wait()
	h.check(d, id)

	req := &recantpb.GetConflictRequest{Id: id, Key: hot, Limit: 3}
	req.Cursor = call(h, api.GetConflict, req).GetCursor()
	page := call(h, api.GetConflict, req)
	// The bad day has one edit of its own, so the second page begins with the third of these.
	if got := page.GetChanges(); len(got) != 3 || got[0].GetVersion() != edits[2].GetVersion() || string(page.GetBefore().GetValue()) != d.good(0) {
		t.Errorf("the second page is %v", page)
	}
}

// A key's targets fall in different chunks, and it still gets one outcome.
func TestKeyWithTargetsFarApart(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	keys := scaled(6000)
	for range 2 {
		h.write(keys, func(i int) *recantpb.Write {
			return &recantpb.Write{
				Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("k", i), Value: []byte("{}"), Overwrite: true, Run: "job",
			}
		})
	}
	id := h.create(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "job"}})
	got, want := h.await(id, complete).GetCounts(), &recantpb.RollbackCounts{Targets: 2 * uint64(keys), Keys: uint64(keys), Reverted: uint64(keys), Deleted: new(uint64(keys))}
	if reverts := h.audit(&recantpb.AuditRequest{Rollback: id}); got.String() != want.String() || len(reverts) != keys {
		t.Errorf("got %v and %d reverts, want %v", got, len(reverts), want)
	}
}

func TestFollowsInTheBackgroundAndThenRests(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	d := h.badDay("job", 100)
	h.await(h.create(d.request()), complete)
	h.writeOne(put("clerk", "late", "{}", d.bad[1]))
	h.eventually("the late write is flagged with nobody asking", func() bool {
		return call(h, api.ListRollbacks, &recantpb.ListRollbacksRequest{}).GetRollbacks()[0].GetCounts().GetDerived() == 11
	})
	entries := func() (sum uint64) {
		for _, g := range call(h, api.Status, &recantpb.StatusRequest{}).GetGroups() {
			for _, r := range g.GetReplicas() {
				sum += r.GetAppliedIndex()
			}
		}
		return sum
	}
	h.eventually("no log grows for longer than a step of following", func() bool {
		before := entries()
		time.Sleep(6 * time.Second)
		return entries() == before
	})
}

func TestRequests(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	d := h.badDay("job", 100)
	writeCodes := func() (codes []recantpb.Code) {
		req := &recantpb.WriteRequest{}
		for i := range d.n {
			req.Writes = append(req.Writes, put("job", fmt.Sprint("other/", i), "{}"))
		}
		for _, result := range h.send(req.GetWrites()) {
			codes = append(codes, result.GetError().GetCode())
		}
		return slices.Compact(codes)
	}

	req := &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, From: d.bad[0].GetVersion() - 1e9}, SuspendActor: true, Reason: "wrong rates"}
	created, err := try(h.keyed("once"), h, api.CreateRollback, req)
	if err != nil {
		t.Fatal(err)
	}
	if codes := writeCodes(); !slices.Equal(codes, []recantpb.Code{recantpb.Code_CODE_ACTOR_SUSPENDED}) {
		t.Errorf("a suspended actor's writes got %v", codes)
	}
	if list := call(h, api.ListSuspensions, &recantpb.ListSuspensionsRequest{}).GetSuspensions(); len(list) != 1 || list[0].GetActor() != "job" || list[0].GetBy() != "admin" {
		t.Errorf("the suspensions are %v", list)
	}
	h.check(d, created.GetId())
	if got := h.status(created.GetId()).GetSelect(); got.String() != req.GetSelect().String() {
		t.Errorf("the stored selector is %v", got)
	}

	call(h, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job"})
	if again, err := try(h.keyed("once"), h, api.CreateRollback, req); err != nil || again.GetId() != created.GetId() {
		t.Errorf("a retry got %v, %v", again, err)
	}
	if codes := writeCodes(); !slices.Equal(codes, []recantpb.Code{recantpb.Code_CODE_UNSPECIFIED}) {
		t.Errorf("once the suspension is lifted, and the request retried, writes got %v", codes)
	}
	var status *recantpb.Rollback
	h.eventually("the status is not behind", func() bool {
		status = h.status(created.GetId())
		return !status.GetBehind()
	})
	if got := status.GetCounts().GetAfterCut(); got != uint64(d.n) {
		t.Errorf("after_cut is %d, want %d", got, d.n)
	}

	for name, test := range map[string]struct {
		key  string
		sel  *recantpb.Selector
		want recantpb.Code
	}{
		"a reused idempotency key": {"once", &recantpb.Selector{Run: "job"}, recantpb.Code_CODE_INVALID},
		"an unknown rollback":      {"a", &recantpb.Selector{Rollback: "rb-none"}, recantpb.Code_CODE_NOT_FOUND},
		"another key's version":    {"b", &recantpb.Selector{Changes: []*recantpb.Ref{{Key: d.key(1), Version: d.bad[2].GetVersion()}}}, recantpb.Code_CODE_INVALID},
		"a future version":         {"c", &recantpb.Selector{Changes: []*recantpb.Ref{{Key: d.key(1), Version: d.bad[1].GetVersion() + 1e15}}}, recantpb.Code_CODE_INVALID},
		"a huge selector":          {"d", &recantpb.Selector{AllTime: true, Keys: slices.Repeat([]string{fmt.Sprintf("%01000d", 1)}, 2000)}, recantpb.Code_CODE_TOO_LARGE},
	} {
		if _, err := try(h.keyed(test.key), h, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: test.sel}); recantpb.CodeOf(err) != test.want {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
	if list := call(h, api.ListRollbacks, &recantpb.ListRollbacksRequest{}).GetRollbacks(); len(list) != 1 {
		t.Errorf("there are %d rollbacks, want 1", len(list))
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkUndo runs a rollback and reads its whole conflict list. The CPU time is that of all three
// nodes and the client.
func BenchmarkUndo(b *testing.B) {
	for _, targets := range []int{300_000, 3_000_000} {
		b.Run(fmt.Sprint(targets), func(b *testing.B) {
			h := newHarness(b)
			var cpu time.Duration
			for i := 0; b.Loop(); i++ {
				b.StopTimer()
				d := h.badDay(fmt.Sprint("job", i), targets)
				d.bad, cpu = nil, cpu-cpuTime(b)
				b.StartTimer()
				id := h.create(d.request())
				h.await(id, complete)
				b.Logf("complete after %v", b.Elapsed())
				if n := len(h.conflicts(&recantpb.ListConflictsRequest{Id: id, Limit: recantpb.MaxPageRows})); n != targets/5+targets/10 {
					b.Fatalf("%d conflicts", n)
				}
				cpu += cpuTime(b)
			}
			b.ReportMetric(float64(b.N*targets)/b.Elapsed().Seconds(), "targets/s")
			b.ReportMetric(float64(cpu.Microseconds())/float64(b.N*targets), "cpu-µs/target")
		})
	}
}

// A key's second target comes long after its first, and must not have the key decided again, even
// by a worker that has had to read back which keys were met.
func TestKeyWithDistantTargetsIsDecidedOnce(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	d := h.badDay("job", scaled(12_000))
	n := uint64(d.n)
	h.write(d.n, func(i int) *recantpb.Write { return patch(d.job, d.key(d.n-1-i)) })
	plan := d.request()
	plan.DryRun = true
	id := h.create(plan)
	want := &recantpb.RollbackCounts{Targets: 2 * n, Keys: n, Reverted: n - n/5, Deleted: new(uint64(0)), Conflict: n / 5, Derived: n / 10, Open: n/5 + n/10}
	check := func(status *recantpb.Rollback) {
		t.Helper()
		outcomes := h.outcomes(id)
		if status.GetCounts().String() != want.String() || len(outcomes) != d.n {
			t.Fatalf("%v with %d outcomes and the counts %v, want %v", status.GetState(), len(outcomes), status.GetCounts(), want)
		}
		for i, got := range outcomes {
			if got.GetKey() != d.key(i) || (got.GetOutcome() == recantpb.Outcome_OUTCOME_CONFLICT) != (i%5 == 0) {
				t.Fatalf("%v: outcome %d is %v", status.GetState(), i, got)
			}
		}
	}
	check(h.await(id, planned))
	h.control(id, start)
	for allowed := 10 * time.Millisecond; h.status(id).GetState() != complete; allowed += allowed / 2 {
		time.Sleep(allowed)
		for _, action := range []recantpb.RollbackAction{pause, resume} {
			// Either is refused if the rollback has just completed.
			_, _ = try(h.ctx, h, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: action})
		}
	}
	check(h.status(id))
}

func TestNoKeyCountsAsDerivedOnItsWayToBeingEdited(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	d := h.badDay("job", scaled(10_000))
	id := h.create(d.request())
	for status := h.status(id); status.GetState() != complete; status = h.status(id) {
		if got := status.GetCounts(); got.GetDerived() > uint64(d.n/10) {
			t.Fatalf("only %d keys are derived, but the counts are %v", d.n/10, got)
		}
	}
}

func TestAFinishedRollbackPreviewsAsItsPlanDid(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	plan := h.badDay("job", 100).request()
	plan.DryRun = true
	id := h.create(plan)
	preview := func(state recantpb.RollbackState) string {
		h.await(id, state)
		p := call(h, api.PreviewRollback, &recantpb.PreviewRollbackRequest{Id: id})
		return fmt.Sprint(p.GetSampled(), p.GetSamples(), p.GetTargetFields())
	}
	want := preview(planned)
	h.control(id, start)
	if got := preview(complete); got != want {
		t.Errorf("got %s\nwant %s", got, want)
	}
}
