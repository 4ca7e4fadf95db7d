package audit

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/jsondoc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// Each path repeats its parents' names, so a row's paths could be far larger than its values.
const (
	maxRowFields    = 1000
	maxRowPathBytes = 64 << 10
)

// addValues gives a row its value, and what the query asks of the value before.
func addValues(past *store.Past, row *recantpb.Change, query *wire.AuditWants) (err error) {
	if !query.Before && !query.Fields {
		row.Value, err = past.Value(hlc.Timestamp(row.Version))
		return err
	}
	before, after, err := valuesAround(past, hlc.Timestamp(row.Prev), hlc.Timestamp(row.Version))
	if err != nil {
		return err
	}
	if row.Value = after; query.Before {
		row.Before = before
	}
	if query.Fields {
		row.Fields, row.FieldsOmitted = changedFields(before, after)
	}
	return nil
}

func valuesAround(past *store.Past, prev, version hlc.Timestamp) (before, after []byte, err error) {
	before, errBefore := past.Value(prev)
	after, err = past.Value(version)
	return before, after, cmp.Or(errBefore, err)
}

func changedFields(before, after []byte) (fields []*recantpb.FieldChange, omitted uint32) {
	room := maxRowPathBytes
	for field := range jsondoc.EachField(before, after) {
		if omitted == 0 && len(fields) < maxRowFields {
			if path, whole := field.NameWithin(room); whole {
				fields, room = append(fields, &recantpb.FieldChange{Path: path, Before: field.Before, After: field.After}), room-len(path)
				continue
			}
		}
		omitted++
	}
	return fields, omitted
}
