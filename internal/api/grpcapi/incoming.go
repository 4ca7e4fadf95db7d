package grpcapi

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxListItems bounds the elements of all of a request's lists together. An empty write is 2 bytes
// on the wire and 200 decoded, so the limit on a message's size alone would allow 6 GB.
const maxListItems = 2_000_000

type message interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT(buf []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// incoming receives a message. It keeps a decoding error to itself, since gRPC would report that as
// an internal error and end the stream.
type incoming struct {
	message
	// ticket is charged before the message is decoded. Whoever serves the message releases it.
	ticket admit.Ticket
	size   int64
	err    error
}

// decodedItemBytes is about what an element of a list takes beyond its text.
const decodedItemBytes = 64

func (in *incoming) UnmarshalVT(data []byte) error {
	itemsLeft := maxListItems
	if in.err = in.ticket.MayDecode(int64(len(data))); in.err == nil {
		in.err = inspect(data, in.ProtoReflect().Descriptor(), &itemsLeft)
	}
	if in.err == nil {
		in.size = int64(len(data) + (maxListItems-itemsLeft)*decodedItemBytes)
		in.err = in.ticket.Hold(in.size)
	}
	if in.err == nil {
		in.err = decode(data, in.message)
	}
	if req, ok := in.message.(*recantpb.StreamRequest); ok && in.err != nil {
		req.Id = requestID(data)
	}
	return nil
}

// inspect refuses an unknown field, which may be a condition or a filter that a newer client relies on.
func inspect(data []byte, desc protoreflect.MessageDescriptor, itemsLeft *int) error {
	switch err := strict.Inspect(data, desc, itemsLeft); {
	case errors.Is(err, strict.ErrTooManyItems):
		return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "the request's lists hold more than %d items in all", maxListItems)
	case err != nil:
		return recantpb.Invalidf("%v", err)
	}
	return nil
}

// requestID finds the ID of a StreamRequest that was refused, so that the refusal can be matched to it.
func requestID(data []byte) (id uint64) {
	const idField = 1
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if number == idField && kind == protowire.VarintType {
			_, _, tagSize := protowire.ConsumeTag(data)
			id, _ = protowire.ConsumeVarint(data[tagSize:])
		}
		data = data[size:]
	}
	return id
}
