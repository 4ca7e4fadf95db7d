package intake

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// Of each place's records, at least leastStored are read, and up to mostStored while some column has not been met.
const (
	leastStored = 100
	mostStored  = 100_000
	maxPlaces   = 32
)

var typeOfKind = map[jsontext.Kind]string{'"': typeText, '0': typeNumber, 't': typeBoolean, 'f': typeBoolean, '{': typeJSON, '[': typeJSON}

// A place holds records of one kind: those under a prefix whose keys have so many slashes.
type place struct {
	prefix  string
	slashes int
}

// places has, for each place that a table writes to, the start that all its keys there share.
type places map[place]string

// add takes a key, and the prefix that its template gives it. Without one, the prefix runs to the first slash.
func (p places) add(prefix, key string) {
	if prefix == "" {
		prefix = key[:strings.IndexByte(key, '/')+1]
	}
	at := place{prefix, strings.Count(key, "/")}
	shared, known := p[at]
	if !known && len(p) < maxPlaces {
		p[at] = key
	}
	for !strings.HasPrefix(key, shared) {
		shared = strings.ToValidUTF8(shared[:len(shared)-1], "")
		p[at] = shared
	}
}

// checkStored refuses a type that only the file's cells suggest, if most of the stored records have another.
func (s *sheet) checkStored(p places) error {
	inferred := slices.DeleteFunc(slices.Clone(s.columns), func(c *column) bool { return c.declared || c.kind == "" })
	if s.options.Stored == nil || s.whole || len(inferred) == 0 {
		return nil
	}
	for _, at := range slices.SortedFunc(maps.Keys(p), func(a, b place) int { return strings.Compare(p[a], p[b]) }) {
		counts, err := s.storedTypes(at, inferred)
		if client.CodeOf(err) == client.CodeForbidden { // the token may have a longer prefix
			counts, err = s.storedTypes(place{p[at], at.slashes}, inferred)
		}
		if err != nil {
			return fmt.Errorf("comparing the columns with the records under %q, which a --type for each column would spare: %w", at.prefix, err)
		}
		for _, c := range inferred {
			count := counts[c]
			if usual := slices.MaxFunc(types, func(a, b string) int { return count[a] - count[b] }); count[usual] > count[c.kind] {
				return recantpb.Invalidf("the column %.40q reads as %s, but the records under %.100q have it as %s; to match them, add %s, or to differ, %s",
					c.name, c.kind, at.prefix, usual, c.typeFlag(usual), c.typeFlag(c.kind))
			}
		}
	}
	return nil
}

// storedTypes counts the types that a place's first records have for each column.
func (s *sheet) storedTypes(at place, columns []*column) (map[*column]map[string]int, error) {
	counts, read := map[*column]map[string]int{}, 0
	for record, err := range s.options.Stored(at.prefix) {
		if err != nil {
			return nil, err
		}
		var fields map[string]jsontext.Value
		if strings.Count(record.Key, "/") == at.slashes {
			_ = json.Unmarshal(record.Value, &fields) // anything but an object has no fields
		}
		for _, c := range columns {
			if kind, ok := typeOfKind[fields[c.name].Kind()]; ok {
				if counts[c] == nil {
					counts[c] = map[string]int{}
				}
				counts[c][kind]++
			}
		}
		if read++; read >= mostStored || read >= leastStored && len(counts) == len(columns) {
			break
		}
	}
	return counts, nil
}
