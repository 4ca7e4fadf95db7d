package service

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/internal/sched/admit"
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

// refusal returns an error if it cannot tell.
func (item cleanItem) refusal(found *findings) (*recantpb.Error, error) {
	var unknown error
	for _, key := range item.keys() {
		if r := found.keys[key]; r.GetError() != nil {
			unknown = r.Error
		} else if len(r.GetOpenConflicts()) > 0 {
			return markedBy(key, r.OpenConflicts[0]), nil
		}
	}
	for _, scan := range item.scans() {
		if r := found.scans[change.ScanOf(scan)]; r != nil {
			return recantpb.Errorf(recantpb.Code_CODE_MARKED, "%.100q is marked by rollback %s, or was marked when it was read, so the result may be wrong", r.Key, r.OpenConflicts[0]).ForKey(r.Key), nil
		}
		unknown = cmp.Or(unknown, found.scansErr)
	}
	if item.readMarked {
		return recantpb.Errorf(recantpb.Code_CODE_MARKED, "a record in its read sets was marked when it was read, so that value may be wrong"), nil
	}
	return nil, unknown
}

// findings are what is known of a call's marks. A shard that does not answer fails only the items that need it.
type findings struct {
	keys     map[string]*recantpb.Record
	scans    map[change.Scan]*recantpb.Record
	scansErr error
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
	found := &findings{keys: s.marksOf(ctx, c, keys)}
	found.scans, found.scansErr = s.marksInScans(ctx, c, items)
	for _, item := range items {
		refusal, err := item.refusal(found)
		if b.refuseIf(item.place, err); refusal != nil {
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

// marksOf returns the record of each key that has a mark, or that could not be read.
func (s *Service) marksOf(ctx context.Context, c Caller, keys []string) map[string]*recantpb.Record {
	marks := map[string]*recantpb.Record{}
	slices.Sort(keys)
	for some := range slices.Chunk(slices.Compact(keys), recantpb.MaxBatchItems) {
		resp, err := s.deps.Records.Get(admit.WithTicket(ctx, c.Ticket), &recantpb.GetRequest{Keys: some, NoValues: true, Grouping: recantpb.Grouping_GROUPING_SEPARATE})
		for i, key := range some {
			if err != nil {
				marks[key] = &recantpb.Record{Error: recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)}
			} else if r := resp.Records[i]; r.Error != nil || len(r.OpenConflicts) > 0 {
				marks[key] = r
			}
		}
	}
	return marks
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
