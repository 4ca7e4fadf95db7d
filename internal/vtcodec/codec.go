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
)

// Codec is an encoding.CodecV2. It uses a message's vtproto methods, and the protobuf library for
// messages that have none, such as those of the health and reflection services.
type Codec struct{}

type vtMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buf []byte) (int, error)
	UnmarshalVT(data []byte) error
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
		return mem.BufferSlice{mem.NewBuffer(buf, Pool)}, nil
	case proto.Message:
		data, err := proto.Marshal(m)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("cannot encode %T: not a protobuf message", v)
	}
}

// Unmarshal decodes data into v, which must be empty: vtproto merges into what is there.
func (Codec) Unmarshal(data mem.BufferSlice, v any) error {
	buf := data.MaterializeToBuffer(Pool)
	defer buf.Free()
	switch m := v.(type) {
	case vtMessage:
		return m.UnmarshalVT(buf.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(buf.ReadOnlyData(), m)
	default:
		return fmt.Errorf("cannot decode into %T: not a protobuf message", v)
	}
}
