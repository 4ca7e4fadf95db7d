package intake

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"io"
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding"

	"github.com/harbor-mutual/recant/recantpb"
)

const keyColumn = "key"

// Keys reads a list of keys: one a line, a column of a table, or JSON. An empty column name means
// "key", if there is such a column. The list has no repeats, and is never empty, since an empty
// filter would select everything.
func Keys(r io.Reader, column string) ([]string, error) {
	t, err := openText(r, encoding.Nop)
	if err != nil {
		return nil, err
	}
	name := cmp.Or(column, keyColumn)
	list := t.keysByLine
	switch h, found := t.findHeader(name); {
	case t.isJSON():
		list = t.keysInJSON(name)
	// Far down a plain list, a line that says "key" is a key.
	case found && (column != "" || len(h.names) > 1 || strings.EqualFold(strings.Trim(string(t.firstLine()), `" `), name)):
		list = t.keysInColumn(h, h.column(name))
	case column != "":
		return nil, recantpb.Invalidf("no header has the column %q; the first line is %.100q", column, t.firstLine())
	}
	var keys []string
	seen := map[string]bool{}
	for key, err := range list {
		switch {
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
	case key == "":
		return "", atLine(line, recantpb.Invalidf("the key is empty"))
	case !utf8.ValidString(key) || strings.Contains(key, "\x00"):
		return "", atLine(line, errNotUTF8)
	case len(key) > recantpb.MaxKeyBytes:
		return "", atLine(line, recantpb.Invalidf("a key has at most %d bytes, and this has %d", recantpb.MaxKeyBytes, len(key)))
	}
	return key, nil
}

func (t text) keysByLine(yield func(string, error) bool) {
	for line, err := range t.lines {
		key := strings.TrimSpace(strings.TrimRight(string(line.text), separators+" "))
		switch {
		case err != nil:
			yield("", err)
			return
		case key == "":
			continue
		case key[0] == '"':
			cells, _ := csv.NewReader(strings.NewReader(key)).Read()
			if len(cells) == 1 && strings.HasSuffix(key, `"`) {
				key = cells[0]
			} else {
				err = errSeveralCells(key)
			}
		case strings.ContainsAny(key, ",;\t"):
			err = errSeveralCells(key)
		}
		if !yield(listed(line.line, key, err)) {
			return
		}
	}
}

func errSeveralCells(line string) error {
	return recantpb.Invalidf("%.60q may be several cells; give one key a line, in quotes if it has a comma, or name a table's column with --keys-column", line)
}

func (t text) keysInColumn(h header, column int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for row, err := range t.rows(h) {
			if err != nil {
				yield("", err)
				return
			}
			key := ""
			if err = cmp.Or(row.err, h.fits(row.cells)); err == nil {
				key = restore(row.cells[column])
			}
			if !yield(listed(row.line, key, err)) {
				return
			}
		}
	}
}

func (t text) keysInJSON(field string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for doc, err := range t.documents() {
			if err != nil {
				yield("", err)
				return
			}
			var key string
			if bytes.HasPrefix(doc.text, []byte(`"`)) {
				err = json.Unmarshal(doc.text, &key)
			} else {
				key, err = fieldTemplate(field).fromObject(doc.text)
			}
			if !yield(listed(doc.line, key, err)) {
				return
			}
		}
	}
}
