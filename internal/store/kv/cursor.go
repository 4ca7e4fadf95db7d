package kv

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Cursor reads one space in key order, as it was when the cursor was made. It must be closed.
type Cursor struct {
	db      *DB
	space   Space
	layers  []layerCursor // newest first
	stored  *pebble.Iterator
	seekKey []byte
	err     error

	// Key and Value are the current row.
	Key, Value string
}

type layerCursor struct {
	*Layer
	// iter is nil until the first seek.
	iter  rowIter
	valid bool
	// sorted says that the layer's scattered rows are in a layer of their own, just before it, and merged says the same of its logged rows.
	sorted, merged bool
}

type rowIter interface {
	Seek(key string) bool
	Next() bool
	Key() string
	Value() string
}

// NewCursor returns a cursor over the layers, newest first, and the DB below them. It does no I/O.
// The layers must no longer change.
func (db *DB) NewCursor(space Space, layers ...*Layer) (*Cursor, error) {
	if err := db.enter(); err != nil {
		return nil, err
	}
	span := space.span()
	stored, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		db.users.Done()
		return nil, err
	}
	c := &Cursor{db: db, space: space, stored: stored}
	for _, layer := range layers {
		if layer != nil {
			c.layers = append(c.layers, layerCursor{Layer: layer})
		}
	}
	return c, nil
}

// Seek moves to the first row at or above key. It returns false at the end, and on an error.
func (c *Cursor) Seek(key string) bool { return c.SeekWithin("", key) }

// SeekWithin is Seek for a caller who stops at the first row that lacks a prefix. The key must have that.
func (c *Cursor) SeekWithin(prefix, key string) bool {
	for i := 0; i < len(c.layers); i++ {
		if l := &c.layers[i]; !l.sorted && l.scattered.mayHave(prefix, key) {
			l.sorted = true
			c.layers = slices.Insert(c.layers, i, layerCursor{Layer: l.sortScattered()})
		}
		if l := &c.layers[i]; !l.merged && l.logged.mayHave(prefix, key) {
			l.merged = true
			c.layers = slices.Insert(c.layers, i, layerCursor{Layer: &Layer{}, iter: &loggedIter{layer: l.Layer, runs: l.sortedRuns()}})
		}
		l := &c.layers[i]
		if l.rows != nil {
			l.iter = new(l.rows.Iter())
		}
		l.valid = l.iter.Seek(key)
	}
	c.seekKey = c.space.appendKey(c.seekKey[:0], key)
	c.stored.SeekGE(c.seekKey)
	return c.settle()
}

// Next moves to the next row. It returns false at the end, and on an error.
func (c *Cursor) Next() bool {
	c.pass()
	return c.settle()
}

// pass moves every source that is at the current key.
func (c *Cursor) pass() {
	for i := range c.layers {
		if l := &c.layers[i]; l.valid && l.iter.Key() == c.Key {
			l.valid = l.iter.Next()
		}
	}
	if c.stored.Valid() && string(c.stored.Key()[spaceBytes:]) == c.Key {
		c.stored.Next()
	}
}

// settle takes the lowest key that is not hidden, from the newest source that has it.
func (c *Cursor) settle() bool {
	for ; ; c.pass() {
		if c.err == nil {
			c.err = classify(c.stored.Error())
		}
		source := -1
		for i := range c.layers {
			if l := &c.layers[i]; l.valid && (source < 0 || l.iter.Key() < c.Key) {
				source, c.Key, c.Value = i, l.iter.Key(), l.iter.Value()
			}
		}
		if c.stored.Valid() && (source < 0 || string(c.stored.Key()[spaceBytes:]) < c.Key) {
			key := c.stored.Key()[spaceBytes:]
			row := string(key) + string(c.stored.Value()) // the format has no values that need I/O
			source, c.Key, c.Value = len(c.layers), row[:len(key)], row[len(key):]
		}
		if source < 0 || c.err != nil {
			return false
		}
		if c.Value != "" && !slices.ContainsFunc(c.layers[:source], func(l layerCursor) bool { return l.hides(c.Key) }) {
			return true
		}
	}
}

// Err returns the error that stopped the cursor, if any.
func (c *Cursor) Err() error { return c.err }

// Close releases the cursor.
func (c *Cursor) Close() {
	_ = c.stored.Close() // it repeats the error that Err gives
	c.db.users.Done()
}
