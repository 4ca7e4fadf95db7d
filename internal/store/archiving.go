package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// segmentsPerCall bounds, for each column, the work of one call, and so the work that a crash wastes.
	segmentsPerCall = 16
	// maxReadAhead is how far past its evicted segments a replica reads back.
	maxReadAhead = 256
	// readBackLasts is how long a reading vouches for a bundle. One that has waited longer for its release is repeated.
	readBackLasts = time.Hour
)

// Archiving takes one replica's segments through the steps in archived.go. It is for one goroutine, and what it
// remembers need not outlast the process.
type Archiving struct {
	// Shared is for all of a node's replicas.
	Shared Readings

	group   *Group
	archive *archive.Archive
	// Invariant: each local segment below readBack has been compared with its bundle, in this generation of the files
	// and at the place with this marker.
	marker     string
	readBack   SegmentCounts
	generation uint64
	// waiting is since when some that were read back have not been evicted.
	waiting time.Time
	// uploaded has the bundles that Upload has read back, until ReadBack comes to them.
	uploaded map[archive.Bundle]time.Time
	packing  packing
	// copiedAhead is the key up to which copyAhead has come.
	copiedAhead string
}

// Archiving returns an Archiving that has read nothing back. The store must have an archive.
func (g *Group) Archiving() *Archiving {
	return &Archiving{group: g, archive: g.store.opts.Archive, uploaded: map[archive.Bundle]time.Time{}}
}

// segmentsBefore visits some of a column's local segments from a number on, while they end at or below a time.
func (a *Archiving) segmentsBefore(col, from, to int, before hlc.Timestamp, visit func(column.Entry) error) error {
	for number := from; number < to; number++ {
		e, err := a.group.columns[col].Entry(number)
		if e.Next > before {
			return nil
		}
		if errors.Is(err, column.ErrUnsynced) { // history leaves sooner than checkpoints come
			if err = a.group.store.Checkpoint(); err == nil {
				e, err = a.group.columns[col].Entry(number)
			}
		}
		if err == nil {
			err = visit(e)
		}
		if errors.Is(err, column.ErrNotLocal) || errors.Is(err, column.ErrUnsynced) {
			return nil
		} else if err != nil {
			return a.group.notice(err)
		}
	}
	return nil
}

// Upload stores the next few segments that end at or below a time, and reads them back. Even with an error,
// it returns those that are ready for Writer.AddBundles.
func (a *Archiving) Upload(ctx context.Context, job archive.Job, before hlc.Timestamp) (bundles []Bundle, err error) {
	a.expire()
	marks, err := a.group.ArchiveMarks()
	present := sync.OnceValues(func() (archive.Present, error) { return a.present(ctx, job) })
	for col := 0; col < columnCount && err == nil; col++ {
		next := marks.Archived[col]
		err = a.segmentsBefore(col, next, next+segmentsPerCall, before, func(e column.Entry) error {
			to, err := present()
			if err != nil {
				return err
			}
			b, err := a.group.upload(ctx, job, to, col, e, nil)
			if err == nil {
				bundles = append(bundles, b)
			}
			return err
		})
	}
	if len(bundles) == 0 {
		return nil, err
	}
	// A mount may have gone since the first look.
	if _, gone := a.present(ctx, job); gone != nil {
		return nil, cmp.Or(err, gone)
	}
	for _, b := range bundles[:min(len(bundles), columnCount*maxReadAhead-len(a.uploaded))] {
		a.uploaded[b.Bundle] = time.Now()
	}
	return bundles, err
}

// ErrArchiveSetAnew ends work that was begun for another marker.
var ErrArchiveSetAnew = errors.New("the archive has just been set anew")

// present returns the place to which the readings so far belong.
func (a *Archiving) present(ctx context.Context, job archive.Job) (archive.Present, error) {
	p, err := a.archive.Present(ctx, job)
	if err == nil && p.Marker != a.marker {
		err = ErrArchiveSetAnew
	}
	return p, err
}

// upload stores a local segment, unless it was to replace a bundle and would have another name.
func (g *Group) upload(ctx context.Context, job archive.Job, to archive.Present, col int, e column.Entry, replaces *Bundle) (Bundle, error) {
	file, err := g.columns[col].Read(e, archive.TableBytes(e.Size), job.Step)
	if err != nil {
		return Bundle{}, err
	}
	b, object, err := archive.Pack(e, file, job.Step)
	if err != nil {
		return Bundle{}, err
	}
	if replaces != nil && b != replaces.Bundle {
		return Bundle{}, column.ErrNotLocal
	}
	return Bundle{col, b}, to.Put(ctx, job, b, object)
}

// expire forgets the readings that a copy, another place or time has made void.
func (a *Archiving) expire() {
	generation, marker := a.group.columns[metaColumn].Generation(), a.archive.Marker()
	changed := generation != a.generation || marker != a.marker
	void := changed || !a.waiting.IsZero() && time.Since(a.waiting) > readBackLasts
	var evicted SegmentCounts
	for i, col := range a.group.columns {
		if evicted[i] = col.Evicted(); void || a.readBack[i] < evicted[i] {
			a.readBack[i] = evicted[i]
		}
	}
	for b, at := range a.uploaded {
		if changed || time.Since(at) > readBackLasts {
			delete(a.uploaded, b)
		}
	}
	if a.generation, a.marker = generation, marker; a.readBack == evicted {
		a.waiting = time.Time{}
	} else if a.waiting.IsZero() {
		a.waiting = time.Now()
	}
}

// leaveLimit returns the time at or below which a segment must end to leave. The hash chain at any later time
// starts from its block of change records, so that block's changes stay whole, with the reads that they borrow.
func (g *Group) leaveLimit(floor hlc.Timestamp) (hlc.Timestamp, error) {
	meta := g.columns[metaColumn]
	if floor <= meta.LocalFrom() {
		return floor, nil
	}
	block, err := meta.BlockOf(floor)
	if err != nil || block == 0 {
		return 0, g.notice(err)
	}
	// If any later change borrows from before the block, the first that has enough reads does.
	var c change.Change
	records, lender := meta.Scan(block), firstLender{min(block, floor)}
	for n := 0; n < recantpb.MaxBatchItems && len(c.Reads) < minBorrowed && err == nil && records.Next(); n++ {
		err = decodeMeta(&c, records.Version(), records.Record(), &lenders{from: &lender})
	}
	if errors.Is(err, errLenderFound) {
		err = nil
	}
	return lender.version, g.notice(cmp.Or(err, records.Err()))
}

var errLenderFound = errors.New("a lender was asked for")

// firstLender is a recordSource that only notes what it is asked for.
type firstLender struct{ version hlc.Timestamp }

func (l *firstLender) record(dst []byte, _ int, version hlc.Timestamp) ([]byte, error) {
	l.version = min(l.version, version)
	return dst, errLenderFound
}

// ReadBack compares the next few archived segments that a floor would let go with their bundles. It returns how many
// of each column's this replica has compared or evicted, even with an error.
func (a *Archiving) ReadBack(ctx context.Context, job archive.Job, floor hlc.Timestamp) (SegmentCounts, error) {
	a.expire()
	g := a.group
	marks, err := g.ArchiveMarks()
	if err != nil || marks.Archived == a.readBack {
		return a.readBack, err
	}
	before, err := a.group.leaveLimit(floor)
	if err != nil {
		return a.readBack, err
	}
	for col, next := range a.readBack {
		to := min(next+segmentsPerCall, marks.Archived[col], g.columns[col].Evicted()+maxReadAhead)
		err = errors.Join(err, a.segmentsBefore(col, next, to, before, func(e column.Entry) error {
			if err := a.compare(ctx, job, col, e); err != nil {
				return err
			}
			a.readBack[col]++
			return nil
		}))
	}
	a.expire()
	return a.readBack, err
}

func (a *Archiving) compare(ctx context.Context, job archive.Job, col int, e column.Entry) error {
	b, err := a.group.bundleOf(col, e)
	if err != nil {
		return err
	}
	if _, own := a.uploaded[b.Bundle]; own {
		delete(a.uploaded, b.Bundle)
		return nil
	}
	from, err := a.present(ctx, job)
	if err != nil {
		return err
	}
	if a.Shared.byAnother(a, a.readingOf(b, e)) {
		return nil
	}
	stored, err := from.Get(ctx, job, b.Bundle)
	if errors.Is(err, archive.ErrBad) { // it has been lost since, or went to an earlier place
		if _, againErr := a.group.upload(ctx, job, from, col, e, &b); !errors.Is(againErr, column.ErrNotLocal) {
			return againErr
		}
	}
	if err != nil {
		return err
	}
	own, err := a.group.columns[col].Read(e, 0, job.Step)
	if err != nil {
		return err
	}
	if err := column.SameRecords(e, own, b.Entry, stored); err != nil {
		return fmt.Errorf("%s is not this replica's %s segment %d: %w", b.Name(), columnNames[col], e.Number, err)
	}
	a.Shared.add(a, a.readingOf(b, e))
	return nil
}

// Evict deletes the segments that are released, that this replica has read back, and that a floor lets go.
func (a *Archiving) Evict(floor hlc.Timestamp) (err error) {
	g := a.group
	if a.expire(); !a.waiting.IsZero() {
		err = a.leaveOut(floor)
	}
	if !g.evicting() {
		return err
	}
	a.waiting = time.Time{}
	if err := g.store.Checkpoint(); err != nil {
		return err
	}
	return errors.Join(err, g.notice(g.dropEvicted()))
}

func (a *Archiving) leaveOut(floor hlc.Timestamp) error {
	g := a.group
	marks, err := g.ArchiveMarks()
	before, limitErr := a.group.leaveLimit(floor)
	if err := errors.Join(err, limitErr); err != nil {
		return err
	}
	for i, col := range g.columns {
		err = errors.Join(err, a.segmentsBefore(i, col.Evicted(), min(a.readBack[i], marks.Released[i]), before, func(e column.Entry) error {
			g.applyMu.Lock()
			defer g.applyMu.Unlock()
			// A copy may have come since, with other marks and another floor.
			if col.Generation() == a.generation && !g.Damaged() {
				col.Evict(e)
			}
			return nil
		}))
	}
	return err
}

// evicting reports whether some segments wait for a checkpoint, or have had it and are still there.
func (g *Group) evicting() (waiting bool) {
	for _, col := range g.columns {
		waiting = waiting || col.Evicting()
	}
	return waiting
}

func (g *Group) dropEvicted() error {
	g.store.syncMu.Lock()
	defer g.store.syncMu.Unlock()
	state, err := g.storedState()
	for i := 0; i < columnCount && err == nil; i++ {
		err = g.columns[i].DropEvicted(state.columns[i])
	}
	return err
}

// Marker returns the marker of the place from which ReadBack's counts were read.
func (a *Archiving) Marker() string { return a.marker }
