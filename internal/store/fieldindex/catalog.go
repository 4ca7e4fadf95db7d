package fieldindex

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// Definition is all that decides an index's answers. A group knows no names.
type Definition struct {
	Prefix, Field string
	// Since is the earliest moment that it answers for.
	Since hlc.Timestamp
}

// Covers reports whether a key is in the index's reach.
func (d *Definition) Covers(key string) bool { return strings.HasPrefix(key, d.Prefix) }

// Index is one group's part of an index.
type Index struct {
	Definition
	// Slot says which table has its rows. A later index may have the same one.
	Slot byte
	// Added is the stamp from which every change has written its rows.
	Added hlc.Timestamp
	// Next is the key at which the walk that builds the index goes on, and Walked when it ended.
	Next   string
	Walked hlc.Timestamp
	// Folded is at or above every moment in its old rows, and lastFolded is the row at which folding goes on.
	Folded     hlc.Timestamp
	lastFolded string

	path []string
}

// Ready reports whether the index has been built. It is false for nil.
func (x *Index) Ready() bool { return x != nil && x.Walked != 0 }

// AppendSortKey appends that of a record's field, if it has one. The index must be from Parse.
func (x *Index) AppendSortKey(dst, record []byte) []byte {
	return jsondoc.AppendSortKey(dst, jsondoc.FieldAt(record, x.path))
}

// Order tells which of two lists of definitions is the later. A recovery may bring back one with a lower version.
type Order struct{ Recovery, Version hlc.Timestamp }

// After reports whether o is the later.
func (o Order) After(other Order) bool {
	return cmp.Or(cmp.Compare(o.Recovery, other.Recovery), cmp.Compare(o.Version, other.Version)) > 0
}

// Catalog lists a group's indexes. It is shared, and so never changed.
type Catalog struct {
	Order   Order
	Indexes []Index
}

// Find returns an index, or nil.
func (c *Catalog) Find(d Definition) *Index {
	if i := slices.IndexFunc(c.Indexes, func(x Index) bool { return x.Definition == d }); i >= 0 {
		return &c.Indexes[i]
	}
	return nil
}

// With returns a catalog that has new progress for one of the indexes.
func (c *Catalog) With(x Index) *Catalog {
	next := &Catalog{c.Order, slices.Clone(c.Indexes)}
	*next.Find(x.Definition) = x
	return next
}

// Following returns a catalog with just the indexes that are wanted, and the slots that must be emptied for it.
func (c *Catalog) Following(order Order, wanted []Definition, now hlc.Timestamp) (next *Catalog, emptied []byte) {
	next = &Catalog{Order: order}
	var taken [Slots]bool
	for _, x := range c.Indexes {
		if taken[x.Slot] = slices.Contains(wanted, x.Definition); taken[x.Slot] {
			next.Indexes = append(next.Indexes, x)
		} else {
			emptied = append(emptied, x.Slot)
		}
	}
	for _, d := range wanted {
		if slot := slices.Index(taken[:], false); slot >= 0 && next.Find(d) == nil {
			next.Indexes, taken[slot] = append(next.Indexes, Index{Definition: d, Slot: byte(slot), Added: now}), true
			emptied = append(emptied, byte(slot)) // release 0.3.0 may have left a deleted index's rows there
		}
	}
	return next, emptied
}

// Slots is how many indexes a group can have.
const Slots = recantpb.MaxIndexes

// Encode returns the catalog as a row's value.
func (c *Catalog) Encode() []byte {
	row := codec.AppendUvarints(nil, uint64(c.Order.Recovery), uint64(c.Order.Version))
	for _, x := range c.Indexes {
		for _, text := range [...]string{x.Prefix, x.Field, x.Next, x.lastFolded} {
			row = codec.AppendBytes(row, text)
		}
		row = codec.AppendUvarints(append(row, x.Slot), uint64(x.Since), uint64(x.Added), uint64(x.Walked), uint64(x.Folded))
	}
	return row
}

// Parse reverses Encode. No row is an empty catalog.
func Parse(row []byte) *Catalog {
	r := codec.NewReader(row)
	stamp := func() hlc.Timestamp { return hlc.Timestamp(r.Uvarint()) }
	c := &Catalog{Order: Order{stamp(), stamp()}}
	for r.More() {
		var x Index
		x.Prefix, x.Field, x.Next, x.lastFolded = string(r.Bytes()), string(r.Bytes()), string(r.Bytes()), string(r.Bytes())
		x.Slot, x.Since, x.Added, x.Walked, x.Folded = r.Byte(), stamp(), stamp(), stamp(), stamp()
		x.path, _ = jsondoc.ParseName(x.Field) // it was checked when the index was declared
		c.Indexes = append(c.Indexes, x)
	}
	return c
}
