package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A job that reads a thousand records and then writes five hundred declares those reads on each write. So
// a change record may take runs of its reads from an earlier one in its fragment, its lender, which has all
// its own. The log and the meta column hold records in that short form.
//
// Invariant: the hash chain, and History, have every record whole. So a change still rests on no other
// key's, and a restore can divide a group without changing what checkpoints have signed.
const (
	// borrowedReads stands in place of the count of reads in a short record. No whole one has so many.
	borrowedReads = 1<<14 - 1
	// minBorrowed reads repay the look-up of a lender. Fewer are left to the block's compression.
	minBorrowed = 4
	// searchedReads are quicker to search than to put in a map.
	searchedReads = 16
)

// The items of a short record's reads. Any higher number is one more than the length of a run of the lender's.
const (
	endOfReads = iota
	ownRead
)

// readSharer encodes the change records of one fragment.
type readSharer struct {
	lender hlc.Timestamp
	reads  []change.Ref       // the lender's
	places map[change.Ref]int // in reads; empty until it is needed
}

// lend makes a change the lender. With no reads it ends the fragment.
func (s *readSharer) lend(version hlc.Timestamp, reads []change.Ref) {
	clear(s.reads)
	clear(s.places)
	s.lender, s.reads = version, append(s.reads[:0], reads...)
}

// find returns a read's place among the lender's, or -1.
func (s *readSharer) find(read change.Ref) int {
	if len(s.reads) <= searchedReads {
		return slices.Index(s.reads, read)
	}
	if len(s.places) == 0 {
		if s.places == nil {
			s.places = make(map[change.Ref]int, len(s.reads))
		}
		for i, lent := range slices.Backward(s.reads) {
			s.places[lent] = i
		}
	}
	if i, ok := s.places[read]; ok {
		return i
	}
	return -1
}

// appendMeta encodes a change, in short form if the lender has at least half its reads. Otherwise the
// change becomes the lender. It also returns about how many bytes the short form saved.
func (s *readSharer) appendMeta(dst []byte, c *change.Change) (_ []byte, savedBytes int) {
	if len(c.Reads) < minBorrowed {
		return appendMeta(dst, c), 0
	}
	short := appendOlder(binary.AppendUvarint(appendBeforeReads(dst, c), borrowedReads), c.Version, s.lender)
	spare := min(len(c.Reads)/2, len(c.Reads)-minBorrowed) // how many more may be its own
	for rest := c.Reads; len(rest) > 0 && spare >= 0; {
		from, run := s.find(rest[0]), 0
		if from < 0 {
			short, rest, spare = appendRead(append(short, ownRead), c.Version, rest[0]), rest[1:], spare-1
			continue
		}
		for ; run < len(rest) && from+run < len(s.reads) && rest[run] == s.reads[from+run]; run++ {
			savedBytes += len(rest[run].Key) + 8
		}
		short, rest = codec.AppendUvarints(short, uint64(run+ownRead), uint64(from)), rest[run:]
	}
	if spare < 0 {
		s.lend(c.Version, c.Reads)
		return appendMeta(short[:len(dst)], c), 0
	}
	return appendAfterReads(append(short, endOfReads), c), savedBytes
}

// shorten returns a whole record in the form that appendMeta would give it, if it can be had back byte for byte.
func (s *readSharer) shorten(version hlc.Timestamp, whole []byte, scratch *change.Change) []byte {
	if decodeMeta(scratch, version, whole, nil) != nil || len(scratch.Reads) < minBorrowed || !bytes.Equal(appendMeta(nil, scratch), whole) {
		return whole
	}
	short, _ := s.appendMeta(nil, scratch)
	return short
}

// recordSource is where lenders are found.
type recordSource interface {
	// record appends a column's record for version, or returns ErrNoVersion.
	record(dst []byte, column int, version hlc.Timestamp) ([]byte, error)
}

// lenders gives short records their reads. It keeps the last lender, which most often serves again. The
// keys that it gives out stay valid.
type lenders struct {
	from recordSource // or nil, to leave out what is borrowed
	last change.Change

	// whole's scratch space.
	borrower change.Change
	encoded  []byte
}

// appendReads decodes what follows borrowedReads in the record of a version.
func (l *lenders) appendReads(dst []change.Ref, r *codec.Reader, version hlc.Timestamp) ([]change.Ref, error) {
	lender := readOlder(r, version)
	if l == nil || lender == 0 {
		r.Fail()
		return dst, nil
	}
	if l.from != nil && l.last.Version != lender {
		record, err := l.from.record(nil, metaColumn, lender)
		if err == nil {
			err = decodeMeta(&l.last, lender, record, nil)
		}
		if err != nil {
			l.last.Version = 0
			return dst, dangling(err)
		}
	}
	for item := r.Uvarint(); item != endOfReads; item = r.Uvarint() {
		if item == ownRead {
			dst = append(dst, readRead(r, version))
		} else if run, from, lent := item-ownRead, r.Uvarint(), uint64(len(l.last.Reads)); from <= lent && run <= lent-from {
			dst = append(dst, l.last.Reads[from:][:run]...)
		} else if l.from != nil {
			r.Fail()
		}
		if len(dst) >= borrowedReads {
			r.Fail()
		}
	}
	return dst, nil
}

// whole returns a change's records with the meta record whole. They last until the next call.
func (l *lenders) whole(s *step) (records [columnCount][]byte, err error) {
	if records = s.records; s.borrows {
		if err = decodeMeta(&l.borrower, s.version, records[metaColumn], l); err == nil {
			l.encoded = appendMeta(l.encoded[:0], &l.borrower)
			records[metaColumn] = l.encoded
		}
	}
	return records, err
}

// entrySteps is an entry as a source of lenders.
type entrySteps []step

func (steps entrySteps) record(dst []byte, column int, version hlc.Timestamp) ([]byte, error) {
	for i := range steps {
		if steps[i].version == version {
			return append(dst, steps[i].records[column]...), nil
		} else if steps[i].lender == version && len(steps[i].lent) > 0 {
			return append(dst, steps[i].lent...), nil
		}
	}
	return nil, noVersion(version)
}

// lendersIn returns the lenders of an entry's short records, having checked those, or nil if it has none.
func lendersIn(steps []step) (l *lenders, err error) {
	for i := range steps {
		if s := &steps[i]; s.borrows {
			if l == nil {
				l = &lenders{from: entrySteps(steps)}
			}
			if decodeMeta(&l.borrower, s.version, s.records[metaColumn], l) != nil {
				return nil, errMalformedFragment
			}
		}
	}
	return l, nil
}
