package jsondoc

import (
	"bytes"
	"iter"
	"maps"
	"slices"
)

// A FieldChange is one place where two values differ. Before and After share the inputs' bytes, and
// nil means absent.
type FieldChange struct {
	Path          []string // member names from the top; empty for the whole value
	Before, After []byte
}

// Fields lists the differences between two of Compact's outputs, either of which may be empty for
// absent. It goes inside only where both sides are objects, and compares everything else as text.
// The members of before come first, in their order, then the new ones in theirs.
func Fields(before, after []byte) []FieldChange {
	return appendFields(nil, nil, nilIfEmpty(before), nilIfEmpty(after))
}

func appendFields(changes []FieldChange, path []string, before, after []byte) []FieldChange {
	if bytes.Equal(before, after) {
		return changes
	}
	if !isObject(before) || !isObject(after) {
		return append(changes, FieldChange{slices.Clone(path), before, after})
	}
	unmatched := maps.Collect(membersOf(after))
	for name, value := range membersOf(before) {
		changes = appendFields(changes, append(path, name), value, unmatched[name])
		delete(unmatched, name)
	}
	for name := range membersOf(after) {
		changes = appendFields(changes, append(path, name), nil, unmatched[name])
	}
	return changes
}

func membersOf(object []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for at := 1; object[at] != '}'; {
			var scratch []byte
			value := skipString(object, at) + 1
			end := skipValue(object, value)
			if !yield(string(unquote(&scratch, object[at:value-1])), object[value:end:end]) {
				return
			}
			at = nextMember(object, end)
		}
	}
}

func nilIfEmpty(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return value
}
