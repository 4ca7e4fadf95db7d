// Package durable makes small files and folders survive a loss of power. A synced file is not
// enough: its name is safe only once its folder has been synced too.
package durable

import (
	"errors"
	"os"
	"path/filepath"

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

// MakeDir creates a folder and any that are missing above it, for their owner alone.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(filepath.Clean(dir))
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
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

// DraftPrefix begins the name of a file that ReplacePrivate has not finished.
const DraftPrefix = ".partial-"

// ReplacePrivate is Replace for a file that only its owner may read, and calls may overlap. It works
// on the real disk, as a vfs.FS cannot set a file's mode.
func ReplacePrivate(path string, data []byte) error {
	return replacePrivate(path, data, func(*os.File) {})
}

func replacePrivate(path string, data []byte, prepare func(draft *os.File)) error {
	dir := filepath.Dir(path)
	draft, err := os.CreateTemp(dir, DraftPrefix)
	if err != nil {
		return err
	}
	prepare(draft)
	_, err = draft.Write(data)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return SyncDir(vfs.Default, dir)
}

// ReplaceSecret is ReplacePrivate on the real disk, where the file keeps its owner, and Replace on any other.
func ReplaceSecret(fs vfs.FS, path string, data []byte) error {
	if fs == vfs.Default {
		return replacePrivate(path, data, func(draft *os.File) { keepOwner(draft, path) })
	}
	return Replace(fs, path, data)
}

func fill(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
