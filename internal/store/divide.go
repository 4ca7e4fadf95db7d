package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// An heir has links to its parent's finished files and to one sealed copy of those that still grew, and a copy of the rows. Most of those
// can be written while the parent serves. What is left at its end is what a sequel would carry (sequel.go).

// Division says what a group that has ended is divided into.
type Division struct {
	Shards uint32
	Heirs  cluster.Ranges
	// Only, unless it is empty, has those of the heirs that are to be made.
	Only []cluster.GroupID
	// The heirs start at this entry, with these members.
	Index, Term uint64
	Members     []byte
	Rows        NewRowDivider
}

// RowDivider is given the rows of a group's tables in order, and gives each heir its rows in any order. Every replica's must do the same.
// It may then be given, in order again, the rows that were set since it began. It may have seen some of those.
type RowDivider func(Table, Row) error

// NewRowDivider returns a divider for some heirs. heirOf returns the position of the one that has a key.
type NewRowDivider func(heirs int, heirOf func(key string) int, give func(heir int, t Table, row Row)) RowDivider

// preparation says that some unborn heirs have all the rows that a sequel leaves out, and the large tables.
type preparation struct {
	sequel
	heirs   []cluster.GroupID
	divider *divider
}

// divider is a RowDivider that can go on from one brood to the next, which has the same heirs.
type divider struct {
	divide RowDivider
	brood  *brood
}

// HeirsPrepared reports whether the last PrepareHeirs since the store was opened has succeeded.
func (g *Group) HeirsPrepared() bool { return g.preparation.Load() != nil }

// PrepareHeirs does the part of Divide that grows with the history, the keys and the large tables, while the group goes on. It needs only the
// division's shards, heirs and Rows. It must not run beside Divide or Drop, or the Add of an heir.
func (g *Group) PrepareHeirs(ctx context.Context, d Division) (err error) {
	s := g.store
	if err := g.AbandonPreparation(); err != nil { // or it would outlast its heirs, which are begun anew
		return err
	}
	g.swapLateRows(&lateRows{rows: map[string]string{}})
	defer func() {
		if err != nil {
			g.swapLateRows(nil)
		}
	}()
	if err := cmp.Or(g.Disowned(), s.Checkpoint()); err != nil {
		return err
	}
	rows, state, err := g.stateAndRows()
	if err != nil {
		return g.notice(err)
	}
	defer rows.Close()
	if state.lack != nil {
		return ErrMissing
	}
	p := &preparation{sequel: sequel{end: Place{state.position.Stamp, state.chain}}, heirs: d.Heirs.Groups()}
	if p.block, err = g.columns[metaColumn].BlockOf(p.end.Stamp); err != nil {
		return g.notice(err)
	}
	heirs, err := g.beginHeirs(d, false)
	defer func() {
		if err = errors.Join(err, heirs.close()); err == nil {
			g.preparation.Store(p)
		} else {
			err = errors.Join(g.notice(err), s.abandonAll(p.heirs))
		}
	}()
	if err != nil {
		return err
	}
	p.divider = heirs.divider
	if err := heirs.take(ctx, rows, onlyLargeTables); err != nil {
		return err
	}
	return inParallel(heirs.due, (*unborn).commit)
}

// AbandonPreparation deletes the heirs that were prepared and never finished.
func (g *Group) AbandonPreparation() error {
	g.swapLateRows(nil)
	if p := g.preparation.Swap(nil); p != nil {
		return g.store.abandonAll(p.heirs)
	}
	return nil
}

// Divide durably adds those of a group's heirs that the store lacks. The group must apply no more fragments. What it
// lacks or has damaged, they do too. Divide must not run beside Drop, or the Add of an heir.
func (g *Group) Divide(ctx context.Context, d Division) (err error) {
	s, filter := g.store, rowFilter(allRows)
	defer s.db.Hurry()()
	p, late := g.preparation.Swap(nil), g.swapLateRows(nil) // after a failure, all is done anew
	prepared := p != nil && slices.Equal(p.heirs, d.Heirs.Groups()) && g.checkShares(p.end) == nil
	heirs, err := g.beginHeirs(d, prepared)
	defer func() {
		if err = errors.Join(g.notice(err), heirs.close()); err != nil { // what it wrote may have been the last of the room
			err = errors.Join(err, s.abandonAll(d.Heirs.Groups()))
		}
	}()
	if err := cmp.Or(err, g.Disowned()); err != nil {
		return err
	}
	if prepared {
		if filter, err = heirs.catchUp(ctx, p, late); err != nil {
			return err
		}
	}
	var files errgroup.Group
	rows, state, err := g.shareFiles(&files, heirs.due)
	if err != nil {
		return err
	}
	defer rows.Close()
	state.position.Index, state.position.Term, state.members = d.Index, d.Term, d.Members
	ancestors, err := g.ancestorsOfHeirs(d.Heirs, &state)
	for _, u := range heirs.due {
		if len(ancestors) > 0 {
			g.index.Share(s.indexDir(u.id))
		}
		u.tables.Set(shareKey, (&share{shards: d.Shards, own: u.own, upTo: state.position.Stamp, ancestors: ancestors}).encode())
		err = cmp.Or(err, u.set(stateKey, string(state.encode())))
	}
	if err = cmp.Or(err, heirs.take(ctx, rows, filter)); err == nil {
		err = inParallel(heirs.due, (*unborn).commit)
	}
	if err := cmp.Or(files.Wait(), err); err != nil {
		return err
	}
	return inParallel(heirs.due, (*unborn).finish)
}

// shareFiles takes a checkpoint of the group alone, and returns its rows and its heirs' state. Meanwhile work gives heirs its files.
func (g *Group) shareFiles(work *errgroup.Group, heirs []*unborn) (*kv.Cursor, groupState, error) {
	s := g.store
	s.syncMu.Lock() // until the work is done, or a copy or the archive could take files away
	if err := s.fail(s.storeChanged([]*Group{g})); err != nil {
		s.syncMu.Unlock()
		return nil, groupState{}, err
	}
	rows, state, err := g.stateAndRows()
	if err != nil {
		s.syncMu.Unlock()
		return nil, state, err
	}
	var dirs []string
	var shares []func() error
	for _, u := range heirs {
		dirs, shares = append(dirs, u.dir()), append(shares, func() error { return g.live.files.Share(u.dir()) })
	}
	for i, col := range g.columns {
		legacy, err := col.Legacy(state.columns[i], state.format.Has(format.Lineage))
		if err != nil {
			rows.Close()
			s.syncMu.Unlock()
			return nil, state, err
		}
		state.columns[i], shares = legacy.State, append(shares, func() error { return legacy.Share(dirs) })
	}
	work.Go(func() error {
		defer s.syncMu.Unlock()
		return inParallel(shares, func(share func() error) error { return share() })
	})
	return rows, state, nil
}

// brood is the heirs of one division.
type brood struct {
	Division
	parent *Group
	// all is by position, with nil for an heir that the store has already, or is not to have. due has the others.
	all, due []*unborn
	divider  *divider
	strayKey error
}

// beginHeirs starts from nothing, unless the heirs are prepared. The result must be closed, even with an error.
func (g *Group) beginHeirs(d Division, prepared bool) (*brood, error) {
	s, b := g.store, &brood{Division: d, parent: g, all: make([]*unborn, len(d.Heirs))}
	b.divider = newDivider(b)
	for i, r := range d.Heirs {
		if s.Group(r.Group) == nil && (len(d.Only) == 0 || slices.Contains(d.Only, r.Group)) {
			b.all[i] = &unborn{store: s, id: r.Group, own: r.Span(), tables: kv.NewLayer()}
			b.due = append(b.due, b.all[i])
		}
	}
	if prepared {
		return b, nil
	}
	return b, inParallel(b.due, (*unborn).begin)
}

func newDivider(b *brood) *divider {
	d := &divider{brood: b}
	d.divide = b.Rows(len(b.all), func(key string) int { return d.brood.heirOf(key) }, func(heir int, t Table, row Row) { d.brood.give(heir, t, row) })
	return d
}

func (b *brood) close() (err error) {
	for _, u := range b.due {
		err = errors.Join(err, u.closeBatch())
	}
	return err
}

func (b *brood) heirOf(key string) int {
	if heir := b.Heirs.PlaceOfRow(key, b.Shards, b.parent.Partitions()); heir >= 0 {
		return heir
	}
	b.strayKey = codec.Damaged("there is a row for %q, which is another group's key", key)
	return 0
}

func (b *brood) give(heir int, t Table, row Row) {
	if u := b.all[heir]; u != nil {
		u.tables.Set(t.rowKey(row.Key), viewString(row.Value))
	}
}

// take gives the heirs those of the rows after the current one that pass a filter.
func (b *brood) take(ctx context.Context, rows *kv.Cursor, filter rowFilter) error {
	err := filter.each(rows, func(key, value string) error { return b.takeRow(ctx, key, value) })
	return cmp.Or(err, b.strayKey)
}

func (b *brood) takeRow(ctx context.Context, key, value string) (err error) {
	switch key[:1] {
	case chainPrefix, indexPrefix:
		for _, u := range b.due {
			err = cmp.Or(err, u.set(key, value))
		}
	case headPrefix:
		if u := b.all[b.heirOf(key[1:])]; u != nil {
			err = u.set(key, value)
		}
	case shareKey:
	case tablePrefix:
		err = b.divider.divide(Table(key[1]), Row{key[2:], []byte(value)})
	default:
		err = fmt.Errorf("this build cannot divide the row %q", key)
	}
	for _, u := range b.due {
		if err == nil && u.batchBytes+u.tables.Bytes() >= dividedRowBytes {
			err = cmp.Or(ctx.Err(), u.commit())
		}
	}
	return err
}
