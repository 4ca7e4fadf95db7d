package store

// Images.
//
// An image is a group's history at one place, in the form that a replica has once all its sealed segments have left for the
// archive. A restore that starts from one reads no older history. It is three series of objects:
//
//   - A bundle for each sealed segment. They never change, so an image goes on from the last one's.
//   - A copy, of the state, the segments that are left, and the rows that follow from history. It has no tables, since
//     a backup has those as of its own cut.
//   - The kits of all heads, with which the image's stamp is a floor.
//
// The store checks only the form of these. Its caller must know that they are the group's.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// ImageSeries says what an object of an image is.
type ImageSeries byte

// They come in this order.
const (
	ImageBundles ImageSeries = iota + 1
	ImageCopy
	ImageKits
)

// ImageObject is one object of an image. Its Data is the receiver's to keep.
type ImageObject struct {
	Series ImageSeries
	Data   []byte
	// Bundle describes one of ImageBundles, and At is a place that the history reaches after it.
	Bundle Bundle
	At     Place
}

// Append appends the bundle's description, with its column.
func (b Bundle) Append(dst []byte) []byte {
	return codec.AppendBytes(append(dst, byte(b.column)), b.Bundle.Append(nil))
}

// ParseBundles decodes a series of what Append wrote.
func ParseBundles(data []byte) (bundles []Bundle, _ error) {
	for r := codec.NewReader(data); r.More(); {
		col := r.Byte()
		b, err := archive.Decode(r.Bytes())
		if err != nil || col >= columnCount {
			return nil, errors.New("a list of bundles is malformed")
		}
		bundles = append(bundles, Bundle{int(col), b})
	}
	return bundles, nil
}

// Count adds a bundle.
func (c *SegmentCounts) Count(b Bundle) { c[b.column]++ }

// Imaging makes one image of a replica. Apply and reads go on meanwhile.
type Imaging struct {
	Group *Group
	Job   archive.Job
	// Sent counts the bundles that the receiver has, of a history that passes through After.
	Sent  SegmentCounts
	After Place
	Emit  func(ImageObject) error
	// Confirm fails unless enough other replicas, once they have reached a place, give Witness's question the same answer.
	Confirm func(at Place, question []byte, own Hash) error
}

// Check fails if another replica should make the image. The group must have reached After.
func (m *Imaging) Check() error {
	g := m.Group
	if !g.Whole() || g.Damaged() {
		return ErrMissing
	}
	return cmp.Or(g.Disowned(), g.checkShares(m.After))
}

// Run returns the place that the image is of.
func (m *Imaging) Run(ctx context.Context) (Place, error) {
	// Years of bundles take long, and no rows are held for those.
	if _, _, err := m.bundle(ctx, false); err != nil {
		return Place{}, m.Group.notice(err)
	}
	rows, state, err := m.bundle(ctx, true)
	if err != nil {
		return Place{}, m.Group.notice(err)
	}
	defer rows.Close()
	at := Place{state.position.Stamp, state.chain}
	if err = m.copy(rows, &state); err == nil { // first, as it goes on from where the cursor is
		err = m.confirmCopy(at, rows, &state)
	}
	if err == nil {
		err = m.kits(rows, at)
	}
	return at, m.Group.notice(err)
}

// bundle takes a checkpoint, emits the bundles that are due by then, and returns its state without their segments.
func (m *Imaging) bundle(ctx context.Context, holdRows bool) (rows *kv.Cursor, state groupState, err error) {
	g := m.Group
	if err := g.store.Checkpoint(); err != nil {
		return nil, state, err
	}
	if rows, state, err = g.stateAndRows(); err != nil {
		return nil, state, err
	}
	if !holdRows {
		rows.Close()
	}
	if err = m.sendBundles(ctx, &state); err != nil && holdRows {
		rows.Close()
	}
	return rows, state, err
}

func (m *Imaging) sendBundles(ctx context.Context, state *groupState) error {
	g, at := m.Group, Place{state.position.Stamp, state.chain}
	if state.lack != nil {
		return ErrMissing
	}
	from, err := g.leaveLimit(at.Stamp)
	if err != nil {
		return err
	}
	for i, col := range g.columns {
		left, err := col.Expand(state.columns[i], from)
		if err != nil {
			return err
		}
		if m.Sent[i] > left.Listed {
			return errors.New("this replica's segments are cut at other places than the last image's")
		}
		if left.Listed > 0 {
			left.Extent = column.Extent{From: left.Listed, Evicted: left.Listed, Listed: left.Listed, LocalFrom: left.Segments[0].First}
		}
		state.columns[i] = left
		for evicted := ""; m.Sent[i] < left.Listed; m.Sent[i]++ {
			b, object, err := m.pack(ctx, i, &evicted)
			if err == nil {
				err = m.confirmRecords(at, i, Range{max(b.First, 1) - 1, b.Next - 1})
			}
			if err == nil {
				err = m.Emit(ImageObject{ImageBundles, object, b, at})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// pack returns a column's next bundle. It looks for an evicted one's row from a key on, which it moves forward.
func (m *Imaging) pack(ctx context.Context, col int, from *string) (Bundle, []byte, error) {
	var file []byte
	e, err := m.Group.columns[col].Entry(m.Sent[col])
	if err == nil {
		file, err = m.Group.columns[col].Read(e, archive.TableBytes(e.Size), m.Job.Step)
	}
	if errors.Is(err, column.ErrNotLocal) {
		e, file, err = m.readEvicted(ctx, col, from)
	}
	if err != nil {
		return Bundle{}, nil, err
	}
	b, object, err := archive.Pack(e, file, m.Job.Step)
	return Bundle{col, b}, object, err
}

func (m *Imaging) readEvicted(ctx context.Context, col int, from *string) (column.Entry, []byte, error) {
	b, err := m.Group.numberedBundle(col, m.Sent[col], *from)
	if err != nil {
		return column.Entry{}, nil, err
	}
	*from = b.key()
	file, err := m.Group.store.opts.Archive.Get(ctx, m.Job, b.Bundle)
	return b.Entry, file, err
}

// numberedBundle looks for the bundle of an evicted segment, from a key on.
func (g *Group) numberedBundle(col, number int, from string) (Bundle, error) {
	first := bundleKey(col, 0)
	for row, err := range g.Rows(Archive, first[:len(first)-versionBytes], max(from, first)) {
		var b Bundle
		if err == nil {
			b, err = decodeBundle(row.Key, row.Value)
		}
		if err != nil || b.Number == number {
			return b, err
		}
	}
	return Bundle{}, column.ErrNotLocal
}

// objectWriter cuts a series into objects of about a live part's size.
type objectWriter struct {
	*Imaging
	series ImageSeries
	data   []byte
}

func (w *objectWriter) full() bool {
	return int64(len(w.data)) >= max(w.Group.store.opts.SegmentBytes/2, 16<<10)
}

func (w *objectWriter) flush() error {
	data := w.data
	w.data = nil
	return w.Emit(ImageObject{Series: w.series, Data: data})
}

func (w *objectWriter) Write(chunk []byte) (int, error) {
	if w.full() {
		if err := w.flush(); err != nil {
			return 0, err
		}
	}
	w.data = append(w.data, chunk...)
	return len(chunk), w.Job.Step()
}

func (m *Imaging) copy(rows *kv.Cursor, state *groupState) error {
	w := &objectWriter{Imaging: m, series: ImageCopy}
	out := &chunkWriter{w: w}
	if err := out.write(state.encode()); err != nil {
		return err
	}
	if err := m.Group.exportSegments(out, state, new(manifest)); err != nil {
		return err
	}
	if err := exportRows(out, rows, rowsOfHistory, nil); err != nil {
		return err
	}
	return w.flush()
}

// rowsOfHistory passes the chain, the heads and the index.
func rowsOfHistory(key, _ string) string {
	if key >= afterIndexRows {
		return "\xff"
	}
	return ""
}

// kits emits objects that each have a version and a kit for some heads, and end with the time up to which that is all of them.
func (m *Imaging) kits(rows *kv.Cursor, at Place) error {
	g, w, question := m.Group, &objectWriter{Imaging: m, series: ImageKits}, &kitQuestion{Imaging: m, at: at}
	heads, err := headsIn(rows, m.Job.Step)
	if err != nil {
		return err
	}
	slices.Sort(heads)
	defer g.releaseIndexes()
	end := func(upTo hlc.Timestamp) error {
		w.data = codec.AppendBytes(codec.AppendUvarints(w.data, uint64(upTo)), "")
		if err := question.ask(); err != nil {
			return err
		}
		return w.flush()
	}
	var last hlc.Timestamp
	add := func(version hlc.Timestamp, kit []byte) error {
		if w.full() {
			if err := end(last); err != nil {
				return err
			}
		}
		w.data, last = codec.AppendBytes(codec.AppendUvarints(w.data, uint64(version)), kit), version
		return question.add(version, kit)
	}
	for found := (&kitBatch{bases: []hlc.Timestamp{g.Floor()}}); len(heads) > 0; heads = heads[len(found.versions):] {
		if err := cmp.Or(m.Job.Step(), collectNextKits(g, heads, found)); err != nil {
			return err
		}
		if err := found.each(add); err != nil {
			return err
		}
	}
	return end(at.Stamp)
}
