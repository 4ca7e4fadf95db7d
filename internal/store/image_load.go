package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// LoadImage gives an image to a group that has only been seeded, as its next entry. It reads the objects of its two series by
// their numbers. After a crash it goes on: with the copy from its start, and with the kits from the next object.
func LoadImage(g *Group, at Place, bundles []Bundle, copied, kits ImageReader) error {
	if g.Applied().Stamp == 0 {
		if err := loadImageCopy(g, at, bundles, &seriesReader{ImageReader: copied}); err != nil {
			return err
		}
	}
	if g.Applied().Stamp != at.Stamp || g.Floor() == at.Stamp {
		return nil
	}
	for number := len(g.live.files.Parts()); number < kits.Count; number++ {
		object, err := kits.Read(number)
		if err == nil {
			err = loadImageKits(g, object)
		}
		if err != nil {
			return err
		}
	}
	return g.live.files.SetFloor(at.Stamp, g.proof)
}

// ImageReader gives the objects of one series.
type ImageReader struct {
	Count int
	Read  func(number int) ([]byte, error)
}

// seriesReader joins them.
type seriesReader struct {
	ImageReader
	next int
	rest []byte
}

func (r *seriesReader) Read(buf []byte) (n int, err error) {
	for ; len(r.rest) == 0; r.next++ {
		if r.next == r.Count {
			return 0, io.EOF
		}
		if r.rest, err = r.ImageReader.Read(r.next); err != nil {
			return 0, err
		}
	}
	n = copy(buf, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

func loadImageCopy(g *Group, at Place, bundles []Bundle, r io.Reader) (err error) {
	in := &chunkReader{r: r}
	header, err := in.next()
	if err != nil {
		return err
	}
	state, err := decodeState(bytes.Clone(header))
	if err != nil || (Place{state.position.Stamp, state.chain}) != at {
		return errBadCopy
	}
	archived, err := archiveRows(bundles, &state)
	if err != nil {
		return err
	}
	seeded := g.Applied()
	state.position.Index, state.position.Term, state.members = seeded.Index+1, seeded.Term, g.Members()
	batch, err := g.store.db.NewBatch()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, batch.Close()) }()
	if err := g.receive(in, &state, manifest{}, batch, archived...); err != nil {
		return err
	}
	if err := g.install(&state, nil, batch); err != nil {
		return err
	}
	return g.clearArrivals()
}

// archiveRows returns, in order, the rows by which a group finds the segments that a state leaves out, and knows that they are still to be copied.
func archiveRows(bundles []Bundle, state *groupState) (rows []Row, _ error) {
	var marks ArchiveMarks
	var next [columnCount]hlc.Timestamp
	for _, b := range bundles {
		if b.Number != marks.Archived[b.column] || b.Number > 0 && b.First != next[b.column] {
			return nil, fmt.Errorf("the image's %s segment %d does not follow the one before", columnNames[b.column], b.Number)
		}
		marks.Archived.Count(b)
		next[b.column], marks.Bytes = b.Next, marks.Bytes+b.Bytes()
		rows = append(rows, Row{Archive.rowKey(b.key()), b.Bundle.Append(nil)})
	}
	for i, col := range state.columns {
		if col.Evicted != marks.Archived[i] || col.LocalFrom != next[i] {
			return nil, fmt.Errorf("the image's bundles do not lead to its %s segments", columnNames[i])
		}
	}
	marks.Released = marks.Archived
	restored := restoredBundles{counts: marks.Archived, left: marks.Bytes}
	rows = append(rows, Row{Archive.rowKey(marksRow), marks.encode()}, Row{Archive.rowKey(restoredRow), restored.encode()})
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Key, b.Key) })
	return rows, nil
}

// loadImageKits makes one part of the live state, after the last.
func loadImageKits(g *Group, object []byte) error {
	var after hlc.Timestamp
	if parts := g.live.files.Parts(); len(parts) > 0 {
		after = parts[len(parts)-1].UpTo
	}
	part, err := g.live.files.Build(after, false)
	if err != nil {
		return err
	}
	for r := codec.NewReader(object); err == nil; {
		switch version, kit := hlc.Timestamp(r.Uvarint()), r.Bytes(); {
		case r.Failed():
			err = errBadCopy
		case len(kit) == 0:
			return part.Finish(version, g.proof)
		default:
			err = part.Add(version, kit)
		}
	}
	part.Abandon()
	return err
}
