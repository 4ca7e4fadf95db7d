package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/recantpb"
)

// undoBadRate returns a complete rollback, and a read that taints whatever declares it.
func (x *crossing) undoBadRate() (id string, reads []*recantpb.Ref) {
	bad := settingAll("1", "rate")
	bad.Writes[0].Actor, bad.IdempotencyKey = "job", []byte("bad")
	reads = []*recantpb.Ref{{Key: "rate", Version: answer(x.scenario, api.Transact, bad).Results[0].Version}}
	id = demand(x.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}}).Id
	x.awaitRollback(id)
	return id, reads
}

// countsOfJob starts a resolution, and calls meanwhile until it has ended.
func (s *scenario) countsOfJob(req *recantpb.CreateResolutionRequest, meanwhile func()) *recantpb.ResolutionCounts {
	job, began := demand(s, api.CreateResolution, req), time.Now()
	for job.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNING || job.State == recantpb.RollbackState_ROLLBACK_STATE_RUNNING {
		if meanwhile(); time.Since(began) > time.Minute {
			s.t.Fatalf("the resolution does not end: %v", job)
		}
		job = demand(s, api.GetResolution, &recantpb.GetResolutionRequest{Id: req.Id, Job: job.Id})
	}
	return job.Counts
}

func TestAConflictListShowsAllOfATransactionOrNone(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		var id string
		id, x.request.Reads = x.undoBadRate()
		x.holdAt(decided, 500*time.Millisecond)
		commit := mustCall(x.decider, api.Get, &recantpb.GetRequest{Keys: []string{x.anchor}}).Records[0].Version
		requireListed := func(asOf uint64, want ...string) {
			for _, actors := range [][]string{nil, {"teller"}} {
				var keys []string
				for _, c := range demand(x.scenario, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, AsOf: asOf, Actors: actors}).Conflicts {
					keys = append(keys, c.Key)
				}
				if !slices.Equal(keys, want) {
					t.Errorf("the transaction committed at %d, and the list of actors %v as of %d has %v, not %v", commit, actors, asOf, keys, want)
				}
			}
		}
		requireListed(commit, x.anchor, x.locked) // which has yet to be written, and to be traced
		<-x.answered
		x.requireOnce()
		requireListed(commit - 1)
		for _, asOf := range []uint64{0, x.reply.Results[0].Version, commit} {
			requireListed(asOf, x.anchor, x.locked)
		}

		for _, dry := range []bool{true, false} {
			req := &recantpb.CreateResolutionRequest{Id: id, AsOf: commit, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, DryRun: dry}
			if counts := x.countsOfJob(req, func() { time.Sleep(10 * time.Millisecond) }); counts.Matched != 2 || counts.Resolved != 2 {
				t.Errorf("%v counts %v", req, counts)
			}
		}
		restored := demand(x.scenario, api.Get, &recantpb.GetRequest{Keys: []string{x.anchor, x.locked}}).Records
		open := &recantpb.ListConflictsRequest{Id: id, AsOf: min(restored[0].Version, restored[1].Version), State: recantpb.ConflictState_CONFLICT_STATE_OPEN}
		if left := demand(x.scenario, api.ListConflicts, open).Conflicts; len(left) > 0 {
			t.Errorf("as of the commit of their resolve, these are open: %v", left)
		}
	})
}

func TestADryRunCountsEveryLinkedKeyWhileSomeChange(t *testing.T) {
	slow.Test(t)
	const pairs = 64
	cross(t, func(x *crossing) {
		id, reads := x.undoBadRate()
		var unedited []string
		for i := range pairs {
			first := x.keyInGroup(fmt.Sprintf("y/%d/a", i), x.deciding)
			pair := settingAll("1", first, x.keyInGroup(fmt.Sprintf("y/%d/b", i), 0))
			pair.Reads, pair.IdempotencyKey, unedited = reads, []byte(first), append(unedited, first)
			answer(x.scenario, api.Transact, pair)
		}
		list := demand(x.scenario, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, Limit: recantpb.MaxPageRows})
		dryRun := &recantpb.CreateResolutionRequest{Id: id, AsOf: list.AsOf, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, DryRun: true}
		counts := x.countsOfJob(dryRun, func() {
			if time.Sleep(time.Millisecond); len(unedited) > 0 {
				answer(x.scenario, api.Transact, settingAll("2", unedited[0]))
				unedited = unedited[1:]
			}
		})
		if len(list.Conflicts) != 2*pairs || counts.Matched != 2*pairs {
			t.Errorf("of %d linked keys the list has %d, and its dry run counts %v", 2*pairs, len(list.Conflicts), counts)
		}
	})
}

// The order to decide is on its way while the transaction commits, and arrives before the locked key is written.
func TestAListShowsNoDecisionBeforeItIsMade(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		put := func(actor, value string) *recantpb.Ref {
			writes := settingAll(value, x.locked).Writes
			writes[0].Actor = actor
			return &recantpb.Ref{Key: x.locked, Version: mustCall(x.locker, api.Write, &recantpb.WriteRequest{Writes: writes}).Results[0].Version}
		}
		x.request.Reads = []*recantpb.Ref{put("job", "7")}
		put("clerk", "8")
		id, driving := "", 3-x.deciding
		for id == "" || x.layout.GroupOf(record.Prefix+id) != driving {
			id = demand(x.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}, DryRun: true}).Id
		}
		x.await(func() error {
			if plan := demand(x.scenario, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}); plan.State != recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
				return fmt.Errorf("the plan is %v", plan)
			}
			return nil
		})

		drivers := x.machines[3*driving:][:3]
		func() {
			for _, m := range drivers {
				defer x.network.Lengthen(m.host, x.locker.host, 250*time.Millisecond)()
			}
			go func() {
				_, _ = call(drivers[0], api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_START})
			}()
			time.Sleep(100 * time.Millisecond)
			x.holdAt(decided, 700*time.Millisecond)
		}()
		<-x.answered
		x.must(x.err)
		x.awaitRollback(id)

		written, commit := x.reply.Results[0].Version, x.reply.Results[1].Version
		const derived, edited = recantpb.ConflictKind_CONFLICT_KIND_DERIVED, recantpb.ConflictKind_CONFLICT_KIND_EDITED
		for asOf, want := range map[uint64][]recantpb.ConflictKind{commit - 1: nil, commit: {derived, derived}, written - 1: {derived, edited}, written: {derived, edited}} {
			var kinds []recantpb.ConflictKind
			for _, c := range demand(x.scenario, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, AsOf: asOf}).Conflicts {
				kinds = append(kinds, c.Kind)
			}
			if !slices.Equal(kinds, want) {
				t.Errorf("the commit is at %d and the write at %d, and the list as of %d has %v, not %v", commit, written, asOf, kinds, want)
			}
		}
	})
}

func TestAnUndoOfTransactionsReachesGroupsThatHaveHadNone(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		keys := []string{s.keyInGroup("a", 0), s.keyInGroup("b", 1), s.keyInGroup("c", 2)}
		s.awaitRest()
		demand(s, api.Transact, settingAll("1", keys[:2]...))
		demand(s, api.Write, &recantpb.WriteRequest{Writes: settingAll("1", keys[2]).Writes})
		id := demand(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"teller"}, AllTime: true}}).Id
		s.awaitRollback(id)
		if counts := demand(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}).Counts; counts.Targets != 3 || counts.Reverted != 3 {
			t.Errorf("the rollback of three changes counts %v", counts)
		}
		for _, r := range demand(s, api.Get, &recantpb.GetRequest{Keys: keys}).Records {
			if r.Value != nil {
				t.Errorf("%v was not undone", r)
			}
		}
	})
}
