package direct

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorBytes is what offsets, lengths and memory must be multiples of, on any usual disk.
const sectorBytes = 4 << 10

// Writer appends to a new file, MaxBytes at a time. The file ends with zeros, up to a whole sector.
type Writer struct {
	file vfs.File // nil once closed
	// buf is the file from offset on. Both start on a sector.
	buf    []byte
	offset int64
	direct bool
}

// Create creates a file. With bypass its bytes go past the system's cache, if they can.
func Create(fs vfs.FS, path string, bypass bool) (*Writer, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file, buf: aligned(MaxBytes)[:0], direct: bypass && bypassCache(file)}, nil
}

// aligned returns memory that starts on a sector.
func aligned(bytes int) []byte {
	memory := make([]byte, bytes+sectorBytes)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%sectorBytes:][:bytes:bytes]
}

// Write appends data.
func (w *Writer) Write(data []byte) error {
	for len(data) > 0 {
		n := min(len(data), MaxBytes-len(w.buf))
		w.buf, data = append(w.buf, data[:n]...), data[n:]
		if len(w.buf) < MaxBytes {
			break
		}
		if err := w.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// Flush lets readers of the file see all that has been written. A last sector that is not full is
// written again by the next.
func (w *Writer) Flush() error {
	if len(w.buf) == 0 {
		return nil
	}
	whole, padded := len(w.buf)&^(sectorBytes-1), w.buf[:(len(w.buf)+sectorBytes-1)&^(sectorBytes-1)]
	clear(padded[len(w.buf):])
	if err := w.write(padded); err != nil {
		return err
	}
	w.buf, w.offset = append(w.buf[:0], w.buf[whole:]...), w.offset+int64(whole)
	if w.direct || whole == 0 {
		return nil
	}
	_, err := w.file.SyncTo(w.offset) // one large sync at the end would hold up others' on the same disk
	return err
}

// write turns to the cache for good if the disk wants more alignment than sectorBytes.
func (w *Writer) write(sectors []byte) error {
	if w.direct {
		if _, err := writeDirectly(w.file, sectors, w.offset); !errors.Is(err, syscall.EINVAL) {
			return err
		}
		if err := useCache(w.file); err != nil {
			return err
		}
		w.direct = false
	}
	_, err := w.file.WriteAt(sectors, w.offset)
	return err
}

// Close makes the file's bytes durable, and closes it.
func (w *Writer) Close() error {
	err := errors.Join(w.Flush(), w.file.SyncData(), w.file.Close())
	w.file = nil
	return err
}

// Abandon closes the file, if Close has not, and promises nothing of its bytes.
func (w *Writer) Abandon() {
	if w.file != nil {
		_ = w.file.Close() // nobody wants the bytes
		w.file = nil
	}
}
