package kv

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
)

// manifestFS makes a new manifest's name durable at once. Pebble 2.1 syncs the folder only after it has
// also made the marker that points there, so a power loss could keep the marker and lose the manifest.
type manifestFS struct{ vfs.FS }

func (fs manifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(name), "MANIFEST-") {
		return file, err
	}
	if err := durable.SyncDir(fs.FS, fs.PathDir(name)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (fs manifestFS) Unwrap() vfs.FS { return fs.FS }
