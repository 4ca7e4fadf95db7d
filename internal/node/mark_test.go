package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheMarkMayNotBeInTheNodesFolder(t *testing.T) {
	root := t.TempDir()
	dir := filepath.Join(root, "n1")
	if err := os.MkdirAll(filepath.Join(dir, "data"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(filepath.Join(dir, "data"), filepath.Join(root, "link")); err != nil {
		t.Fatal(err)
	}
	for name, refused := range map[string]bool{"n1": true, "n1/new/marks": true, "link/marks": true, "n1-marks/new": false, ".": false} {
		marks := filepath.Join(root, name)
		err := Options{Dir: dir, MarkDir: marks}.withDefaults().prepareMarkDir()
		if _, missing := os.Stat(marks); (err != nil) != refused || !refused && missing != nil {
			t.Errorf("%s gave %v, and is then %v", name, err, missing)
		}
	}
}
