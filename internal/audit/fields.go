package audit

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Each path repeats its parents' names, so a row's paths could be far larger than its values.
const (
	maxRowFields    = 1000
	maxRowPathBytes = 64 << 10
)

// addValues gives a row its value, and what the query asks of the value before. The row's values go in room.
func addValues(past *store.Past, room store.Room, row *recantpb.Change, query *wire.AuditWants) (err error) {
	var before []byte
	if query.Before {
		before, err = past.ValueInRoom(room, hlc.Timestamp(row.Prev))
	} else if query.Fields {
		before, err = past.Value(hlc.Timestamp(row.Prev))
	}
	if err == nil && query.Packed {
		if row.PackedValue, err = past.Packed(room, hlc.Timestamp(row.Version)); row.PackedValue != nil {
			row.Before = before
			return nil
		}
	}
	after, errAfter := past.ValueInRoom(room, hlc.Timestamp(row.Version))
	if err := cmp.Or(err, errAfter); err != nil {
		return err
	}
	if row.Value = after; query.Before {
		row.Before = before
	}
	if query.Fields {
		row.Fields, row.FieldsOmitted = changedFields(before, after, recantpb.MaxPageBytes-row.SizeVT())
	}
	return nil
}

func valuesAround(past *store.Past, prev, version hlc.Timestamp) (before, after []byte, err error) {
	before, errBefore := past.Value(prev)
	after, err = past.Value(version)
	return before, after, cmp.Or(errBefore, err)
}

// changedFields returns the first fields, as many as fit in the bytes that their row has left.
func changedFields(before, after []byte, left int) (fields []*recantpb.FieldChange, omitted uint32) {
	room := maxRowPathBytes
	for field := range jsondoc.EachField(before, after) {
		if omitted == 0 && len(fields) < maxRowFields {
			if path, whole := field.NameWithin(room); whole {
				shown := &recantpb.FieldChange{Path: path, Before: field.Before, After: field.After}
				if left -= shown.SizeVT(); left >= 0 {
					fields, room = append(fields, shown), room-len(path)
					continue
				}
			}
		}
		omitted++
	}
	return fields, omitted
}
