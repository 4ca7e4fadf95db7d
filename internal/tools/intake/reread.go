package intake

import (
	"bytes"
	"io"
	"os"
	"sync"

	"github.com/harbor-mutual/recant/recantpb"
)

// rereader returns a function that gives r anew, from its present place, at each call. What cannot be rewound, such
// as a pipe, is copied to a spool as it is read.
func rereader(r io.Reader, copied *spool) func() (io.Reader, error) {
	file, isFile := r.(io.Seeker)
	if isFile {
		if start, err := file.Seek(0, io.SeekCurrent); err == nil {
			return func() (io.Reader, error) {
				_, err := file.Seek(start, io.SeekStart)
				return r, err
			}
		}
	}
	unread := io.MultiReader(io.TeeReader(r, copied)) // which does not ask a terminal for more after its end
	return func() (io.Reader, error) {
		whole := io.MultiReader(copied.reader(), struct{ io.Reader }{unread})
		if isFile {
			return pipedInput{whole}, nil
		}
		return whole, nil
	}
}

// pipedInput is a file that cannot be rewound. It ends wherever its writer dies, with no error.
type pipedInput struct{ io.Reader }

// markPiped is for input that is read only once.
func markPiped(r io.Reader) io.Reader {
	if file, isFile := r.(io.Seeker); isFile {
		if _, err := file.Seek(0, io.SeekCurrent); err != nil {
			return pipedInput{r}
		}
	}
	return r
}

// spool keeps the first chunkBytes that it is given in memory, and the rest in a temporary file.
type spool struct {
	mu       sync.Mutex // an interrupted import closes it while a read may still be under way
	start    bytes.Buffer
	rest     *os.File
	size     int64 // of rest
	unlinked bool
}

func (s *spool) Write(p []byte) (n int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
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
		return n, recantpb.Invalidf("every row is checked before any is written, and the input could not be copied for that (%v); name a file, or set TMPDIR", err)
	}
	s.size += int64(n)
	return n, nil
}

func (s *spool) reader() io.Reader {
	return io.MultiReader(bytes.NewReader(s.start.Bytes()), io.NewSectionReader(s.rest, 0, s.size))
}

func (s *spool) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rest == nil {
		return
	}
	_ = s.rest.Close() // nothing in it is needed now
	if !s.unlinked {
		_ = os.Remove(s.rest.Name())
	}
}
