package intake

import (
	"bytes"
	"cmp"
	"io"
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	keyColumn = "key"
	// cellEnds are the separators that a key in a plain list can hold only inside quotes.
	cellEnds = ",;\t"
)

// KeyOptions say how to read a list of keys.
type KeyOptions struct {
	// Template builds each key, as "policy/{id}" does, from a table's columns or an object's fields. In a
	// plain list, each entry stands for its one field.
	Template string
	// Column names the one column to read. It stands for the template's one field.
	Column string
	// Encoding is for a file that has no byte-order mark. The default is UTF-8.
	Encoding string
	// Stop, if set, is asked at each row. Its error ends the reading.
	Stop func() error
}

// KeysMemory returns the most that Keys holds, beside the file, for one of size bytes.
func KeysMemory(size int) int64 {
	const perByte = 64 // each byte of the head may end a cell, and cells are kept in slices that grow
	return int64(headBytes + perByte*min(size, headBytes) + min(size, recantpb.MaxBatchItems)*recantpb.MaxKeyBytes)
}

func (o KeyOptions) template() (template, error) {
	if o.Template == "" {
		return fieldTemplate(cmp.Or(o.Column, keyColumn)), nil
	}
	key, err := parseTemplate(o.Template)
	switch {
	case err != nil:
	case !strings.Contains(o.Template, "{"):
		err = recantpb.Invalidf("the template %.100q is not like policy/{id}", o.Template)
	case o.Column != "" && len(key.fields) > 1:
		err = recantpb.Invalidf("the template %.100q names its own columns, so leave out --keys-column", o.Template)
	case o.Column != "":
		key.fields[0] = o.Column
	}
	return key, err
}

// Keys reads a list of keys: one a line, the columns of a table, or JSON. The list has no repeats, and
// is never empty, since an empty filter would select everything.
func Keys(r io.Reader, o KeyOptions) ([]string, error) {
	key, err := o.template()
	if err != nil {
		return nil, err
	}
	t, err := openText(markPiped(r), o.Encoding)
	if err != nil {
		return nil, err
	}
	if o.Stop != nil {
		t.stop = o.Stop
	}
	list, needsHeader := t.keysByLine(key), o.Column != "" || len(key.fields) > 1
	switch h, found := t.findHeader(nil, key.fields); {
	case t.isJSON():
		list = t.keysInJSON(key)
	// Far down a plain list, a line that says "key" is a key.
	case found && (needsHeader || len(h.names) > 1 || h.column(strings.Trim(string(t.firstLine()), `" `)) == 0):
		list = t.keysInTable(h, key, o.Template != "")
	case needsHeader:
		return nil, recantpb.Invalidf("no header has the column %.200q; the first line is %.100q", strings.Join(key.fields, " and "), t.firstLine())
	}
	var keys []string
	seen := map[string]bool{}
	for key, err := range list {
		switch err = cmp.Or(err, t.stop()); {
		case err != nil:
			return nil, err
		case seen[key]:
			continue
		case len(keys) == recantpb.MaxBatchItems:
			return nil, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "it lists over %d keys; split it, or select by prefix", len(keys))
		}
		keys, seen[key] = append(keys, key), true
	}
	if len(keys) == 0 {
		return nil, recantpb.Invalidf("it lists no keys")
	}
	return keys, nil
}

// listed returns the key on a line, or why there is none.
func listed(line int, key string, err error) (string, error) {
	switch {
	case err != nil:
		return "", atLine(line, err)
	case len(key) > recantpb.MaxKeyBytes:
		return "", atLine(line, recantpb.Invalidf("a key has at most %d bytes, and this has %d", recantpb.MaxKeyBytes, len(key)))
	}
	return key, nil
}

func (t text) keysByLine(key template) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for line, err := range t.lines {
			if err != nil {
				yield("", err)
				return
			}
			entry := strings.TrimSpace(strings.TrimRight(string(line.text), cellEnds+" "))
			if entry == "" || entry == `""` {
				continue
			}
			text, err := key.fill(func(int) (string, error) { return t.onlyCell(entry) })
			if t.piped && line.unended {
				err = errCutRow
			}
			if !yield(listed(line.line, text, err)) {
				return
			}
		}
	}
}

// onlyCell returns the text of a line that must be one cell.
func (t text) onlyCell(line string) (string, error) {
	inner, opened := strings.CutPrefix(line, `"`)
	inner, closed := strings.CutSuffix(inner, `"`)
	switch {
	case !utf8.ValidString(line) || strings.Contains(line, "\x00"): // as UTF-16 has, without its mark
		return "", t.badBytes
	case opened && closed && !strings.Contains(strings.ReplaceAll(inner, `""`, ""), `"`):
		line = strings.ReplaceAll(inner, `""`, `"`)
	case opened || strings.ContainsAny(line, cellEnds) && !readable.IsRounded(line):
		return "", recantpb.Invalidf("%.60q may be several cells; give one key a line, in quotes if it has a comma, or name a table's column with --keys-column", line)
	case strings.Contains(line, mark):
		return "", errRunTogether(line)
	}
	return line, checkNotRounded(line)
}

func errRunTogether(line string) error {
	return recantpb.Invalidf("%.60q has a byte-order mark, as where two files were joined; start a new line there, or put the key in quotes", line)
}

// keysInTable reads a table. One whose keys are built is a report, and may have footers.
func (t text) keysInTable(h header, key template, built bool) iter.Seq2[string, error] {
	keys, rows := h.keyReader(key), t.rows(h)
	if built {
		rows = h.doubtingFooters(rows)
	}
	return func(yield func(string, error) bool) {
		for row, err := range rows {
			if err != nil {
				yield("", err)
				return
			}
			text := ""
			if err = row.err; err == nil {
				text, err = keys.read(row)
			}
			if err == nil {
				if title, found := h.titleLike(row); found {
					row.line, err = title.line, h.errAboveHeader(title)
				}
			}
			if !yield(listed(row.line, text, err)) {
				return
			}
		}
	}
}

// titleLike returns a line of one cell, above the header, that could be a key like a row's.
func (h header) titleLike(row tableRow) (tableRow, bool) {
	for _, title := range h.titles {
		if len(h.keyColumns) == 1 && title.oneCell() && alike(title.cells[0], row.cells[h.keyColumns[0]]) {
			return title, true
		}
	}
	return tableRow{}, false
}

func (t text) keysInJSON(key template) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for doc, err := range t.documents() {
			if err != nil {
				yield("", err)
				return
			}
			var text string
			switch {
			case !utf8.Valid(doc.text):
				err = t.badBytes
			case len(key.fields) == 1 && !bytes.HasPrefix(doc.text, []byte("{")) && jsontext.Value(doc.text).IsValid():
				text, err = key.fill(func(int) (string, error) { return idOf(doc.text) })
			default:
				text, err = key.fromObject(doc.text)
			}
			if !yield(listed(doc.line, text, err)) {
				return
			}
		}
	}
}
