package direct

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/arena"
)

// largestSectorBytes is the most that Linux allows.
const largestSectorBytes = 64 << 10

// Sector is room for the least direct read on any disk.
type Sector struct{ memory []byte }

// NewSector returns one for one goroutine at a time.
func NewSector() *Sector {
	s := new(Sector)
	s.memory = arena.Make[byte](s, largestSectorBytes)
	return s
}

// Touch reads the start of a file, from the disk if it can, and returns once that has answered, with bytes or with an error.
func (s *Sector) Touch(fs vfs.FS, path string) {
	defer runtime.KeepAlive(s)
	if file, err := fs.Open(path); err == nil {
		defer file.Close()
		bypassCache(file)
		_, _ = file.ReadAt(s.memory, 0)
	}
}
