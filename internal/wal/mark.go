package wal

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mark notes the last frame that was synced, somewhere that survives the process but not the machine.
// A restored disk looks like an honest one from the inside; the mark is the outside witness.
type mark struct {
	file vfs.File
	buf  [16]byte
}

func openMark(fs vfs.FS, path string) (*mark, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	m := &mark{file: file}
	if _, err := file.ReadAt(m.buf[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, file.Close())
	}
	return m, nil
}

// vouchesFor reports whether a log that ends at p holds every frame that was ever acknowledged.
func (m *mark) vouchesFor(p position) bool {
	lineage, sequence := binary.BigEndian.Uint64(m.buf[:]), binary.BigEndian.Uint64(m.buf[8:])
	return sequence != 0 && lineage == p.lineage && sequence <= p.sequence
}

func (m *mark) set(p position) error {
	binary.BigEndian.PutUint64(m.buf[:], p.lineage)
	binary.BigEndian.PutUint64(m.buf[8:], p.sequence)
	_, err := m.file.WriteAt(m.buf[:], 0)
	return err
}
