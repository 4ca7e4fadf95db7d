package service

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

// An item with if_clean is refused if a read set of its says that it showed a mark, or if a record that it writes, checks, declares or
// has scanned has one now. The refusal goes in a finding, as only the item's leader knows whether an earlier attempt has had another outcome.

// cleaning is a call's items with if_clean.
type cleaning []cleanItem

type cleanItem struct {
	place int
	unit  *recantpb.TransactRequest
	// readMarked says that one of its read sets showed a mark.
	readMarked bool
}

// with must come before the item's read sets are expanded.
func (c cleaning) with(place int, unit *recantpb.TransactRequest) cleaning {
	item := cleanItem{place, unit, readset.ShowedMarks(unit.ReadSets)}
	for _, w := range unit.Writes {
		w.IfClean, item.readMarked = true, item.readMarked || readset.ShowedMarks(w.ReadSets)
	}
	unit.IfClean = false // the writes say it
	return append(c, item)
}

func (item cleanItem) keys() []string {
	keys := slices.Collect(item.unit.Keys())
	for _, read := range item.unit.Reads {
		keys = append(keys, read.Key)
	}
	for _, w := range item.unit.Writes {
		for _, read := range w.Reads {
			keys = append(keys, read.Key)
		}
	}
	return keys
}

// scans must come after the item has been prepared, which gives each of its writes them all.
func (item cleanItem) scans() []*recantpb.ScanRange { return item.unit.Writes[0].Scans }

func markedBy(key, rollback string) *recantpb.Error {
	return recantpb.Errorf(recantpb.Code_CODE_MARKED, "%.100q is marked by rollback %s, so its value may be wrong", key, rollback).ForKey(key)
}

func (item cleanItem) refusal(marks map[string]string, scanned map[change.Scan]*recantpb.Record) *recantpb.Error {
	for _, key := range item.keys() {
		if id := marks[key]; id != "" {
			return markedBy(key, id)
		}
	}
	for _, scan := range item.scans() {
		if r := scanned[change.ScanOf(scan)]; r != nil {
			return markedBy(r.Key, r.OpenConflicts[0])
		}
	}
	if item.readMarked {
		return recantpb.Errorf(recantpb.Code_CODE_MARKED, "a record in its read sets was marked when it was read, so that value may be wrong")
	}
	return nil
}

// checkClean gives the items that have not been refused their findings, or refuses them.
func (s *Service) checkClean(ctx context.Context, c Caller, items cleaning, b *batch) {
	if items == nil {
		return
	}
	var keys []string
	items = slices.DeleteFunc(items, func(item cleanItem) bool {
		if b.refused[item.place] == nil {
			b.refuseIf(item.place, s.checkMayAskClean(item.unit))
		}
		return b.refused[item.place] != nil
	})
	for _, item := range items {
		keys = append(keys, item.keys()...)
	}
	marks, err := s.marksOf(ctx, c, keys)
	var scanned map[change.Scan]*recantpb.Record
	if err == nil {
		scanned, err = s.marksInScans(ctx, c, items)
	}
	for _, item := range items {
		if b.refuseIf(item.place, err); err != nil {
			continue
		}
		if refusal := item.refusal(marks, scanned); refusal != nil {
			for _, w := range item.unit.Writes {
				w.Finding = &recantpb.ConflictFinding{Refusal: refusal}
			}
		}
	}
}

func (s *Service) checkMayAskClean(unit *recantpb.TransactRequest) error {
	if !s.deps.Router.Layout().Has(format.MarkedPlans) {
		return recantpb.Invalidf("if_clean needs the upgrade to be finalized")
	} else if len(unit.Writes) == 0 {
		return recantpb.Invalidf("if_clean needs a write")
	}
	return require(!hasResolves(unit.Writes[0]), "if_clean cannot go with resolves, which is for marked records")
}

// marksOf returns a rollback for each key that has a mark.
func (s *Service) marksOf(ctx context.Context, c Caller, keys []string) (map[string]string, error) {
	marks := map[string]string{}
	slices.Sort(keys)
	for some := range slices.Chunk(slices.Compact(keys), recantpb.MaxBatchItems) {
		records := make([]*recantpb.Record, len(some))
		for i, key := range some {
			records[i] = &recantpb.Record{Key: key}
		}
		if err := s.deps.Records.AddMarks(ctx, c.author().Caller(), records); err != nil {
			return nil, err
		}
		for _, r := range records {
			if len(r.OpenConflicts) > 0 {
				marks[r.Key] = r.OpenConflicts[0]
			}
		}
	}
	return marks, nil
}

// marksInScans returns a marked record for each of the items' scans and lookups that read one.
func (s *Service) marksInScans(ctx context.Context, c Caller, items cleaning) (map[change.Scan]*recantpb.Record, error) {
	scanned := map[change.Scan]*recantpb.Record{}
	var distinct []*recantpb.ScanRange
	for _, item := range items {
		for _, scan := range item.scans() {
			if _, seen := scanned[change.ScanOf(scan)]; !seen {
				scanned[change.ScanOf(scan)], distinct = nil, append(distinct, scan)
			}
		}
	}
	first, err := s.deps.Records.MarkedIn(ctx, c.author().Caller(), !slices.ContainsFunc(reviewers, c.claims.Has), distinct)
	for i, record := range first {
		scanned[change.ScanOf(distinct[i])] = record
	}
	return scanned, err
}
