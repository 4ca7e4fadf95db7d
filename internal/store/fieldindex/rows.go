// Package fieldindex has the rows by which a group finds its own records by the value of a field.
//
// An index only names candidates, and whoever asks reads each one's record. So it may have rows too many, and its one
// invariant is this: if a record had a place (package fieldrange) at a moment from Since on, one of these rows says that it may have.
//
//	"c" + place           → when it came   the record has that place now
//	"d" + period + place  → when it left   it last left the place in that period
//	"o" + place           → when it left   the same, for all the periods that have been folded together
//
// A row about a key outside the index's prefix names no candidate. Release 0.3.0 left such rows of deleted indexes.
//
// A lookup of the present reads the current rows and a period or two, so it does not slow down as records pass through its range.
package fieldindex

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

const (
	currentRows, departedRows, oldRows = "c", "d", "o"

	// A period is about 17 seconds.
	periodBits        = 34
	periodPrefixBytes = len(departedRows) + 4
)

// AppendCurrent appends what comes before the place in a current row's key.
func AppendCurrent(dst []byte) []byte { return append(dst, currentRows...) }

// AppendDeparted appends what comes before the place in the key of a row for a departure.
func AppendDeparted(dst []byte, left hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint32(append(dst, departedRows...), uint32(left>>periodBits))
}

// AppendMoment appends a row's value.
func AppendMoment(dst []byte, moment hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(moment))
}

// MomentIn reverses AppendMoment.
func MomentIn(value []byte) hlc.Timestamp { return hlc.Timestamp(binary.BigEndian.Uint64(value)) }

// EndOfPeriod returns the last moment that shares a period with another.
func EndOfPeriod(moment hlc.Timestamp) hlc.Timestamp { return moment | (1<<periodBits - 1) }

func periodOf(rowKey string) hlc.Timestamp {
	return hlc.Timestamp(binary.BigEndian.Uint32([]byte(rowKey[len(departedRows):periodPrefixBytes]))) << periodBits
}

// KeyOf returns the key of the record that a row is about.
func KeyOf(rowKey string) string {
	place := rowKey[len(currentRows):]
	if strings.HasPrefix(rowKey, departedRows) {
		place = rowKey[periodPrefixBytes:]
	}
	_, key := jsondoc.CutSortKey(place)
	return key
}

// Row is one of an index's rows. To write one with no value deletes it.
type Row struct {
	Key   string
	Value []byte
}

// CurrentRow returns a row which says that a record may have had a place ever since the index's first moment.
func (x *Index) CurrentRow(place string) Row {
	return Row{currentRows + place, AppendMoment(nil, x.Since)}
}

// DepartureRow gives the latest moment that the row could have, as it may replace that of a later departure in the same period.
func DepartureRow(place string, left hlc.Timestamp) Row {
	return Row{string(AppendDeparted(nil, left)) + place, AppendMoment(nil, EndOfPeriod(left))}
}

// Rows yields, in order, those of an index's rows whose keys begin with prefix and are at or above from. All its calls see the same rows.
type Rows func(prefix, from string) iter.Seq2[Row, error]

// Fold returns the writes that fold about so many of the oldest departures, if their periods ended before a moment. It notes that in x.
// No earlier departure may be written afterwards.
func (x *Index) Fold(rows Rows, before hlc.Timestamp, most int) (writes []Row, _ error) {
	for row, err := range rows(departedRows, x.lastFolded+"\x00") { // a copy by release 0.3.0 may have left older forms of the folded rows
		if err != nil || len(writes) >= 2*most || EndOfPeriod(periodOf(row.Key)) >= before {
			return writes, err
		}
		writes = append(writes, Row{oldRows + row.Key[periodPrefixBytes:], row.Value}, Row{Key: row.Key})
		x.Folded, x.lastFolded = max(x.Folded, MomentIn(row.Value)), row.Key
	}
	return writes, nil
}

// maxPassedRows bounds what one search reads of any run of rows that name no candidate.
const maxPassedRows = 10_000

// Names reports whether a place is among the Candidates for a moment.
func (x *Index) Names(rows Rows, place string, moment hlc.Timestamp) (bool, error) {
	s := search{index: x, rows: rows, Range: fieldrange.Range{Low: place, High: place + "\x00"}, most: 1, anyWillDo: true}
	s.run(moment)
	return len(s.places) > 0, s.err
}

// Candidates returns, in order, at most so many of the first places in a range that a record may have had at a moment. It also
// returns the rest of the range, which is always shorter. The rows must be from after that moment.
func (x *Index) Candidates(rows Rows, within fieldrange.Range, moment hlc.Timestamp, most int) ([]string, fieldrange.Range, error) {
	s := search{index: x, rows: rows, Range: within, most: most}
	s.run(moment)
	return s.places, fieldrange.Range{Low: s.High, High: within.High}, s.err
}

func (s *search) run(moment hlc.Timestamp) {
	leftLater := func(left hlc.Timestamp) bool { return left > moment }
	s.gather(currentRows, currentRows, func(came hlc.Timestamp) bool { return came <= moment })
	if moment < s.index.Folded {
		s.gather(oldRows, oldRows, leftLater)
	}
	for period := moment; s.err == nil; {
		beyond := s.gather(departedRows, string(AppendDeparted(nil, period)), leftLater)
		if beyond == "" {
			break
		}
		period = max(EndOfPeriod(period)+1, periodOf(beyond))
	}
}

// search has all the candidates in its range among the rows that it has read. To keep that so, it lowers High.
type search struct {
	index *Index
	rows  Rows
	fieldrange.Range
	most int
	// anyWillDo ends the search at its first candidate.
	anyWillDo bool
	places    []string
	err       error
}

// gather reads the rows that have a place after a prefix. It returns the key of the row of that kind at which it stopped, if any.
func (s *search) gather(kind, prefix string, counts func(hlc.Timestamp) bool) (stoppedAt string) {
	had, passed := len(s.places), 0
	if had > 0 && s.anyWillDo {
		return ""
	}
	for row, err := range s.rows(kind, prefix+s.Low) {
		if err != nil {
			s.err = err
			return ""
		}
		place, within := strings.CutPrefix(row.Key, prefix)
		if within && (len(s.places)-had == s.most || passed == maxPassedRows) {
			s.High = min(s.High, place)
		}
		if !within || place >= s.High {
			stoppedAt = row.Key
			break
		}
		if counts(MomentIn(row.Value)) && s.index.Covers(KeyOf(row.Key)) {
			s.places = append(s.places, place)
		} else {
			passed++
		}
	}
	if had > 0 && len(s.places) > had {
		slices.Sort(s.places)
		if s.places = slices.Compact(s.places); len(s.places) > s.most {
			s.High = min(s.High, s.places[s.most])
		}
	}
	below, _ := slices.BinarySearch(s.places, s.High)
	s.places = s.places[:below]
	return stoppedAt
}
