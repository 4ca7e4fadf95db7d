package intake

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// Of each place's records, at least leastStored are read, and up to mostStored while some column is unsettled.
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

// storedField is what a place's records have for one column.
type storedField struct {
	count map[string]int
	// code and words are the strings that had to be text.
	code  bool
	words []string
}

// enoughWords is more than a field of amounts has ways to say "n/a".
const enoughWords = 3

func (f *storedField) observe(value jsontext.Value) {
	kind, ok := typeOfKind[value.Kind()]
	if !ok {
		return
	}
	f.count[kind]++
	var text string
	if kind != typeText || f.needsText() || json.Unmarshal(value, &text) != nil {
		return
	}
	f.code = isCode(text)
	if _, boolean := booleanOf(text); !boolean && !isPlainNumber(text) && strings.ContainsFunc(text, unicode.IsLetter) && !slices.Contains(f.words, text) {
		f.words = append(f.words, text)
	}
}

func (f *storedField) needsText() bool { return f.code || len(f.words) == enoughWords }

// otherType returns the commonest type, if it is commoner than the given one.
func (f *storedField) otherType(kind string) string {
	if usual := slices.MaxFunc(types, func(a, b string) int { return f.count[a] - f.count[b] }); f.count[usual] > f.count[kind] {
		return usual
	}
	return ""
}

// settles reports whether more records are unlikely to change what becomes of a column.
func (f *storedField) settles(c *column) bool {
	return len(f.count) > 0 && (f.otherType(c.kind) != typeText || f.needsText())
}

// checkStored compares each type that only the file's cells suggest with that of most stored records. Where those
// had to be text, as postal codes do, so is the column. Any other difference is refused, as either side may be the mistake.
func (s *sheet) checkStored(p places) error {
	inferred := slices.DeleteFunc(slices.Clone(s.columns), func(c *column) bool { return c.declared || c.kind == "" })
	if s.options.Stored == nil || s.whole || len(inferred) == 0 {
		return nil
	}
	sorted := slices.SortedFunc(maps.Keys(p), func(a, b place) int { return strings.Compare(p[a], p[b]) })
	stored := map[place]map[*column]*storedField{}
	for _, at := range sorted {
		fields, err := s.storedFields(at, inferred)
		if client.CodeOf(err) == client.CodeForbidden { // the token may have a longer prefix
			fields, err = s.storedFields(place{p[at], at.slashes}, inferred)
		}
		if err != nil {
			return fmt.Errorf("comparing the columns with the records under %q, which a --type for each column would spare: %w", at.prefix, err)
		}
		stored[at] = fields
		for c, f := range fields {
			if f.otherType(c.kind) == typeText && f.needsText() {
				c.kind = typeText
			}
		}
	}
	for _, at := range sorted {
		for _, c := range inferred {
			if usual := stored[at][c].otherType(c.kind); usual != "" {
				return c.errDiffers(at.prefix, usual)
			}
		}
	}
	return nil
}

func (c *column) errDiffers(prefix, usual string) error {
	advice := "to match them, add " + c.typeFlag(usual) + ", or to differ,"
	if c.seen.code {
		advice = "it has a code such as 01234, so import those again with " + c.typeFlag(typeText) + " --overwrite, or to differ, add"
	}
	return recantpb.Invalidf("the column %.40q reads as %s, but the records under %.100q have it as %s; %s %s", c.name, c.kind, prefix, usual, advice, c.typeFlag(c.kind))
}

// storedFields reads a place's first records.
func (s *sheet) storedFields(at place, columns []*column) (map[*column]*storedField, error) {
	stored, read := map[*column]*storedField{}, 0
	for _, c := range columns {
		stored[c] = &storedField{count: map[string]int{}}
	}
	for record, err := range s.options.Stored(at.prefix) {
		if err != nil {
			return nil, err
		}
		var fields map[string]jsontext.Value
		if strings.Count(record.Key, "/") == at.slashes {
			_ = json.Unmarshal(record.Value, &fields) // anything but an object has no fields
		}
		settled := true
		for _, c := range columns {
			stored[c].observe(fields[c.name])
			settled = settled && stored[c].settles(c)
		}
		if read++; read >= mostStored || read >= leastStored && settled {
			break
		}
	}
	return stored, nil
}
