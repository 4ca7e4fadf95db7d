package store

// The archive.
//
// A sealed segment leaves the replicas in four steps, of which each is safe to repeat or to abandon:
//
//  1. The leader uploads it as a bundle, reads that back, and commits its description: it is archived.
//  2. Each replica reads the bundle back whole, and compares it with its own file.
//  3. Once all of them have, the leader commits that it is released.
//  4. Each replica raises its floor past it, takes a checkpoint that leaves it out, and only then deletes the file.
//
// Step 3 is what makes a copy safe. A copy carries only what its source still has, so without it one replica
// whose folder no other machine can see could pass its gaps on to all the rest. A reading counts only
// where the marker of cluster.Archive is, so replicas that each have a folder of their own never all agree.
//
// Raising a floor takes room. It comes last, so that the room is repaid with no wait for the archive or for another node.
//
// Invariant: for each column, evicted <= released <= archived, in every checkpoint. So the stored rows describe
// every segment that a reader can miss.

import (
	"cmp"
	"errors"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/recantpb"
)

// The rows of the Archive table.
const (
	bundleRows  = "b" // + column + the next segment's first version: an archive.Bundle
	marksRow    = "m" // the ArchiveMarks
	restoredRow = "r" // the restoredBundles
	scrubRow    = "s" // when the scrub's pass began, and the key from which it goes on
	badRows     = "x" // + a bundle's key: the scrub found it missing, altered or unreadable
)

// SegmentCounts has a number of segments for each column, counted from the first.
type SegmentCounts [columnCount]int

// ArchiveMarks say how far a group's history has gone to the archive.
type ArchiveMarks struct {
	Archived, Released SegmentCounts
	// Bytes is the size of all the bundles.
	Bytes int64
}

func (m ArchiveMarks) encode() (row []byte) {
	for i := range columnCount {
		row = codec.AppendUvarints(row, uint64(m.Archived[i]), uint64(m.Released[i]))
	}
	return codec.AppendUvarints(row, uint64(m.Bytes))
}

func readMarks(rowOf func(Table, string) ([]byte, error)) (m ArchiveMarks, err error) {
	row, err := rowOf(Archive, marksRow)
	if row == nil {
		return m, err
	}
	r := codec.NewReader(row)
	for i := range columnCount {
		m.Archived[i], m.Released[i] = int(r.Uvarint()), int(r.Uvarint())
	}
	if m.Bytes = int64(r.Uvarint()); !r.Done() {
		return m, codec.Damaged("the archive's marks are malformed")
	}
	return m, nil
}

// ArchiveMarks returns the marks that are applied.
func (g *Group) ArchiveMarks() (ArchiveMarks, error) { return readMarks(g.Row) }

// Bundle is an archived segment of some column.
type Bundle struct {
	column int
	archive.Bundle
}

func bundleKey(col int, next hlc.Timestamp) string {
	return bundleRows + string([]byte{byte(col)}) + versionText(next)
}

func (b Bundle) key() string { return bundleKey(b.column, b.Next) }

func decodeBundle(key string, value []byte) (Bundle, error) {
	b, err := archive.Decode(value)
	if len(key) != len(bundleKey(0, 0)) || key[1] >= columnCount {
		return Bundle{}, codec.Damaged("a bundle's key is malformed")
	}
	return Bundle{int(key[1]), b}, err
}

// AddBundles records uploads as archived. It passes over any that is not its column's next.
func (w *Writer) AddBundles(bundles []Bundle) error {
	marks, err := readMarks(w.Row)
	if err != nil {
		return err
	}
	for _, b := range bundles {
		if b.Number == marks.Archived[b.column] {
			w.SetRow(Archive, b.key(), b.Bundle.Append(nil))
			marks.Archived[b.column]++
			marks.Bytes += b.Bytes()
		}
	}
	w.SetRow(Archive, marksRow, marks.encode())
	return nil
}

// Release records that every replica has read back some of the archived segments.
func (w *Writer) Release(readBack SegmentCounts) error {
	marks, err := readMarks(w.Row)
	if err != nil {
		return err
	}
	for i, count := range readBack {
		marks.Released[i] = max(marks.Released[i], min(count, marks.Archived[i]))
	}
	w.SetRow(Archive, marksRow, marks.encode())
	return nil
}

// bundleOf returns the bundle of a local segment that is archived.
func (g *Group) bundleOf(col int, e column.Entry) (Bundle, error) {
	key := bundleKey(col, e.Next)
	row, err := g.Row(Archive, key)
	if row == nil {
		return Bundle{}, cmp.Or(err, errors.New("this replica's segments are cut at other places than the archive's"))
	}
	return decodeBundle(key, row)
}

// findArchived is column.Options.Archived. It takes none of the group's locks.
func (g *Group) findArchived(col int, version hlc.Timestamp) (column.Entry, column.Remote, error) {
	if g.store.opts.Archive == nil {
		return column.Entry{}, nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the history at %v is in the archive, and this store was opened without that", version)
	}
	rows, err := g.cursor()
	if err != nil {
		return column.Entry{}, nil, err
	}
	defer rows.Close()
	from := Archive.rowKey(bundleKey(col, version+1))
	if !rows.Seek(from) || !strings.HasPrefix(rows.Key, from[:len(from)-versionBytes]) {
		return column.Entry{}, nil, cmp.Or(rows.Err(), codec.Damaged("no bundle is listed for %v", version))
	}
	b, err := archive.Decode([]byte(rows.Value))
	if err == nil && b.Number > 0 && b.First > version {
		err = codec.Damaged("no bundle is listed for %v", version)
	}
	return b.Entry, g.store.opts.Archive.Remote(b), err
}

// EvictedUpTo returns the time up to which change records are only in the archive, or zero. Unlike Floor and
// LocalFrom, it takes no account of what a healing replica has yet to fetch.
func (g *Group) EvictedUpTo() hlc.Timestamp { return max(g.columns[metaColumn].LocalFrom(), 1) - 1 }

// LocalFrom returns the version from which all history is on this disk. It is zero if all of it is.
func (g *Group) LocalFrom() (from hlc.Timestamp) {
	if l := g.lack.Load(); l != nil {
		from = l.copied.Stamp + 1
	}
	for _, col := range g.columns {
		from = max(from, col.LocalFrom())
	}
	return from
}
