package trace

import (
	"encoding/binary"
	"maps"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Progress is how far a trace has come.
type Progress struct {
	// Through is the watermark: every event at or below it is accounted for, and no other.
	Through hlc.Timestamp
	// LastSpan is where the newest span begins. Before format 3 it was the newest flagged change.
	LastSpan hlc.Timestamp
	Counts
}

// checkpoint is all that a part or a whole trace has come to, apart from its spans. A divided group leaves its counts
// to one heir, so a part's counts mean nothing alone, and may wrap around. Their sum is exact.
type checkpoint struct {
	Progress
	// unconditional counts, by actor, the writes with no condition to keys that had had a target.
	unconditional names.Counts
	// late is what the changes that the watermark shows, and that are stored past it, will add to the counts. Each step finds it anew.
	late Counts
}

// shown returns the progress with the counts of the conflict list as of the watermark.
func (c checkpoint) shown() Progress { return Progress{c.Through, c.LastSpan, c.plus(c.late)} }

// Settled is a checkpoint of a whole trace, up to which every group has saved all its spans.
type Settled struct{ checkpoint }

// Row returns the driver's row for it.
func (s Settled) Row() store.Row { return store.Row{Key: settledRow, Value: s.encode()} }

// SameSpans reports whether no span was saved between two of them. A plan's spans bring its targets along.
func (s Settled) SameSpans(other Settled) bool {
	return s.LastSpan == other.LastSpan && s.Targets == other.Targets
}

func (c checkpoint) clone() checkpoint {
	return checkpoint{c.Progress, maps.Clone(c.unconditional), c.late}
}

// countsAs reports whether two checkpoints differ in nothing but their watermarks.
func (c checkpoint) countsAs(other checkpoint) bool {
	return c.Counts == other.Counts && c.late == other.late && c.LastSpan == other.LastSpan && maps.Equal(c.unconditional, other.unconditional)
}

// add takes in another group's.
func (c *checkpoint) add(other checkpoint) {
	c.LastSpan = max(c.LastSpan, other.LastSpan)
	c.Counts, c.late = c.plus(other.Counts), c.late.plus(other.late)
	c.unconditional.Merge(other.unconditional)
}

// encode gives the Progress, and then each actor with its count. So checkpoints sort by their watermarks.
// Late counts, which only format 3 can have, follow an actor with a count of zero.
func (c checkpoint) encode() []byte {
	value, _ := binary.Append(nil, binary.BigEndian, c.Progress) // it fails only for a type of no fixed size
	for _, actor := range c.unconditional.Sorted() {
		value = codec.AppendUvarints(codec.AppendBytes(value, actor.GetName()), actor.GetCount())
	}
	if c.late != (Counts{}) {
		value, _ = binary.Append(codec.AppendUvarints(codec.AppendBytes(value, ""), 0), binary.BigEndian, c.late)
	}
	return value
}

func decodeCheckpoint(value []byte) (c checkpoint, err error) {
	size, err := binary.Decode(value, binary.BigEndian, &c.Progress)
	if err != nil {
		return c, errMalformed
	}
	r := codec.NewReader(value[size:])
	for r.More() {
		actor, count := string(r.Bytes()), r.Uvarint()
		if count == 0 && !r.Failed() && r.Len() == binary.Size(c.late) {
			_, err := binary.Decode(value[len(value)-r.Len():], binary.BigEndian, &c.late)
			return c, err
		}
		c.unconditional.Add(actor, count)
	}
	return c, malformed(&r)
}

// readCheckpoint returns the zero checkpoint if there is no such row.
func readCheckpoint(rows Rows, name string) (checkpoint, error) {
	for row, err := range rows.Scan(name, name) {
		if err != nil {
			return checkpoint{}, err
		}
		return decodeCheckpoint(row.Value)
	}
	return checkpoint{}, nil
}
