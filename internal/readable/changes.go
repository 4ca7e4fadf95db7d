package readable

import (
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Changes is a sheet with a row for each change.
type Changes struct {
	Zone *time.Location
	// Before and Fields add those columns.
	Before, Fields bool
	// NoTxn leaves out that column, as the last release does.
	NoTxn bool
}

// Columns returns the sheet's headings.
func (s Changes) Columns() []string {
	columns := []string{"time", "version", "key", "actor", "via", "op", "prev", "reads", "run", "reason", "rollback", "restores", "value"}
	if s.Before {
		columns = append(columns, "before")
	}
	if s.Fields {
		columns = append(columns, "fields")
	}
	if columns = append(columns, "scans"); s.NoTxn { // these come last, so that a reader who counts columns finds the others
		return columns
	}
	return append(columns, "txn")
}

// Row returns a change's text for each column.
func (s Changes) Row(c *recantpb.Change) []string {
	row := changeCells(c, s.Zone)
	if s.Before {
		row = append(row, string(c.Before))
	}
	if s.Fields {
		row = append(row, fieldsText(c))
	}
	if row = append(row, Scans(c.Scans)); s.NoTxn {
		return row
	}
	return append(row, c.Txn)
}

// fieldsText describes a change's fields in full, for one cell.
func fieldsText(c *recantpb.Change) string {
	var parts []string
	for _, field := range c.Fields {
		part := Step(field.Before, field.After, recantpb.MaxValueBytes)
		if field.Path != jsondoc.WholeValue {
			part = field.Path + ": " + part
		}
		parts = append(parts, part)
	}
	return List(parts, len(parts)+int(c.FieldsOmitted))
}

func changeCells(c *recantpb.Change, zone *time.Location) []string {
	reads := make([]string, len(c.Reads))
	for i, read := range c.Reads {
		reads[i] = Ref(read)
	}
	return []string{
		Moment(change.CommitOf(c.Version, c.Txn), zone), Version(c.Version), c.Key, c.Actor, c.Via, apijson.Name(c.Op), Version(c.Prev),
		strings.Join(reads, " "), c.Run, c.Reason, c.Rollback, Version(c.Restores), string(c.Value),
	}
}
