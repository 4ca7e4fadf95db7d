// Package footprint measures what a transaction comes to once it is carried out, which may be thousands of times the request for it.
// Callers' transactions, undos and linked resolves all go by it.
package footprint

import (
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

// Size is that of some changes, in bytes.
type Size struct {
	// Old and New are their values before and after.
	Old, New int
	// Notes are all else that each one's row has: its key, names, reason and declared reads.
	Notes int
	// Index is the rows that they write in indexes. Those go through the log, and are in no page.
	Index int
}

// Each read, and each change, takes about so many bytes of a page beside its text.
const readOverheadBytes, changeOverheadBytes = 16, 128

// OfWrite returns the size of a caller's write that replaces a value of old bytes. With none, it is the least that the write can come to.
func OfWrite(write *recantpb.Write, subject string, old int) Size {
	s := Size{Old: old, New: len(write.Value), Notes: write.SizeVT() - len(write.Value) + len(subject) + changeOverheadBytes}
	if write.Op == recantpb.Op_OP_PATCH {
		s.New += old
	}
	return s
}

// OfReads returns the size of the reads that each of some writes declares. Only the first has those of keys that never existed.
func OfReads(reads []change.Ref, writes int) (s Size) {
	for _, read := range reads {
		copies := writes
		if read.Version == recantpb.NeverExisted {
			copies = min(writes, 1)
		}
		s.Notes += copies * (len(read.Key) + readOverheadBytes)
	}
	return s
}

// Plus returns the size of both.
func (s Size) Plus(other Size) Size {
	return Size{s.Old + other.Old, s.New + other.New, s.Notes + other.Notes, s.Index + other.Index}
}

// Rows returns what they take of a page that has the values before.
func (s Size) Rows() int { return s.Old + s.New + s.Notes }

// Work returns what their leaders may have to read and write.
func (s Size) Work() int { return s.Rows() + s.Index }

// FitsUnit reports whether one undo or one resolve may make the changes. Their notes are bounded by its limit on keys.
func (s Size) FitsUnit() bool {
	return s.New <= recantpb.MaxTransactionBytes && s.Old+s.New <= recantpb.MaxUnitBytes && s.Index <= recantpb.MaxUnitIndexBytes
}

// UnitLimits words the limits of one undo or one resolve.
func UnitLimits() string {
	return fmt.Sprintf("%d keys, %d MiB of restored values, %d MiB with those that they replace, and %d MiB of rows in indexes",
		recantpb.MaxUnitKeys, recantpb.MaxTransactionBytes>>20, recantpb.MaxUnitBytes>>20, recantpb.MaxUnitIndexBytes>>20)
}

// CheckRows refuses a caller's transaction whose Rows are too large. Its rows in indexes are bounded by its limit on writes.
func CheckRows(bytes int) *recantpb.Error {
	if bytes <= recantpb.MaxTransactionBytes {
		return nil
	}
	return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
		"the transaction comes to at least %d bytes, with its values before and after and each write's reason and declared reads, and the limit is %d", bytes, recantpb.MaxTransactionBytes)
}
