package upkeep

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

// walk is one step through the records in an index's reach. The first walk writes the rows for all the changes that
// came before the group had the index. A later one checks that each record has its current row.
type walk struct {
	*Keeper
	job   *budget.Job
	index fieldindex.Index

	departures []fieldindex.Row
	unlisted   []reading
}

// reading is a record's field, in one version.
type reading struct {
	key, sortKey string
	version      hlc.Timestamp
}

func (r reading) rowKey(start []byte) []byte { return append(append(start, r.sortKey...), r.key...) }

func (w *walk) step() error {
	g, x := w.Group, &w.index
	var keys []string
	next := ""
	for key, err := range g.Keys(x.Prefix, x.Next) {
		if err := cmp.Or(err, w.job.Step(w.Ctx)); err != nil {
			return err
		}
		if len(keys) == rowsPerStep {
			next = key
			break
		}
		keys = append(keys, key)
	}
	checking, visit := x.Ready(), w.build
	if checking {
		visit = w.readPresent
	}
	for some := range slices.Chunk(keys, store.PrefetchBatch) {
		g.Prefetch(some)
		for _, key := range some {
			if err := visit(key); err != nil {
				return err
			}
		}
	}
	if checking {
		if err := w.dropListed(); err != nil {
			return err
		}
	}
	var missing []string
	err := w.commit(w.job, x, w.departures, func(writer *store.Writer) (err error) {
		if x.Next = next; next == "" {
			x.Walked = writer.Tick()
		}
		missing, err = w.list(writer)
		return err
	})
	if err == nil && checking && len(missing) > 0 {
		w.Log.Error("the scrub found records missing from an index, and has added them; lookups may have left them out, so create the index anew",
			"prefix", x.Prefix, "field", x.Field, "records", len(missing), "first", missing[0])
	}
	return err
}

func (w *walk) read(key string, asOf hlc.Timestamp) (reading, error) {
	r, size := reading{key: key}, 0
	record, err := w.Group.RecordIn(func(value []byte) []byte {
		size = len(value)
		return w.index.AppendSortKey([]byte{}, value)
	}, key, asOf)
	r.sortKey, r.version = string(record.Value), record.Version
	w.job.Handled(size)
	return r, cmp.Or(err, w.job.Step(w.Ctx))
}

// build finds the places that a record has had since the index's first moment.
func (w *walk) build(key string) error {
	last, err := w.read(key, w.index.Since)
	if err != nil {
		return err
	}
	for later, err := range w.Group.KeyVersions(key, store.Range{After: max(w.index.Since, last.version), UpTo: w.index.Added}) {
		var next reading
		if err == nil {
			next, err = w.read(key, later.Version)
		}
		if err == nil && last.sortKey != "" && last.sortKey != next.sortKey {
			err = w.depart(last, later.Version)
		}
		if last = next; err != nil {
			return err
		}
	}
	if last.sortKey != "" {
		w.unlisted = append(w.unlisted, last)
	}
	return nil
}

// depart gives the latest moment that the row could have, as it may replace that of a later departure in the same period.
func (w *walk) depart(from reading, left hlc.Timestamp) error {
	w.departures = append(w.departures, fieldindex.Row{
		Key: string(from.rowKey(fieldindex.AppendDeparted(nil, left))), Value: fieldindex.AppendMoment(nil, fieldindex.EndOfPeriod(left)),
	})
	if len(w.departures) < rowsPerStep {
		return nil
	}
	full := w.departures
	w.departures = nil
	return w.commit(w.job, &w.index, full, func(*store.Writer) error { return nil })
}

func (w *walk) readPresent(key string) error {
	r, err := w.read(key, hlc.Max-1) // at hlc.Max it would fill the cache
	if r.sortKey != "" {
		w.unlisted = append(w.unlisted, r)
	}
	return err
}

// dropListed forgets the records that have their current rows.
func (w *walk) dropListed() error {
	view, err := w.Group.View()
	if err != nil {
		return err
	}
	defer view.Close()
	rows := view.IndexRows(&w.index, func() error { return w.job.Step(w.Ctx) })
	w.unlisted = slices.DeleteFunc(w.unlisted, func(r reading) bool {
		rowKey := string(r.rowKey(fieldindex.AppendCurrent(nil)))
		for row, failure := range rows(rowKey, "") {
			err = cmp.Or(err, failure)
			return row.Key == rowKey && fieldindex.MomentIn(row.Value) <= max(r.version, w.index.Since)
		}
		return false
	})
	return err
}

// list writes current rows for the records that still have the places that were read. It returns those that have not changed at all.
func (w *walk) list(writer *store.Writer) (unchanged []string, _ error) {
	came := fieldindex.AppendMoment(nil, w.index.Since)
	var rowKey []byte
	for _, r := range w.unlisted {
		head, err := writer.VersionAt(r.key, hlc.Max)
		stays := head == r.version
		if stays {
			unchanged = append(unchanged, r.key)
		} else if err == nil {
			err = writer.Look(r.key, func(_ hlc.Timestamp, value []byte) { stays = string(w.index.AppendSortKey(nil, value)) == r.sortKey })
		}
		if err != nil {
			return nil, err
		}
		if stays {
			rowKey = r.rowKey(fieldindex.AppendCurrent(rowKey[:0]))
			writer.SetIndexRow(&w.index, rowKey, came)
		}
	}
	return unchanged, nil
}
