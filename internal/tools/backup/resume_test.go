package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// stopBeforeTheMoves leaves a restore as a kill would, once all is loaded and before any store is moved.
func stopBeforeTheMoves(t *testing.T, b *backup.Backup, o node.InitOptions) {
	t.Helper()
	if err := errors.Join(b.Prepare(t.Context(), o, &backup.Progress{}), b.RestoreUpToTheMoves(t.Context(), o)); err != nil {
		t.Fatal(err)
	}
}

func wantRestoreRefused(t *testing.T, b *backup.Backup, o node.InitOptions, reason string) {
	t.Helper()
	if _, _, err := b.Restore(t.Context(), o, &backup.Progress{}); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("got %v, want a refusal with %q", err, reason)
	}
}

func TestARestoreWhoseHistoryWasDeletedMakesNoEmptyCluster(t *testing.T) {
	original, o := start(t, 1), unstarted(t.TempDir(), 3)
	original.put("loader", 100)
	b, _ := original.take(folderShelf(t.TempDir()))
	stopBeforeTheMoves(t, b, o)
	must(0, os.RemoveAll(filepath.Join(o.Dir, backup.PreparedDir)))
	wantRestoreRefused(t, b, o, "lacks the history")
	if err := b.Prepare(t.Context(), o, &backup.Progress{}); err == nil {
		t.Error("history with no rows was prepared for a cluster that counts as loaded")
	}
}

func TestARestoreThatHasAllButEndedRefusesOtherOptions(t *testing.T) {
	o := unstarted(t.TempDir(), 3)
	b, _ := start(t, 1).take(folderShelf(t.TempDir()))
	stopBeforeTheMoves(t, b, o)
	moreGroups, fewerReplicas, otherAddress := o, o, unstarted(o.Dir, 3)
	moreGroups.Groups, fewerReplicas.Replicas, otherAddress.Nodes[2].Peer = 2*len(b.Groups), 1, "127.0.0.1:99"
	for _, other := range []node.InitOptions{moreGroups, fewerReplicas, otherAddress, unstarted(o.Dir, 4)} {
		wantRestoreRefused(t, b, other, "the same options")
	}
	if _, _, err := b.Restore(t.Context(), o, &backup.Progress{}); err != nil {
		t.Error(err)
	}
}

func TestARestoreThatWasKilledAmongItsRowsGoesOn(t *testing.T) {
	slow.Test(t)
	original, ctx := start(t, 1), t.Context()
	original.put("loader", 300)
	original.put("job", 300)
	id := must(original.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}})).Id
	must(original.WaitRollback(ctx, id, nil))
	original.splitInto(2 * len(original.Layout.Groups))
	b, _ := original.take(folderShelf(t.TempDir()))
	restored := startWith(t, 3, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 0
		// One node has no rows yet, the others have all, and the staging folder is still there.
		early, second := filepath.Join(t.TempDir(), "n2"), filepath.Join(o.Dir, backup.PreparedDir, "n2")
		must(0, errors.Join(b.Prepare(ctx, o, &backup.Progress{}), os.CopyFS(early, os.DirFS(second))))
		stopBeforeTheMoves(t, b, o)
		staging := filepath.Join(o.Dir, ".restoring")
		must(0, errors.Join(os.RemoveAll(second), os.Rename(early, second),
			os.Mkdir(staging, 0o700), os.Rename(filepath.Join(o.Dir, "finished.cluster"), filepath.Join(staging, "finished.cluster"))))
		return b.Restore(ctx, o, &backup.Progress{})
	})
	restored.wantCopyOf(original, b)
	restored.Kill(0)
	restored.put("staff", 300)
}

func TestTwoRestoresDoNotShareAFolder(t *testing.T) {
	original, o := start(t, 1), unstarted(t.TempDir(), 1)
	original.put("loader", 100)
	to := &interposed{Shelf: folderShelf(t.TempDir())}
	b, _ := original.take(to)
	second := must(backup.Open(t.Context(), to.Shelf, 0, ""))
	to.beforeGet = func() { wantRestoreRefused(t, second, o, "another restore is running") }
	if _, _, err := b.Restore(t.Context(), o, &backup.Progress{}); err != nil {
		t.Error(err)
	}
}
