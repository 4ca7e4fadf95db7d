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
// absent. It goes inside only where both sides are objects, and compares everything else by Equal.
// The members of before come first, in their order, then the new ones in theirs.
func Fields(before, after []byte) []FieldChange {
	var changes []FieldChange
	for c := range EachField(before, after) {
		changes = append(changes, FieldChange{slices.Clone(c.Path), c.Before, c.After})
	}
	return changes
}

// EachField yields what Fields lists. A Path is valid only until the next step.
func EachField(before, after []byte) iter.Seq[FieldChange] {
	return func(yield func(FieldChange) bool) { walkFields(nil, nilIfEmpty(before), nilIfEmpty(after), yield) }
}

func walkFields(path []string, before, after []byte, yield func(FieldChange) bool) bool {
	if bytes.Equal(before, after) {
		return true
	}
	if !isObject(before) || !isObject(after) {
		return Equal(before, after) || yield(FieldChange{path, before, after})
	}
	path = slices.Grow(path, 1)
	// Most edits keep the members' order, and as far as they do there is nothing to look up.
	inBefore, inAfter := 1, 1
	for before[inBefore] != '}' && after[inAfter] != '}' {
		was, nextBefore := memberAt(before, inBefore)
		if text := before[inBefore:nextBefore]; text[len(text)-1] == ',' && bytes.HasPrefix(after[inAfter:], text) {
			inBefore, inAfter = nextBefore, inAfter+len(text) // comparing is far quicker than scanning
			continue
		}
		is, nextAfter := memberAt(after, inAfter)
		if !bytes.Equal(was.name, is.name) {
			break
		}
		if !bytes.Equal(was.value, is.value) && !walkFields(append(path, string(was.name)), was.value, is.value, yield) {
			return false
		}
		if inBefore, inAfter = nextBefore, nextAfter; bytes.Equal(before[inBefore:], after[inAfter:]) {
			return true
		}
	}
	unmatched := maps.Collect(membersFrom(after, inAfter))
	for name, value := range membersFrom(before, inBefore) {
		if !walkFields(append(path, name), value, unmatched[name], yield) {
			return false
		}
		delete(unmatched, name)
	}
	if len(unmatched) == 0 {
		return true
	}
	for name := range membersFrom(after, inAfter) {
		if !walkFields(append(path, name), nil, unmatched[name], yield) {
			return false
		}
	}
	return true
}

func membersFrom(object []byte, start int) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for at := start; object[at] != '}'; {
			var m member
			if m, at = memberAt(object, at); !yield(string(m.name), m.value) {
				return
			}
		}
	}
}

func nilIfEmpty(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return value
}
