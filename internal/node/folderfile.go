package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
)

// owedFile has the records of operations that this node has yet to put in history.
const owedFile = "owed"

// folderFile is a small file in the node's folder, which is read and replaced whole.
type folderFile struct {
	fs   vfs.FS
	path string
}

func (f folderFile) Read() ([]byte, error) { return readFile(f.fs, f.path) }

func (f folderFile) Replace(text []byte) error { return durable.Replace(f.fs, f.path, text) }
