package column

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// fileHeader starts every segment. Its last byte is the format version.
const fileHeader = "RECANTS\x01"

// errReplaced tells a reader that its segment's handle was retired, and that it must look again.
var errReplaced = errors.New("the segment was replaced")

// segment is a Segment's file, opened for reading on demand.
type segment struct {
	Segment // guarded by the column's lock, and constant once sealed
	number  int
	path    string
	files   *Files
	// next is Entry.Next, once the segment is among the column's older ones, and then constant.
	next hlc.Timestamp
	// remote stands in for the file of an evicted segment.
	remote Remote

	damaged  atomic.Bool
	replaced atomic.Bool
	used     atomic.Bool                 // read since the pool's hand last passed
	index    atomic.Pointer[packedIndex] // of a sealed segment, while its file is open

	mu   sync.RWMutex // held for reading while file is in use
	file vfs.File
	// direct is a second handle, which bypasses the system's cache. It is closed with the first.
	direct      vfs.File
	triedDirect bool

	// The file has the bytes before written, and unwritten is the rest.
	unwrittenMu sync.Mutex
	written     int64
	unwritten   []byte
}

// damage records that the file is bad, and returns the error for the reader.
func (s *segment) damage(cause error) error {
	if s.replaced.Load() {
		return errReplaced
	}
	if s.remote != nil { // no other replica could cure it
		return fmt.Errorf("the archive's copy of %s: %w", s.path, cause)
	}
	s.damaged.Store(true)
	return codec.Damaged("%s: %w", s.path, cause)
}

func (s *segment) touch() {
	if !s.used.Load() {
		s.used.Store(true)
	}
}

// readAt fills buf. Every failed read counts as damage, since another replica can cure it.
func (s *segment) readAt(buf []byte, offset int64) error {
	if s.remote != nil {
		return s.remote.ReadAt(buf, offset)
	}
	if s.readUnwritten(buf, offset) {
		return nil
	}
	return s.withFile(func(file vfs.File) error {
		if n, err := file.ReadAt(buf, offset); n < len(buf) {
			return s.damage(err)
		}
		return nil
	})
}

func (s *segment) withFile(use func(vfs.File) error) error {
	s.touch()
	for {
		s.mu.RLock()
		if s.file != nil {
			err := use(s.file)
			s.mu.RUnlock()
			return err
		}
		s.mu.RUnlock()
		if err := s.open(); err != nil {
			return err
		}
	}
}

func (s *segment) open() error {
	if s.replaced.Load() {
		return errReplaced
	}
	file, err := s.files.fs.Open(s.path, vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return s.damage(err)
	} else if err != nil {
		return err
	}
	s.mu.Lock()
	if s.file != nil || s.replaced.Load() {
		s.mu.Unlock()
		return file.Close()
	}
	s.file = file
	s.mu.Unlock()
	s.files.admit(s)
	return nil
}

// release closes the file and forgets the index, until the next read.
func (s *segment) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeFiles()
}

func (s *segment) closeFiles() {
	for _, file := range []vfs.File{s.file, s.direct} {
		if file != nil {
			_ = file.Close() // it was only read
		}
	}
	s.file, s.direct, s.triedDirect = nil, nil, false
	s.index.Store(nil)
}

func (s *segment) retire() {
	s.replaced.Store(true)
	s.release()
}

// tryRetire is retire, unless that would wait for a read.
func (s *segment) tryRetire() bool {
	if !s.mu.TryLock() {
		return false
	}
	defer s.mu.Unlock()
	s.replaced.Store(true)
	s.closeFiles()
	return true
}

// sealedIndex returns the index in the footer.
func (s *segment) sealedIndex() (*packedIndex, error) {
	if index := s.index.Load(); index != nil {
		s.touch()
		return index, nil
	}
	b := buffers{stored: make([]byte, s.Size-s.IndexAt)}
	if err := s.readAt(b.stored, s.IndexAt); err != nil {
		return nil, err
	}
	packed, err := b.unpack(b.stored, s.First)
	if err != nil {
		return nil, s.damage(err)
	}
	index, err := parseIndex(packed, s.IndexAt)
	if err != nil {
		return nil, s.damage(err)
	}
	if s.index.Swap(index) == nil && s.remote != nil {
		s.files.admit(s) // as a local one was when its file was opened
	}
	return index, nil
}

// Files bounds how many segments are open for reading, each with its index, over many columns.
type Files struct {
	fs    vfs.FS
	limit int

	mu   sync.Mutex
	open []*segment
	hand int
}

// NewFiles returns a pool that keeps at most limit files of fs open.
func NewFiles(fs vfs.FS, limit int) *Files { return &Files{fs: fs, limit: limit} }

// admit counts s as open, and closes another segment if that passes the limit.
func (f *Files) admit(s *segment) {
	f.mu.Lock()
	if len(f.open) < f.limit {
		f.open = append(f.open, s)
		f.mu.Unlock()
		return
	}
	for spared := 0; spared < f.limit && f.open[f.hand].used.Swap(false); spared++ {
		f.hand = (f.hand + 1) % f.limit
	}
	victim := f.open[f.hand]
	f.open[f.hand] = s
	f.hand = (f.hand + 1) % f.limit
	f.mu.Unlock()
	if victim != s {
		victim.release()
	}
}
