package rollback_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// race keeps patching a job's records, through any node and whatever comes of it, until stopped.
func (h *harness) race(d *badDay) (stop func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	var wg sync.WaitGroup
	for seed, node := range h.nodes {
		wg.Go(func() {
			for rng := rand.New(rand.NewPCG(uint64(seed), 0)); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				req := &recantpb.WriteRequest{}
				for range 5 {
					req.Writes = append(req.Writes, patch("racer", d.key(rng.IntN(d.n))))
				}
				_, _ = node.Write(context.WithoutCancel(ctx), req)
			}
		})
	}
	return func() { cancel(); wg.Wait() }
}

// check holds a complete rollback of a bad day against the history of its records.
func (h *harness) check(d *badDay, id string) {
	h.t.Helper()
	counts := h.await(id, complete).GetCounts()
	histories := map[string][]*recantpb.Change{}
	for _, c := range h.audit(&recantpb.AuditRequest{Prefix: d.job + "/policy/"}) {
		histories[c.GetKey()] = append(histories[c.GetKey()], c)
	}
	const open = recantpb.ConflictState_CONFLICT_STATE_OPEN
	var want []*recantpb.Conflict
	for i := range d.n / 10 {
		want = append(want, &recantpb.Conflict{Key: d.letter(i), Kind: recantpb.ConflictKind_CONFLICT_KIND_DERIVED, State: open, Because: d.bad[10*i+1]})
	}
	outcomes := h.outcomes(id)
	if len(outcomes) != d.n {
		h.t.Fatalf("%d outcomes, want %d", len(outcomes), d.n)
	}
	isRevert := func(c *recantpb.Change) bool { return c.GetOp() == recantpb.Op_OP_REVERT }
	for i, got := range outcomes {
		// The history is the good value, the bad one, and then the revert or the edit that beat it.
		history, outcome := histories[d.key(i)], recantpb.Outcome_OUTCOME_REVERTED
		if len(history) < 3 || slices.ContainsFunc(history[3:], isRevert) || isRevert(history[2]) && string(history[2].GetValue()) != d.good(i) {
			h.t.Fatalf("%s has the history %v", d.key(i), history)
		}
		if !isRevert(history[2]) {
			outcome = recantpb.Outcome_OUTCOME_CONFLICT
			want = append(want, &recantpb.Conflict{Key: d.key(i), Kind: recantpb.ConflictKind_CONFLICT_KIND_EDITED, State: open, Because: d.bad[i]})
		}
		if got.GetKey() != d.key(i) || got.GetOutcome() != outcome {
			h.t.Fatalf("got %v, want %s for %s", got, outcome, d.key(i))
		}
	}
	got := h.conflicts(&recantpb.ListConflictsRequest{Id: id, Limit: 700})
	if !slices.EqualFunc(got, want, func(a, b *recantpb.Conflict) bool { return a.String() == b.String() }) {
		h.t.Errorf("the list of %d conflicts is not the one of %d that history calls for", len(got), len(want))
	}
	n, edited := uint64(d.n), uint64(len(want)-d.n/10)
	wantCounts := &recantpb.RollbackCounts{Targets: n, Keys: n, Reverted: n - edited, Deleted: new(uint64(0)), Conflict: edited, Derived: n / 10, Open: uint64(len(want))}
	if counts.String() != wantCounts.String() {
		h.t.Errorf("got the counts %v, want %v", counts, wantCounts)
	}
}

// crashRecords is enough for ten commits in a row in each group, with four chunks in flight, so that a
// rollback can be caught half done.
const crashRecords = 96_000

// halfDone returns a paused rollback that has decided some of its keys.
func (h *harness) halfDone(d *badDay) (id string, status *recantpb.Rollback) {
	h.t.Helper()
	id = h.create(d.request())
	status = h.control(id, pause)
	// A pause throws away the chunks in hand, so the time allowed grows until it holds one.
	for allowed := time.Millisecond; status.GetCounts().GetKeys() == 0; allowed *= 2 {
		h.control(id, resume)
		time.Sleep(allowed)
		status = h.control(id, pause)
	}
	if status.GetCounts().GetKeys() == uint64(d.n) {
		h.t.Fatal("the rollback decided every key before it could be paused")
	}
	return id, status
}

func TestResumesAfterCrashes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	for _, crash := range []struct {
		name    string
		victims []int // counted from the driver's node
	}{{"driver", []int{0}}, {"worker", []int{1}}, {"majority", []int{1, 2}}, {"all", []int{0, 1, 2}}} {
		if testing.Short() && crash.victims[0] != 0 {
			continue
		}
		d := h.badDay(crash.name, scaled(crashRecords))
		stopRacing := h.race(d)
		id, _ := h.halfDone(d)
		driver := h.driverOf(id)
		h.control(id, resume)
		for _, victim := range crash.victims {
			h.Kill((driver + victim) % 3)
		}
		if len(crash.victims) == 1 {
			h.await(id, complete) // the two that are left are enough
		}
		for _, victim := range crash.victims {
			h.Restart((driver + victim) % 3)
		}
		h.await(id, complete)
		stopRacing()
		h.check(d, id)
		for i := range h.nodes {
			h.AwaitReady(i)
		}
	}
}

func TestPauseAndCancelStopEveryGroup(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	d := h.badDay("job", scaled(crashRecords))
	id, stopped := h.halfDone(d)
	reverted := stopped.GetCounts().GetReverted()
	var keys, nextShard uint64
	for _, g := range stopped.GetGroups() {
		if uint64(g.GetFirstShard()) == nextShard {
			keys, nextShard = keys+g.GetKeys(), uint64(g.GetLastShard())+1
		}
	}
	if keys != stopped.GetCounts().GetKeys() || nextShard != uint64(stopped.GetShards()) {
		t.Errorf("the groups do not cover the shards in order and add up to the counts: %v", stopped)
	}
	h.Kill(h.driverOf(id))
	h.eventually("the trace has counted the targets", func() bool { return h.status(id).GetCounts().GetTargets() == uint64(d.n) })
	if status := h.status(id); status.GetState() != paused || status.GetCounts().GetReverted() != reverted {
		t.Errorf("paused with %d reverted, and now %v", reverted, status)
	}

	h.control(id, resume)
	reverted = h.control(id, cancel).GetCounts().GetReverted()
	if _, err := try(h.ctx, h, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: resume}); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
		t.Errorf("resuming a cancelled rollback: %v", err)
	}
	undo := h.await(h.create(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Rollback: id}}), complete).GetCounts()
	reverts := h.audit(&recantpb.AuditRequest{Rollback: id})
	if h.status(id).GetState() != cancelled || uint64(len(reverts)) != reverted || undo.GetReverted() != reverted {
		t.Errorf("cancelled with %d reverted; history has %d reverts, and undoing them gave %v", reverted, len(reverts), undo)
	}
}

func TestConflictListKeepsItsMomentThroughAFailover(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	d := h.badDay("job", 500)
	req := d.request()
	req.DryRun = true
	id := h.create(req)
	h.await(id, planned)
	want := h.conflicts(&recantpb.ListConflictsRequest{Id: id})
	first := call(h, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, Limit: 10})

	late := h.writeOne(put("clerk", "late", "{}", d.bad[1]))
	h.control(id, start)
	h.Kill(h.driverOf(id))
	rest := h.conflicts(&recantpb.ListConflictsRequest{Id: id, Limit: 7, Cursor: first.GetCursor()})
	if got := append(first.GetConflicts(), rest...); len(want) != 150 || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %d conflicts, want the plan's %d", len(got), len(want))
	}
	h.await(id, complete)
	if now := h.conflicts(&recantpb.ListConflictsRequest{Id: id}); len(now) != 151 || now[150].GetKey() != late.GetKey() {
		t.Errorf("a new list has %d conflicts, want 151 with %v last", len(now), late)
	}
}
