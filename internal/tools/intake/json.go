package intake

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"regexp"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// document is one JSON value of a file, not yet checked. Its text is valid until the next step.
type document struct {
	line int
	text []byte
}

var jsonStart = regexp.MustCompile(`^\s*(\{\s*("|\}|$)|\[\s*([{"\]]|$))`)

// isJSON reports whether the file begins as JSON does. A bracket is not enough: it may open a title or a key.
func (t text) isJSON() bool {
	return jsonStart.Match(t.head) || t.hasBracket() && jsontext.Value(t.head).IsValid()
}

func (t text) hasBracket() bool {
	first := t.firstLine()
	return len(first) > 0 && (first[0] == '{' || first[0] == '[')
}

// documents yields the values of JSON Lines, of one array, or of a series of indented objects.
// Only in JSON Lines is there a way to find the value after a malformed one.
func (t text) documents() iter.Seq2[document, error] {
	first := t.firstLine()
	if first[0] == '[' || string(first) == "{" {
		return t.streamed
	}
	return t.jsonLines
}

// lines yields the lines that are not blank, without the spaces around them.
func (t text) lines(yield func(document, error) bool) {
	lines, line := newLineScanner(t), 1
	for ; lines.Scan(); line++ {
		if text := bytes.TrimSpace(lines.Bytes()); len(text) > 0 && !yield(document{line, text}, nil) {
			return
		}
	}
	if err := scanError(lines); !errors.Is(err, io.EOF) {
		yield(document{}, atLine(line, err))
	}
}

// jsonLines lets an object run over several lines. Inside one, "}" is never followed by "{", so it gathers the
// lines up to such a place. If they are not one value, each stands alone.
func (t text) jsonLines(yield func(document, error) bool) {
	type part struct{ line, end int }
	var parts []part
	var gathered []byte
	flush := func() bool {
		defer func() { parts, gathered = parts[:0], gathered[:0] }()
		if len(parts) > 1 && jsontext.Value(gathered).IsValid(lenient) {
			parts = append(parts[:0], part{parts[0].line, len(gathered)})
		}
		start := 0
		for _, p := range parts {
			if !yield(document{p.line, gathered[start : p.end-1]}, nil) {
				return false
			}
			start = p.end
		}
		return true
	}
	for doc, err := range t.lines {
		ends := err != nil || len(gathered) > maxRowBytes || doc.text[0] == '{' && bytes.HasSuffix(gathered, []byte("}\n"))
		if ends && !flush() {
			return
		}
		if err != nil {
			yield(doc, err)
			return
		}
		gathered = append(append(gathered, doc.text...), '\n')
		parts = append(parts, part{doc.line, len(gathered)})
	}
	flush()
}

// lenient passes the faults that are found later, where they cost only their own row.
var lenient = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

func (t text) streamed(yield func(document, error) bool) {
	place := &tracker{r: &lineEnds{r: t}}
	dec := jsontext.NewDecoder(place, lenient)
	for {
		var value jsontext.Value
		var err error
		if kind := dec.PeekKind(); kind == ']' || kind == '[' && dec.StackDepth() == 0 {
			_, err = dec.ReadToken()
		} else {
			value, err = dec.ReadValue()
		}
		switch syntax, malformed := errors.AsType[*jsontext.SyntacticError](err); {
		case errors.Is(err, io.EOF):
			return
		case malformed:
			err = atLine(place.lineAt(syntax.ByteOffset), recantpb.Invalidf("malformed JSON: %.200s", syntax.Err))
		case errors.Is(err, errLongRow):
			err = atLine(place.lineAt(dec.InputOffset()), errLongRow)
		case err == nil && value == nil:
			continue
		}
		if !yield(document{place.lineAt(dec.InputOffset() - int64(len(value))), value}, err) || err != nil {
			return
		}
	}
}
