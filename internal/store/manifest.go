package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// A replica asks for one of three kinds of copy:
//
//   - A full one has every local segment that the replica lacks, and all rows. It repairs damage.
//   - A short one is for a replica with no history worth keeping, and leaves the rest to Heal.
//   - A sequel is for a sound replica that is behind. It has what came after that replica's last entry.
//
// Only the first grows with history. A source that cannot give a sequel gives one of the others.

// manifest lists, for each column, the segments that a replica holds intact, in order.
type manifest [columnCount][]column.Segment

// spared has, for each column, the version before which a short copy may leave segments out.
type spared [columnCount]hlc.Timestamp

// copyRequest is a decoded manifest. short and sequel are nil unless the replica would take that kind.
type copyRequest struct {
	held   manifest
	short  *spared
	sequel *sequel
}

func (g *Group) manifest() manifest { return g.listing((*column.Column).Intact) }

// recentManifest leaves out what the catalogs describe.
func (g *Group) recentManifest() manifest {
	return g.listing(func(col *column.Column) []column.Segment {
		return slices.DeleteFunc(col.Recent(), func(s column.Segment) bool { return !s.Sealed() })
	})
}

func (g *Group) listing(own func(*column.Column) []column.Segment) (m manifest) {
	for i, col := range g.columns {
		if !g.disowned.Load() {
			m[i] = own(col)
		}
		m[i] = g.withArrivals(i, m[i])
	}
	return m
}

// find returns the listed segment that has the same bytes as want.
func (m *manifest) find(col int, want column.Segment) (column.Segment, bool) {
	i, ok := slices.BinarySearchFunc(m[col], want, func(a, b column.Segment) int { return cmp.Compare(a.First, b.First) })
	if !ok || !m[col][i].SameBytes(want) {
		return column.Segment{}, false
	}
	return m[col][i], true
}

// spares returns what the replica has no sound history for. It is nil if the replica is whole.
func (g *Group) spares() *spared {
	if g.Applied().Index == 0 || g.disowned.Load() {
		return &spared{hlc.Max, hlc.Max, hlc.Max}
	}
	if g.lack.Load() == nil {
		return nil
	}
	var s spared
	for i, col := range g.columns {
		s[i] = col.Extent().HeldFrom
	}
	return &s
}

// Manifest asks another replica's Export for a full copy.
func (g *Group) Manifest() []byte { return (&copyRequest{held: g.manifest()}).encode() }

// ShortManifest asks for the least copy that takes no history from this replica. No Apply may come between it and Import.
func (g *Group) ShortManifest() []byte {
	req := copyRequest{short: g.spares(), sequel: g.wantedSequel()}
	if req.sequel != nil {
		req.held = g.recentManifest()
	} else {
		req.held = g.manifest()
	}
	return req.encode()
}

// The bytes that start a manifest's optional parts.
const asksShort, asksSequel = 's', 'q'

func (req *copyRequest) encode() []byte {
	out := []byte{formatVersion}
	for _, segments := range req.held {
		out = column.State{Segments: segments}.Append(out)
	}
	if req.short != nil {
		out = append(out, asksShort)
		for _, before := range req.short {
			out = codec.AppendUvarints(out, uint64(before))
		}
	}
	if req.sequel != nil {
		out = req.sequel.append(append(out, asksSequel))
	}
	return out
}

// decodeManifest decodes any kind. An empty one lists nothing.
func decodeManifest(data []byte) (req copyRequest, err error) {
	if len(data) == 0 {
		return req, nil
	}
	r := codec.NewReader(data)
	if err := checkFormat("the manifest", r.Byte()); err != nil {
		return req, err
	}
	for i := range req.held {
		req.held[i] = column.ReadState(&r).Segments
	}
	for r.More() {
		switch r.Byte() {
		case asksShort:
			req.short = new(spared)
			for i := range req.short {
				req.short[i] = hlc.Timestamp(r.Uvarint())
			}
		case asksSequel:
			req.sequel = readSequel(&r)
		default:
			r.Fail()
		}
	}
	if !r.Done() {
		return req, errors.New("the manifest is malformed")
	}
	return req, nil
}
