package store

import (
	"bytes"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

// CatalogRow lists the group's indexes on fields, among the Suspensions.
const CatalogRow = "\xffindexes"

// firstIndexTable and those after it are the slots of the indexes on fields, since format 3.
const firstIndexTable Table = 128

// IsIndex reports whether a table has the rows of an index on a field.
func (t Table) IsIndex() bool { return t >= firstIndexTable && t < firstIndexTable+fieldindex.Slots }

// IndexTable returns the table in a slot.
func IndexTable(slot byte) Table { return firstIndexTable + Table(slot) }

// Catalog returns the group's indexes on fields.
func (g *Group) Catalog() *fieldindex.Catalog { return g.catalog.Load() }

// Indexed reports whether a change to a key needs its values before and after, for an index.
func (g *Group) Indexed(key string) bool {
	return slices.ContainsFunc(g.Catalog().Indexes, func(x fieldindex.Index) bool { return x.Covers(key) })
}

// setIndexRow applies a step, with g.mu held.
func (g *Group) setIndexRow(s *step) {
	g.rowKey = append(append(append(g.rowKey[:0], tablePrefix...), byte(s.table)), s.key...)
	g.dirty.Log(viewString(g.rowKey), viewString(s.value))
	g.noteLate(s)
}

// IndexView returns a view, which must be closed, and the catalog that goes with it.
func (g *Group) IndexView() (View, *fieldindex.Catalog, error) {
	for {
		catalog := g.Catalog()
		v, err := g.View()
		if err != nil || g.Catalog() == catalog {
			return v, catalog, err
		}
		v.Close()
	}
}

// IndexRows returns an index's rows. It calls pace before each, and stops at its error.
func (v View) IndexRows(x *fieldindex.Index, pace func() error) fieldindex.Rows {
	return func(prefix, from string) iter.Seq2[fieldindex.Row, error] {
		return func(yield func(fieldindex.Row, error) bool) {
			for row, err := range v.Rows(IndexTable(x.Slot), prefix, from) {
				if err == nil {
					err = pace()
				}
				if !yield(fieldindex.Row(row), err) {
					return
				}
			}
		}
	}
}

// fieldIndexer is a Writer's part in the indexes on fields.
type fieldIndexer struct {
	// wroteCatalog says that the overlay may have the CatalogRow.
	wroteCatalog bool
	// moves are those of the change that is being appended.
	moves          []move
	rowKey, moment []byte
}

// move has a field's sort keys before and after a change.
type move struct {
	index    *fieldindex.Index
	from, to []byte
}

// Catalog is Group.Catalog over the Writer's view.
func (w *Writer) Catalog() *fieldindex.Catalog {
	if w.indexer.wroteCatalog {
		if row, ok := w.ownRow(Suspensions, CatalogRow); ok {
			return fieldindex.Parse(row)
		}
		w.indexer.wroteCatalog = false
	}
	return w.group.Catalog()
}

// SetCatalog replaces the catalog, and empties some slots.
func (w *Writer) SetCatalog(c *fieldindex.Catalog, emptied ...byte) {
	for _, slot := range emptied {
		w.DropRows(IndexTable(slot), "\xff")
	}
	w.SetRow(Suspensions, CatalogRow, c.Encode())
	w.indexer.wroteCatalog = true
}

// SetIndexRow writes a row or, given no value, deletes it. Only a View shows such rows, and Row does not.
func (w *Writer) SetIndexRow(x *fieldindex.Index, key, value []byte) {
	s := step{kind: stepSetRow, table: IndexTable(x.Slot), key: key, value: value}
	w.open.bytes = s.append(w.open.bytes)
}

// findMoves compares the open key's indexed fields with those that a change would leave. It writes nothing.
func (w *Writer) findMoves(k *openKey, c *change.Change, content *Content, edits bool) (err error) {
	moves, indexes := w.indexer.moves[:0], w.Catalog().Indexes
	for i := range indexes {
		if indexes[i].Covers(c.Key) {
			moves = slices.Grow(moves, 1)[:len(moves)+1] // an earlier move's memory is used again
			moves[len(moves)-1].index = &indexes[i]
		}
	}
	if w.indexer.moves = moves; len(moves) == 0 {
		return nil
	}
	before := func(_ hlc.Timestamp, old []byte) {
		for i, m := range moves {
			moves[i].from = m.index.AppendSortKey(m.from[:0], old)
		}
		if edits {
			w.value, err = delta.Apply(w.value[:0], old, content.Delta)
		}
	}
	if k.head == 0 {
		before(0, nil)
	} else if !w.lookInCache(k, before) {
		content.Value = bytes.Clone(content.Value) // it may lie where the old value will be built
		if err := w.Look(c.Key, before); err != nil {
			return err
		}
	}
	after := content.Value
	if edits {
		after = w.value
	} else if c.Op == change.Revert {
		w.reader.open(k.head)
		after, err = w.Value(c.Restores)
	}
	if err != nil {
		return err
	}
	for i, m := range moves {
		moves[i].to = m.index.AppendSortKey(m.to[:0], after)
	}
	return nil
}

// writeMoves adds the rows for what findMoves found, once the change has its version.
func (w *Writer) writeMoves(c *change.Change) {
	x := &w.indexer
	write := func(m move, start, sortKey []byte, moment hlc.Timestamp) {
		if x.rowKey, x.moment = append(append(start, sortKey...), c.Key...), x.moment[:0]; moment != 0 {
			x.moment = fieldindex.AppendMoment(x.moment, moment)
		}
		w.SetIndexRow(m.index, x.rowKey, x.moment)
	}
	for _, m := range x.moves {
		if bytes.Equal(m.from, m.to) {
			continue
		}
		if len(m.from) > 0 {
			write(m, fieldindex.AppendCurrent(x.rowKey[:0]), m.from, 0)
			write(m, fieldindex.AppendDeparted(x.rowKey[:0], c.Version), m.from, c.Version)
		}
		if len(m.to) > 0 {
			write(m, fieldindex.AppendCurrent(x.rowKey[:0]), m.to, c.Commit())
		}
	}
}
