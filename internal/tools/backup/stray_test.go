package backup_test

import (
	"context"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/tools/backup"
)

// littered lists, in each section, what servers and file managers leave in a folder.
type littered struct{ shelf.Shelf }

func (s littered) List(ctx context.Context, section string) (map[string]int64, error) {
	sizes, err := s.Shelf.List(ctx, section)
	if err == nil {
		sizes[section+"/"], sizes[section+"/.DS_Store"] = 0, 6148
	}
	return sizes, err
}

func TestAFolderMarkerIsNoOtherClustersClaim(t *testing.T) {
	original, to := start(t, 1), littered{folderShelf(t.TempDir())}
	for range 2 {
		original.put("job", 10)
		if _, err := backup.Take(t.Context(), original.Backups(), to, false, &backup.Progress{}); err != nil {
			t.Fatal(err)
		}
	}
	wantSoundNewest(t, to)
}
