package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A copy is a stream of chunks, each a length, a checksum and the bytes. The checksum runs over all
// chunks so far, so it also shows one that is lost or repeated.
const (
	chunkHeaderBytes = 8
	// maxChunkBytes is above the largest row, which fits in a log entry.
	maxChunkBytes = 128 << 20
)

type chunkWriter struct {
	w   io.Writer
	sum uint32
	buf []byte
}

func (c *chunkWriter) write(chunk []byte) error {
	c.buf = binary.LittleEndian.AppendUint32(c.buf[:0], uint32(len(chunk)))
	c.sum = codec.Checksum(codec.Checksum(c.sum, c.buf), chunk)
	c.buf = append(binary.LittleEndian.AppendUint32(c.buf, c.sum), chunk...)
	_, err := c.w.Write(c.buf)
	return err
}

type chunkReader struct {
	r   io.Reader
	sum uint32
	buf []byte
}

// errBadCopy is not ErrDamaged: it says nothing about the replica that receives the copy.
var errBadCopy = errors.New("the copy is malformed")

// next returns a chunk, which lasts until the next call.
func (c *chunkReader) next() ([]byte, error) {
	var header [chunkHeaderBytes]byte
	if err := c.fill(header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > maxChunkBytes {
		return nil, errBadCopy
	}
	c.buf = slices.Grow(c.buf[:0], int(length))[:length]
	if err := c.fill(c.buf); err != nil {
		return nil, err
	}
	if c.sum = codec.Checksum(codec.Checksum(c.sum, header[:4]), c.buf); c.sum != binary.LittleEndian.Uint32(header[4:]) {
		return nil, errBadCopy
	}
	return c.buf, nil
}

// rowChunkBytes is how many bytes of rows are gathered into one chunk.
const rowChunkBytes = 256 << 10

// rowWriter writes rows for readRows.
type rowWriter struct {
	out   *chunkWriter
	chunk []byte
}

func (w *rowWriter) add(key, value string) error {
	if w.chunk = codec.AppendBytes(codec.AppendBytes(w.chunk, key), value); len(w.chunk) < rowChunkBytes {
		return nil
	}
	full := w.chunk
	w.chunk = w.chunk[:0]
	return w.out.write(full)
}

// end writes the last rows, and then the empty chunk that ends them.
func (w *rowWriter) end() error {
	if len(w.chunk) > 0 {
		if err := w.out.write(w.chunk); err != nil {
			return err
		}
	}
	return w.out.write(nil)
}

// readRows visits rows, which last until the next.
func readRows(in *chunkReader, visit func(key, value string) error) error {
	for {
		chunk, err := in.next()
		if err != nil || len(chunk) == 0 {
			return err
		}
		for r := codec.NewReader(chunk); r.More(); {
			key, value := r.Bytes(), r.Bytes()
			if r.Failed() {
				return errBadCopy
			}
			if err := visit(viewString(key), viewString(value)); err != nil {
				return err
			}
		}
	}
}

func (c *chunkReader) fill(buf []byte) error {
	if _, err := io.ReadFull(c.r, buf); err != nil {
		return fmt.Errorf("the copy ended early: %w", err)
	}
	return nil
}
