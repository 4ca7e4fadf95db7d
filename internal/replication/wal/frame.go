package wal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A frame is a checksum, the body's length, the format version, and the body: a wire.LogFrame.
// The checksum also covers the file's number, so what a reused file held before is never a frame.
const (
	formatVersion = byte(format.Framing)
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

// frameBytes returns the least length of the frame that data begins with.
func frameBytes(data []byte) int {
	if len(data) < headerBytes {
		return headerBytes
	}
	return headerBytes + int(binary.BigEndian.Uint32(data[4:]))
}

// cutBody returns the body of the frame at the start of data, and what follows it. A torn, damaged or stale frame gives nil.
func cutBody(data []byte, file uint64) (body, rest []byte) {
	end := frameBytes(data)
	if end > len(data) || binary.BigEndian.Uint32(data) != checksum(file, data[4:end]) {
		return nil, nil
	}
	return data[headerBytes:end], data[end:]
}

// cutFrame is cutBody, and decodes the frame.
func cutFrame(data []byte, file uint64) (*wire.LogFrame, []byte, error) {
	body, rest := cutBody(data, file)
	if body == nil {
		return nil, nil, nil
	}
	if err := cluster.CheckReadable("the log", cluster.Format(data[8])); err != nil {
		return nil, nil, err
	}
	frame := &wire.LogFrame{}
	return frame, rest, strict.Unmarshal(body, frame)
}
