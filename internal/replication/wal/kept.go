package wal

import (
	"errors"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A file is first live: a restart replays it. Once its entries are durable in the store it is released,
// and takes a spare's name, so that no restart reads it. It is then kept, for as long as a peer that lags
// may want its entries. After that it is spare, and is either written over or swept away.

// Keep says which released files stay readable. The zero value keeps none.
type Keep struct {
	// After returns the index after which a group's entries are wanted.
	After func(cluster.GroupID) uint64
	// MaxBytes bounds the files. Past it the oldest go, even if they are wanted.
	MaxBytes int64
}

// Release lets go of the oldest files, as far as their entries are durable elsewhere or were cut from the log.
func (l *Log) Release(durable func(cluster.GroupID) uint64, keep Keep) error {
	for l.kept < len(l.files)-1 && !l.hasEntriesAfter(l.files[l.kept], durable) {
		l.mu.Lock()
		err := l.rename(l.files[l.kept].number)
		l.kept++
		l.mu.Unlock()
		// The folder is synced each time, so that the live files that a crash leaves have no gap.
		if err := errors.Join(err, l.dir.Sync()); err != nil {
			return err
		}
		if err := l.changed(); err != nil {
			return err
		}
	}
	for l.KeptBytes() > keep.MaxBytes || l.kept > 0 && !l.hasEntriesAfter(l.files[0], keep.After) {
		l.mu.Lock()
		l.spares = append(l.spares, l.path(l.files[0].number, spareSuffix))
		l.files, l.kept = l.files[1:], l.kept-1
		l.mu.Unlock()
	}
	return nil
}

// KeptBytes returns about how much of the log stays only for peers.
func (l *Log) KeptBytes() int64 { return int64(l.kept) * l.FileBytes }

func (l *Log) hasEntriesAfter(f *logFile, after func(cluster.GroupID) uint64) bool {
	for id, last := range f.lastIndex {
		if min(last, l.states[id].LastIndex) > after(id) {
			return true
		}
	}
	return false
}

func (l *Log) rename(number uint64) error {
	return l.FS.Rename(l.path(number, logSuffix), l.path(number, spareSuffix))
}

// takeSpare returns a spare's path if there are more than least.
func (l *Log) takeSpare(least int) (path string, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := len(l.spares)
	if n <= least {
		return "", false
	}
	path, l.spares = l.spares[n-1], l.spares[:n-1]
	return path, true
}

// Sweep deletes a spare file, if there are too many. That can take 40 ms, so any goroutine may call it.
func (l *Log) Sweep() error {
	if path, ok := l.takeSpare(spareFiles); ok {
		return l.FS.Remove(path)
	}
	return nil
}
