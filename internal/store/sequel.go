package store

import (
	"errors"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// A sequel has the segments from the receiver's recent ones on, the heads that have changed, the chain's and the index's
// rows from the receiver's last block on, and the tables. The receiver keeps all else: its catalogs, its other rows,
// its live state, and what it has evicted or still lacks.

// sequel is where a receiver stands.
type sequel struct {
	index uint64
	end   Place
	// block is the first version of its last block of change records.
	block hlc.Timestamp
	// listed is the number of each column's first recent segment, and first is that one's first version.
	listed SegmentCounts
	first  [columnCount]hlc.Timestamp
}

var errMovedOn = errors.New("the replica has changed since it asked for the copy")

// wantedSequel returns nil unless the replica is sound. It takes a checkpoint, as a sequel adds to the stored rows.
func (g *Group) wantedSequel() *sequel {
	if g.Applied().Index == 0 || g.Damaged() || g.store.Checkpoint() != nil {
		return nil
	}
	block, err := g.columns[metaColumn].BlockOf(hlc.Max)
	if err != nil {
		return nil
	}
	s := &sequel{index: g.Applied().Index, end: g.appliedPlace(), block: block}
	for i, col := range g.columns {
		if recent := col.Recent(); len(recent) > 0 {
			s.listed[i], s.first[i] = col.Extent().Listed, recent[0].First
		}
	}
	return s
}

func (s *sequel) append(dst []byte) []byte {
	dst = s.end.append(codec.AppendUvarints(dst, s.index, uint64(s.block)))
	for i := range columnCount {
		dst = codec.AppendUvarints(dst, uint64(s.listed[i]), uint64(s.first[i]))
	}
	return dst
}

func readSequel(r *codec.Reader) *sequel {
	s := &sequel{index: r.Uvarint(), block: hlc.Timestamp(r.Uvarint()), end: readPlace(r)}
	for i := range columnCount {
		s.listed[i], s.first[i] = int(r.Uvarint()), hlc.Timestamp(r.Uvarint())
	}
	if s.index == 0 {
		r.Fail()
	}
	return s
}

// sequelTo returns the state that a sequel carries, and its lackedRows, if a checkpoint has all that follows the receiver's history.
func (g *Group) sequelTo(s *sequel, state groupState) (_ groupState, lacked []Row, ok bool) {
	if s == nil || state.position.Index < s.index {
		return state, nil, false
	}
	for i, col := range g.columns {
		from, err := col.Expand(state.columns[i], s.first[i])
		if err != nil || from.Listed != s.listed[i] {
			return state, nil, false
		}
		from.Extent = column.Extent{From: from.Listed, Evicted: from.Listed, Listed: from.Listed}
		state.columns[i] = from
	}
	lacked, err := g.lackedRows(s, &state)
	state.lack = nil
	return state, lacked, err == nil
}

// skip is a rowFilter.
func (s *sequel) skip(key, value string) (to string) {
	switch {
	case strings.HasPrefix(key, headPrefix) && versionOf(value) <= s.end.Stamp:
		return key
	case s.block > 0 && isOldRow(key, s.block-1):
		return key[:len(key)-versionBytes] + versionText(s.block)
	}
	return ""
}

// splice makes a sequel's state go on from the replica's own, and has its batch replace the tables.
func (g *Group) splice(state *groupState, batch *kv.Batch) (own [columnCount]column.Extent, _ error) {
	for i, col := range g.columns {
		if own[i] = col.Extent(); own[i].Listed != state.columns[i].Listed {
			return own, errMovedOn
		}
		if err := col.CarryCatalog(); err != nil {
			return own, g.notice(err)
		}
		state.columns[i].Extent = own[i]
	}
	state.lack = g.lack.Load()
	tables := kv.NewLayer()
	tables.DropAll(tablePrefix)
	return own, batch.AddLayer(g.space(), tables)
}

// checkUnmoved returns an error if an eviction or news of damage has come since splice. It needs syncMu and applyMu.
func (g *Group) checkUnmoved(own *[columnCount]column.Extent) error {
	for i, col := range g.columns {
		if col.Extent() != own[i] || col.Evicting() || g.Damaged() {
			return errMovedOn
		}
	}
	return nil
}
