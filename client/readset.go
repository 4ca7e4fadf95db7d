package client

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

// ReadSet is opaque text that stands for what a read showed. Keep it with a form or a session, and
// give it in the ReadSets of a later write, from any client.
type ReadSet string

// ReadSetOf returns the read set of records from [Client.Get] or [Client.GetMany], absent ones
// included. For a scan use [Snapshot.ReadSet], which covers the deletions that a scan hides.
func ReadSetOf(records ...Record) ReadSet {
	messages := make([]*recantpb.Record, len(records))
	for i, record := range records {
		messages[i] = &recantpb.Record{Key: record.Key, Version: uint64(record.Version), Value: record.Value, Partial: record.Partial, OpenConflicts: record.OpenConflicts}
	}
	return ReadSet(readset.OfRecords(messages))
}

// ReadSet returns the read set of the records or, for a page of a scan, of the page's whole range of keys.
func (s Snapshot) ReadSet() ReadSet {
	if s.Range == nil {
		return ReadSetOf(s.Records...)
	}
	inPart := slices.ContainsFunc(s.Records, func(r Record) bool { return r.Partial })
	withConflicts := slices.ContainsFunc(s.Records, func(r Record) bool { return len(r.OpenConflicts) > 0 })
	return ReadSet(readset.OfPage(s.Range.proto(), inPart, withConflicts))
}

// ScanRange is a declared scan. It reads, for each key in its range, the version that was current
// at AsOf, deletions included.
type ScanRange struct {
	// The range has the keys with Prefix that are above After and at or below Through.
	// An empty bound leaves that end open.
	Prefix, After, Through string
	AsOf                   Version
	// With a Field it is a lookup, of the records that have these JSON values there, as in a [Query].
	// After and Through then apply only to the keys with the lowest and the highest value.
	Field, Equals, From, To string
}

func (r ScanRange) proto() *recantpb.ScanRange { return r.scan().Proto() }

func (r ScanRange) scan() change.Scan {
	return change.Scan{Prefix: r.Prefix, After: r.After, Through: r.Through, AsOf: hlc.Timestamp(r.AsOf), Field: r.Field, Equals: r.Equals, From: r.From, To: r.To}
}

func pageOf(reply *recantpb.ScanResponse, err error) (Snapshot, error) {
	if err != nil {
		return Snapshot{}, err
	}
	return Snapshot{AsOf: Version(reply.AsOf), Permit: reply.Permit, Records: recordsOf(reply.Records), Cursor: reply.Cursor, Range: rangeOf(reply), Gaps: reply.Gaps}, nil
}

// rangeOf returns the keys that a page of a scan speaks for. If the page's read set does not say, as from
// a node that is not yet upgraded, the range has no time, and a write that declares it is refused.
func rangeOf(page *recantpb.ScanResponse) *ScanRange {
	set, _ := readset.Decode(page.ReadSet)
	s := change.ScanOf(set.Scan)
	return &ScanRange{Prefix: s.Prefix, After: s.After, Through: s.Through, AsOf: Version(s.AsOf), Field: s.Field, Equals: s.Equals, From: s.From, To: s.To}
}
