package query

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// examinedRecords show an index on the wrong field, and cost one page of a scan.
	examinedRecords = 1000
	examineWithin   = 2 * time.Second
)

// withLeftOut adds what an index leaves out at present, if it is ready and its records can be read.
func (s *Indexes) withLeftOut(ctx context.Context, by records.Author, index *recantpb.Index) *recantpb.Index {
	if index.State != recantpb.IndexState_INDEX_STATE_READY {
		return index
	}
	ctx, cancel := context.WithTimeout(ctx, examineWithin)
	defer cancel()
	page, err := s.deps.Records.Scan(ctx, by, &recantpb.ScanRequest{Prefix: index.Prefix, Fields: []string{index.Field}, Limit: examinedRecords})
	if err != nil {
		return index
	}
	path, _ := jsondoc.ParseName(index.Field) // it was checked when the index was declared
	index.LeftOut = &recantpb.LeftOut{Examined: uint32(len(page.Records)), More: page.Cursor != ""}
	for _, record := range page.Records {
		switch value := jsondoc.FieldAt(record.Value, path); {
		case len(value) == 0:
			index.LeftOut.Missing++
		case value[0] == '[':
			index.LeftOut.Arrays++
		case value[0] == '{':
			index.LeftOut.Objects++
		}
	}
	return index
}
