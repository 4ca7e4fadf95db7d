package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/harbor-mutual/recant/internal/wire"
)

// A frame is a checksum, the body's length, the format version, and the body: a wire.LogFrame.
// The checksum also covers the file's number, so what a reused file held before is never a frame.
const (
	formatVersion = 1
	headerBytes   = 4 + 4 + 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(file uint64, data []byte) uint32 {
	return crc32.Update(uint32(file), castagnoli, data)
}

func appendFrame(buf []byte, file uint64, frame *wire.LogFrame) ([]byte, error) {
	size := frame.SizeVT()
	buf = slices.Grow(buf, headerBytes+size)[:len(buf)+headerBytes+size]
	out := buf[len(buf)-headerBytes-size:]
	binary.BigEndian.PutUint32(out[4:], uint32(size))
	out[8] = formatVersion
	_, err := frame.MarshalToSizedBufferVT(out[headerBytes:])
	binary.BigEndian.PutUint32(out, checksum(file, out[4:]))
	return buf, err
}

// cutFrame returns the frame at the start of data and what follows it. A torn, damaged or stale frame gives nil.
func cutFrame(data []byte, file uint64) (*wire.LogFrame, []byte, error) {
	if len(data) < headerBytes {
		return nil, nil, nil
	}
	end := headerBytes + int(binary.BigEndian.Uint32(data[4:]))
	if end > len(data) || binary.BigEndian.Uint32(data) != checksum(file, data[4:end]) {
		return nil, nil, nil
	}
	if data[8] != formatVersion {
		return nil, nil, fmt.Errorf("its format is version %d, and this program reads version %d", data[8], formatVersion)
	}
	frame := &wire.LogFrame{}
	return frame, data[end:], frame.UnmarshalVT(data[headerBytes:end])
}
