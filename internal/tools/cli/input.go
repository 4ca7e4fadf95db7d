package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
)

var errInputChanged = errors.New("the file changed while it was being read; wait until nothing writes to it, or use a copy")

// open opens a file, or standard input for "-". A regular file cannot be read any further once it has changed.
func (a *app) open(name string) (io.ReadCloser, error) {
	if name == "-" {
		if file, ok := a.stdin.(*os.File); ok {
			return unclosed{unchanging(file)}, nil
		}
		return io.NopCloser(a.stdin), nil
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	return unchanging(file), nil
}

// unclosed is io.NopCloser, but lets a file be told from a pipe.
type unclosed struct{ io.ReadSeeker }

func (unclosed) Close() error { return nil }

// unchangedFile gives only what a regular file held when it was opened. Without it, a file that is written
// again would end early, in the middle of a row perhaps, or go on with the rest of another row.
type unchangedFile struct {
	io.ReadSeekCloser
	stat   func() (fs.FileInfo, error)
	opened fs.FileInfo
}

func unchanging(file *os.File) io.ReadSeekCloser {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return file
	}
	return unchangedFile{file, file.Stat, info}
}

// Read looks at the file after it has read, so that no change can come between the check and the bytes that it vouches for.
func (f unchangedFile) Read(p []byte) (int, error) {
	n, readErr := f.ReadSeekCloser.Read(p)
	now, err := f.stat()
	switch {
	case err != nil:
		return 0, err
	case now.Size() != f.opened.Size() || !now.ModTime().Equal(f.opened.ModTime()):
		return 0, &fs.PathError{Op: "read", Path: f.opened.Name(), Err: errInputChanged}
	}
	return n, readErr
}
