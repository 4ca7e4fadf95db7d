package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// rowChunkBytes is how many bytes of rows are gathered into one chunk of a copy.
const rowChunkBytes = 256 << 10

// manifest lists, for each column, the segments that a replica holds intact, in order.
type manifest [columnCount][]column.Segment

func (g *Group) manifest() (m manifest) {
	for i, col := range g.columns {
		if !g.disowned.Load() {
			m[i] = col.Intact()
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

// Manifest describes the history that this replica holds intact or has received, for another's Export.
func (g *Group) Manifest() []byte {
	out := []byte{formatVersion}
	for _, segments := range g.manifest() {
		out = column.State{Segments: segments}.Append(out)
	}
	return out
}

// decodeManifest decodes Manifest's result. An empty one lists nothing.
func decodeManifest(data []byte) (m manifest, err error) {
	if len(data) == 0 {
		return m, nil
	}
	r := codec.NewReader(data)
	if err := checkFormat("the manifest", r.Byte()); err != nil {
		return m, err
	}
	for i := range m {
		m[i] = column.ReadState(&r).Segments
	}
	if !r.Done() {
		return m, errors.New("the manifest is malformed")
	}
	return m, nil
}

// Export takes a checkpoint, and writes a copy of the group as of it for Import. It leaves out the
// segments that the receiver's manifest lists. Apply and reads go on meanwhile.
func (g *Group) Export(w io.Writer, manifest []byte) error {
	held, err := decodeManifest(manifest)
	if err := cmp.Or(err, g.Disowned()); err != nil {
		return err
	}
	if err := g.store.Checkpoint(); err != nil {
		return err
	}
	// The state is a row too, so one cursor gives a state and the rows that go with it.
	rows, err := g.cursor()
	if err != nil {
		return err
	}
	defer rows.Close()
	if !rows.Seek(stateKey) {
		return g.notice(cmp.Or(rows.Err(), fmt.Errorf("group %d has nothing to copy", g.id)))
	}
	state, err := decodeState([]byte(rows.Value))
	if err != nil {
		return g.notice(err)
	}
	out := &chunkWriter{w: w}
	header := binary.AppendUvarint([]byte{formatVersion}, uint64(g.id))
	if err := out.write(append(header, rows.Value...)); err != nil {
		return err
	}
	if err := g.exportSegments(out, &state, &held); err != nil {
		return g.notice(err)
	}
	return g.notice(exportRows(out, rows))
}

// The one-byte chunk that stands for each segment in a copy.
const (
	segmentHeld    = "h"
	segmentFollows = "f"
)

func (g *Group) exportSegments(out *chunkWriter, state *groupState, held *manifest) error {
	for i, col := range g.columns {
		for number, segment := range state.columns[i].Segments {
			var err error
			if _, ok := held.find(i, segment); ok {
				err = out.write([]byte(segmentHeld))
			} else if err = out.write([]byte(segmentFollows)); err == nil {
				err = col.Send(number, segment, out.write)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// exportRows writes the rows after the current one, and then the empty chunk that ends a copy.
func exportRows(out *chunkWriter, rows *kv.Cursor) error {
	var chunk []byte
	for more := rows.Next(); more; {
		chunk = codec.AppendBytes(codec.AppendBytes(chunk, rows.Key), rows.Value)
		if more = rows.Next(); !more || len(chunk) >= rowChunkBytes {
			if err := out.write(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
	}
	if err := rows.Err(); err != nil {
		return err
	}
	return out.write(nil)
}
