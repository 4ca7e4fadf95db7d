// Package trace finds the changes that were built on a rollback's targets.
//
// It sweeps every group's history once, merged in version order. A change is above everything that
// it read, so each one is settled the moment it is met, however long the chain behind it. What is
// kept of a key is the spans of versions over which its state stays the same. Saved as rows, the
// spans are at once the checkpoint, the overflow from memory, and the conflict list in key order as
// of any moment up to the watermark.
package trace

import (
	"cmp"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// Batch is a group's events from the start of the range asked for, up to and including Through.
type Batch struct {
	Events  []byte // from an Encoder
	Through hlc.Timestamp
}

// Source is history as one rollback sees it. Its methods are called concurrently.
type Source interface {
	// Start returns a time below the first target.
	Start(ctx context.Context) (hlc.Timestamp, error)
	// Pull returns a batch that ends inside r.
	Pull(ctx context.Context, g cluster.GroupID, r store.Range) (Batch, error)
	// Exists reports whether a key has that very version.
	Exists(ctx context.Context, ref change.Ref) (bool, error)
}

// Pacer keeps the sweep within its share of the node, as a budget.Job does.
type Pacer interface {
	Step(ctx context.Context) error
	Pause()
}

// Config is what a trace works with.
type Config struct {
	Groups []cluster.GroupID
	Source Source
	Rows   Rows
	Pacer  Pacer
	// MaxKeys bounds the keys held in memory. Others are read back from their rows as they come up.
	MaxKeys int
	// MaxBacklogBytes bounds the spans that wait to be saved, give or take one round of batches.
	MaxBacklogBytes int
	// PackFrom is the fewest spans that are saved as a pack.
	PackFrom int
}

const (
	bytesPerSave = 2 << 20
	// maxUnsavedEvents bounds the sweeping that a crash can waste: a second or two.
	maxUnsavedEvents = 4 << 20
)

// Trace is one rollback's sweep. It is for one goroutine at a time.
type Trace struct {
	groups                   []cluster.GroupID
	source                   Source
	rows                     Rows
	pacer                    Pacer
	maxKeys, maxBacklogBytes int
	packFrom                 int

	// Invariant: the rows hold every span up to saved.Through, and the backlog all later ones.
	progress, saved Progress
	unsavedEvents   int
	backlog         backlog
	packs           []string // at least those that hold spans up to saved.Through
	// table is nil while the trace is not in memory.
	table     *table
	step      step
	histories map[string]*History // saved spans that were needed lately
	exists    map[change.Ref]bool // the source's answers
}

// Open returns a trace that goes on from its checkpoint, if it has one.
func Open(c Config) (*Trace, error) {
	saved, err := Checkpoint(c.Rows)
	return &Trace{
		groups: c.Groups, source: c.Source, rows: c.Rows, pacer: c.Pacer,
		maxKeys: c.MaxKeys, maxBacklogBytes: c.MaxBacklogBytes, packFrom: c.PackFrom,
		progress: saved, saved: saved,
	}, err
}

// Progress returns how far the sweep has come.
func (t *Trace) Progress() Progress { return t.progress }

// Saved returns how far the rows can be read.
func (t *Trace) Saved() Progress { return t.saved }

// Keys returns how many keys are in memory.
func (t *Trace) Keys() int {
	if t.table == nil {
		return 0
	}
	return t.table.used
}

// Unload frees the trace's memory, and with it any progress that was not saved.
func (t *Trace) Unload() {
	t.table, t.histories, t.exists, t.progress = nil, nil, nil, t.saved
	t.step = step{}
	t.backlog.clear()
}

func (t *Trace) load(ctx context.Context) error {
	if t.progress.Through == 0 {
		start, err := t.source.Start(ctx)
		if err != nil {
			return err
		}
		t.progress.Through, t.saved.Through = start, start
	}
	var err error
	if t.packs, err = listPacks(t.rows); err != nil {
		return err
	}
	table := newTable()
	for h, err := range Histories(t.rows, "", "", t.saved.Through) {
		if err != nil {
			return err
		}
		if err := t.pacer.Step(ctx); err != nil {
			return err
		}
		if table.used >= t.maxKeys {
			table.evict()
		}
		table.reserve(1, t.pace(ctx))
		table.add(table.hashed([]byte(h.Key)), h.spans)
	}
	t.table, t.histories, t.exists = table, map[string]*History{}, map[change.Ref]bool{}
	return nil
}

// pace is for long work that cannot stop halfway. If ctx ends, the work runs on, and the next Step fails.
func (t *Trace) pace(ctx context.Context) func() { return func() { _ = t.pacer.Step(ctx) } }

// Advance sweeps up to a time that is not in the future, and calls moved as the watermark rises.
// After an error the trace is still sound, though it may have fallen back to its last save.
func (t *Trace) Advance(ctx context.Context, upTo hlc.Timestamp, moved func()) error {
	defer t.pacer.Pause()
	if t.table == nil && t.progress.Through < upTo {
		if err := t.load(ctx); err != nil {
			return err
		}
	}
	m := newMerger(ctx, t.source, t.groups, store.Range{After: t.progress.Through, UpTo: upTo})
	defer m.close()
	for t.progress.Through < upTo {
		t.pacer.Pause()
		watermark, err := m.refill(ctx, t.progress.Through)
		if err != nil {
			return err
		}
		if err := t.sweep(ctx, m, watermark); err != nil {
			t.Unload() // it stopped between two watermarks
			return err
		}
		if err := t.trim(ctx); err != nil {
			return err
		}
		moved()
	}
	return nil
}

func (t *Trace) sweep(ctx context.Context, m *merger, watermark hlc.Timestamp) error {
	events, err := m.open(watermark, t.table, t.pace(ctx))
	if err != nil {
		return err
	}
	t.unsavedEvents += events
	for room := &t.step; m.more(); {
		if err := t.pacer.Step(ctx); err != nil {
			return err
		}
		if err := room.fill(m, t.table); err != nil {
			return err
		}
		t.table.reserve(len(room.events), t.pace(ctx))
		t.table.warm(room.hashes)
		for i := range room.events {
			if err := t.take(ctx, &room.events[i]); err != nil {
				return err
			}
		}
	}
	t.progress.Through = watermark
	return nil
}

// trim brings memory back within its bounds.
func (t *Trace) trim(ctx context.Context) error {
	full := t.Keys() > t.maxKeys
	if !full && t.backlog.bytes() <= t.maxBacklogBytes && t.unsavedEvents < maxUnsavedEvents {
		return nil
	}
	if err := t.Save(ctx); err != nil {
		return err
	}
	if full {
		t.table.evict()
	}
	return nil
}

// Save makes the rows readable up to the watermark. If the sweep has met nothing since the last
// save it writes nothing, so that looking at a quiet cluster leaves it quiet.
func (t *Trace) Save(ctx context.Context) error {
	defer t.pacer.Pause()
	if t.unsavedEvents > 0 {
		if err := t.saveBacklog(ctx); err != nil {
			return err
		}
		if err := saveCheckpoint(ctx, t.rows, t.progress); err != nil {
			return err
		}
		t.backlog.clear()
		clear(t.histories)
	}
	t.saved, t.unsavedEvents = t.progress, 0
	return nil
}

func (t *Trace) saveBacklog(ctx context.Context) error {
	if t.backlog.spans == 0 {
		return nil
	}
	rows := t.backlog.rows(t.pace(ctx))
	if t.backlog.spans < t.packFrom || len(t.packs) >= maxPacks {
		return t.saveRows(ctx, loose(rows))
	}
	pack := packName(t.saved.Through, t.progress.Through)
	if err := t.saveRows(ctx, packed(pack, rows)); err != nil {
		return err
	}
	t.packs = append(t.packs, pack)
	return t.rows.Save(ctx, []store.Row{directoryRow(pack)})
}

// saveRows encodes each part of the rows while the one before commits.
func (t *Trace) saveRows(ctx context.Context, all iter.Seq[store.Row]) error {
	var saving errgroup.Group
	var rows []store.Row
	size := 0
	save := func() error {
		t.pacer.Pause()
		if err := saving.Wait(); err != nil {
			return err
		}
		full := rows
		rows, size = nil, 0
		saving.Go(func() error { return t.rows.Save(ctx, full) })
		return nil
	}
	var err error
	for row := range all {
		rows = append(rows, row)
		if size += len(row.Key) + len(row.Value); size >= bytesPerSave {
			err = save()
		}
		if err = cmp.Or(err, t.pacer.Step(ctx)); err != nil {
			break
		}
	}
	if err == nil {
		err = save()
	}
	t.pacer.Pause()
	return cmp.Or(saving.Wait(), err)
}
