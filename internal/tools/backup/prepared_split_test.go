package backup_test

import (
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

func TestAfterASplitAPreparedRestoreIsRefusedAndCanStartAfresh(t *testing.T) {
	slow.Test(t)
	original, ctx, place := start(t, 1), t.Context(), folderShelf(t.TempDir())
	original.put("loader", 10)
	early, _ := original.take(place)
	original.splitInto(2 * len(original.Layout.Groups))
	original.put("loader", 10)
	last, _ := original.take(place)
	restored := startWith(t, 1, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 0
		must(0, early.Prepare(ctx, o, &backup.Progress{}))
		if _, _, err := last.Restore(ctx, o, &backup.Progress{}); err == nil || !strings.Contains(err.Error(), "start afresh") {
			t.Fatalf("the last step gave %v", err)
		}
		must(0, os.RemoveAll(filepath.Join(o.Dir, backup.PreparedDir)))
		return last.Restore(ctx, o, &backup.Progress{})
	})
	if v := must(restored.Evidence().Verify(ctx, &recantpb.VerifyRequest{Checkpoint: last.Signed, Key: last.Key()})); !v.Intact {
		t.Errorf("got %v", v)
	}
}
