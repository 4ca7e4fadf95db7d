// Package durable makes small files and folders survive a loss of power. A synced file is not
// enough: its name is safe only once its folder has been synced too.
package durable

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes the names in a folder durable.
func SyncDir(fs vfs.FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Write creates a file in place. A crash before it returns may leave the file incomplete.
func Write(fs vfs.FS, path string, data []byte) error {
	return errors.Join(fill(fs, path, data), SyncDir(fs, fs.PathDir(path)))
}

// Replace writes a file so that a crash leaves either all of the old content or all of the new.
// Two calls for one path must not overlap, as they share a draft.
func Replace(fs vfs.FS, path string, data []byte) error {
	draft := path + ".new"
	if err := fill(fs, draft, data); err != nil {
		return err
	}
	if err := fs.Rename(draft, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

func fill(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
