// Package intake reads what people hand to the command line: lists of keys, files of records, and
// dates. It takes them as editors and spreadsheets save them. Where one could mean two things it
// does not choose, but stops with the line, the value and the fix. Its memory does not grow with a file.
package intake

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxRowBytes stops a quote that is never closed from drawing the whole file into memory.
	maxRowBytes = recantpb.MaxBatchBytes
	// headBytes is how much of a file is looked at to tell its form.
	headBytes = 1 << 20
	// mark begins a line wherever a file that had one was joined on. Only inside quotes is it text there.
	mark = readable.ByteOrderMark
)

var errLongRow = recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "a row has over %d bytes", maxRowBytes)

// text is a file as UTF-8.
type text struct {
	*bufio.Reader
	// head is the file's beginning. It is valid until the first read.
	head []byte
	// badBytes is the error for a row that is not valid UTF-8.
	badBytes error
	// stop returns an error once no more rows should be read.
	stop  func() error
	piped bool
}

// openText decodes r as its byte-order mark says or, if it has none, as charset. The default is UTF-8.
func openText(r io.Reader, charset string) (t text, err error) {
	t.stop = func() error { return nil }
	_, t.piped = r.(pipedInput)
	if r, t.badBytes, err = decode(r, cmp.Or(charset, defaultCharset)); err != nil {
		return t, err
	}
	t.Reader = bufio.NewReaderSize(r, headBytes)
	for start, _ := t.Peek(len(mark)); string(start) == mark; start, _ = t.Peek(len(mark)) {
		_, _ = t.Discard(len(mark)) // the first of some joined files had only its mark
	}
	if t.head, err = t.Peek(headBytes); err != nil && !errors.Is(err, io.EOF) {
		return t, err
	}
	if bytes.HasPrefix(t.head, []byte("PK\x03\x04")) {
		return t, recantpb.Invalidf("this is a workbook or a ZIP archive; save the sheet as CSV UTF-8")
	}
	return t, nil
}

func (t text) firstLine() []byte {
	_, first, _ := splitLine(bytes.TrimSpace(t.head), true)
	return bytes.TrimSpace(first)
}

// newLineScanner returns lines without the marks before them.
func newLineScanner(r io.Reader) *bufio.Scanner {
	return newScanner(r, func(data []byte, atEOF bool) (int, []byte, error) {
		length, line, err := splitLine(data, atEOF)
		return length, bytes.TrimLeft(line, mark), err
	})
}

func newScanner(r io.Reader, split bufio.SplitFunc) *bufio.Scanner {
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 64<<10), maxRowBytes)
	// A scanner says atEOF after a failed read too, when what is left may be only the start of a line.
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) { return split(data, atEOF && lines.Err() == nil) })
	return lines
}

// splitLine returns a line with its end, which is LF, CRLF or CR.
func splitLine(data []byte, atEOF bool) (length int, line []byte, _ error) {
	// A search of all the data for LF would make a file of CR lines take quadratic time.
	const stride = 1024
	for start := 0; start < len(data) && length == 0; start += stride {
		part := data[start:min(start+stride, len(data))]
		if lf := bytes.IndexByte(part, '\n'); lf >= 0 {
			part, length = part[:lf], start+lf+1
		}
		if cr := bytes.IndexByte(part, '\r'); cr >= 0 {
			length = start + cr + 1
		}
	}
	switch {
	case length > 0 && bytes.HasPrefix(data[length-1:], []byte("\r\n")):
		length++
	case length > 0 && (length < len(data) || data[length-1] == '\n'):
	case atEOF && len(data) > 0:
		length = len(data)
	default:
		return 0, nil, nil
	}
	return length, data[:length], nil
}

// scanError returns why a scanner has no more lines.
func scanError(lines *bufio.Scanner) error {
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return errLongRow
	}
	return cmp.Or(lines.Err(), io.EOF)
}

// lineEnds turns "\r\n" and "\r" into "\n".
type lineEnds struct {
	r       io.Reader
	afterCR bool
}

func (l *lineEnds) Read(p []byte) (int, error) {
	n, err := l.r.Read(p)
	if !l.afterCR && bytes.IndexByte(p[:n], '\r') < 0 {
		return n, err
	}
	out := p[:0]
	for _, c := range p[:n] {
		switch {
		case c == '\r':
			out = append(out, '\n')
		case c != '\n' || !l.afterCR:
			out = append(out, c)
		}
		l.afterCR = c == '\r'
	}
	return len(out), err
}

// tracker follows a parser that reads ahead. It tells the line of an offset, and fails once the parser is
// too far past the last offset that was asked about.
type tracker struct {
	r       io.Reader
	pending bytes.Buffer
	offset  int64 // of pending's first byte
	ends    int   // line ends before it
}

func (t *tracker) Read(p []byte) (int, error) {
	if t.pending.Len() > maxRowBytes {
		return 0, errLongRow
	}
	// Reading in full spares the parser from resuming a long value after every few bytes.
	start := t.pending.Len()
	_, err := io.CopyN(&t.pending, t.r, int64(min(len(p), headBytes)))
	return copy(p, t.pending.Bytes()[start:]), err
}

// lineAt takes offsets that do not fall.
func (t *tracker) lineAt(offset int64) int {
	passed := t.pending.Next(int(max(offset-t.offset, 0)))
	t.offset, t.ends = t.offset+int64(len(passed)), t.ends+bytes.Count(passed, []byte("\n"))
	return t.ends + 1
}

// isReadFailure reports whether an error comes from the file, and says nothing about its text.
func isReadFailure(err error) bool {
	_, found := errors.AsType[*fs.PathError](err)
	return found
}

// atLine names the line of an error, which is invalid input unless it has another code or is a failure to read.
func atLine(line int, err error) error {
	if isReadFailure(err) {
		return fmt.Errorf("line %d: %w", line, err)
	}
	e := recantpb.AsError(err, recantpb.Code_CODE_INVALID)
	return recantpb.Errorf(e.Code, "line %d: %s", line, e.Message)
}

func endsLine(line []byte) bool {
	return bytes.HasSuffix(line, []byte("\n")) || bytes.HasSuffix(line, []byte("\r"))
}
