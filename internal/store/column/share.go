package column

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Share puts the files of a synced State in another folder, where a column can then be opened with that State. Sealed
// segments never change, so they are linked. Whatever is missing or bad here is so there. The caller syncs the folder,
// and keeps Install and DropEvicted from running meanwhile.
func (c *Column) Share(state State, dir string) (err error) {
	share := func(by func(vfs.FS, string, string) error, path string) {
		if failure := by(c.fs, path, c.fs.PathJoin(dir, c.fs.PathBase(path))); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	if state.Listed > 0 {
		share(vfs.Copy, c.catalogPath(state.Generation))
	}
	listErr := c.catalog().each(state.Held(), state.Listed, func(e Entry) { share(vfs.LinkOrCopy, c.pathOf(e.Number, e.Generation)) })
	for i, desc := range state.Segments {
		if path := c.pathOf(state.Listed+i, desc.Generation); desc.Sealed() {
			share(vfs.LinkOrCopy, path)
		} else {
			share(vfs.Copy, path)
		}
	}
	return errors.Join(err, listErr)
}
