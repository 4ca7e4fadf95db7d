package evidencetest

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
)

// ForgeRow writes a row into one group of a stopped node's store, with sound checksums and no entry in the log.
func ForgeRow(t testing.TB, nodeDir string, g cluster.GroupID, table store.Table, row store.Row) {
	t.Helper()
	db, err := pebble.Open(filepath.Join(node.StoreDir(nodeDir), "rows"), &pebble.Options{FS: vfs.Default, DisableWAL: true, Logger: quiet{pebble.DefaultLogger}})
	if err != nil {
		t.Fatal(err)
	}
	key := append([]byte{byte(g >> 24), byte(g >> 16), byte(g >> 8), byte(g), 't', byte(table)}, row.Key...)
	if err := errors.Join(db.Set(key, row.Value, pebble.NoSync), db.Flush(), db.Close()); err != nil {
		t.Fatal(err)
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}
