// Package lookups says what a lookup must find, and what a declared one reads, by the manual alone. The simulation
// and the fault suite hold the server to it.
package lookups

import (
	"cmp"
	"encoding/json"
	"math/big"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// scalar is a field's value. Its kind is zero if no lookup can find it.
type scalar struct {
	kind   byte
	number big.Rat
	text   string
}

func scalarOf(value []byte) *scalar {
	s := &scalar{text: string(value)}
	switch _, isNumber := s.number.SetString(s.text); {
	case isNumber:
		s.kind, s.text = '0', ""
		return s
	case s.text == "null":
		s.kind = 'n'
	case s.text == "true" || s.text == "false":
		s.kind = 'b'
	case json.Unmarshal(value, &s.text) == nil:
		s.kind = 's'
	}
	s.number.SetInt64(0)
	return s
}

// fieldOf follows a path of plain names.
func fieldOf(record []byte, path string) *scalar {
	for name := range strings.SplitSeq(path, ".") {
		var members map[string]json.RawMessage
		_ = json.Unmarshal(record, &members) // any other shape has no field
		record = members[name]
	}
	return scalarOf(record)
}

func (s *scalar) compare(other *scalar) int {
	return cmp.Or(s.number.Cmp(&other.number), strings.Compare(s.text, other.text))
}

// Matches reports whether a record under a lookup's prefix is in its range.
func Matches(l *recantpb.ScanRange, key string, record []byte) bool {
	return rangeOf(l)(key, fieldOf(record, l.Field))
}

func rangeOf(l *recantpb.ScanRange) func(key string, v *scalar) bool {
	equals, from, to := scalarOf(l.Equals), scalarOf(l.From), scalarOf(l.To)
	return func(key string, v *scalar) bool {
		if equals.kind != 0 {
			return v.kind == equals.kind && v.compare(equals) == 0 && key > l.After && (l.Through == "" || key <= l.Through)
		}
		return v.kind == max(from.kind, to.kind) &&
			(from.kind == 0 || cmp.Or(v.compare(from), strings.Compare(key, l.After)) > 0) &&
			(to.kind == 0 || cmp.Or(v.compare(to), strings.Compare(key, l.Through)) <= 0)
	}
}

// Found returns what a lookup must find among the records of a scan.
func Found(scanned []*recantpb.Record, l *recantpb.ScanRange) (found []*recantpb.Record) {
	has, values := rangeOf(l), map[*recantpb.Record]*scalar{}
	for _, r := range scanned {
		if v := fieldOf(r.Value, l.Field); has(r.Key, v) {
			found, values[r] = append(found, r), v
		}
	}
	slices.SortStableFunc(found, func(a, b *recantpb.Record) int { return values[a].compare(values[b]) })
	return found
}

// Reads reports whether a declared lookup read a tainted version of a key under its prefix, which is then the last of versions.
// Those are the key's changes up to the lookup's as_of.
func Reads(l *recantpb.ScanRange, versions []*recantpb.Change, tainted func(i int) bool) bool {
	began := len(versions)
	for began > 0 && tainted(began-1) {
		began--
	}
	if began == len(versions) {
		return false
	}
	if slices.ContainsFunc(versions[began:], func(c *recantpb.Change) bool { return c.Rollback != "" }) {
		for began = 0; !tainted(began); {
			began++
		}
	}
	return slices.ContainsFunc(versions[max(began-1, 0):], func(c *recantpb.Change) bool { return Matches(l, c.Key, c.Value) })
}
