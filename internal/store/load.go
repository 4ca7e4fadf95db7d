package store

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Load applies fragments as the next entry of a group that has no log yet. Replicas that load the same
// entries can start as one group. Unlike Apply it keeps no buffer for the next entry, as one process
// may load thousands of replicas.
func (g *Group) Load(fragments []byte) error {
	at := g.Applied()
	if err := g.Apply(at.Index+1, max(at.Term, 1), fragments); err != nil {
		return err
	}
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	g.steps, g.hashes = nil, nil
	err := g.writeBack()
	for _, col := range g.columns {
		col.ReleaseBuffer()
	}
	return err
}

// SealAtSplit has a group that is being loaded cut its segments where a split did, so that they become the same bundles.
// It does nothing unless the history ends just there. The next entry makes it durable.
func (g *Group) SealAtSplit(lineage Lineage) {
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	if slices.ContainsFunc(lineage, func(a Ancestor) bool { return a.End.Chain == g.chain.sum }) {
		for _, col := range g.columns {
			col.Seal()
		}
	}
}

// LoadRows loads a page from Pin.Rows, which may be empty, with a stamp above the given one.
func (g *Group) LoadRows(page []byte, above hlc.Timestamp) error {
	if err := EachRow(page, func(Table, Row) error { return nil }); err != nil {
		return err
	}
	fragment := append(make([]byte, fragmentHeaderBytes, fragmentHeaderBytes+len(page)), page...)
	finishFragment(fragment, max(above, g.Applied().Stamp)+1)
	return g.Load(fragment)
}

// MarkRows has a group's first page name its format. Release 0.2.0 labels any backup that it takes
// as its own, but like 0.3.0 it refuses to restore such a page.
func MarkRows(page []byte, f cluster.Format) []byte {
	return append([]byte{stepFormat, byte(f)}, page...)
}

// UnmarkRows takes off any such mark, and fails if this build does not read that format.
func UnmarkRows(page []byte) ([]byte, error) {
	if len(page) < 2 || page[0] != stepFormat {
		return page, nil
	}
	return page[2:], checkFormat("it", page[1])
}
