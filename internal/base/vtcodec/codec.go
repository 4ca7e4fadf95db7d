// Package vtcodec is the gRPC codec of nodes and clients. Its wire format is plain protobuf, so the
// other side may use any codec; it saves reflection and garbage on this side.
//
// A decoded message never points into a pooled buffer, so callers may keep it. Unlike the standard
// codec, this one does not check that strings are UTF-8.
package vtcodec

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/strict"
)

// Codec is an encoding.CodecV2. It uses a message's vtproto methods, and the protobuf library for
// messages that have none, such as those of the health and reflection services.
type Codec struct {
	// Strict refuses a message with a field that this build does not know.
	Strict bool
}

type vtMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buf []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// A watched message is told when gRPC has finished with its encoding, unless its connection fails first.
type watched interface{ Sent() }

// watchingPool takes back the buffer of one watched message.
type watchingPool struct {
	mem.BufferPool
	message watched
}

func (p watchingPool) Put(buf *[]byte) {
	p.BufferPool.Put(buf)
	p.message.Sent()
}

// poolFor returns the pool that is to take back v's buffer.
func poolFor(v any, buf []byte) mem.BufferPool {
	message, ok := v.(watched)
	switch {
	case !ok:
		return Pool
	case mem.IsBelowBufferPoolingThreshold(cap(buf)): // gRPC never gives it back
		message.Sent()
		return Pool
	}
	return watchingPool{Pool, message}
}

// Name returns the content subtype, which is that of the standard codec.
func (Codec) Name() string { return "proto" }

// Marshal encodes v into a pooled buffer, which gRPC frees once it is sent.
func (Codec) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case vtMessage:
		buf := Pool.Get(m.SizeVT())
		if _, err := m.MarshalToSizedBufferVT(*buf); err != nil {
			Pool.Put(buf)
			return nil, err
		}
		return mem.BufferSlice{mem.NewBuffer(buf, poolFor(v, *buf))}, nil
	case proto.Message:
		data, err := proto.Marshal(m)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("cannot encode %T: not a protobuf message", v)
	}
}

// Unmarshal decodes data into v, which must be empty: vtproto merges into what is there.
func (c Codec) Unmarshal(data mem.BufferSlice, v any) error {
	buf := data.MaterializeToBuffer(Pool)
	defer buf.Free()
	if m, ok := v.(strict.Message); ok && c.Strict {
		return strict.Unmarshal(buf.ReadOnlyData(), m)
	}
	switch m := v.(type) {
	case vtMessage:
		return m.UnmarshalVT(buf.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(buf.ReadOnlyData(), m)
	default:
		return fmt.Errorf("cannot decode into %T: not a protobuf message", v)
	}
}
