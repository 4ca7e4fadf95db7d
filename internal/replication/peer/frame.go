package peer

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Kind says what a frame holds.
type Kind uint8

// The kinds of frame.
const (
	hello Kind = iota
	// Raft is a group's ID and one of its Raft messages.
	Raft
	// Probe asks whether the sender still leads some groups, and ProbeAnswer lists those that it does.
	Probe
	ProbeAnswer
	// Poll asks for terms and log ends, on behalf of doubtful replicas.
	Poll
	PollAnswer
	// WantLead asks a leader to hand groups back to their preferred leader.
	WantLead
	// Census asks where logs really end, on behalf of replicas that wait.
	Census
	CensusAnswer
	// twin tells a process that another runs as its node.
	twin
	// Canvass asks how far a log must reach, on behalf of a read with no leader. It is from format 5.
	Canvass
	CanvassAnswer
)

// A frame is its payload's length, its kind, the sender's hybrid clock and the payload.
const frameHeaderBytes = 4 + 1 + 8

// keptBufferBytes is the largest buffer that is kept for reuse.
const keptBufferBytes = 4 << 20

// Encoder appends a frame's payload to buf.
type Encoder func(buf []byte) []byte

// Message is a generated message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buf []byte) (int, error)
}

// Encode returns the encoder of m.
func Encode(m Message) Encoder {
	return func(buf []byte) []byte {
		size := m.SizeVT()
		buf = slices.Grow(buf, size)[:len(buf)+size]
		if _, err := m.MarshalToSizedBufferVT(buf[len(buf)-size:]); err != nil {
			panic(err) // generated code has no way to fail
		}
		return buf
	}
}

func appendFrame(buf []byte, kind Kind, clock hlc.Timestamp, encode Encoder) []byte {
	start := len(buf)
	buf = append(buf, 0, 0, 0, 0, byte(kind))
	buf = encode(binary.BigEndian.AppendUint64(buf, uint64(clock)))
	binary.BigEndian.PutUint32(buf[start:], uint32(len(buf)-start-frameHeaderBytes))
	return buf
}

type frameReader struct {
	in     io.Reader
	header [frameHeaderBytes]byte
	buf    []byte
}

// next returns a payload that lasts until the next call.
func (r *frameReader) next() (Kind, hlc.Timestamp, []byte, error) {
	if _, err := io.ReadFull(r.in, r.header[:]); err != nil {
		return 0, 0, nil, err
	}
	size := int(binary.BigEndian.Uint32(r.header[:]))
	if size > maxMessageBytes {
		return 0, 0, nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, maxMessageBytes)
	}
	payload := slices.Grow(r.buf[:0], size)[:size]
	if cap(payload) <= keptBufferBytes {
		r.buf = payload
	}
	_, err := io.ReadFull(r.in, payload)
	return Kind(r.header[4]), hlc.Timestamp(binary.BigEndian.Uint64(r.header[5:])), payload, err
}
