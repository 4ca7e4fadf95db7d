package index

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
)

const (
	// partName has the range for people, and a serial number so that no name ever means two files.
	partName   = "%d-%d-%d" + partSuffix
	partSuffix = ".idx"
	draftName  = "%d.draft"
	// maxInMemory bounds the parts in memory, which Maintain replaces long before there are so many.
	maxInMemory = 64
	// A file goes to the disk a little at a time, as one large sync would hold up the log's.
	writeBytes, trickleBytes = 64 << 10, 1 << 20
)

func (x *Index) lock()   { x.turn <- struct{}{} }
func (x *Index) unlock() { <-x.turn }

// load returns the parts, which it first reads from the folder if the history may have changed.
func (x *Index) load() (*partList, error) {
	if list := x.list.Load(); list != nil && list.epoch == x.epoch.Load() {
		return list, nil
	}
	x.lock()
	defer x.unlock()
	epoch := x.epoch.Load()
	if x.current(epoch) {
		return x.list.Load(), nil
	}
	if x.closed {
		return nil, fs.ErrClosed
	}
	parts, err := x.readFolder()
	if err == nil {
		parts, err = x.dropForeign(parts)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the index in %s: %w", x.opts.Dir, err)
	}
	list := &partList{epoch, parts}
	x.list.Store(list)
	return list, nil
}

// current reports whether the list is of an epoch, and that is the present one.
func (x *Index) current(epoch uint64) bool {
	list := x.list.Load()
	return list != nil && list.epoch == epoch && epoch == x.epoch.Load()
}

// readFolder returns the parts in the folder, in order. It deletes drafts, bad files, and the inputs of
// a merge that a crash has left.
func (x *Index) readFolder() (parts []*part, err error) {
	names, err := x.opts.FS.List(x.opts.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	var found []*part
	for _, name := range names {
		var after, upTo, serial uint64
		path := x.opts.FS.PathJoin(x.opts.Dir, name)
		if _, err := fmt.Sscanf(name, partName, &after, &upTo, &serial); err != nil {
			_ = x.opts.FS.Remove(path) // it will never be read
			continue
		}
		x.serial = max(x.serial, serial)
		p, err := x.readPart(path)
		if err == nil && (uint64(p.After) != after || uint64(p.UpTo) != upTo) {
			err = badPartf("it holds another range than its name says")
		}
		if errors.Is(err, errBadPart) {
			x.opts.Log.Warn("an index file will be built again", "file", path, "error", err)
			err = x.opts.FS.Remove(path)
		} else {
			found = append(found, p)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(found, func(a, b *part) int { return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(b.UpTo, a.UpTo)) })
	for _, p := range found {
		if n := len(parts); n == 0 || parts[n-1].UpTo <= p.After {
			parts = append(parts, p)
		} else if err := x.opts.FS.Remove(p.path); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

func (x *Index) readPart(path string) (*part, error) {
	file, err := x.opts.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	p, err := readStub(file, info.Size())
	if err != nil {
		p, err = readFooter(file, info.Size())
	}
	if err == nil {
		p.path = path
	}
	return p, err
}

// dropForeign deletes the parts that are not of this history: a crash has taken their end away, or a
// copy has replaced it. The hash chain covers all that came before, so the newest part that matches
// vouches for the rest. For that to hold, the deletions are durable before any part is added.
func (x *Index) dropForeign(parts []*part) ([]*part, error) {
	applied, _ := x.history.Stamps()
	had, checkable := len(parts), true
	for ; len(parts) > 0; parts = parts[:len(parts)-1] {
		p := parts[len(parts)-1]
		if p.UpTo <= applied && checkable {
			chain, err := x.history.Chain(p.UpTo)
			if err == nil && chain == p.chain {
				break
			}
			// Look-ups of recent changes must not wait for an archive that is down.
			if checkable = err == nil; !checkable && (p.After >= x.history.LocalAfter() || errors.Is(err, fs.ErrClosed)) {
				return nil, err
			}
		}
		if err := x.opts.FS.Remove(p.path); err != nil {
			return nil, err
		}
	}
	if had == 0 {
		return nil, nil
	}
	return parts, x.syncFolder()
}

// save writes a part that is in memory to a file, and adds that.
func (x *Index) save(epoch uint64, p *part) error {
	return x.addFile(epoch, func(file io.Writer) (*part, error) {
		saved := *p
		saved.data = nil
		_, err := file.Write(p.data)
		return &saved, err
	})
}

// addFile has write fill a draft, and makes that a part, in place of those that it covers. It drops
// the draft if the history has changed since epoch, or if another builder came first.
func (x *Index) addFile(epoch uint64, write func(io.Writer) (*part, error)) error {
	file, draft, err := x.newDraft()
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(file, writeBytes)
	p, err := write(out)
	if err == nil {
		err = cmp.Or(out.Flush(), file.Sync())
	}
	err = cmp.Or(err, file.Close())

	x.lock()
	defer x.unlock()
	if err != nil || !x.current(epoch) || slices.ContainsFunc(x.list.Load().parts, p.yieldsTo) {
		_ = x.opts.FS.Remove(draft) // or else the next load does
		return err
	}
	x.serial++
	p.path = x.opts.FS.PathJoin(x.opts.Dir, fmt.Sprintf(partName, uint64(p.After), uint64(p.UpTo), x.serial))
	if err := x.opts.FS.Rename(draft, p.path); err != nil {
		return errors.Join(err, x.opts.FS.Remove(draft))
	}
	err = x.syncFolder()
	return errors.Join(err, x.replace(func(old *part) bool { return old.overlaps(p.Range) }, p))
}

// yieldsTo reports whether a new file must give way to another part: a file that it overlaps, unless it extends that or is its stub.
func (p *part) yieldsTo(other *part) bool {
	return other.inFile() && other.overlaps(p.Range) && (!p.contains(other.Range) || p.Range == other.Range && p.stub == nil)
}

func (x *Index) newDraft() (_ vfs.File, path string, err error) {
	x.lock()
	defer x.unlock()
	if x.closed {
		return nil, "", fs.ErrClosed
	}
	if err := x.opts.FS.MkdirAll(x.opts.Dir, 0o700); err != nil {
		return nil, "", err
	}
	x.serial++
	path = x.opts.FS.PathJoin(x.opts.Dir, fmt.Sprintf(draftName, x.serial))
	file, err := x.opts.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, "", err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: trickleBytes}), path, nil
}

func (x *Index) syncFolder() error { return durable.SyncDir(x.opts.FS, x.opts.Dir) }

func (x *Index) keepInMemory(epoch uint64, p *part) {
	x.lock()
	defer x.unlock()
	if !x.current(epoch) {
		return
	}
	inMemory := 0
	for _, other := range x.list.Load().parts {
		if other.overlaps(p.Range) {
			return
		}
		if !other.inFile() {
			inMemory++
		}
	}
	_ = x.replace(func(old *part) bool { return inMemory >= maxInMemory && !old.inFile() }, p) // it deletes no file
}

// discard deletes a part that could not be read, unless it has left the list.
func (x *Index) discard(p *part, cause error) error {
	x.lock()
	defer x.unlock()
	if x.closed {
		return fs.ErrClosed
	}
	if slices.Contains(x.list.Load().parts, p) {
		x.opts.Log.Warn("an index file will be built again", "file", p.path, "error", cause)
		_ = x.replace(func(old *part) bool { return old == p }) // a file that stays is found bad again
	}
	return nil
}

// replace takes parts out of the list, deletes their files, and puts others in. It runs in its turn.
func (x *Index) replace(gone func(*part) bool, added ...*part) (err error) {
	old := x.list.Load()
	parts := append(slices.DeleteFunc(slices.Clone(old.parts), gone), added...)
	slices.SortFunc(parts, func(a, b *part) int { return cmp.Compare(a.After, b.After) })
	x.list.Store(&partList{old.epoch, parts})
	for _, p := range old.parts {
		if p.inFile() && gone(p) {
			err = errors.Join(err, x.opts.FS.Remove(p.path))
		}
	}
	return err
}

// Share links the files into the folder of an index that is not yet open, and whose history begins with this one's. That
// one checks them as it would its own, and builds whatever is missing, so a failure or a crash costs only time.
func (x *Index) Share(dir string) {
	disk := x.opts.FS
	if names, _ := disk.List(x.opts.Dir); len(names) > 0 && disk.MkdirAll(dir, 0o700) == nil {
		slices.Sort(names)
		for _, name := range names {
			if strings.HasSuffix(name, partSuffix) {
				_ = disk.Link(disk.PathJoin(x.opts.Dir, name), disk.PathJoin(dir, name))
			}
		}
	}
}

// Close makes later calls fail. Those under way add no more files.
func (x *Index) Close() {
	x.lock()
	defer x.unlock()
	x.closed = true
	x.Recheck()
}

// StoredBytes returns the size of the files, once the index has been used.
func (x *Index) StoredBytes() (total uint64) {
	if list := x.list.Load(); list != nil {
		for _, p := range list.parts {
			if p.inFile() {
				total += p.size
			}
		}
	}
	return total
}
