package audit

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/change"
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

// rowOf returns a change with its value, and with what the query asks of the value before.
func rowOf(past *store.Past, c *change.Change, query *wire.AuditWants) (*recantpb.Change, error) {
	if !query.Before && !query.Fields {
		value, err := past.Value(c.Version)
		return c.Proto(value), err
	}
	before, after, err := valuesAround(past, c)
	if err != nil {
		return nil, err
	}
	row := c.Proto(after)
	if query.Before {
		row.Before = before
	}
	if query.Fields {
		row.Fields, row.FieldsOmitted = changedFields(before, after)
	}
	return row, nil
}

func valuesAround(past *store.Past, c *change.Change) (before, after []byte, err error) {
	before, errBefore := past.Value(c.Prev)
	after, err = past.Value(c.Version)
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
