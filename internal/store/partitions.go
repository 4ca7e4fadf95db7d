package store

import (
	"encoding/binary"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// PartitionsRow is among the Suspensions.
const PartitionsRow = "\xffpartitions"

// Partitioning is what a group's own log says of the partitions. Invariant: a prefix is listed before the first change that it places.
type Partitioning struct {
	// At is that of the last declaration in which the group took part.
	At hlc.Timestamp
	// Claimed is that declaration's prefix, while the group waits for the outcome and writes no braced key there.
	Claimed  string
	Prefixes recantpb.Partitions
}

// Encode returns the row's value.
func (p *Partitioning) Encode() []byte {
	row := codec.AppendBytes(binary.AppendUvarint(nil, uint64(p.At)), p.Claimed)
	for _, prefix := range p.Prefixes {
		row = codec.AppendBytes(row, prefix)
	}
	return row
}

// ParsePartitioning decodes the row, which may be absent.
func ParsePartitioning(row []byte) *Partitioning {
	p := &Partitioning{}
	if r := codec.NewReader(row); r.More() {
		for p.At, p.Claimed = hlc.Timestamp(r.Uvarint()), string(r.Bytes()); r.More(); {
			p.Prefixes = append(p.Prefixes, string(r.Bytes()))
		}
	}
	return p
}

// Partitions returns those that place every key in the group's history, a sibling's too.
func (g *Group) Partitions() recantpb.Partitions { return g.partitioning.Load().Prefixes }

// Partitioning returns the Writer's view of the row, which the caller must not change.
func (w *Writer) Partitioning() *Partitioning {
	id := rowID{Suspensions, PartitionsRow}
	if row, ok := w.newRows[id]; ok {
		return ParsePartitioning(row)
	}
	if row, ok := w.rows[id]; ok {
		return ParsePartitioning(row.value)
	}
	return w.group.partitioning.Load()
}

// AnyKey returns a key under a prefix that is locked or had ever existed at Begin, or "".
func (w *Writer) AnyKey(prefix string) (string, error) {
	for l := range w.locks.OlderThan(0) {
		for _, e := range l.Entries {
			if strings.HasPrefix(e.Key, prefix) {
				return e.Key, nil
			}
		}
	}
	for _, f := range w.pending {
		steps, _, err := parseEntry(f.bytes, 0)
		if err != nil {
			return "", err
		}
		for i := range steps {
			if steps[i].kind == stepChange && strings.HasPrefix(viewString(steps[i].key), prefix) {
				return string(steps[i].key), nil
			}
		}
	}
	for key, err := range w.group.Keys(prefix, "") {
		return key, err
	}
	return "", nil
}

// Partitioning returns the group's, at the pin's stamp.
func (p *Pin) Partitioning() (*Partitioning, error) {
	row, err := p.suspension(PartitionsRow)
	return ParsePartitioning([]byte(row)), err
}

// PartitionsPage returns a page for LoadRows that gives a group some partitions. It is empty if there are none.
func PartitionsPage(prefixes recantpb.Partitions) []byte {
	if len(prefixes) == 0 {
		return nil
	}
	return AppendRow(nil, Suspensions, Row{PartitionsRow, (&Partitioning{Prefixes: prefixes}).Encode()})
}
