package column

import (
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

const (
	sectorBytes = 4 << 10
	// sectorAttempts keep a glitch from passing for a bad sector.
	sectorAttempts = 3
)

// renew replaces a file with a copy, which is on other sectors. The caller syncs the directory.
func renew(disk vfs.FS, path string) error {
	if err := copyWhole(disk, path, path+".new"); err != nil {
		return err
	}
	return disk.Rename(path+".new", path)
}

// copyWhole is copyFile for all of a file.
func copyWhole(disk vfs.FS, from, to string) error {
	return copyFile(disk, from, to, math.MaxInt64, nil)
}

// copyFile durably copies up to so many bytes of a file, and adds a trailer. A sector that cannot be read becomes zeros.
// Those fail their checksums, so the copy is mended like any damaged file.
func copyFile(disk vfs.FS, from, to string, length int64, trailer []byte) (err error) {
	source, err := disk.Open(from, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	made, err := disk.Create(to, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, made.Close()) }()
	if _, err := io.Copy(made, io.NewSectionReader(pastBadSectors{source}, 0, min(length, info.Size()))); err != nil {
		return err
	}
	if _, err := made.Write(slices.Clone(trailer)); err != nil { // a vfs.File may alter what it is given
		return err
	}
	return made.Sync()
}

// pastBadSectors reads zeros in their place.
type pastBadSectors struct{ file io.ReaderAt }

func (p pastBadSectors) ReadAt(data []byte, offset int64) (int, error) {
	if n, err := p.file.ReadAt(data, offset); !codec.IsBadSector(err) {
		return n, err
	}
	for at := 0; at < len(data); at += sectorBytes {
		if err := p.readSector(data[at:min(at+sectorBytes, len(data))], offset+int64(at)); err != nil {
			return at, err
		}
	}
	return len(data), nil
}

func (p pastBadSectors) readSector(sector []byte, offset int64) error {
	for range sectorAttempts {
		if n, err := p.file.ReadAt(sector, offset); n == len(sector) {
			return nil
		} else if !codec.IsBadSector(err) {
			return err
		}
	}
	clear(sector)
	return nil
}
