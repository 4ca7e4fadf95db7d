package kv

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tablesFS reports a read past the end of a table as corruption. Pebble 2.1 checks a table's size only as
// it opens it, and passes on a bare io.EOF from one that is cut short later.
type tablesFS struct{ vfs.FS }

func (fs tablesFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return tableFile{file, name}, nil
}

func (fs tablesFS) Unwrap() vfs.FS { return fs.FS }

type tableFile struct {
	vfs.File
	name string
}

func (f tableFile) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(data, offset)
	if n < len(data) && errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %s ends before byte %d", pebble.ErrCorruption, f.name, offset+int64(len(data)))
	}
	return n, err
}
