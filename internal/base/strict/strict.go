// Package strict decodes what nodes store and send to each other. It refuses a field that this build does
// not know, since to act on the rest, or to write it back, would silently drop what a newer build meant.
package strict

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Message is a pointer to a generated message.
type Message interface {
	proto.Message
	UnmarshalVT(data []byte) error
}

// Unmarshal decodes a message.
func Unmarshal(data []byte, m Message) error {
	itemsLeft := math.MaxInt
	if err := Inspect(data, m.ProtoReflect().Descriptor(), &itemsLeft); err != nil {
		return err
	}
	return m.UnmarshalVT(data)
}

// JSON decodes a document with the standard library's rules.
func JSON(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil || !decoder.More() {
		return err
	}
	return errors.New("there is more after the document")
}

// ErrTooManyItems says that a message's lists have more elements than were allowed.
var ErrTooManyItems = errors.New("too many items")

// Inspect walks an encoded message without decoding it, and counts the elements of its lists off itemsLeft.
// No message type contains itself, so the depth is bounded.
func Inspect(data []byte, desc protoreflect.MessageDescriptor, itemsLeft *int) error {
	return shapeOf(desc).inspect(data, itemsLeft)
}

// shape is what Inspect needs of a descriptor, whose own methods would cost more than the walk.
type shape struct {
	desc   protoreflect.MessageDescriptor
	fields []fieldShape // by number
}

type fieldShape struct {
	known, repeated bool
	message         *shape
}

// shapes has the shape of each descriptor that has been inspected.
var shapes sync.Map

func shapeOf(desc protoreflect.MessageDescriptor) *shape {
	if s, ok := shapes.Load(desc); ok {
		return s.(*shape)
	}
	s := newShape(desc, map[protoreflect.MessageDescriptor]*shape{})
	shapes.Store(desc, s)
	return s
}

func newShape(desc protoreflect.MessageDescriptor, begun map[protoreflect.MessageDescriptor]*shape) *shape {
	if s := begun[desc]; s != nil {
		return s
	}
	s, fields := &shape{desc: desc}, desc.Fields()
	begun[desc] = s
	for i := range fields.Len() {
		field := fields.Get(i)
		s.fields = append(s.fields, make([]fieldShape, max(int(field.Number())+1-len(s.fields), 0))...)
		s.fields[field.Number()] = fieldShape{known: true, repeated: field.Cardinality() == protoreflect.Repeated}
		if inner := field.Message(); inner != nil {
			s.fields[field.Number()].message = newShape(inner, begun)
		}
	}
	return s
}

func (s *shape) inspect(data []byte, itemsLeft *int) error {
	for len(data) > 0 {
		number, kind, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return malformed(s.desc, tagSize)
		}
		if int(number) >= len(s.fields) || !s.fields[number].known {
			return fmt.Errorf("%s has no field %d", s.desc.Name(), number)
		}
		var content []byte
		var size int
		if data = data[tagSize:]; kind == protowire.BytesType {
			content, size = protowire.ConsumeBytes(data)
		} else {
			size = protowire.ConsumeFieldValue(number, kind, data)
		}
		if size < 0 {
			return malformed(s.desc, size)
		}
		field := &s.fields[number]
		if field.repeated {
			if *itemsLeft--; *itemsLeft < 0 {
				return ErrTooManyItems
			}
		}
		if field.message != nil {
			if err := field.message.inspect(content, itemsLeft); err != nil {
				return err
			}
		}
		data = data[size:]
	}
	return nil
}

func malformed(desc protoreflect.MessageDescriptor, code int) error {
	return fmt.Errorf("malformed %s: %w", desc.Name(), protowire.ParseError(code))
}
