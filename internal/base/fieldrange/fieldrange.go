// Package fieldrange says which records a lookup speaks for.
//
// A record's place is the sort key of its field, followed by its own key. Lookups list records in the order of their places, and every
// query, page and declared lookup is one range of places.
package fieldrange

import (
	"bytes"
	"cmp"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Range is the places from Low up to, but not including, High.
type Range struct{ Low, High string }

// afterKeys is above every key and every sort key, as it is not UTF-8.
const afterKeys = "\xff"

// SortKey returns that of a compact value, or "" if it has none.
func SortKey(value []byte) string { return string(jsondoc.AppendSortKey(nil, value)) }

// Of returns the places of a lookup that Normalize has accepted. History from release 0.3.0 also has lookups with no bound,
// which stood for all values of some type. Such a one has every place.
func Of(s *recantpb.ScanRange) Range {
	from, to := SortKey(s.From), SortKey(s.To)
	if len(s.Equals) > 0 {
		from = SortKey(s.Equals)
		if to = from; s.Through == "" {
			to += afterKeys
		}
	}
	if from == "" && to == "" {
		return Range{High: afterKeys}
	}
	low, high := jsondoc.TypeBounds(cmp.Or(from, to))
	if s.After != "" {
		from += s.After + "\x00"
	}
	if s.Through != "" {
		to += s.Through + "\x00"
	}
	return Range{cmp.Or(from, low), cmp.Or(to, high)}
}

// Page returns the part of a whole query that lies above one place, and at or below another. An empty place leaves that end as it is.
func Page(whole *recantpb.ScanRange, after, through string) *recantpb.ScanRange {
	page := &recantpb.ScanRange{Prefix: whole.Prefix, Field: whole.Field, Equals: whole.Equals, From: whole.From, To: whole.To, AsOf: whole.AsOf}
	bound := func(place string, value *[]byte) (key string) {
		sortKey, key := jsondoc.CutSortKey(place)
		if sortKey != "" && len(page.Equals) == 0 {
			*value = jsondoc.ValueOfSortKey(sortKey)
		}
		return key
	}
	page.After, page.Through = bound(after, &page.From), bound(through, &page.To)
	return page
}

// Normalize checks a lookup's values, and gives each the one spelling that its equals have. A query's must be exact.
// A declared lookup's need not, as a page may end at any record.
func Normalize(s *recantpb.ScanRange, exact bool) error {
	for _, bound := range [...]struct {
		name  string
		value *[]byte
	}{{"equals", &s.Equals}, {"from", &s.From}, {"to", &s.To}} {
		if len(*bound.value) > 0 {
			var err error
			if *bound.value, err = normalValue(bound.name, *bound.value, exact); err != nil {
				return err
			}
		}
	}
	switch from, to := SortKey(s.From), SortKey(s.To); {
	case (len(s.Equals) > 0) == (from+to != ""):
		return recantpb.Invalidf("a lookup needs either equals, or a range with from, to or both")
	case len(s.Equals) > 0:
	case s.After != "" && from == "" || s.Through != "" && to == "":
		return recantpb.Invalidf("in a lookup of a range, after needs from, and through needs to")
	case from == "" || to == "":
	case !sameType(from, to):
		return recantpb.Invalidf("from is %.100s and to is %.100s, but a range has values of one type only", s.From, s.To)
	case from > to:
		return recantpb.Invalidf("from is above to")
	}
	return nil
}

// Bound returns a range's bound as a caller gave it, or nil for a null, which leaves that end open.
func Bound(given []byte) []byte {
	if string(bytes.TrimSpace(given)) == "null" {
		return nil
	}
	return given
}

func sameType(a, b string) bool {
	low, high := jsondoc.TypeBounds(a)
	return low <= b && b < high
}

func normalValue(name string, given []byte, exact bool) ([]byte, error) {
	value, err := jsondoc.Compact(bytes.Clone(given))
	if err != nil {
		return nil, recantpb.Errorf(recantpb.CodeOf(err), "%s: %s", name, recantpb.AsError(err, recantpb.Code_CODE_INVALID).Message)
	}
	sortKey := SortKey(value)
	if sortKey == "" {
		return nil, recantpb.Invalidf("%s must be a string, a number, true, false or null; an index has no arrays or objects", name)
	}
	if exact && !jsondoc.SortsExactly(value) {
		return nil, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "%s is past the limits of a lookup: %d characters, or %d digits and an exponent of ±%d",
			name, recantpb.MaxLookupChars, recantpb.MaxLookupDigits, recantpb.MaxLookupExponent)
	}
	return jsondoc.ValueOfSortKey(sortKey), nil
}
