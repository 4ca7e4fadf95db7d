package store

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
	"github.com/harbor-mutual/recant/internal/store/index"
	"github.com/harbor-mutual/recant/internal/store/kv"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/internal/store/rowfeed"
)

// The columns of a group's history. Every change has a record in the first two.
const (
	metaColumn = iota // the change record
	dataColumn        // a revision
	copyColumn        // the whole value, compressed by the leader, where the revision says so
	columnCount
)

var columnNames = [columnCount]string{"meta", "data", "copy"}

// Position is a place in a group's log.
type Position struct {
	Index, Term uint64
	// Stamp is the highest stamp up to Index. The group will never have another change at or below it.
	Stamp hlc.Timestamp
}

// Group is one replica's state. Reads are safe beside Apply, and see whole entries only. Callers
// ask about times at or below Applied().Stamp, or about hlc.Max for the newest that is applied.
type Group struct {
	// RollbackRows is offered each row of Rollbacks as it is applied.
	RollbackRows rowfeed.Source

	store   *Store
	id      cluster.GroupID
	dir     string
	columns [columnCount]*column.Column
	index   *index.Index
	damaged atomic.Bool
	// disowned says that the history is well formed, but is not the group's.
	disowned, disputed atomic.Bool
	dropped            atomic.Bool
	arrived            atomic.Pointer[arrivals]
	// lack is nil unless the replica is healing, and durableLack is the last checkpoint's.
	lack, durableLack atomic.Pointer[lack]
	// untidy says that the folder may have been large when it was opened, and so was left to Store.tidy.
	untidy bool
	// unwritten counts the bytes applied since the last writeback began.
	unwritten atomic.Int64
	// headMisses counts the heads looked up in the rows since the last Writer was made.
	headMisses atomic.Int64
	live       liveState
	// preparation is set once most of the rows of its heirs have been written.
	preparation atomic.Pointer[preparation]
	// knownShare is nil until the share's row has been read. Only a copy changes that row.
	knownShare atomic.Pointer[share]
	// catalog is the CatalogRow, decoded.
	catalog atomic.Pointer[fieldindex.Catalog]
	// partitioning is the PartitionsRow, decoded.
	partitioning atomic.Pointer[Partitioning]
	// hasCommits says that the Commits table has a row.
	hasCommits atomic.Bool
	// folderMu is held by inFolder, and by Drop as it deletes the folder.
	folderMu sync.Mutex

	// applyMu makes its holder the columns' appender. It is taken before mu.
	applyMu sync.Mutex
	applier
	pins []*Pin // those that wait for their stamp

	// A change's records are in the columns before mu is taken to publish it. The fields below are
	// changed with both locks held, except the frozen ones and durable, which need syncMu and mu.
	mu                      sync.RWMutex
	applied, durable        Position
	format                  cluster.Format
	members                 []byte
	dirty                   *kv.Layer    // rows since the last freeze
	frozen                  *kv.Layer    // rows that a running checkpoint is writing, or nil
	dirtyIndex, frozenIndex *recentIndex // of those layers
	retryKeys               retryKeys
	// lateRows is nil unless heirs are prepared, or being prepared.
	lateRows *lateRows
	// suspensions is that whole table, which every write consults.
	suspensions map[string]string
	headSeeds   headSeeds
	// locks is that whole table. hasLockRows says that the last freeze found some.
	locks       locks.Table
	hasLockRows bool
	// trusted is the Writer whose cached values may be read. It is the last one made, for as long as
	// the entries applied are of the term in which it was made, and so are its own. It needs only mu.
	trusted writerID
}

// ID returns the group's number.
func (g *Group) ID() cluster.GroupID { return g.id }

func (g *Group) space() kv.Space { return kv.Space(g.id) }

// open loads the last checkpoint, which must be at or past the index in the receipt.
func (g *Group) open(reached uint64) error {
	s := g.store
	row, err := s.db.Get(g.space(), stateKey)
	if err != nil {
		return err
	}
	state, err := decodeState([]byte(row))
	if err != nil {
		return fmt.Errorf("group %d: %w", g.id, err)
	}
	if state.position.Index < reached {
		return codec.Damaged("the rows of group %d have gone back from entry %d to %d", g.id, reached, state.position.Index)
	}
	if err := s.fs.MkdirAll(g.dir, 0o700); err != nil {
		return err
	}
	if err := g.loadArrivals(); err != nil {
		return err
	}
	g.untidy = state.catalogued()
	for i := range g.columns {
		opts := column.Options{
			Dir: g.dir, Name: columnNames[i], BlockBytes: s.opts.BlockBytes, SegmentBytes: s.opts.SegmentBytes,
			Compress: i != copyColumn, Cache: s.blockCache, Files: s.files,
			RecentSegments: s.opts.RecentSegments, TidyLater: g.untidy,
			Archived: func(version hlc.Timestamp) (column.Entry, column.Remote, error) { return g.findArchived(i, version) },
			Arrivals: func() map[int]column.Segment { return g.arrived.Load()[i] },
			Linker:   s.linker, Others: func() []*column.Column { return s.columnOfEach(i) },
		}
		if i == metaColumn {
			opts.BlockBytes, opts.Cache = 2*s.opts.BlockBytes, s.metaCache
		} else {
			opts.Bypass = &s.outgrown
		}
		if g.columns[i], err = column.Open(opts, state.columns[i]); err != nil {
			return err
		}
	}
	if err := g.adopt(&state); err != nil {
		return err
	}
	g.noticeColumns()
	if err := g.recallDisowned(); err != nil {
		return err
	}
	return g.openLive()
}

// adopt makes the memory match a state that is in the DB.
func (g *Group) adopt(state *groupState) error {
	g.RollbackRows.Replace()
	g.applied, g.durable, g.members = state.position, state.position, state.members
	g.format = state.format
	g.durableLack.Store(state.lack)
	g.lack.Store(state.lack)
	g.knownShare.Store(nil)
	g.lateRows = nil
	g.applier = applier{chain: hashChain{sum: state.chain}}
	g.dirty, g.frozen, g.headSeeds = kv.NewLayer(), nil, newHeadSeeds()
	g.dirtyIndex, g.frozenIndex, g.trusted = newRecentIndex(), nil, 0

	rows, err := g.store.db.NewCursor(g.space())
	if err != nil {
		return err
	}
	defer rows.Close()
	g.retryKeys, g.suspensions = readRetryKeys(rows), map[string]string{}
	prefix := Suspensions.prefix()
	for ok := rows.Seek(prefix); ok && strings.HasPrefix(rows.Key, prefix); ok = rows.Next() {
		g.suspensions[rows.Key[len(prefix):]] = rows.Value
	}
	g.catalog.Store(fieldindex.Parse([]byte(g.suspensions[CatalogRow])))
	g.partitioning.Store(ParsePartitioning([]byte(g.suspensions[PartitionsRow])))
	return cmp.Or(rows.Err(), g.adoptTransactions(rows))
}

// Applied returns the position of the last entry that reads can see.
func (g *Group) Applied() Position {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.applied
}

// Format returns the highest format among the entries applied. It is the same on every replica at the same entry.
func (g *Group) Format() cluster.Format {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.format
}

// Members returns what the last ApplyMembers was given, or nil in an empty group.
func (g *Group) Members() []byte {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.members
}

// Durable returns the position that Open would find after a crash.
func (g *Group) Durable() Position {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.durable
}

// Damaged reports whether damage has been found and not yet repaired. Reads that do not touch the
// damage still succeed, and so does Apply.
func (g *Group) Damaged() bool { return g.damaged.Load() }

// notice returns err, and first marks the group if it is a report of damage.
func (g *Group) notice(err error) error {
	if err != nil && errors.Is(err, ErrDamaged) && !g.damaged.Swap(true) {
		g.store.opts.Log.Error("found damage", "group", g.id, "error", err)
		g.store.opts.OnDamage(g.id)
	}
	return err
}

func (g *Group) noticeColumns() {
	for i, col := range g.columns {
		if col.Damaged() {
			_ = g.notice(codec.Damaged("a %s segment in %s is missing, short or bad", columnNames[i], g.dir))
		}
	}
}
