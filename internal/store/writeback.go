package store

import (
	"errors"
	"io/fs"
)

const (
	// writebackBytes is how much a group applies between two writebacks, or a quarter of a smaller segment.
	writebackBytes = 1 << 20
	// maxWritebacksBehind bounds the history that waits in memory for a slow disk. Past it, Apply waits too.
	maxWritebacksBehind = 32
	// queuedWritebacks is more than the groups that are busy at once.
	queuedWritebacks = 64
)

// countUnwritten has a group's history written out once there is enough of it.
func (g *Group) countUnwritten(bytes int) error {
	due := min(writebackBytes, g.store.opts.SegmentBytes/4)
	switch unwritten := g.unwritten.Add(int64(bytes)); {
	case unwritten >= maxWritebacksBehind*writebackBytes:
		return g.writeBack()
	case unwritten >= due && unwritten-int64(bytes) < due:
		select {
		case g.store.writeback <- g:
		default:
			return g.writeBack()
		}
	}
	return nil
}

func (g *Group) writeBack() error {
	g.unwritten.Store(0)
	for _, col := range g.columns {
		if err := col.Writeback(); err != nil && !errors.Is(err, fs.ErrClosed) { // the group has been dropped
			return g.store.fail(err)
		}
	}
	return nil
}

// runWriteback trickles history to the disk. One large fsync at the checkpoint would hold up the
// Raft log, which shares the disk.
func (s *Store) runWriteback() {
	for {
		select {
		case <-s.closing:
			return
		case g := <-s.writeback:
			_ = g.writeBack() // the next Apply or Checkpoint returns it
		}
	}
}
