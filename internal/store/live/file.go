package live

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

// file is opened, and its index read, when it is first needed. Most are a follower's, and never are.
type file struct {
	fs     vfs.FS
	path   string
	number uint64
	size   atomic.Pointer[size]
	opened atomic.Pointer[handles]
	// bad says that some of it cannot be read, and forged that its checksums do not tell which part.
	bad, forged atomic.Bool
	// users counts its readers, and one for the Dir or the Builder. The last closes it.
	users atomic.Int64
}

// size is how much of a file may be read. It is replaced and never changed.
type size struct {
	records, blocks int
	// end is where the blocks end and the index starts.
	end      int64
	indexSum uint32
	finished bool
	// index is nil until it has been read.
	index index
}

type handles struct{ cached, direct vfs.File }

func (d *Dir) newFile(number uint64) *file {
	f := &file{fs: d.fs, path: d.fs.PathJoin(d.path, fmt.Sprintf("%s%06d.seg", filePrefix, number)), number: number}
	f.size.Store(&size{})
	f.users.Store(1)
	return f
}

// acquire keeps the file open until release. It fails if the file has been closed.
func (f *file) acquire() bool {
	for n := f.users.Load(); n > 0; n = f.users.Load() {
		if f.users.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

func (f *file) release() {
	if f.users.Add(-1) == 0 {
		f.opened.Swap(nil).close()
	}
}

func (f *file) remove() {
	_ = f.fs.Remove(f.path) // Open deletes what is left
	f.release()
}

func (h *handles) close() {
	if h == nil {
		return
	}
	_ = h.cached.Close() // they were only read
	if h.direct != nil {
		_ = h.direct.Close()
	}
}

// open returns an acquired file's handles, or nil if it cannot.
func (f *file) open() *handles {
	if f.opened.Load() == nil {
		cached, err := f.fs.Open(f.path, vfs.RandomReadsOption)
		if err != nil {
			if errors.Is(err, fs.ErrNotExist) {
				f.bad.Store(true)
			}
			return nil
		}
		if h := (&handles{cached, direct.Open(f.fs, f.path)}); !f.opened.CompareAndSwap(nil, h) {
			h.close()
		}
	}
	return f.opened.Load()
}

// load is open, and also returns the file's size with the index.
func (f *file) load() (*handles, *size) {
	h, s := f.open(), f.size.Load()
	if h == nil {
		return nil, nil
	}
	if s.index.blocks() == s.blocks {
		return h, s
	}
	loaded := *s
	if loaded.index = readIndex(h.cached, s); loaded.index == nil {
		f.bad.Store(true)
		return nil, nil
	}
	f.size.Store(&loaded)
	return h, &loaded
}

// ReleaseIndexes frees the finished files' indexes, each until it is next needed.
func (d *Dir) ReleaseIndexes() {
	for _, p := range d.list.Load().parts {
		if s := *p.file.size.Load(); s.finished && s.index != nil {
			s.index = nil
			p.file.size.Store(&s)
		}
	}
}

// IndexBytes returns the memory that the files' indexes take.
func (d *Dir) IndexBytes() (total int) {
	for _, p := range d.list.Load().parts {
		total += len(p.file.size.Load().index)
	}
	return total
}

// readIndex returns a finished file's index, or nil if it is not the one listed.
func readIndex(from io.ReaderAt, s *size) index {
	x := make(index, s.blocks*indexEntryBytes)
	if n, _ := from.ReadAt(x, s.end); n < len(x) || codec.Checksum(0, x) != s.indexSum {
		return nil
	}
	for block, end := s.blocks-1, s.end; block >= 0; block, end = block-1, x.offset(block) {
		if x.offset(block) >= end {
			return nil
		}
	}
	return x
}

// endOf returns where a block ends.
func (s *size) endOf(block int) int64 {
	if block+1 < s.blocks {
		return s.index.offset(block + 1)
	}
	return s.end
}
