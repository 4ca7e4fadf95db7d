package evidencetest

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// HistoryDir returns the folder of a node's replica, which has its live state too.
func HistoryDir(nodeDir string, g cluster.GroupID) string {
	return filepath.Join(node.StoreDir(nodeDir), "history", fmt.Sprint(g))
}

// ForgeKits rewrites the live state of a stopped node's replica with each `from` replaced by `to`, which has the same length.
func ForgeKits(t testing.TB, nodeDir string, g cluster.GroupID, from, to string) {
	t.Helper()
	files, err := live.Open(vfs.Default, HistoryDir(nodeDir, g))
	if err != nil {
		t.Fatal(err)
	}
	defer files.Close()
	parts := files.Parts()
	forged, err := files.Build(0, false)
	if err == nil {
		err = files.Check(false, func(version hlc.Timestamp, kit []byte) error {
			return forged.Add(version, bytes.ReplaceAll(kit, []byte(from), []byte(to)))
		})
		err = errors.Join(err, forged.Finish(parts[len(parts)-1].UpTo, files.Proof))
	}
	if err != nil {
		t.Fatal(err)
	}
}
