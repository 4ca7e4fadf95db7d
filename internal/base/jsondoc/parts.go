package jsondoc

import "iter"

// Members yields the name and the value of each member of a compact object. A name lasts for one step.
func Members(object []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for at := 1; object[at] != '}'; {
			var m member
			if m, at = memberAt(object, at); !yield(m.name, m.value) {
				return
			}
		}
	}
}

// Elements yields those of a compact array, which may be followed by other text.
func Elements(array []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for at := 1; array[at] != ']'; {
			end := skipValue(array, at)
			if !yield(array[at:end:end]) {
				return
			}
			at = nextMember(array, end)
		}
	}
}
