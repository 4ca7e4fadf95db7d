package sim

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

// listed returns all of a list, once the cluster gives it.
func listed[Row any](w *world, list func() iter.Seq2[Row, error]) (rows []Row) {
	w.await(func() error {
		rows = nil
		for row, err := range list() {
			if rows = append(rows, row); err != nil {
				return err
			}
		}
		return nil
	})
	return rows
}

// close lets the rollbacks end, and holds them against history.
func (f *firm) close() {
	defer f.client.Close()
	ctx, statuses := f.t.Context(), make([]*recantpb.Rollback, len(f.undos))
	var jobs []*recantpb.Resolution
	for i, id := range f.undos {
		f.await(func() (err error) {
			statuses[i], err = f.client.WaitRollback(ctx, id, nil)
			return err
		})
		f.await(func() error {
			page, err := f.client.Service().ListResolutions(ctx, &recantpb.ListResolutionsRequest{Id: id})
			for _, job := range page.GetResolutions() {
				if job.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
					return fmt.Errorf("a job has not ended: %v", job)
				}
			}
			jobs = append(jobs, page.GetResolutions()...)
			return err
		})
	}
	var commits [][]*recantpb.Change
	byRun := map[string]uint64{}
	for _, c := range listed(f.world, func() iter.Seq2[*recantpb.Change, error] {
		return f.client.Audit(ctx, &recantpb.AuditRequest{Prefix: "firm/"})
	}) {
		if n := len(commits); n == 0 || c.Txn == "" || commits[n-1][0].Txn != c.Txn {
			commits = append(commits, nil)
		}
		commits[len(commits)-1] = append(commits[len(commits)-1], c)
		byRun[c.Run]++
	}
	f.requireEachBalances(commits)
	for _, job := range jobs {
		if job.Counts.Resolved != byRun[job.Id] {
			f.t.Errorf("history has %d resolves of %v", byRun[job.Id], job)
		}
	}
	var reverted uint64
	for _, status := range statuses {
		if status.State != recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
			f.requireUndone(status, commits)
			reverted += status.Counts.Reverted
		}
	}
	f.t.Logf("%d rollbacks made %d reverts, with %d jobs and %d snapshots", len(statuses), reverted, len(jobs), f.looks)
	if reverted == 0 || f.looks == 0 {
		f.t.Errorf("there were %d reverts and %d snapshots", reverted, f.looks)
	}
}

// requireEachBalances covers every snapshot that could be taken.
func (f *firm) requireEachBalances(commits [][]*recantpb.Change) {
	balances := map[string]int{}
	for _, members := range commits {
		moved := 0
		for _, c := range members {
			balance, _ := strconv.Atoi(string(c.Value))
			moved, balances[c.Key] = moved+balance-balances[c.Key], balance
		}
		if moved != 0 {
			f.t.Fatalf("this puts a book off by %d: %v", moved, members)
		}
	}
}

// requireUndone requires that each targeted key is reverted once, or untouched and listed, and that the counts say so.
func (f *firm) requireUndone(status *recantpb.Rollback, commits [][]*recantpb.Change) {
	ctx, sel, targeted, reverts, targets := f.t.Context(), status.Select, map[string]bool{}, map[string]int{}, 0
	for _, members := range commits {
		id, _ := change.ParseTxnID(members[0].Txn)
		selected := uint64(id.Commit) <= status.Cut && slices.ContainsFunc(members, func(c *recantpb.Change) bool {
			return sel.Rollback == "" && c.Run == sel.Run && strings.HasPrefix(c.Key, sel.Prefix) || c.Op == recantpb.Op_OP_REVERT && c.Rollback == sel.Rollback
		})
		for _, c := range members {
			if selected {
				targeted[c.Key], targets = true, targets+1
			} else if c.Op == recantpb.Op_OP_REVERT && c.Rollback == status.Id {
				reverts[c.Key]++
			}
		}
	}
	outcomes, conflicts := map[string]recantpb.Outcome{}, map[string]bool{}
	for _, k := range listed(f.world, func() iter.Seq2[*recantpb.KeyOutcome, error] {
		return f.client.RollbackKeys(ctx, &recantpb.ListRollbackKeysRequest{Id: status.Id})
	}) {
		outcomes[k.Key] = k.Outcome
	}
	for _, c := range listed(f.world, func() iter.Seq2[*recantpb.Conflict, error] {
		return f.client.Conflicts(ctx, &recantpb.ListConflictsRequest{Id: status.Id})
	}) {
		conflicts[c.Key] = true
	}
	complete := status.State == recantpb.RollbackState_ROLLBACK_STATE_COMPLETE
	for key := range targeted {
		outcome := outcomes[key]
		if reverts[key] > 1 || (reverts[key] == 1) != (outcome == recantpb.Outcome_OUTCOME_REVERTED) ||
			outcome == recantpb.Outcome_OUTCOME_CONFLICT && !conflicts[key] || outcome == 0 && complete {
			f.t.Fatalf("%s has %d reverts and the outcome %v; listed: %t, by %v", key, reverts[key], outcome, conflicts[key], status)
		}
	}
	n := status.Counts
	if int(n.Reverted) != len(reverts) || int(n.Keys) != len(outcomes) || complete && (int(n.Keys) != len(targeted) || int(n.Targets) != targets) {
		f.t.Errorf("there are %d targets on %d keys, %d outcomes and %d reverts, for %v", targets, len(targeted), len(outcomes), len(reverts), status)
	}
}
