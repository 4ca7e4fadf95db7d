package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// A fragment is the format version, its stamp, the length of its steps, and the steps. Those of a log are read through stepsIn.
const fragmentHeaderBytes = 1 + 8 + 4

// The kinds of step.
const (
	stepChange byte = iota + 1
	stepSetRow
	stepDropRows
	// stepLender is never in a log. It says from which version the next change borrows its reads, where it is stored.
	stepLender
	// stepBlock, from format 3, has a packed block of the data column. The changes that follow take their revisions from it.
	stepBlock
	// stepFormat is never in a fragment. See MarkRows.
	stepFormat
	// stepCompressed, from format 5, is a fragment's only step, and holds the real ones.
	stepCompressed
)

// step is one write in a fragment.
type step struct {
	kind byte

	// A change has a version and a record for each column. The copy column's may be empty.
	version hlc.Timestamp
	records [columnCount][]byte
	first   bool           // of its key; not encoded
	borrows bool           // reads from another change; not encoded
	packed  *column.Packed // the block that its revision came in, if any; not encoded
	// A stepLender has these, and parseEntry gives them to its change. lent is the lender's change record if that came in an
	// earlier entry, as a backup's pieces may end among one fragment's changes.
	lender hlc.Timestamp
	lent   []byte

	table Table
	key   []byte // of the change or the row, or the bound of the drop; not encoded for a change
	value []byte
}

func (s *step) append(dst []byte) []byte {
	dst = append(dst, s.kind)
	switch s.kind {
	case stepLender:
		return codec.AppendBytes(binary.LittleEndian.AppendUint64(dst, uint64(s.lender)), s.lent)
	case stepBlock:
		return codec.AppendBytes(dst, s.value)
	case stepSetRow, stepDropRows:
		return codec.AppendBytes(codec.AppendBytes(append(dst, byte(s.table)), s.key), s.value)
	}
	dst = binary.LittleEndian.AppendUint64(dst, uint64(s.version))
	for _, record := range s.records {
		dst = codec.AppendBytes(dst, record)
	}
	return dst
}

// readStep returns a step that aliases the reader's buffer.
func readStep(r *codec.Reader) (s step) {
	s.read(r)
	return s
}

// read is readStep into a step that is zero.
func (s *step) read(r *codec.Reader) {
	switch s.kind = r.Byte(); s.kind {
	case stepBlock:
		s.value = r.Bytes()
	case stepChange:
		s.version = hlc.Timestamp(r.Uint64())
		for i := range s.records {
			s.records[i] = r.Bytes()
		}
	case stepLender:
		s.lender, s.lent = hlc.Timestamp(r.Uint64()), r.Bytes()
	case stepSetRow, stepDropRows:
		s.table, s.key, s.value = Table(r.Byte()), r.Bytes(), r.Bytes()
		if (s.kind == stepSetRow) == (len(s.value) == 0) && !s.table.IsIndex() { // whose rows are deleted one by one
			r.Fail()
		}
	default:
		r.Fail()
	}
}

// finishFragment fills in the header, for which the fragment has left room.
func finishFragment(fragment []byte, stamp hlc.Timestamp) {
	fragment[0] = formatVersion
	binary.LittleEndian.PutUint64(fragment[1:], uint64(stamp))
	binary.LittleEndian.PutUint32(fragment[9:], uint32(len(fragment)-fragmentHeaderBytes))
}

// formatOf returns the highest format among an entry's fragments.
func formatOf(entry []byte) (format cluster.Format) {
	start := 0
	for _, end := range fragmentEnds(entry) {
		format, start = max(format, cluster.Format(entry[start])), end
	}
	return format
}

var errMalformedFragment = errors.New("a fragment is malformed")

// parseEntry returns the steps of all an entry's fragments, and the last one's stamp. It
// checks that versions and stamps rise from after.
func parseEntry(entry []byte, after hlc.Timestamp) ([]step, hlc.Timestamp, error) {
	return new(blockReader).parseEntry(nil, entry, after)
}

// parseEntry appends the steps, and reuses the memory of the last entry's blocks.
func (b *blockReader) parseEntry(steps []step, entry []byte, after hlc.Timestamp) ([]step, hlc.Timestamp, error) {
	b.memory, b.last = b.memory[:0], nil
	for r := codec.NewReader(entry); r.More(); {
		written := r.Byte()
		if err := checkFormat("a fragment", written); err != nil {
			return nil, 0, err
		}
		stamp := hlc.Timestamp(r.Uint64())
		stored := r.Take(uint64(r.Uint32()))
		body := stepsIn(stored)
		if r.Failed() || isCompressed(stored) && !cluster.Format(written).Has(format.CompressedFragments) {
			return nil, 0, errMalformedFragment
		}
		if stamp <= after || stamp >= hlc.Max {
			return nil, 0, fmt.Errorf("a fragment's stamp %v does not follow %v", stamp, after)
		}
		for body.More() {
			steps = append(steps, step{})
			s := &steps[len(steps)-1]
			if s.read(&body); s.kind == stepBlock {
				if !cluster.Format(written).Has(format.PackedBlocks) || !b.open(s.value) {
					return nil, 0, errMalformedFragment
				}
				steps = steps[:len(steps)-1]
				continue
			}
			if lender, lent := s.lender, s.lent; s.kind == stepLender {
				if *s = readStep(&body); s.kind != stepChange {
					return nil, 0, errMalformedFragment
				}
				s.lender, s.lent = lender, lent
			}
			if s.kind == stepChange {
				if !s.describe() || !b.fill(s) {
					return nil, 0, errMalformedFragment
				}
				if s.version <= after || s.version > stamp {
					return nil, 0, fmt.Errorf("version %v is outside its fragment's range (%v, %v]", s.version, after, stamp)
				}
				after = s.version
			}
		}
		if body.Failed() || b.last.More() {
			return nil, 0, errMalformedFragment
		}
		after = stamp
	}
	return steps, after, nil
}

// RowsSetBy returns the values that a log entry gives a row, in order. They may alias the entry.
func RowsSetBy(entry []byte, t Table, key string) (values [][]byte, _ error) {
	steps, _, err := parseEntry(entry, 0)
	for i := range steps {
		if s := &steps[i]; s.kind == stepSetRow && s.table == t && string(s.key) == key {
			values = append(values, s.value)
		}
	}
	return values, err
}

// Fragments yields each of a log entry's fragments, with its stamp. Any first few of them are an entry too.
func Fragments(entry []byte) iter.Seq2[hlc.Timestamp, []byte] {
	return func(yield func(hlc.Timestamp, []byte) bool) {
		start := 0
		for stamp, end := range fragmentEnds(entry) {
			if !yield(stamp, entry[start:end]) {
				return
			}
			start = end
		}
	}
}

// FirstVersion returns that of a fragment's first change, or its stamp if it has none.
func FirstVersion(fragment []byte) hlc.Timestamp {
	for body := stepsIn(fragment[fragmentHeaderBytes:]); body.More(); {
		if s := readStep(&body); s.kind == stepChange {
			return s.version
		}
	}
	return StampOf(fragment)
}
