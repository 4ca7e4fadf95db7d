package column

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Legacy is what a column that has ended leaves to those that go on from it.
type Legacy struct {
	// State opens a column in any of the folders that Share has filled.
	State  State
	column *Column
	// footer seals the last segment, if that is still open in the column's own file.
	footer []byte
}

// Legacy takes the column's last State, which must be synced. With seal, the open segment ends there, so
// that the heirs can share it like any other. The column's own file stays open, as a recovery may yet go on with it.
func (c *Column) Legacy(state State, seal bool) (*Legacy, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	l, last := &Legacy{State: state, column: c}, len(state.Segments)-1
	if !seal || last < 0 || state.Segments[last].Sealed() {
		return l, nil
	}
	desc := state.Segments[last]
	if open := c.openSegment(); open == nil || open.Segment != desc {
		return nil, errors.New("the column has not ended")
	}
	l.footer = footer(desc.First, c.index)
	desc.IndexAt, desc.Size, desc.Sum = desc.Size, desc.Size+int64(len(l.footer)), crc32.Update(desc.Sum, crc32.IEEETable, l.footer)
	l.State.Segments, l.State.RawBytes = append(slices.Clone(state.Segments[:last]), desc), 0
	return l, nil
}

// Share puts the files in some other folders. Sealed segments never change, so they are linked. Whatever is missing
// or bad here is so there. The caller syncs the folders, and keeps Install and DropEvicted from running meanwhile.
func (l *Legacy) Share(dirs []string) (err error) {
	c, state := l.column, l.State
	share := func(by func(vfs.FS, string, string) error, path string, dirs []string) {
		for _, dir := range dirs {
			if failure := by(c.fs, path, c.fs.PathJoin(dir, c.fs.PathBase(path))); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	if state.Listed > 0 {
		share(copyWhole, c.catalogPath(state.Generation), dirs)
	}
	listErr := c.catalog().each(state.Held(), state.Listed, func(e Entry) { share(vfs.LinkOrCopy, c.pathOf(e.Number, e.Generation), dirs) })
	for i, desc := range state.Segments {
		switch path := c.pathOf(state.Listed+i, desc.Generation); {
		case !desc.Sealed():
			share(copyWhole, path, dirs)
		case l.footer == nil || i+1 < len(state.Segments):
			share(vfs.LinkOrCopy, path, dirs)
		case len(dirs) > 0:
			share(l.copyAndSeal, path, dirs[:1])
			share(vfs.LinkOrCopy, c.fs.PathJoin(dirs[0], c.fs.PathBase(path)), dirs[1:])
		}
	}
	return errors.Join(err, listErr)
}

func (l *Legacy) copyAndSeal(disk vfs.FS, from, to string) error {
	return copyFile(disk, from, to, l.State.Segments[len(l.State.Segments)-1].IndexAt, l.footer)
}
