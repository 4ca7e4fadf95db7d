package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

// tablesFS reports as corruption what Pebble 2.1 would pass on as a plain error, or not survive:
//
//   - a read past the end of a table, as Pebble checks its size only as it opens it;
//   - a bad sector in a table or in the manifest;
//   - a table's footer that names an older format. It has no checksum, and Pebble panics on blocks of another format.
type tablesFS struct{ vfs.FS }

// A table ends with its format's number and a magic. tableFormat is the number that FormatColumnarBlocks writes.
const (
	tableMagic  = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
	tableFormat = 5
)

func (fs tablesFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	switch {
	case err != nil:
		return file, err
	case strings.HasPrefix(fs.PathBase(name), "MANIFEST-"):
		return manifestFile{file}, nil
	case !strings.HasSuffix(name, ".sst"):
		return file, nil
	}
	table := tableFile{file, name}
	if err := table.checkFormat(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return table, nil
}

func (fs tablesFS) Unwrap() vfs.FS { return fs.FS }

type tableFile struct {
	vfs.File
	name string
}

func (f tableFile) checkFormat() error {
	end := make([]byte, 4+len(tableMagic))
	info, err := f.Stat()
	if err != nil || info.Size() < int64(len(end)) {
		return err
	}
	if n, err := f.ReadAt(end, info.Size()-int64(len(end))); n < len(end) {
		return err
	}
	if format := binary.LittleEndian.Uint32(end); string(end[4:]) == tableMagic && format < tableFormat {
		return fmt.Errorf("%w: %s claims table format %d", pebble.ErrCorruption, f.name, format)
	}
	return nil
}

func (f tableFile) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(data, offset)
	if codec.IsBadSector(err) { // a glitch is no reason to rebuild the store
		n, err = f.File.ReadAt(data, offset)
	}
	if n < len(data) && errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %s ends before byte %d", pebble.ErrCorruption, f.name, offset+int64(len(data)))
	}
	return n, markBadSector(err)
}

type manifestFile struct{ vfs.File }

func (f manifestFile) Read(data []byte) (int, error) {
	n, err := f.File.Read(data)
	if n == 0 && codec.IsBadSector(err) {
		n, err = f.File.Read(data)
	}
	return n, markBadSector(err)
}

func markBadSector(err error) error {
	if codec.IsBadSector(err) {
		return fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
	}
	return err
}
