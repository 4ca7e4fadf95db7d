package index

// A page tells of the marks on the records that it shows, and of none on those that damage has kept out of it.
// By the time of the save, a revert or a resolve may have taken those off. History has them.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/fieldtaint"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// mendedSince returns, by place, a record for each of some scans that read a version which a rollback has since put right.
func mendedSince(r *replica.Replica, scans []*recantpb.ScanRange, blind bool, step func() error) (map[uint32]*recantpb.Record, error) {
	first, open, since := map[uint32]*recantpb.Record{}, map[uint32]change.Scan{}, hlc.Max
	for i, declared := range scans {
		open[uint32(i)], since = change.ScanOf(declared), min(since, hlc.Timestamp(declared.AsOf))
	}
	terms, err := activeSince(r, since)
	if len(terms) == 0 || err != nil {
		return first, err
	}
	for c, err := range r.Store().Changes(store.Range{After: since, UpTo: hlc.Max}, terms...) {
		if err := cmp.Or(err, step()); err != nil || len(open) == 0 {
			return first, err
		}
		for i, scan := range open {
			if mends, err := mendsWhatWasRead(r, c, scan, blind); err != nil {
				return nil, err
			} else if mends {
				first[i] = &recantpb.Record{Key: strings.Clone(c.Key), OpenConflicts: []string{strings.Clone(c.Rollback)}}
				delete(open, i)
			}
		}
	}
	return first, nil
}

// activeSince returns the rollbacks that may have taken a mark off since a time. Each still marks, or has saved since.
func activeSince(r *replica.Replica, since hlc.Timestamp) (terms []store.Term, _ error) {
	stored, err := storedIn(r)
	plans, plansErr := markingPlans(r.Store())
	ids := slices.Concat(stored, plans)
	for row, scanErr := range table.SpaceOf(r, table.IndexList).Scan("", "") {
		if err = cmp.Or(err, scanErr); scanErr == nil && table.VersionIn(row.Value) > since {
			ids = append(ids, row.Key)
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		terms = append(terms, store.Term{Field: store.ByRollback, Name: id})
	}
	return terms, cmp.Or(err, plansErr)
}

// mendsWhatWasRead reports whether a revert or a resolve took back a version that a scan read. A lookup read it if either value is in its range.
func mendsWhatWasRead(r *replica.Replica, c *change.Change, scan change.Scan, blind bool) (bool, error) {
	g := r.Store()
	if c.Commit() <= scan.AsOf || !strings.HasPrefix(c.Key, scan.Prefix) || !scan.IsLookup() && scan.Place(c.Key) != 0 {
		return false, nil
	}
	read, err := g.VersionShown(c.Key, scan.AsOf)
	if err != nil {
		return false, err
	} else if taken, err := takesBack(r, c, read); !taken || err != nil {
		return false, err
	} else if !scan.IsLookup() || blind && !isIndexed(scan, g.Catalog()) {
		return true, nil
	}
	path, pathErr := jsondoc.ParseName(scan.Field)
	present, err := g.Record(c.Key, hlc.Max)
	if err := cmp.Or(pathErr, err); err != nil {
		return false, err
	}
	within := fieldrange.Of(scan.Proto())
	for _, version := range []hlc.Timestamp{read, c.Version} {
		value, err := g.Value(version)
		if err != nil {
			return false, err
		}
		sortKey := fieldtaint.SortKey(value, path)
		if place := sortKey + c.Key; sortKey != "" && (within.Low <= place && place < within.High || blind && sortKey != fieldtaint.SortKey(present.Value, path)) {
			return true, nil
		}
	}
	return false, nil
}

// takesBack reports whether a revert or a resolve puts an earlier version of its key right. Only the trace knows that of a resolve.
func takesBack(r *replica.Replica, c *change.Change, version hlc.Timestamp) (bool, error) {
	if c.Op == change.Revert {
		return version > c.Restores, nil
	}
	index, err := savedIn(r, c.Rollback)
	if err != nil || index.whole < version {
		return true, err
	}
	h, err := index.packs.HistoryOf(index.rows, c.Key, index.whole)
	return err == nil && h.Damaged(version), err
}
