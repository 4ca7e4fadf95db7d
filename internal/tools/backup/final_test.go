package backup_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// impatient returns a client that makes one attempt at each call.
func (s *site) impatient() *client.Client {
	c := must(client.Dial(s.t.Context(), client.Config{Token: s.Token, Addrs: []string{s.Layout.Nodes[0].GRPC}, RetryFor: -1}))
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func isReadOnly(err error) bool {
	return client.CodeOf(err) == client.CodeUnavailable && strings.Contains(err.Error(), "read-only")
}

// wantReadOnly tries until each call has been refused for that reason, as a group may lack a leader for a moment.
func (s *site) wantReadOnly() {
	s.t.Helper()
	c, ctx := s.impatient(), s.t.Context()
	calls := []func() error{
		func() error {
			_, err := c.Service().SetSuspension(ctx, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true})
			return err
		},
		func() error {
			_, err := c.Service().Revoke(ctx, &recantpb.RevokeRequest{Subject: "leaver"})
			return err
		},
	}
	for i := range 100 {
		calls = append(calls, func() error {
			_, err := c.Put(ctx, client.Write{Key: fmt.Sprint("late/", i), Value: []byte("1")})
			return err
		})
	}
	for i, call := range calls {
		for err := call(); !isReadOnly(err); err = call() {
			if code := client.CodeOf(err); code != client.CodeUnavailable && code != client.CodeOutcomeUnknown {
				s.t.Fatalf("call %d to a read-only cluster: %v", i, err)
			}
		}
	}
}

// failsOnceReadOnly is a cluster that falls silent as soon as it has been made read-only.
type failsOnceReadOnly struct {
	recantpb.BackupsClient
	giveUp context.CancelFunc
}

func (c failsOnceReadOnly) SetReadOnly(ctx context.Context, req *recantpb.SetReadOnlyRequest, opts ...grpc.CallOption) (*recantpb.ReadOnlyState, error) {
	defer c.giveUp()
	return c.BackupsClient.SetReadOnly(ctx, req, opts...)
}

func TestAFinalBackupThatFailsDoesNotDenyThatTheClusterIsReadOnly(t *testing.T) {
	s := start(t, 1)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	_, err := backup.TakeFinal(ctx, failsOnceReadOnly{s.Backups(), giveUp}, folderShelf(t.TempDir()), false, &backup.Progress{})
	if e := recantpb.AsError(err, 0); e.GetCode() != client.CodeOutcomeUnknown || !strings.Contains(e.Message, "backup reopen") {
		t.Errorf("got %v; want outcome_unknown, and the way to reopen", e)
	}
}

func TestAPlannedMoveLosesNoAcknowledgedWrite(t *testing.T) {
	original, ctx, to := start(t, 3), t.Context(), folderShelf(t.TempDir())
	if first, _ := original.take(to); first.Final() {
		t.Error("an ordinary backup is final")
	}
	paid, c := make([][]string, 4), original.impatient()
	paying, stop := context.WithCancel(ctx)
	defer stop()
	var payers sync.WaitGroup
	for i := range paid {
		payers.Go(func() {
			for n := 0; paying.Err() == nil; n++ {
				key := fmt.Sprintf("payment/%d/%d", i, n)
				if _, err := c.Put(ctx, client.Write{Key: key, Value: []byte("50")}); err == nil {
					paid[i] = append(paid[i], key)
				}
			}
		})
	}
	last := must(backup.TakeFinal(ctx, original.Backups(), to, false, &backup.Progress{}))
	original.wantReadOnly()
	stop()
	payers.Wait()

	moved := regroup(t, last, 1, 2*len(last.Groups))
	kept := map[string]bool{}
	for _, change := range moved.history("payment/", 0) {
		kept[change.Key] = true
	}
	for _, keys := range paid {
		for _, key := range keys {
			if !kept[key] {
				t.Errorf("the old cluster acknowledged %s, and the new one lacks it", key)
			}
		}
	}
	moved.put("staff", 100)
	if next, _ := moved.take(folderShelf(t.TempDir())); next.Final() {
		t.Error("a backup of the new cluster is final")
	}
}

func TestAClusterStaysReadOnlyThroughRestartsAndSplitsUntilItIsReopened(t *testing.T) {
	s, ctx, to := start(t, 1), t.Context(), folderShelf(t.TempDir())
	s.put("loader", 100)
	last := must(backup.TakeFinal(ctx, s.Backups(), to, false, &backup.Progress{}))
	s.Kill(0)
	s.Restart(0)
	s.AwaitReady(0)
	s.splitInto(2 * len(last.Groups))
	s.wantReadOnly()
	if advice := s.advice(); !strings.Contains(advice, "recant backup reopen") {
		t.Errorf("the status says %q", advice)
	}
	if lack := must(last.Lacks(ctx, s.Client, func() {})); lack.Changes+lack.SystemChanges > 0 {
		t.Errorf("the final backup lacks %+v", lack)
	}

	must(s.Backups().SetReadOnly(ctx, &recantpb.SetReadOnlyRequest{}))
	s.put("staff", 100)
	if advice := s.advice(); strings.Contains(advice, "read-only") {
		t.Errorf("after the reopening, the status says %q", advice)
	}
	if lack := must(last.Lacks(ctx, s.Client, func() {})); lack.Changes != 100 || lack.SystemChanges != 1 {
		t.Errorf("after a reopening and 100 writes, the backup lacks %+v", lack)
	}
}

func TestARollbackWaitsWhileTheClusterIsReadOnlyAndEndsInEitherCluster(t *testing.T) {
	slow.Test(t)
	const keys = 20_000
	original, ctx := start(t, 1), t.Context()
	original.put("loader", keys)
	original.put("job", keys)
	id := must(original.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}})).Id
	must(original.Backups().SetReadOnly(ctx, &recantpb.SetReadOnlyRequest{ReadOnly: true}))
	last, _ := original.take(folderShelf(t.TempDir()))
	moved := restore(t, last, 1)
	if lack := must(last.Lacks(ctx, original.Client, func() {})); !last.Final() || lack.Changes+lack.SystemChanges > 0 {
		t.Errorf("final: %v; the backup lacks %+v", last.Final(), lack)
	}
	must(original.Backups().SetReadOnly(ctx, &recantpb.SetReadOnlyRequest{}))
	for _, s := range []*site{original, moved} {
		status := must(s.WaitRollback(ctx, id, nil))
		if reverts := all(s.Audit(ctx, &recantpb.AuditRequest{Rollback: id, Limit: recantpb.MaxPageRows})); len(reverts) != keys {
			t.Errorf("%d reverts: %v", len(reverts), status)
		}
	}
}

// hasWholeAgenda reports whether some group has pruned its list of tasks, after which a new leader goes by that list alone.
func (s *site) hasWholeAgenda() (whole bool) {
	ctx := s.t.Context()
	for _, cursor := range must(s.Backups().BeginBackup(ctx, &recantpb.BeginBackupRequest{})).RowCursors {
		page := must(s.Backups().ReadBackupRows(ctx, &recantpb.ReadBackupRowsRequest{Cursor: cursor}))
		must(0, store.EachRow(page.Data, func(_ store.Table, row store.Row) error {
			whole = whole || row.Key == term.RosterRows+"tasks" && row.Value[0] == 1
			return nil
		}))
	}
	return whole
}

func TestARestoredClusterHasNoTaskForTheOldOnesOrderToBeReadOnly(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	original, ctx := start(t, 1), t.Context()
	for _, on := range []bool{true, false} {
		must(original.Backups().SetReadOnly(ctx, &recantpb.SetReadOnlyRequest{ReadOnly: on}))
	}
	for began := time.Now(); !original.hasWholeAgenda(); { // each look waits for a cut
		if time.Since(began) > time.Minute {
			t.Fatal("after a minute, no group has pruned its list of tasks")
		}
	}
	moved := restore(t, must(backup.TakeFinal(ctx, original.Backups(), folderShelf(t.TempDir()), false, &backup.Progress{})), 1)
	for i := range 20 { // so that every group's leader has gone through its tasks
		must(moved.Service().SetSuspension(ctx, &recantpb.SetSuspensionRequest{Actor: fmt.Sprint("job-", i), Suspended: true}))
	}
	moved.put("staff", 100)
}
