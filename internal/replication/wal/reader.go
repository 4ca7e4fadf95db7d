package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// ErrGone says that the log no longer has what a Reader was to read.
var ErrGone = errors.New("those entries have left the log")

// ReadBytes is how much of a file a Reader takes at once, unless one frame is longer.
const ReadBytes = 256 << 10

// Reader reads one group's entries in the order in which they were written, those that were later
// overwritten included. It is safe beside the log's own goroutine. There is no index to keep up, so it
// passes over the other groups' records, and on average half a file before its first entry.
type Reader struct {
	log    *Log
	group  cluster.GroupID
	number uint64
	file   vfs.File // nil until the first read of that number
	at     int64
	// wanted is above every index that it has returned. skipped says that it has left a file early, and has returned nothing since.
	wanted  uint64
	skipped bool
}

// ReadFrom returns a reader that starts no later than the oldest entry of a group with that index or above. Close it once.
func (l *Log) ReadFrom(group cluster.GroupID, index uint64) *Reader {
	r := &Reader{log: l, group: group, wanted: index}
	l.stretches.addReaders(1)
	r.findFile()
	return r
}

// findFile goes to the first file that may have the wanted entry, unless the log still has the reader's own. It reports whether it has moved.
func (r *Reader) findFile() bool {
	l := r.log
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.files, func(f *logFile) bool { return f.lastIndex[r.group] >= r.wanted })
	if i < 0 || r.number >= l.files[0].number {
		return false
	}
	r.number, r.at = l.files[i].number, 0
	return true
}

// Next returns the group's entries in the next stretch of the log, which may be none. It must be called
// only for an entry that is known to be durable: at the log's end it returns ErrGone.
func (r *Reader) Next() ([]*wire.LogEntry, error) {
	entries, err := r.next()
	if err != nil && r.findFile() { // a file is let go once its wanted entries have been read, which is before its end has
		r.skipped = true
		return nil, r.closeFile()
	}
	if len(entries) == 0 {
		return nil, err
	}
	if r.skipped && entries[0].Index > r.wanted {
		return nil, ErrGone
	}
	r.wanted, r.skipped = max(r.wanted, entries[len(entries)-1].Index+1), false
	return entries, nil
}

func (r *Reader) next() (entries []*wire.LogEntry, _ error) {
	size, err := r.seek()
	if err != nil {
		return nil, err
	}
	s, err := r.log.stretches.get(place{r.number, r.at}, func(s *stretch) error { return r.readStretch(s, size) })
	if err != nil {
		return nil, err
	}
	for _, encoded := range s.records[r.group] {
		record := &wire.LogRecord{}
		if err := strict.Unmarshal(encoded, record); err != nil {
			return nil, fmt.Errorf("reading the log: %w", err)
		}
		entries = append(entries, record.Entries...)
	}
	r.at += int64(s.bytes)
	return entries, nil
}

// readStretch reads whole frames from the reader's place in a file of that size.
func (r *Reader) readStretch(s *stretch, size int64) error {
	data, err := r.read(min(ReadBytes, size-r.at))
	if err == nil && frameBytes(data) > len(data) {
		data, err = r.read(min(int64(frameBytes(data)), size-r.at))
	}
	for rest := data; err == nil && (len(rest) == len(data) || frameBytes(rest) <= len(rest)); {
		var body []byte
		if body, rest = cutBody(rest, r.number); body == nil { // it is damaged, or the file has been written over
			return ErrGone
		}
		s.bytes, err = len(data)-len(rest), s.add(body)
	}
	return err
}

// seek opens the file that has the next frame, and returns how much of it is durable.
func (r *Reader) seek() (size int64, err error) {
	l := r.log
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.files, func(f *logFile) bool { return f.number == r.number })
	if i >= 0 && i+1 < len(l.files) && r.at == l.files[i].size {
		i++
		if err := r.closeFile(); err != nil {
			return 0, err
		}
		r.number, r.at = l.files[i].number, 0
	}
	if i < 0 || r.at == l.files[i].size {
		return 0, ErrGone
	}
	if r.file == nil {
		suffix := logSuffix
		if i < l.kept {
			suffix = spareSuffix
		}
		r.file, err = l.FS.Open(l.path(r.number, suffix))
	}
	return l.files[i].size, err
}

func (r *Reader) read(n int64) ([]byte, error) {
	data := make([]byte, n)
	_, err := r.file.ReadAt(data, r.at)
	return data, err
}

// Close lets go of the reader's file, and of what it shared with others.
func (r *Reader) Close() error {
	r.log.stretches.addReaders(-1)
	return r.closeFile()
}

func (r *Reader) closeFile() (err error) {
	if r.file != nil {
		err, r.file = r.file.Close(), nil
	}
	return err
}
