package intake

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"iter"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// document is one JSON value of a file, not yet checked. Its text is valid until the next step.
type document struct {
	line int
	text []byte
	// unended is for a last line with no line end.
	unended bool
}

var jsonStart = regexp.MustCompile(`^\s*(\{\s*("|\}|$)|\[\s*[{"\]]|\[[-+.,\deE \t]*([\r\n]|$))`)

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
		if text := bytes.TrimSpace(lines.Bytes()); len(text) > 0 && !yield(document{line, text, !endsLine(lines.Bytes())}, nil) {
			return
		}
	}
	if err := scanError(lines); !errors.Is(err, io.EOF) {
		yield(document{}, atLine(line, err))
	}
}

// jsonLines lets an object run over several lines. A malformed line fails alone, but a malformed object of several
// stops the file, since one that is nested in it would pass for a row.
func (t text) jsonLines(yield func(document, error) bool) {
	var value document
	flush := func() bool {
		if bytes.IndexByte(value.text, '\n') >= 0 && !jsontext.Value(value.text).IsValid(lenient) {
			yield(document{}, atLine(value.line, apijson.Decode(value.text, new(jsontext.Value))))
			return false
		}
		return value.line == 0 || yield(value, nil)
	}
	for line, err := range t.lines {
		switch {
		case err != nil:
			if !jsontext.Value(value.text).IsValid(lenient) || flush() { // an object that the error has cut is not malformed
				yield(document{}, err)
			}
			return
		case value.line == 0 || !mayFollow(value.text[len(value.text)-1], line.text[0]):
			if !flush() {
				return
			}
			value = document{line: line.line, text: append(value.text[:0], line.text...)}
		case len(value.text) > maxRowBytes:
			yield(document{}, atLine(value.line, errLongRow))
			return
		default:
			value.text = append(append(value.text, '\n'), line.text...)
		}
	}
	flush()
}

// mayFollow reports whether a line that begins with first belongs to the same object as the one above, which ends in last.
func mayFollow(last, first byte) bool {
	return strings.IndexByte("[:,", last) >= 0 || strings.IndexByte(`]}:,"`, first) >= 0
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
		if failure, unread := errors.AsType[*fs.PathError](err); unread {
			err = failure // the decoder may have wrapped it as a fault of syntax
		}
		switch syntax, malformed := errors.AsType[*jsontext.SyntacticError](err); {
		case errors.Is(err, io.EOF):
			return
		case isReadFailure(err):
			err = atLine(place.lineAt(dec.InputOffset()), err)
		case malformed:
			err = atLine(place.lineAt(syntax.ByteOffset), recantpb.Invalidf("malformed JSON: %.200s", syntax.Err))
		case errors.Is(err, errLongRow):
			err = atLine(place.lineAt(dec.InputOffset()), errLongRow)
		case err == nil && value == nil:
			continue
		}
		if !yield(document{line: place.lineAt(dec.InputOffset() - int64(len(value))), text: value}, err) || err != nil {
			return
		}
	}
}
