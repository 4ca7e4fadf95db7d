package intake

import (
	"cmp"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// scanColumns are those of a scan's CSV. In a table with no others, "value" is the whole value.
var scanColumns = []string{"key", "value", "version", "time", "actor", ""}

var totalLabel = regexp.MustCompile(`(?i)^((grand )?totals?|sum):?$`)

// sheet turns a table's rows into records.
type sheet struct {
	header
	options    Options
	key        template
	keyColumns []int
	// columns are those that make the value: an object, or with whole, the one cell itself.
	columns []*column
	whole   bool
}

func (t text) tableRecords(key template, o Options) (iter.Seq2[Row, error], error) {
	h, found := t.findHeader(key.fields...)
	if !found {
		return nil, recantpb.Invalidf("it is not JSON, and no header has the columns %q; the first line is %.100q. "+
			"Name a table's key with a flag such as --key 'policy/{id}'", key.fields, t.firstLine())
	}
	s := &sheet{header: h, options: o, key: key}
	if err := s.chooseColumns(); err != nil {
		return nil, err
	}
	return func(yield func(Row, error) bool) {
		var held []tableRow // the latest row is always held back, since it may be the last
		size, typed := 0, false
		release := func(n int) bool {
			if !typed {
				if err := s.settleTypes(held); err != nil {
					yield(Row{}, err)
					return false
				}
				typed = true
			}
			goOn := yieldDecoded(held[:n], s.record, yield)
			held, size = slices.Delete(held, 0, n), 0
			return goOn
		}
		for row, err := range t.rows(h) {
			if err != nil {
				if !typed || release(len(held)) {
					yield(Row{}, err)
				}
				return
			}
			if row.err = cmp.Or(row.err, h.fits(row.cells)); row.err == nil {
				_, row.err = s.keyOf(row)
			}
			held = append(held, row)
			for _, cell := range row.cells {
				size += len(cell) + 16
			}
			if (len(held) > chunkRows || size > chunkBytes) && !release(len(held)-1) {
				return
			}
		}
		if n := len(held); n > 0 && held[n-1].err == nil && o.Key != "" && totalLabel.MatchString(held[n-1].cells[s.keyColumns[0]]) {
			held[n-1].err = recantpb.Invalidf("the last row looks like a total, not a record; remove it")
		}
		release(len(held))
	}, nil
}

func (s *sheet) chooseColumns() error {
	for _, field := range s.key.fields {
		s.keyColumns = append(s.keyColumns, s.column(field))
	}
	s.whole = s.options.Key == "" && s.column("value") >= 0 &&
		!slices.ContainsFunc(s.names, func(name string) bool { return !slices.Contains(scanColumns, strings.ToLower(name)) })
	byIndex, seen := map[int]*column{}, map[string]bool{}
	for i, name := range s.names {
		if name != "" && seen[name] {
			return atLine(s.line, recantpb.Invalidf("two columns are called %.40q", name))
		}
		seen[name] = true
		if name == "" || s.options.Key == "" && i == s.keyColumns[0] || s.whole && i != s.column("value") {
			continue
		}
		member, err := jsontext.AppendQuote(nil, name)
		if err != nil {
			return atLine(s.line, errNotUTF8)
		}
		c := &column{index: i, name: name, member: append(member, ':'), decimalComma: s.options.DecimalComma}
		if s.whole {
			c.kind = typeJSON
		} else if slices.Contains(s.keyColumns, i) {
			c.kind = typeText // an ID is a name, even if it is made of digits
		}
		s.columns, byIndex[i] = append(s.columns, c), c
	}
	if len(s.columns) == 0 {
		return atLine(s.line, recantpb.Invalidf("the table has keys, but no column of values"))
	}
	for _, name := range slices.Sorted(maps.Keys(s.options.Types)) {
		c, kind := byIndex[s.column(name)], s.options.Types[name]
		if c == nil || !slices.Contains(types, kind) {
			return recantpb.Invalidf("--type %s=%s: the columns are %.60q, and the types %s", name, kind, s.names, strings.Join(types, ", "))
		}
		c.kind = kind
	}
	return nil
}

func (s *sheet) settleTypes(sample []tableRow) error {
	sample = slices.DeleteFunc(slices.Clone(sample), func(row tableRow) bool { return row.err != nil })
	var chosen []string
	for _, c := range s.columns {
		if c.kind == "" {
			if err := c.infer(sample, s.separator); err != nil {
				return err
			}
		}
		chosen = append(chosen, c.name+"="+cmp.Or(c.kind, "empty"))
	}
	if note := s.options.Note; note != nil {
		if s.line > 1 {
			note("The header is on line %d; what is above it is skipped.", s.line)
		}
		note("Column types, which --type can change: %s", strings.Join(chosen, ", "))
	}
	return nil
}

func (s *sheet) keyOf(row tableRow) (string, error) {
	return s.key.fill(func(i int) string { return restore(row.cells[s.keyColumns[i]]) })
}

func (s *sheet) record(row tableRow) Row {
	r := Row{Line: row.line, Write: s.options.Defaults, Err: row.err}
	if r.Err == nil {
		r.Write.Key, _ = s.keyOf(row) // checked when the row was read
		r.Write.Value, r.Err = s.valueOf(row.cells)
	}
	return r
}

func (s *sheet) valueOf(cells []string) (value []byte, err error) {
	if s.whole {
		return s.columns[0].appendValue(nil, restore(cells[s.columns[0].index]))
	}
	size := 2
	for _, c := range s.columns {
		size += len(c.member) + len(cells[c.index]) + len(`"",`)
	}
	value = append(make([]byte, 0, size), '{')
	for _, c := range s.columns {
		if cells[c.index] == "" {
			continue
		}
		if len(value) > 1 {
			value = append(value, ',')
		}
		if value, err = c.appendValue(append(value, c.member...), cells[c.index]); err != nil {
			return nil, err
		}
	}
	return append(value, '}'), nil
}
