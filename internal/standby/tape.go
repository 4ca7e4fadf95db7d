package standby

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// tape is a standby node's log of the entries that its store does not have durably. It is apart from the replicas' own,
// as it also has those of heirs that have no replica yet. Nothing rests on its being whole: what it has lost is pulled again.
type tape struct {
	options wal.Options
	// turn is the lock on log, which is nil until it is needed.
	turn chan struct{}
	log  *wal.Log

	mu sync.Mutex
	// unclaimed has what was found at the start, for the groups that have had no line since.
	unclaimed map[cluster.GroupID]*wal.Group
}

func openTape(c Config) (t *tape, err error) {
	t = &tape{options: wal.Options{FS: c.FS, Dir: c.Dir, FileBytes: c.FileBytes, MarkFS: vfs.NewMem(), MarkPath: "unused"}, turn: make(chan struct{}, 1)}
	if _, absent := c.FS.Stat(c.Dir); absent == nil {
		t.log, t.unclaimed, err = wal.Open(t.options)
	}
	return t, err
}

func (t *tape) claim(g cluster.GroupID) (entries []*wire.LogEntry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if found := t.unclaimed[g]; found != nil {
		entries = found.Entries
	}
	delete(t.unclaimed, g)
	return entries
}

// append also lets go of the files whose entries are no longer needed, which are those up to an index in each group.
func (t *tape) append(g cluster.GroupID, entries []*wire.LogEntry, needless func(cluster.GroupID) uint64) (err error) {
	t.turn <- struct{}{}
	defer func() { <-t.turn }()
	if t.log == nil {
		if t.log, _, err = wal.Open(t.options); err != nil {
			return err
		}
	}
	record := &wire.LogRecord{Group: uint32(g), Entries: entries, State: &wire.VoterState{LastIndex: entries[len(entries)-1].Index}}
	if err := t.log.Append([]*wire.LogRecord{record}); err != nil {
		return fmt.Errorf("writing the standby's log: %w", err)
	}
	return errors.Join(t.log.Release(needless, wal.Keep{After: func(cluster.GroupID) uint64 { return math.MaxUint64 }}), t.log.Sweep())
}

func (t *tape) close() (err error) {
	t.turn <- struct{}{}
	defer func() { <-t.turn }()
	if t.log != nil {
		err, t.log = t.log.Close(), nil
	}
	return err
}

// erase is for a takeover or a switch, after which another entry may have any index that is on the tape.
func (t *tape) erase() error {
	t.mu.Lock()
	t.unclaimed = nil
	t.mu.Unlock()
	fs, dir := t.options.FS, t.options.Dir
	if _, err := fs.Stat(dir); err != nil {
		return nil //nolint:nilerr // there is none
	}
	return errors.Join(t.close(), fs.RemoveAll(dir), durable.SyncDir(fs, fs.PathDir(dir)))
}

// needless returns the index up to which the tape need not have a group's entries.
func (s *Standby) needless(g cluster.GroupID) uint64 {
	if r := s.Host.Replica(g); r != nil && r.Store().Durable().Index > 0 {
		return r.Store().Durable().Index
	}
	if s.line(g) != nil || !s.Host.Layout().HasGroup(g) { // an heir, of which the saved layout may not know
		return 0
	}
	return math.MaxUint64
}
