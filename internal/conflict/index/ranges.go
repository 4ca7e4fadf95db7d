package index

// Marks are kept by hashes, which say nothing of a range. So the conflict indexes name a range's damaged keys, in
// order and with those that are deleted, and the marks then say which of them count now.

import (
	"cmp"
	"context"
	"iter"
	"maps"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// MarkedIn implements records.Marker.
func (s *Index) MarkedIn(ctx context.Context, r *replica.Replica, req *wire.DeclaredScans) (map[uint32]*recantpb.Record, error) {
	st, err := s.states.Of(r)
	if err != nil {
		return nil, err
	}
	names, err := markingIn(r)
	if err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Query, req.Caller)
	defer job.Pause()
	first := map[uint32]*recantpb.Record{}
	if !s.MayMark(r) {
		names = nil
	}
	for _, name := range names {
		index, err := savedIn(r, name)
		if err != nil {
			return nil, err
		}
		d := damage{index, r.Store(), func() error { return job.Step(ctx) }}
		for i, declared := range req.Scans {
			if first[uint32(i)] != nil || index.whole == 0 {
				continue
			}
			scan := change.ScanOf(declared)
			keys := d.keysIn(scan)
			// Nobody has looked up a field with no index, and the names of a record's past fields are no less secret than their values.
			if scan.IsLookup() && (!req.Blind || isIndexed(scan, d.group.Catalog())) {
				job.Pause()
				p, done := st.places.of(name, scan, d.group.Catalog())
				keys, err = p.keysReadBy(ctx, d, scan, req.Blind)
				if done(); err != nil {
					return nil, err
				}
			}
			if marked, err := s.firstMarked(r, job, keys); err != nil {
				return nil, err
			} else if marked != nil {
				first[uint32(i)] = marked
			}
		}
	}
	mended, err := mendedSince(r, req.Scans, req.Blind, func() error { return job.Step(ctx) }) // last, so that no mark goes unseen between the two
	if err != nil {
		return nil, err
	}
	maps.Copy(mended, first)
	return mended, nil
}

// firstMarked returns nil if none of the keys has a mark. Nearly always the first does.
func (s *Index) firstMarked(r *replica.Replica, job *budget.Job, keys iter.Seq2[string, error]) (*recantpb.Record, error) {
	for key, err := range keys {
		record := &recantpb.Record{Key: key}
		if job.Pause(); err == nil { // a new leader's marks may have to be waited for
			err = s.Mark(r, []*recantpb.Record{record})
		}
		if err != nil || len(record.OpenConflicts) > 0 {
			return record, err
		}
	}
	return nil, nil
}

// histories yields those of the damaged keys in a scan's range. For a lookup that is its whole prefix.
func (d damage) histories(scan change.Scan) iter.Seq2[*trace.History, error] {
	return func(yield func(*trace.History, error) bool) {
		if scan.IsLookup() {
			scan.After = ""
		}
		for h, err := range trace.Histories(d.rows, scan.Prefix, scan.After, trace.Moment{At: d.whole}) {
			if err := cmp.Or(err, d.step()); err != nil {
				yield(nil, err)
				return
			}
			if place := scan.Place(h.Key); place > 0 || place == 0 && h.Damaged(d.whole) && !yield(h, nil) {
				return
			}
		}
	}
}

func (d damage) keysIn(scan change.Scan) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for h, err := range d.histories(scan) {
			if err != nil {
				yield("", err)
			} else if yield(h.Key, nil) {
				continue
			}
			return
		}
	}
}
