package intake

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// document is one JSON value of a file, not yet checked. Its text is valid until the next step.
type document struct {
	line int
	text []byte
}

func (t text) isJSON() bool {
	start := bytes.TrimSpace(t.head)
	return len(start) > 0 && (start[0] == '{' || start[0] == '[')
}

// documents yields the values of JSON Lines, of one array, or of a series of indented objects.
// Only in JSON Lines is there a way to find the value after a malformed one.
func (t text) documents() iter.Seq2[document, error] {
	first := t.firstLine()
	if first[0] == '[' || string(bytes.TrimSpace(first)) == "{" {
		return t.streamed
	}
	return t.lines
}

func (t text) lines(yield func(document, error) bool) {
	var buf []byte
	for line := 1; ; {
		part, err := t.ReadSlice('\n')
		switch buf = append(buf, part...); {
		case len(buf) > maxRowBytes:
			yield(document{}, atLine(line, errLongRow))
			return
		case errors.Is(err, bufio.ErrBufferFull):
			continue
		case err != nil && !errors.Is(err, io.EOF):
			yield(document{}, err)
			return
		}
		if text := bytes.TrimSpace(buf); len(text) > 0 && !yield(document{line, text}, nil) || err != nil {
			return
		}
		buf, line = buf[:0], line+1
	}
}

func (t text) streamed(yield func(document, error) bool) {
	place := &tracker{r: t}
	// These faults are found later, where they cost only their own row.
	dec := jsontext.NewDecoder(place, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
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
