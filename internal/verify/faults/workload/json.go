package workload

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// The JSON forms are worked out from the documented rules, so that a mistake in the server's own
// encoder does not cancel out: a version is 16 hexadecimal digits, an enum is its name in lower
// case, and a value is embedded as it is.

func jsonName(field protoreflect.FieldDescriptor) string {
	if field.Name() == "actors" {
		return "actor"
	}
	return string(field.Name())
}

func enumPrefix(e protoreflect.EnumDescriptor) string {
	return strings.TrimSuffix(string(e.Values().Get(0).Name()), "UNSPECIFIED")
}

func toJSON(m proto.Message, without ...string) map[string]any {
	fields := map[string]any{}
	for field, value := range m.ProtoReflect().Range {
		name := jsonName(field)
		if w, ok := m.(*pb.Write); ok && w.Op == pb.Op_OP_PATCH && name == "value" {
			name = "patch"
		}
		switch {
		case slices.Contains(without, name):
		case field.IsList():
			items := make([]any, value.List().Len())
			for i := range items {
				items[i] = valueToJSON(field, value.List().Get(i))
			}
			fields[name] = items
		default:
			fields[name] = valueToJSON(field, value)
		}
	}
	return fields
}

func valueToJSON(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return toJSON(value.Message().Interface())
	case protoreflect.Fixed64Kind:
		return versionText(value.Uint())
	case protoreflect.EnumKind:
		name := string(field.Enum().Values().ByNumber(value.Enum()).Name())
		return strings.ToLower(strings.TrimPrefix(name, enumPrefix(field.Enum())))
	case protoreflect.BytesKind:
		if slices.Contains([]protoreflect.Name{"value", "equals", "from", "to"}, field.Name()) {
			return json.RawMessage(value.Bytes())
		}
		return string(value.Bytes())
	}
	return value.Interface()
}

// fromJSON fills m, and passes over fields that m does not have.
func fromJSON(text []byte, m protoreflect.Message) error {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(text, &members); err != nil {
		return err
	}
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		member, ok := members[jsonName(field)]
		if !ok {
			continue
		}
		if err := setFromJSON(member, m, field); err != nil {
			return fmt.Errorf("%s: %w", field.Name(), err)
		}
	}
	return nil
}

func setFromJSON(text json.RawMessage, m protoreflect.Message, field protoreflect.FieldDescriptor) error {
	if !field.IsList() {
		value, err := valueFromJSON(text, field, m.NewField(field))
		if err == nil {
			m.Set(field, value)
		}
		return err
	}
	items := []json.RawMessage{text} // `actor` is a name or a list of names
	if text[0] == '[' {
		items = nil
		if err := json.Unmarshal(text, &items); err != nil {
			return err
		}
	}
	list := m.Mutable(field).List()
	for _, item := range items {
		value, err := valueFromJSON(item, field, list.NewElement())
		if err != nil {
			return err
		}
		list.Append(value)
	}
	return nil
}

func valueFromJSON(text json.RawMessage, field protoreflect.FieldDescriptor, blank protoreflect.Value) (protoreflect.Value, error) {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return blank, fromJSON(text, blank.Message())
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(text), nil
	case protoreflect.BoolKind:
		return scalar[bool](text)
	case protoreflect.Uint32Kind:
		return scalar[uint32](text)
	case protoreflect.Uint64Kind:
		return scalar[uint64](text)
	case protoreflect.DoubleKind:
		return scalar[float64](text)
	}
	value, err := scalar[string](text)
	if err != nil || field.Kind() == protoreflect.StringKind {
		return value, err
	}
	if field.Kind() == protoreflect.EnumKind {
		named := field.Enum().Values().ByName(protoreflect.Name(enumPrefix(field.Enum()) + strings.ToUpper(value.String())))
		if named == nil {
			return blank, fmt.Errorf("%s is not a known name", text)
		}
		return protoreflect.ValueOfEnum(named.Number()), nil
	}
	if t, err := time.Parse(time.RFC3339Nano, value.String()); err == nil {
		return protoreflect.ValueOfUint64(uint64(t.UnixNano())), nil
	}
	version, err := strconv.ParseUint(value.String(), 16, 64)
	return protoreflect.ValueOfUint64(version), err
}

func scalar[T any](text json.RawMessage) (protoreflect.Value, error) {
	var v T
	err := json.Unmarshal(text, &v)
	return protoreflect.ValueOf(v), err
}
