package compat_test

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// clearSeam takes from a reply what the restore itself has added: its gap, that gap's rollback, and the warning that a
// gap gives a paused rollback. It reports whether the reply named that gap.
func (s *site) clearSeam(reply protoreflect.Message) (named bool) {
	if s.seam.Epoch == 0 {
		return false
	}
	field := func(v protoreflect.Value, name protoreflect.Name) protoreflect.Value {
		return v.Message().Get(v.Message().Descriptor().Fields().ByName(name))
	}
	added := map[protoreflect.Name]func(protoreflect.Value) bool{
		"gaps": func(v protoreflect.Value) bool {
			own := field(v, "epoch").Uint() == s.seam.Epoch && field(v, "after").Uint() == uint64(s.seam.Cut)
			named = named || own
			return own
		},
		"rollbacks": func(v protoreflect.Value) bool {
			return field(v, "id").String() == fmt.Sprint("rb-recovery-", s.seam.Epoch)
		},
		"warnings": func(v protoreflect.Value) bool {
			return strings.Contains(v.String(), "may have lost some of this rollback's reverts")
		},
	}
	check(protorange.Range(reply, func(path protopath.Values) error {
		last := path.Index(-1)
		if list, ok := last.Value.Interface().(protoreflect.List); ok && added[last.Step.FieldDescriptor().Name()] != nil {
			var items []protoreflect.Value
			for i := range list.Len() {
				items = append(items, list.Get(i))
			}
			list.Truncate(0)
			for _, item := range slices.DeleteFunc(items, added[last.Step.FieldDescriptor().Name()]) {
				list.Append(item)
			}
		}
		return nil
	}))
	return named
}
