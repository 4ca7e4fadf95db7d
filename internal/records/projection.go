package records

import (
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// projector copies what one read wants of each value: all of it, some fields, or nothing.
type projector struct {
	fields   *jsondoc.Projection
	noValues bool
	room     store.Room
	// commits says that every node can read a record's commit time.
	commits bool
	// seen counts the bytes of the whole values, which is what the read may have cost.
	seen   int
	picked []byte
}

func (s *Records) newProjector(fields []string, noValues bool, room store.Room) (*projector, error) {
	projection, err := jsondoc.NewProjection(fields)
	return &projector{fields: projection, noValues: noValues, room: room, commits: s.router.Layout().Has(format.RecordCommits)}, err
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
	if p.commits {
		record.Commit = uint64(stored.Commit)
	}
	exists := record.Value != nil
	record.Partial, record.Absent = exists && (p.noValues || p.fields != nil), !exists && p.noValues
}

// isKnown reports whether the caller has a record's version already, so that it comes with nothing else.
func isKnown(version uint64, known []uint64, i int) bool { return known != nil && known[i] == version }
