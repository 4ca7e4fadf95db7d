package column

import (
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
)

// maxUnsynced bounds the finished files that a column keeps open for the next Sync.
const maxUnsynced = 16

// output takes what has been appended to the files. Even a write to the kernel's cache can wait for
// the disk, or for memory to be freed, and the appender is the loop that serves all Raft groups.
type output struct {
	// held is the lock on the rest. It is held across I/O, so it is no mutex.
	held chan struct{}
	// The segments before next are whole in their files. file is the next one's, once it is open.
	next     int
	file     vfs.File
	unsynced []vfs.File // of the segments finished since the last Sync
	newFiles bool
	// err is the first failure. A sync that has failed may seem to succeed when it is repeated.
	err error
}

func (o *output) lock()   { o.held <- struct{}{} }
func (o *output) unlock() { <-o.held }

// extend adds whole frames to a segment, with its column locked.
func (s *segment) extend(data []byte) {
	s.Size, s.Sum = s.Size+int64(len(data)), crc32.Update(s.Sum, crc32.IEEETable, data)
	s.unwrittenMu.Lock()
	defer s.unwrittenMu.Unlock()
	s.unwritten = append(s.unwritten, data...)
}

func (s *segment) writtenBytes() int64 {
	s.unwrittenMu.Lock()
	defer s.unwrittenMu.Unlock()
	return s.written
}

func (s *segment) isWritten(offset int64) bool { return offset < s.writtenBytes() }

// readUnwritten fills buf, which is for one frame, if that is not yet in the file.
func (s *segment) readUnwritten(buf []byte, offset int64) bool {
	s.unwrittenMu.Lock()
	defer s.unwrittenMu.Unlock()
	return offset >= s.written && copy(buf, s.unwritten[offset-s.written:]) == len(buf)
}

// writeTo moves the unwritten bytes to the segment's file, and has the system start on them.
func (s *segment) writeTo(file vfs.File) error {
	s.unwrittenMu.Lock()
	data := s.unwritten
	s.unwrittenMu.Unlock()
	if len(data) == 0 {
		return nil
	}
	if _, err := file.WriteAt(data, s.written); err != nil {
		return err
	}
	s.unwrittenMu.Lock()
	s.written, s.unwritten = s.written+int64(len(data)), append(s.unwritten[:0], s.unwritten[len(data):]...)
	s.unwrittenMu.Unlock()
	_, err := file.SyncTo(s.written)
	return err
}

func (c *Column) writeSegments() (err error) {
	for o := &c.output; ; o.next++ {
		seg, desc := c.segmentAt(o.next)
		if seg == nil {
			return nil
		}
		if o.file == nil {
			if o.file, err = c.fs.OpenReadWrite(seg.path, vfs.WriteCategoryUnspecified); err != nil {
				o.file = nil
				return err
			}
			o.newFiles = true
		}
		if err := seg.writeTo(o.file); err != nil || !desc.Sealed() {
			return err
		}
		seg.unwrittenMu.Lock()
		seg.unwritten = nil
		seg.unwrittenMu.Unlock()
		if o.unsynced, o.file = append(o.unsynced, o.file), nil; len(o.unsynced) > maxUnsynced {
			if err := o.syncFinished(); err != nil {
				return err
			}
		}
	}
}

// Writeback passes all but the tail to the system and has it start writing, so that the next Sync
// has little to do. Until then those bytes take memory.
func (c *Column) Writeback() error {
	o := &c.output
	o.lock()
	defer o.unlock()
	if o.err == nil {
		o.err = c.writeSegments()
	}
	return o.err
}

// Sync makes the files durable, as far as any State returned before it.
func (c *Column) Sync() error {
	o := &c.output
	o.lock()
	defer o.unlock()
	c.mu.RLock()
	stated := c.stated
	c.mu.RUnlock()
	if o.err == nil {
		o.err = c.writeSegments()
	}
	if o.err != nil {
		return o.err
	}
	o.err = o.syncFinished()
	if o.file != nil {
		o.err = errors.Join(o.err, o.file.SyncData())
	}
	if o.err == nil {
		o.err = c.list(stated)
	}
	if o.newFiles {
		o.err = errors.Join(o.err, durable.SyncDir(c.fs, c.opts.Dir))
	}
	if o.newFiles = false; o.err == nil {
		c.mu.Lock()
		c.synced = o.next
		c.mu.Unlock()
	}
	return o.err
}

func (o *output) syncFinished() (err error) {
	for _, file := range o.unsynced {
		err = errors.Join(err, file.SyncData(), file.Close())
	}
	o.unsynced = nil
	return err
}

// closeFiles does not sync them.
func (o *output) closeFiles() (err error) {
	if o.file != nil {
		err = o.file.Close()
	}
	for _, file := range o.unsynced {
		err = errors.Join(err, file.Close())
	}
	o.file, o.unsynced = nil, nil
	return err
}
