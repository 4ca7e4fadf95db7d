package backup_test

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

func (s *site) save(key string, reads ...client.Ref) client.Ref {
	return client.Ref{Key: key, Version: must(s.Put(s.t.Context(), client.Write{Key: key, Value: []byte("1"), Overwrite: true, Reads: reads}))}
}

func (s *site) conflictKeys(rollback string) (keys []string) {
	for _, c := range all(s.Conflicts(s.t.Context(), &recantpb.ListConflictsRequest{Id: rollback})) {
		keys = append(keys, c.Key)
	}
	slices.Sort(keys)
	return keys
}

func (s *site) gaps() []*recantpb.Gap {
	return must(s.Service().Audit(s.t.Context(), &recantpb.AuditRequest{})).Gaps
}

func TestARestoreNamesItsGapAndListsWhatWasBuiltOnLostWrites(t *testing.T) {
	from, ctx := start(t, 1), t.Context()
	for epoch := 1; epoch <= 2; epoch++ { // the second restore inherits the gap of the first
		kept := from.save("kept")
		b, _ := from.take(folderShelf(t.TempDir()))
		lost := from.save("lost")
		restored := restore(t, b, 3)

		gaps := restored.gaps()
		if len(gaps) != epoch {
			t.Fatalf("after restore %d, an audit names the gaps %v", epoch, gaps)
		}
		gap := cluster.GapOf(gaps[epoch-1])
		if gap.Epoch != uint64(epoch) || gap.After != b.Cut() || !gap.Spans(hlc.Timestamp(lost.Version)) || gap.FirstShard != 0 || gap.LastShard != restored.Layout.Shards-1 {
			t.Fatalf("restore %d of %v, which lost %v, has the gap %+v", epoch, b.Cut(), lost, gap)
		}
		if page := must(restored.FeedPage(ctx, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{From: uint64(lost.Version)}})); len(page.Gaps) != 1 {
			t.Errorf("a feed that goes on from the lost version names the gaps %v", page.Gaps)
		}
		restored.awaitRecord(fmt.Sprint("_recovery/", epoch), b.Cut().String())

		name := func(key string) string { return fmt.Sprint(key, epoch) }
		restored.save(name("sound"), kept, restored.save(name("new")))
		restored.save(name("total"), restored.save(name("invoice"), lost))
		if got, want := restored.conflictKeys(fmt.Sprint("rb-recovery-", epoch)), []string{name("invoice"), name("total")}; !slices.Equal(got, want) {
			t.Errorf("restore %d lists %v, and should list %v", epoch, got, want)
		}
		from = restored
	}
}

func TestWhatAClusterTakesAfterItsRestoreIsNamedToo(t *testing.T) {
	original := start(t, 1)
	b, _ := original.take(folderShelf(t.TempDir()))
	restored := restore(t, b, 1)
	sound := restored.save("sound")
	lost := original.save("lost")
	restored.awaitRecord("_recovery/1", "gaps")
	restored.save("receipt", sound)
	restored.save("invoice", lost)
	if got := restored.conflictKeys("rb-recovery-1"); !slices.Equal(got, []string{"invoice"}) {
		t.Errorf("the restore lists %v", got)
	}
}

func TestAFinalBackupLeavesNoGap(t *testing.T) {
	original := start(t, 1)
	original.save("kept")
	moved := restore(t, must(backup.TakeFinal(t.Context(), original.Backups(), folderShelf(t.TempDir()), false, &backup.Progress{})), 1)
	if gaps := moved.gaps(); len(gaps) > 0 {
		t.Errorf("a planned move has the gaps %v", gaps)
	}
}

func TestARestoreTakesNoNumberOfARecoveryThatLostNothing(t *testing.T) {
	original, ctx := start(t, 1), t.Context()
	plan := must(original.Service().PlanRecovery(ctx, &recantpb.PlanRecoveryRequest{}))
	must(original.Service().Recover(ctx, &recantpb.RecoverRequest{Plan: plan.Id, Reason: "a rehearsal"}))
	moved := restore(t, must(backup.TakeFinal(ctx, original.Backups(), folderShelf(t.TempDir()), false, &backup.Progress{})), 1)
	b, _ := moved.take(folderShelf(t.TempDir())) // this cluster has had no recovery of its own
	restored := restore(t, b, 1)
	if gaps := restored.gaps(); len(gaps) != 1 || gaps[0].Epoch != 2 {
		t.Errorf("after recovery 1, a restore has the gaps %v", gaps)
	}
	if changes := restored.history("_recovery/1", 0); len(changes) != 1 {
		t.Errorf("the record of recovery 1 has the changes %v", changes)
	}
}

func TestARestoreOfAnOlderBackupTakesNoRecoverysNumber(t *testing.T) {
	original, ctx := start(t, 1), t.Context()
	plan := must(original.Service().PlanRecovery(ctx, &recantpb.PlanRecoveryRequest{}))
	must(original.Service().Recover(ctx, &recantpb.RecoverRequest{Plan: plan.Id, Reason: "a rehearsal"}))
	original.await("its record", func() bool { return len(original.history("_recovery/1", 0)) > 0 })
	b, _ := original.take(folderShelf(t.TempDir()))
	b.Format, b.Checkpoint.Epochs = 4, 0
	if gaps := restore(t, b, 1).gaps(); len(gaps) != 1 || gaps[0].Epoch != 2 {
		t.Errorf("after recovery 1, a restore has the gaps %v", gaps)
	}
}

// The gap is given an end that no group has reached, as a quiet one may not have after a real restore.
func TestNowIsNeverInARestoresGap(t *testing.T) {
	end := hlc.FromTime(time.Now().Add(time.Hour))
	s := startWith(t, 1, func(disk vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		layout, token, err := node.Init(disk, o)
		return layout, token, cmp.Or(err, node.EditIdentity(disk, filepath.Join(o.Dir, "n1"), func(id *cluster.Identity) error {
			id.Layout.OpenSeam(1)
			id.Layout.CloseSeam(end)
			return nil
		}))
	})
	s.awaitRecord("_recovery/1", "gaps")
	if cut := hlc.Timestamp(must(s.Rollback(t.Context(), "rb-recovery-1")).Cut); cut <= end { // its trace then moves every group on
		t.Errorf("the cluster's first cut is %v, though the gap ends at %v", cut, end)
	}
	if scan := must(s.Service().Scan(t.Context(), &recantpb.ScanRequest{})); hlc.Timestamp(scan.AsOf) <= end || len(scan.Gaps) > 0 {
		t.Errorf("a scan is as of %v and names the gaps %v, though the gap ends at %v", hlc.Timestamp(scan.AsOf), scan.Gaps, end)
	}
}
