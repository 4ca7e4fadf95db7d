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

func (c *chunkReader) fill(buf []byte) error {
	if _, err := io.ReadFull(c.r, buf); err != nil {
		return fmt.Errorf("the copy ended early: %w", err)
	}
	return nil
}
