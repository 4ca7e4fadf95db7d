package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

const (
	logSuffix   = ".log"
	spareSuffix = ".spare"
)

// Group is what a log holds for one group.
type Group struct {
	State *wire.VoterState
	// Entries have consecutive indexes, up to State.LastIndex. The oldest may be gone.
	Entries []*wire.LogEntry
}

// Unknown returns what a log says of a group that it has never heard of.
func Unknown() *Group { return &Group{State: &wire.VoterState{Doubtful: true}} }

func (g *Group) replay(r *wire.LogRecord) {
	g.State = r.State
	if r.Clear {
		g.Entries = nil
	}
	if len(r.Entries) == 0 {
		return
	}
	kept := uint64(0)
	if len(g.Entries) > 0 {
		kept = r.Entries[0].Index - g.Entries[0].Index
	}
	if kept > uint64(len(g.Entries)) { // they start before the oldest entry, or after a gap
		kept = 0
	}
	g.Entries = append(g.Entries[:kept], r.Entries...)
}

func (l *Log) path(number uint64, suffix string) string {
	return l.FS.PathJoin(l.Dir, fmt.Sprintf("%016x%s", number, suffix))
}

// Read returns the groups in a log that is not open, and what the mark says of it. It changes nothing.
func Read(o Options) (map[cluster.GroupID]*Group, Provenance, error) {
	l := &Log{Options: o, states: map[cluster.GroupID]*wire.VoterState{}}
	groups := map[cluster.GroupID]*Group{}
	if _, err := l.replay(groups); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, Unmarked, fmt.Errorf("reading the log in %s: %w", o.Dir, err)
	}
	return groups, l.provenance(), nil
}

// ending is how the files of a log end.
type ending struct {
	last storedFrame
	// beyond has the files that do not go on from it, and next is the number of the next file.
	beyond []*readFile
	next   uint64
}

// mend makes the log end where it was found to.
func (l *Log) mend(end ending) error {
	for _, f := range end.beyond {
		l.spares = append(l.spares, l.path(f.number, spareSuffix))
		if err := errors.Join(l.rename(f.number), l.dir.Sync()); err != nil {
			return err
		}
	}
	return l.writeAgain(end.last)
}

// replay reads frames for as long as each follows the last.
// A torn tail and a damaged frame end the log alike.
func (l *Log) replay(groups map[cluster.GroupID]*Group) (end ending, err error) {
	names, err := l.FS.List(l.Dir)
	if err != nil {
		return end, err
	}
	slices.Sort(names)
	end.next = 1
	var files []*readFile
	// Most of the time goes on the first touch of the entries' memory, so the files are read side by side.
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	for _, name := range names {
		digits, suffix, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(digits, 16, 64)
		if err != nil {
			continue
		}
		end.next = number + 1
		switch "." + suffix {
		case spareSuffix:
			l.spares = append(l.spares, l.path(number, spareSuffix))
		case logSuffix:
			f := &readFile{number: number}
			files = append(files, f)
			reading.Go(func() error { f.err = l.read(f); return nil })
		}
	}
	_ = reading.Wait()
	for _, f := range files {
		if err := l.replayFile(f, groups, &end); err != nil {
			return end, fmt.Errorf("%s: %w", l.FS.PathBase(l.path(f.number, logSuffix)), err)
		}
	}
	return end, nil
}

// storedFrame is a frame's bytes, and where they are.
type storedFrame struct {
	file uint64
	at   int64
	data []byte
}

// writeAgain makes the log's last frame durable. Its sync may have failed. Linux then keeps its pages in
// the cache, where replay has just read them, but takes them for clean, so another sync alone would write
// nothing. No earlier frame can be in that state, as nothing is written after an error.
func (l *Log) writeAgain(frame storedFrame) error {
	if len(frame.data) == 0 {
		return nil
	}
	f, err := l.FS.OpenReadWrite(l.path(frame.file, logSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(frame.data, frame.at)
	return errors.Join(err, f.Sync(), f.Close())
}

// readFile is a file's frames, for as long as each follows the one before.
type readFile struct {
	number uint64
	frames []*wire.LogFrame
	last   storedFrame
	err    error
}

func (l *Log) read(into *readFile) (err error) {
	f, err := l.FS.Open(l.path(into.number, logSuffix))
	if err != nil {
		return err
	}
	// The file may have been copied here and not synced. From now on it counts as durable.
	defer func() { err = errors.Join(err, f.Sync(), f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	in := bufio.NewReaderSize(f, int(min(ReadBytes, info.Size())))
	var data []byte
	for at := int64(0); at+headerBytes <= info.Size(); {
		header, err := in.Peek(headerBytes)
		if err != nil {
			return err
		}
		size := frameBytes(header)
		if at+int64(size) > info.Size() {
			break
		}
		data = slices.Grow(data[:0], size)[:size]
		if _, err := io.ReadFull(in, data); err != nil {
			return err
		}
		frame, _, err := cutFrame(data, into.number)
		if n := len(into.frames); err != nil || frame == nil || n > 0 && frame.Sequence != into.frames[n-1].Sequence+1 {
			return err
		}
		into.frames = append(into.frames, frame)
		into.last, data = storedFrame{into.number, at, data}, into.last.data
		at += int64(size)
	}
	return nil
}

func (l *Log) replayFile(f *readFile, groups map[cluster.GroupID]*Group, end *ending) error {
	if f.err != nil {
		return f.err
	}
	if len(f.frames) == 0 || l.position.sequence != 0 && f.frames[0].Sequence != l.position.sequence+1 {
		end.beyond = append(end.beyond, f)
		return nil
	}
	l.addFile(f.number)
	end.last, l.current().size = f.last, f.last.at+int64(len(f.last.data))
	for _, frame := range f.frames {
		l.position = position{frame.Lineage, frame.Sequence}
		for _, r := range frame.Records {
			if r.State == nil {
				return fmt.Errorf("its record for group %d has no state", r.Group)
			}
			id := cluster.GroupID(r.Group)
			if groups[id] == nil {
				groups[id] = &Group{}
			}
			groups[id].replay(r)
		}
		l.note(frame.Records)
	}
	return nil
}
