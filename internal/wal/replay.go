package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/wire"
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

// replay reads frames for as long as each follows the last, and returns the next file's number.
// A torn tail and a damaged frame end the log alike. Only the mark can tell which it was.
func (l *Log) replay(groups map[cluster.GroupID]*Group) (next uint64, err error) {
	names, err := l.FS.List(l.Dir)
	if err != nil {
		return 0, err
	}
	slices.Sort(names)
	defer func() { l.buf = nil }()
	next = 1
	for _, name := range names {
		digits, suffix, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(digits, 16, 64)
		if err != nil {
			continue
		}
		next = number + 1
		switch "." + suffix {
		case spareSuffix:
			l.spares = append(l.spares, l.path(number, spareSuffix))
		case logSuffix:
			if err := l.replayFile(number, groups); err != nil {
				return 0, fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return next, nil
}

// readWhole returns a file's bytes, which last until the next call.
func (l *Log) readWhole(f vfs.File) ([]byte, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	l.buf = slices.Grow(l.buf[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(f, l.buf)
	return l.buf, err
}

func (l *Log) replayFile(number uint64, groups map[cluster.GroupID]*Group) error {
	f, err := l.FS.Open(l.path(number, logSuffix))
	if err != nil {
		return err
	}
	data, err := l.readWhole(f)
	// The last frames may have been written and not synced. From now on they count as durable.
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	l.files = append(l.files, logFile{number, map[cluster.GroupID]uint64{}})
	for first := true; ; first = false {
		var frame *wire.LogFrame
		if frame, data, err = cutFrame(data, number); err != nil {
			return err
		}
		if frame == nil || l.position.sequence != 0 && frame.Sequence != l.position.sequence+1 {
			if first {
				l.files = l.files[:len(l.files)-1]
				return l.retire(number)
			}
			return nil
		}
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
			l.note(r)
		}
	}
}
