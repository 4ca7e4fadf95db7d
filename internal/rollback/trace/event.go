package trace

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Kind is what an event means to one rollback.
type Kind uint8

// The kinds. Those from Conflict on are decisions, which have a stamp but are not versions.
const (
	Edit      Kind = iota // built on its prev
	Overwrite             // not built on its prev
	Target
	Revert        // another rollback's, and not a target
	Undo          // a revert by this rollback
	Resolve       // one of this rollback
	Conflict      // the key got the outcome conflict
	Overtaken     // the same, by the exception for targeted reverts
	Revertible    // a dry run gave the key the outcome reverted
	AlreadyUndone // the key got that outcome

	// AfterCut is added to the kind of a change that would be a target if it were not above the cut.
	AfterCut Kind = 1 << 7
)

// Encoder builds a batch of one group's events, which must be added in ascending order.
//
// An event is: the step from the last stamp, the kind, the key, the step back to the version that
// it follows on the line, and the reads as one length-prefixed field, so that they can be skipped.
type Encoder struct {
	buf, reads []byte
	last       hlc.Timestamp
}

// Add appends an event. For a decision, only c's Key and Version are used.
func (e *Encoder) Add(kind Kind, c *change.Change) {
	follows := c.Prev
	e.reads = e.reads[:0]
	switch kind &^ AfterCut {
	case Revert, Undo:
		follows = c.Restores
	case Edit, Overwrite:
		for _, read := range c.Reads {
			e.reads = binary.AppendUvarint(codec.AppendBytes(e.reads, read.Key), uint64(c.Version-read.Version))
		}
	default:
	}
	if cap(e.buf)-len(e.buf) < 256 {
		e.buf = slices.Grow(e.buf, cap(e.buf)+256) // append would grow by only a quarter
	}
	e.buf = append(binary.AppendUvarint(e.buf, uint64(c.Version-e.last)), byte(kind))
	e.buf = binary.AppendUvarint(codec.AppendBytes(e.buf, c.Key), uint64(c.Version-follows))
	e.buf = codec.AppendBytes(e.buf, e.reads)
	e.last = c.Version
}

// Bytes returns the batch so far.
func (e *Encoder) Bytes() []byte { return e.buf }

// event is a decoded event. Its slices point into the batch.
type event struct {
	version, follows hlc.Timestamp
	kind             Kind
	key, reads       []byte
}

// next overwrites e, which holds the batch's previous event, with the one that follows.
func (e *event) next(r *codec.Reader) {
	e.version += hlc.Timestamp(r.Uvarint())
	e.kind = Kind(r.Byte())
	e.key = r.Bytes()
	e.follows = e.version - hlc.Timestamp(r.Uvarint())
	e.reads = r.Bytes()
}

var errMalformed = errors.New("trace: malformed data")

// malformed returns errMalformed if one of r's fields did not fit.
func malformed(r *codec.Reader) error {
	if r.Failed() {
		return errMalformed
	}
	return nil
}
