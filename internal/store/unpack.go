package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Packed is a change as its leader encoded it. Its records rest only on earlier versions of its own key,
// so a key's changes can move to another group byte for byte.
type Packed step

// Version returns the change's version.
func (c *Packed) Version() hlc.Timestamp { return c.version }

// Key returns the change's key, which aliases the fragment.
func (c *Packed) Key() string { return viewString(c.key) }

// Unpack returns the changes in fragments from History, which must all be above a stamp, and the
// stamp that they reach.
func Unpack(fragments []byte, after hlc.Timestamp) (changes []*Packed, reached hlc.Timestamp, err error) {
	steps, reached, err := parseEntry(fragments, after)
	changes = make([]*Packed, len(steps))
	for i := range steps {
		if steps[i].kind != stepChange {
			return nil, 0, errors.New("a run of history holds a row")
		}
		if steps[i].borrows {
			return nil, 0, errors.New("a run of history holds a change record that is not whole")
		}
		changes[i] = (*Packed)(&steps[i])
	}
	return changes, reached, err
}

// packer makes a fragment for Load.
type packer struct {
	fragment []byte
	sharer   readSharer
	scratch  change.Change
}

func (p *packer) add(c *Packed, shares bool) {
	s := step(*c)
	if shares {
		s.records[metaColumn] = p.sharer.shorten(s.version, s.records[metaColumn], &p.scratch)
	}
	p.fragment = s.append(p.fragment)
}

// Pack returns one fragment for Load, with the given stamp and changes, which are in order. They share their reads afresh.
func Pack(changes []*Packed, stamp hlc.Timestamp) []byte {
	p := packer{fragment: make([]byte, fragmentHeaderBytes)}
	for _, c := range changes {
		p.add(c, true)
	}
	finishFragment(p.fragment, stamp)
	return p.fragment
}

// PackAsStored is Pack for all the changes that come next in this group, which then stores the very bytes that their
// source did. No hash covers the lenders, so a change whose lender does not fit just stays whole.
func (g *Group) PackAsStored(changes []*Packed, stamp hlc.Timestamp) []byte {
	p := packer{fragment: make([]byte, fragmentHeaderBytes)}
	for _, c := range changes {
		borrows := c.lender != 0 && c.lender < c.version
		if borrows && c.lender != p.sharer.lender {
			var record []byte
			earlier := c.lender < changes[0].version
			if earlier {
				record, _ = g.record(nil, metaColumn, c.lender) // if there is none, decoding fails
			} else if i, found := slices.BinarySearchFunc(changes, c.lender, comparePacked); found && changes[i].lender == 0 {
				record = changes[i].records[metaColumn]
			}
			if borrows = decodeMeta(&p.scratch, c.lender, record, nil) == nil; borrows {
				p.sharer.lend(c.lender, p.scratch.Reads)
			}
			if borrows && earlier {
				p.fragment = (&step{kind: stepLender, lender: c.lender, lent: record}).append(p.fragment)
			}
		}
		p.add(c, borrows)
	}
	finishFragment(p.fragment, stamp)
	return p.fragment
}

func comparePacked(c *Packed, version hlc.Timestamp) int { return cmp.Compare(c.version, version) }

// Extend returns the hash chain after some changes. Unless each is nil, it is given every change's
// version and bytes, which last until the next.
func (h Hash) Extend(changes []*Packed, each func(version hlc.Timestamp, encoded []byte)) Hash {
	chain := hashChain{sum: h}
	for _, c := range changes {
		chain.extend(c.version, &c.records)
		if each != nil {
			each(c.version, chain.buf[len(chain.sum):])
		}
	}
	return chain.sum
}

// EachRow visits the rows in a page from Pin.Rows, until visit fails. Their values alias the page.
func EachRow(page []byte, visit func(Table, Row) error) error {
	page, err := UnmarkRows(page)
	if err != nil {
		return err
	}
	for r := codec.NewReader(page); r.More(); {
		s := readStep(&r)
		if r.Failed() || s.kind != stepSetRow {
			return errors.New("a page of rows holds something else")
		}
		if err := visit(s.table, Row{string(s.key), s.value}); err != nil {
			return err
		}
	}
	return nil
}

// AppendRow adds a row to a page for LoadRows.
func AppendRow(page []byte, t Table, row Row) []byte {
	s := step{kind: stepSetRow, table: t, key: []byte(row.Key), value: row.Value}
	return s.append(page)
}
