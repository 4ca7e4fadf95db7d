package records

import (
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// projector copies what one read wants of each value: all of it, some fields, or nothing.
type projector struct {
	fields   *jsondoc.Projection
	noValues bool
	room     store.Room
	// seen counts the bytes of the whole values, which is what the read may have cost.
	seen   int
	picked []byte
}

func newProjector(fields []string, noValues bool, room store.Room) (*projector, error) {
	projection, err := jsondoc.NewProjection(fields)
	return &projector{fields: projection, noValues: noValues, room: room}, err
}

// keep is a store.Keep.
func (p *projector) keep(value []byte) []byte {
	switch p.seen += len(value); {
	case p.noValues:
		return []byte{}
	case p.fields != nil:
		p.picked = p.fields.Append(p.picked[:0], value)
		value = p.picked
	}
	return append(p.room(len(value)), value...)
}

// fill sets all of a record but its key. The stored value is one that keep returned.
func (p *projector) fill(record *recantpb.Record, stored store.Record) {
	record.Version, record.Actor, record.Value, record.PackedValue = uint64(stored.Version), stored.Actor, stored.Value, stored.Packed
	exists := record.Value != nil
	record.Partial, record.Absent = exists && (p.noValues || p.fields != nil), !exists && p.noValues
}

// isKnown reports whether the caller has a record's version already, so that it comes with nothing else.
func isKnown(version uint64, known []uint64, i int) bool { return known != nil && known[i] == version }
