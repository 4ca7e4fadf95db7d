package trace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/harbor-mutual/recant/internal/change"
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
// A batch is its parts, and then the lengths of the first two. A body is the kind, the key, the
// version that the event follows on the line, and the reads as one length-prefixed field.
type Encoder struct {
	batch
	readBytes []byte
}

type batch struct {
	bodies []byte
	digested
}

// digested is what the sieve sees of some events.
type digested struct {
	// The other number is the offset of a body in events, and the sign of a key that was read in reads.
	events, reads digests
}

const trailerBytes = 4 + 4

var encoders = sync.Pool{New: func() any { return new(Encoder) }}

// NewEncoder returns an empty encoder, which lasts until Finish.
func NewEncoder() *Encoder {
	e := encoders.Get().(*Encoder)
	e.bodies, e.events, e.reads = e.bodies[:0], e.events[:0], e.reads[:0]
	return e
}

// Add appends an event. For a decision, only c's Key and Version are used.
func (e *Encoder) Add(kind Kind, c *change.Change) {
	follows, key := c.Prev, signOf(c.Key)
	e.readBytes = e.readBytes[:0]
	switch kind &^ AfterCut {
	case Revert, Undo:
		follows = c.Restores
	case Edit, Overwrite:
		for _, read := range c.Reads {
			e.readBytes = binary.LittleEndian.AppendUint64(codec.AppendBytes(e.readBytes, read.Key), uint64(read.Version))
			e.reads = e.reads.add(c.Version, key, uint32(signOf(read.Key)))
		}
	default:
	}
	if kind != Edit && kind != Overwrite && kind != Revert && kind != Undo {
		e.reads = e.reads.add(c.Version, key, uint32(anySign))
	}
	e.events = e.events.add(c.Version, key, uint32(len(e.bodies)))
	e.bodies = binary.LittleEndian.AppendUint64(codec.AppendBytes(append(e.bodies, byte(kind)), c.Key), uint64(follows))
	e.bodies = codec.AppendBytes(e.bodies, e.readBytes)
}

// Len returns the size of the batch so far.
func (e *Encoder) Len() int { return len(e.bodies) + len(e.events) + len(e.reads) + trailerBytes }

// Finish returns the batch.
func (e *Encoder) Finish() []byte {
	defer encoders.Put(e)
	lengths := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(e.bodies))), uint32(len(e.events)))
	return bytes.Join([][]byte{e.bodies, e.events, e.reads, lengths}, nil)
}

func parseBatch(data []byte) (b batch, err error) {
	if len(data) < trailerBytes {
		return b, errMalformed
	}
	parts, lengths := codec.NewReader(data[:len(data)-trailerBytes]), codec.NewReader(data[len(data)-trailerBytes:])
	b.bodies, b.events, b.reads = parts.Take(uint64(lengths.Uint32())), parts.Take(uint64(lengths.Uint32())), parts.Rest()
	if len(b.events)%digestBytes != 0 || len(b.reads)%digestBytes != 0 {
		parts.Fail()
	}
	return b, malformed(&parts)
}

var errMalformed = errors.New("trace: malformed data")

// malformed returns errMalformed if one of r's fields did not fit.
func malformed(r *codec.Reader) error {
	if r.Failed() {
		return errMalformed
	}
	return nil
}
