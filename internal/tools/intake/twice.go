package intake

import (
	"bufio"
	"bytes"
	"io"
	"os"

	"github.com/harbor-mutual/recant/recantpb"
)

// twice returns the text for a first reading, and again, which returns it anew once that has reached its end.
// A file that cannot be rewound, such as a pipe, is copied on the way. done frees the copy.
func (t text) twice() (first text, again func() (text, error), done func()) {
	if t.rewind != nil {
		return t, t.rewind, func() {}
	}
	copied, first := new(spool), t
	first.Reader = bufio.NewReader(io.TeeReader(t.Reader, copied))
	return first, func() (text, error) {
		t.Reader = bufio.NewReader(copied.reader())
		return t, nil
	}, copied.close
}

// rewinder returns a way to open r again from its present place, or nil if it has none.
func rewinder(r io.Reader, charset string) func() (text, error) {
	file, ok := r.(io.Seeker)
	if !ok {
		return nil
	}
	start, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil
	}
	return func() (text, error) {
		if _, err := file.Seek(start, io.SeekStart); err != nil {
			return text{}, err
		}
		return openText(r, charset)
	}
}

// spool keeps the first chunkBytes that it is given in memory, and the rest in a temporary file.
type spool struct {
	start    bytes.Buffer
	rest     *os.File
	size     int64 // of rest
	unlinked bool
}

func (s *spool) Write(p []byte) (n int, err error) {
	if s.start.Len() < chunkBytes {
		return s.start.Write(p)
	}
	if s.rest == nil {
		if s.rest, err = os.CreateTemp("", "recant-import-"); err == nil {
			s.unlinked = os.Remove(s.rest.Name()) == nil // so that even a kill leaves nothing; Windows refuses
		}
	}
	if err == nil {
		n, err = s.rest.Write(p)
	}
	if err != nil {
		return n, recantpb.Invalidf("a table is read twice, and this one could not be copied for that (%v); name a file, or set TMPDIR", err)
	}
	s.size += int64(n)
	return n, nil
}

func (s *spool) reader() io.Reader {
	if s.rest == nil {
		return &s.start
	}
	return io.MultiReader(&s.start, io.NewSectionReader(s.rest, 0, s.size))
}

func (s *spool) close() {
	if s.rest == nil {
		return
	}
	_ = s.rest.Close() // nothing in it is needed now
	if !s.unlinked {
		_ = os.Remove(s.rest.Name())
	}
}
