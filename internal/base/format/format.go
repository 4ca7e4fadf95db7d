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
	Previous Number = 5
	// Newest is what this release writes from then on.
	Newest Number = 6
)

// Framing is the number at the start of the log's frames, manifests and copies, whose own form has not changed since.
const Framing Number = 2

// What stored data may lack. Only its readers ask for these.
const (
	// Checksums are in a node's identity.
	Checksums Feature = 2
	// PackedBlocks are in fragments.
	PackedBlocks Feature = 3
	// Lineage is what a split leaves to its new groups of their ancestors.
	Lineage Feature = 3
)

// Has reports whether a feature may be written and sent in this format.
func (n Number) Has(f Feature) bool { return n >= Number(f) }
