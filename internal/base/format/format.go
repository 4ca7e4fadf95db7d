// Package format numbers the generations of all that nodes store and send to each other, and names what each added.
//
// A cluster has one active format, which is in its layout. A node writes and speaks only that, whatever
// else its build supports, so builds can be mixed and put back. Only an operator's finalize raises it.
// Code that adds a field, a kind of row or a message therefore lists a Feature, and asks the layout's or the
// store writer's Has before it writes or sends one. Readers never ask.
package format

// Number names a format.
type Number uint8

// A build writes two formats, and reads all.
const (
	// Previous is what the last release writes, and this one until the finalize.
	Previous Number = 4
	// Newest is what this release writes from then on.
	Newest Number = 5
)

// Has reports whether a feature may be written and sent in this format.
func (n Number) Has(f Feature) bool { return n >= Number(f) }
