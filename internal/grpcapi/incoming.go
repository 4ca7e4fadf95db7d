package grpcapi

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harbor-mutual/recant/internal/admit"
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
	conn   *admit.Conn
	size   int64
	err    error
}

// decodedItemBytes is about what an element of a list takes beyond its text.
const decodedItemBytes = 64

func (in *incoming) UnmarshalVT(data []byte) error {
	in.conn.Took(len(data))
	itemsLeft := maxListItems
	if in.err = in.ticket.MayDecode(int64(len(data))); in.err == nil {
		in.err = inspect(data, in.ProtoReflect().Descriptor(), &itemsLeft)
	}
	if in.err == nil {
		in.size = int64(len(data) + (maxListItems-itemsLeft)*decodedItemBytes)
		in.err = in.ticket.Hold(in.size)
	}
	if in.err == nil {
		in.err = in.message.UnmarshalVT(data)
	}
	if req, ok := in.message.(*recantpb.StreamRequest); ok && in.err != nil {
		req.Id = requestID(data)
	}
	return nil
}

// inspect walks an encoded message without decoding it. It refuses an unknown field, which may be
// a condition or a filter that a newer client relies on. No request type contains itself, so the
// depth is bounded.
func inspect(data []byte, desc protoreflect.MessageDescriptor, itemsLeft *int) error {
	fields := desc.Fields()
	for len(data) > 0 {
		number, kind, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return malformed(desc, tagSize)
		}
		field := fields.ByNumber(number)
		if field == nil {
			return recantpb.Invalidf("%s has no field %d", desc.Name(), number)
		}
		size := protowire.ConsumeFieldValue(number, kind, data[tagSize:])
		if size < 0 {
			return malformed(desc, size)
		}
		if field.Cardinality() == protoreflect.Repeated {
			if *itemsLeft--; *itemsLeft < 0 {
				return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "the request's lists hold more than %d items in all", maxListItems)
			}
		}
		if inner := field.Message(); inner != nil && kind == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(data[tagSize:])
			if err := inspect(content, inner, itemsLeft); err != nil {
				return err
			}
		}
		data = data[tagSize+size:]
	}
	return nil
}

func malformed(desc protoreflect.MessageDescriptor, code int) error {
	return recantpb.Invalidf("malformed %s: %v", desc.Name(), protowire.ParseError(code))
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
