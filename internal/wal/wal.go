// Package wal is a node's one write-ahead log, shared by all its Raft groups. A record is durable
// when Append returns. The log also knows whether it still holds everything that it ever made
// durable, which is what makes it safe to vote with.
package wal

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/durable"
	"github.com/harbor-mutual/recant/internal/wire"
)

const (
	// spareFiles old files are kept for reuse. Syncing an overwrite is quicker than syncing growth, as it
	// changes no file metadata. They are more than a bulk load frees, since deleting one can take 40 ms.
	spareFiles = 8
	// A write that enters a page fills it with zeros, which the next overwrites. Otherwise the system would
	// first read the rest of that page from a reused file, unless it still had it in its cache.
	pageBytes = 4 << 10
)

// Options says where a log lives.
type Options struct {
	FS  vfs.FS
	Dir string
	// The mark is a small file outside the data folder, on storage that a reboot empties.
	MarkFS   vfs.FS
	MarkPath string
	// FileBytes is the size at which a file is closed.
	FileBytes int64
}

// Log is an open log, for one goroutine at a time. After any error it must not be written again.
type Log struct {
	Options
	dir, file vfs.File
	mark      *mark
	size      int64
	position  position
	// files are in order. The last is the open one.
	files  []logFile
	spares []string
	states map[cluster.GroupID]*wire.VoterState
	buf    []byte
}

// position names a frame.
type position struct{ lineage, sequence uint64 }

type logFile struct {
	number uint64
	// lastIndex is the highest entry that each group wrote to the file.
	lastIndex map[cluster.GroupID]uint64
}

// Open reads a log, or starts an empty one, and returns the groups in it. Unless the log is provably
// whole, every group is made doubtful, durably, before Open returns.
func Open(o Options) (*Log, map[cluster.GroupID]*Group, error) {
	l := &Log{Options: o, states: map[cluster.GroupID]*wire.VoterState{}}
	groups := map[cluster.GroupID]*Group{}
	if err := l.open(groups); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("opening the log in %s: %w", o.Dir, err), l.Close())
	}
	return l, groups, nil
}

func (l *Log) open(groups map[cluster.GroupID]*Group) (err error) {
	if l.dir, err = openSyncedDir(l.FS, l.Dir); err != nil {
		return err
	}
	if l.mark, err = openMark(l.MarkFS, l.MarkPath); err != nil {
		return err
	}
	next, err := l.replay(groups)
	if err != nil {
		return err
	}
	whole := l.mark.vouchesFor(l.position)
	if !whole {
		l.position.lineage = rand.Uint64()
	}
	for id, g := range groups {
		g.State.Doubtful = g.State.Doubtful || !whole
		l.states[id] = g.State
	}
	return l.startFile(next)
}

func openSyncedDir(fs vfs.FS, dir string) (vfs.File, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := durable.SyncDir(fs, fs.PathDir(dir)); err != nil {
		return nil, err
	}
	return fs.OpenDir(dir)
}

// Append makes records durable, with one sync. Each must have its State.
func (l *Log) Append(records []*wire.LogRecord) error {
	if l.size >= l.FileBytes {
		if err := l.startFile(l.current().number + 1); err != nil {
			return err
		}
	}
	for _, r := range records {
		l.note(r)
	}
	return l.writeFrame(records)
}

func (l *Log) current() logFile { return l.files[len(l.files)-1] }

func (l *Log) note(r *wire.LogRecord) {
	id := cluster.GroupID(r.Group)
	l.states[id] = r.State
	if n := len(r.Entries); n > 0 {
		l.current().lastIndex[id] = max(l.current().lastIndex[id], r.Entries[n-1].Index)
	}
}

func (l *Log) writeFrame(records []*wire.LogRecord) error {
	l.position.sequence++
	frame := &wire.LogFrame{Lineage: l.position.lineage, Sequence: l.position.sequence, Records: records}
	buf, err := appendFrame(l.buf[:0], l.current().number, frame)
	if err != nil {
		return err
	}
	end := l.size + int64(len(buf))
	if (end-1)/pageBytes > (l.size-1)/pageBytes {
		buf = append(buf, make([]byte, -end&(pageBytes-1))...)
	}
	if int64(cap(buf)) <= l.FileBytes {
		l.buf = buf
	}
	if _, err := l.file.WriteAt(buf, l.size); err != nil {
		return err
	}
	l.size = end
	if err := l.file.SyncData(); err != nil {
		return err
	}
	return l.mark.set(l.position)
}

// startFile opens a new file. It begins with every group's state, so older files are needed only for their entries.
func (l *Log) startFile(number uint64) (err error) {
	if l.file != nil {
		if err, l.file = l.file.Close(), nil; err != nil {
			return err
		}
	}
	if n := len(l.spares); n > 0 {
		l.file, err = l.FS.ReuseForWrite(l.spares[n-1], l.path(number, logSuffix), vfs.WriteCategoryUnspecified)
		l.spares = l.spares[:n-1]
	} else {
		l.file, err = l.FS.Create(l.path(number, logSuffix), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		l.file = nil
		return err
	}
	if err := l.dir.Sync(); err != nil {
		return err
	}
	l.files, l.size = append(l.files, logFile{number, map[cluster.GroupID]uint64{}}), 0
	var records []*wire.LogRecord
	for _, id := range slices.Sorted(maps.Keys(l.states)) {
		records = append(records, &wire.LogRecord{Group: uint32(id), State: l.states[id]})
	}
	return l.writeFrame(records)
}

// Release drops the oldest files, as far as their entries are durable elsewhere or were cut from the log.
func (l *Log) Release(durable func(cluster.GroupID) uint64) error {
	for len(l.files) > 1 {
		for id, last := range l.files[0].lastIndex {
			if min(last, l.states[id].LastIndex) > durable(id) {
				return nil
			}
		}
		if err := l.retire(l.files[0].number); err != nil {
			return err
		}
		l.files = l.files[1:]
	}
	return nil
}

// retire syncs the folder each time, so that the files left after a crash have no gap.
func (l *Log) retire(number uint64) (err error) {
	if len(l.spares) < spareFiles {
		l.spares = append(l.spares, l.path(number, spareSuffix))
		err = l.FS.Rename(l.path(number, logSuffix), l.path(number, spareSuffix))
	} else {
		err = l.FS.Remove(l.path(number, logSuffix))
	}
	if err != nil {
		return err
	}
	return l.dir.Sync()
}

// Close closes the log's files.
func (l *Log) Close() error {
	var errs []error
	for _, f := range []vfs.File{l.file, l.dir} {
		if f != nil {
			errs = append(errs, f.Close())
		}
	}
	if l.mark != nil {
		errs = append(errs, l.mark.file.Close())
	}
	return errors.Join(errs...)
}
