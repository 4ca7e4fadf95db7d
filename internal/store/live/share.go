package live

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
)

// Share links the finished parts into another folder, and lists them there. A part that is missing here is so there.
func (d *Dir) Share(path string) error {
	d.turn <- struct{}{}
	defer func() { <-d.turn }()
	l := d.list.Load()
	for _, p := range l.parts {
		if !p.file.size.Load().finished {
			continue
		}
		if err := vfs.LinkOrCopy(d.fs, p.file.path, d.fs.PathJoin(path, d.fs.PathBase(p.file.path))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if len(d.notedBad) > 0 {
		if err := d.writeBad(path, d.notedBad); err != nil {
			return err
		}
	}
	return durable.Replace(d.fs, d.fs.PathJoin(path, listName), l.encode())
}
