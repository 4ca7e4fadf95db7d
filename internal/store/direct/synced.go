package direct

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// keptBytes is the largest buffer that a Synced keeps for its next write.
const keptBytes = 16 * MaxBytes

// errNotDirect says that a write must go through the cache instead. It may have changed the sectors that it was given.
var errNotDirect = errors.New("the file takes no direct write")

// Synced is a file whose writes are durable when they return, for one goroutine at a time.
//
// Where the file has its sectors already, one call writes and syncs them, past the system's cache. That saves
// finding, filling and cleaning pages that nobody reads. See journal/fixed-cost.md.
type Synced struct {
	file vfs.File
	// room is how far the file may be written directly. It is zero once writes go through the cache, which is for good.
	room         int64
	writeSectors func(file vfs.File, sectors []byte, offset int64) error
	// buf begins with the last sector that was written.
	buf []byte
}

// NewSynced takes over the writes to a file. The caller still closes it.
func NewSynced(file vfs.File) *Synced {
	s := &Synced{file: file, writeSectors: writeDurably}
	if info, err := file.Stat(); err == nil && info.Size() > 0 && overwritesInPlace(file) && bypassCache(file) {
		s.room = wholeSectors(info.Size())
	}
	return s
}

func wholeSectors(bytes int64) int64 { return (bytes + sectorBytes - 1) &^ (sectorBytes - 1) }

// WriteAt must begin at the start of a sector, or in the one where the last write ended.
// The rest of the sector where it ends may become zeros.
func (s *Synced) WriteAt(data []byte, offset int64) error {
	if s.room > 0 {
		if err := s.overwrite(data, offset); !errors.Is(err, errNotDirect) {
			return err
		}
		if err := useCache(s.file); err != nil {
			return err
		}
		s.room, s.buf = 0, nil
	}
	if _, err := s.file.WriteAt(data, offset); err != nil {
		return err
	}
	return s.file.SyncData()
}

// overwrite gives the first sector's earlier bytes again, as the cache would, so a torn write leaves them as they were.
func (s *Synced) overwrite(data []byte, offset int64) error {
	kept := offset % sectorBytes
	end := kept + int64(len(data))
	size := wholeSectors(end)
	if len(data) == 0 || offset-kept+size > s.room {
		return errNotDirect
	}
	sectors := s.buf
	if int64(len(sectors)) < size {
		sectors = aligned(int(max(size, min(2*size, keptBytes))))
		copy(sectors, s.buf[:kept])
	}
	copy(sectors[kept:], data)
	clear(sectors[end:size])
	if err := s.writeSectors(s.file, sectors[:size], offset-kept); err != nil {
		return err
	}
	if s.buf = sectors; len(sectors) > keptBytes {
		s.buf = aligned(sectorBytes)
	}
	copy(s.buf, sectors[size-sectorBytes:size])
	return nil
}
