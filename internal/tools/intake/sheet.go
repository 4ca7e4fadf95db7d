package intake

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

// scanColumns are those of a scan's CSV. In a table with no others, "value" is the whole value.
var scanColumns = []string{"key", "value", "version", "time", "actor", ""}

var (
	cutNote        = regexp.MustCompile(`\(cut from \d+ \w+\)$`)
	printedVersion = regexp.MustCompile(`^[0-9a-fA-F]{16}$`)
	zeroFraction   = regexp.MustCompile(`^\d+[.,]00?$`)
)

// sheet turns a table's rows into records.
type sheet struct {
	header
	options Options
	key     keyReader
	// columns are those that make the value: an object, or with whole, the one cell itself.
	columns []*column
	whole   bool
	// version is the place of a scan's column of that name, or -1. Beside columns that no scan prints, it and its like are strayVersions.
	version       int
	strayVersions []int
	// unread counts the rows whose cells could not be placed, and unreadAtEnd those of them that no sound row follows.
	unread, unreadAtEnd int
}

// survey reads a whole table, since a column's type rests on all its cells.
func (t text) survey(h header, key template, o Options) (*sheet, error) {
	if !utf8.ValidString(strings.Join(h.names, ",")) {
		return nil, atLine(h.line, t.badBytes)
	}
	s := &sheet{header: h, options: o, key: h.keyReader(key), version: -1}
	if err := s.chooseColumns(); err != nil {
		return nil, err
	}
	places := places{}
	for row, err := range s.rows(t) {
		if err != nil {
			return nil, err
		}
		if row.err != nil {
			if s.unread++; len(places) > 0 {
				s.unreadAtEnd++
			}
			continue
		}
		if s.isWidenedExport(row) {
			return nil, s.errWidenedExport()
		}
		s.unreadAtEnd = 0
		places.add(key.between[0], row.key)
		for _, c := range s.columns {
			c.observe(row)
		}
	}
	if err := s.settleTypes(places); err != nil {
		return nil, err
	}
	return s, nil
}

// rows yields the table's rows, each with its key or its fault.
func (s *sheet) rows(t text) iter.Seq2[tableRow, error] {
	rows := withoutFooter(t.rows(s.header), s.options.FooterRows)
	if s.version < 0 && !s.options.AllRows { // a scan prints only records
		rows = s.doubtingFooters(rows)
	}
	return func(yield func(tableRow, error) bool) {
		for row, err := range rows {
			if err == nil && row.err == nil {
				row.key, row.err = s.key.read(row)
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

func (s *sheet) chooseColumns() error {
	s.whole = s.options.Key == "" && s.column("value") >= 0 && s.otherColumn() < 0
	switch {
	case s.options.Conflicts:
		if err := s.chooseConflictColumns(); err != nil {
			return err
		}
	case s.whole:
		s.version = s.column("version")
	case s.options.Key != "" || s.column("value") < 0:
	case s.column("if_version") >= 0, !slices.ContainsFunc(scanColumns, func(name string) bool { return name != "" && s.column(name) < 0 }):
		return s.errWidenedExport()
	default:
		for _, name := range versionNames {
			if i := s.column(name); i >= 0 {
				s.strayVersions = append(s.strayVersions, i)
			}
		}
	}
	byIndex, seen := map[int]*column{}, map[string]bool{}
	for i, name := range s.names {
		if name != "" && seen[name] {
			return atLine(s.line, recantpb.Invalidf("two columns are called %.40q", name))
		}
		seen[name] = true
		if name == "" || s.options.Key == "" && i == s.key.columns[0] || s.whole && i != s.column("value") {
			continue
		}
		member, _ := jsontext.AppendQuote(nil, name) // it is valid UTF-8
		c := &column{index: i, name: name, member: append(member, ':'), decimalComma: s.options.DecimalComma}
		c.pointMayGroup = s.separator != ',' && !c.decimalComma
		if s.whole {
			c.kind = typeJSON
		} else if slices.Contains(s.key.columns, i) {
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
		c.kind, c.declared = kind, true
	}
	return nil
}

// otherColumn returns the place of the first column that a scan does not print, or -1.
func (s *sheet) otherColumn() int {
	return slices.IndexFunc(s.names, func(name string) bool { return !slices.Contains(scanColumns, strings.ToLower(name)) })
}

// isWidenedExport reports whether a scan printed a row that would be stored whole, and with no condition.
// Other tables have columns called "version" and "value" too, so it goes by the version.
func (s *sheet) isWidenedExport(row tableRow) bool {
	return slices.ContainsFunc(s.strayVersions, func(i int) bool { return printedVersion.MatchString(row.cells[i].text) })
}

func (s *sheet) errWidenedExport() error {
	if s.column("partial") >= 0 {
		return atLine(s.line, errPartial)
	}
	return atLine(s.line, recantpb.Invalidf("the table has a scan's columns, and also %.40q; remove the others to import the values, "+
		"or add --key key to store whole rows", s.names[s.otherColumn()]))
}

func (s *sheet) settleTypes(places places) error {
	var chosen []string
	for _, c := range s.columns {
		if err := cmp.Or(c.infer(), s.checkIDs(c)); err != nil {
			return err
		}
		chosen = append(chosen, oneLine(c.name)+"="+cmp.Or(c.kind, "empty"))
	}
	if err := s.checkStored(places); err != nil {
		return err
	}
	if flags := s.unsureTypes(); s.options.Skipping && flags != "" {
		return recantpb.Invalidf("a row that is skipped may hold text for a column that seems to have none, such as the code 01234; "+
			"if these types are right, add%s", flags)
	}
	if note := s.options.Note; note != nil {
		if s.line > 1 {
			note("The header is on line %d; what is above it is skipped.", s.line)
		}
		note("Column types, which --type can change: %s", strings.Join(chosen, ", "))
	}
	return nil
}

// unsureTypes returns a flag, after a space, for each type that an unread row could overturn.
func (s *sheet) unsureTypes() (flags string) {
	for _, c := range s.columns {
		if s.unread > 0 && !c.declared && (c.kind == typeNumber || c.kind == typeBoolean) {
			flags += " " + c.typeFlag(c.kind)
		}
	}
	return flags
}

// SkipFlags returns the flags that leave out the rows which failed in a whole reading, given their number.
func (f *File) SkipFlags(failed int) string {
	if f.sheet == nil {
		return "--skip-bad-rows"
	}
	flags := "--skip-bad-rows" + f.sheet.unsureTypes()
	if f.sheet.unreadAtEnd == failed {
		return fmt.Sprintf("--footer-rows %d if that is a footer, or else %s", f.options.FooterRows+failed, flags)
	}
	return flags
}

// checkIDs refuses a key's column in which every ID is like 1001.0, as a tool leaves them that took them for amounts.
func (s *sheet) checkIDs(c *column) error {
	if c.declared || c.seen.cells == 0 || c.seen.plainID || !slices.Contains(s.key.columns, c.index) {
		return nil
	}
	return atLine(c.seen.first.line, recantpb.Invalidf("every ID in the column %.40q has a fraction of zero, as %.40q does; "+
		"export the column as text, or keep them so with %s", c.name, c.seen.first.text, c.typeFlag(typeText)))
}

func (s *sheet) record(row tableRow) Row {
	r := Row{Line: row.line, Write: s.options.Defaults, Err: row.err}
	if r.Err == nil && s.options.Conflicts {
		return s.conflictRecord(r, row)
	}
	if r.Err == nil {
		r.Write.Key = row.key
		r.Write.Value, r.Err = s.valueOf(row.cells)
		r.Bare = isBare(r.Write.Value)
	}
	if r.Err == nil && s.version >= 0 {
		r.copiedFrom(row.cells[s.version].text, s.options)
	}
	return r
}

func (s *sheet) valueOf(cells []cell) (value []byte, err error) {
	if s.whole {
		c := s.columns[0]
		text, content := cells[c.index].text, readable.JSON
		if c.kind != typeJSON {
			content = readable.Text
		} else if cutNote.MatchString(text[max(len(text)-40, 0):]) {
			return nil, recantpb.Invalidf("the value was cut to fit a spreadsheet's cell; import this record from --format jsonl")
		} else if err := c.checkWholeCell(text); err != nil {
			return nil, err
		}
		return c.appendValue(nil, content.FromCell(text))
	}
	size := 2
	for _, c := range s.columns {
		size += len(c.member) + len(cells[c.index].text) + len(`"",`)
	}
	value = append(make([]byte, 0, size), '{')
	for _, c := range s.columns {
		if c.leavesOut(cells[c.index]) {
			continue
		}
		if len(value) > 1 {
			value = append(value, ',')
		}
		if value, err = c.appendValue(append(value, c.member...), cells[c.index].text); err != nil {
			return nil, err
		}
	}
	return append(value, '}'), nil
}
