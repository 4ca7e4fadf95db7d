package backup_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// Releases 0.2.0 and 0.3.0 refuse a page with any step but one that sets a row.
func TestEachGroupsRowsBeginWithWhatEarlierReleasesRefuse(t *testing.T) {
	const setsRow = 2
	s, ctx := start(t, 1), t.Context()
	s.put("loader", 10)
	for _, cursor := range must(s.Backups().BeginBackup(ctx, &recantpb.BeginBackupRequest{SignRows: true})).RowCursors {
		if page := must(s.Backups().ReadBackupRows(ctx, &recantpb.ReadBackupRowsRequest{Cursor: cursor})).Data; len(page) == 0 || page[0] == setsRow {
			t.Errorf("a group's rows begin with %.10q", page)
		}
	}
}

func TestAClusterThatWasRestoredWithoutItsPartitionsIsNotIntact(t *testing.T) {
	original, ctx := start(t, 1), t.Context()
	original.put("loader", 10)
	must(original.Service().DeclarePartition(ctx, &recantpb.DeclarePartitionRequest{Prefix: "account/"}))
	b, _ := original.take(folderShelf(t.TempDir()))
	b.Checkpoint.Partitions = nil // as release 0.2.0 reads it
	v, err := restore(t, b, 1).Evidence().Verify(ctx, &recantpb.VerifyRequest{Checkpoint: b.Signed, Key: b.Key()})
	if err == nil || !strings.Contains(err.Error(), "account/") {
		t.Errorf("got %v and %v", v, err)
	}
}

func TestAPreparedRestoreSealsSegmentsWhereSplitsDid(t *testing.T) {
	slow.Test(t)
	original, ctx := start(t, 1), t.Context()
	original.putNoise(3)
	original.splitInto(2 * len(original.Layout.Groups))
	early, _ := original.take(folderShelf(t.TempDir()))
	original.putNoise(3)
	full, _ := original.take(folderShelf(t.TempDir()))
	restored := startWith(t, 1, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 0
		must(0, early.Prepare(ctx, o, &backup.Progress{}))
		return full.Restore(ctx, o, &backup.Progress{})
	})
	original.Stop(0)
	const first = "copy-000000-*.seg"
	if got, want := segmentSums(restored.Dir, first), segmentSums(original.Dir, first); len(got) == 0 || !slices.Equal(slices.Compact(got), slices.Compact(want)) {
		t.Errorf("the first segments have the checksums %x, and had %x", got, want)
	}
}
