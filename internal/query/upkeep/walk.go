package upkeep

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

// walk is one step through the records in an index's reach. It writes the rows for the changes that came before the group had the index.
type walk struct {
	*Keeper
	job   *budget.Job
	index fieldindex.Index

	departures []fieldindex.Row
	unlisted   []store.Reading
}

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
	for some := range slices.Chunk(keys, store.PrefetchBatch) {
		g.Prefetch(some)
		for _, key := range some {
			if err := w.build(key); err != nil {
				return err
			}
		}
	}
	return w.commit(w.job, x, w.departures, func(writer *store.Writer) error {
		if x.Next = next; next == "" {
			x.Walked = writer.Tick()
		}
		return w.list(writer)
	})
}

func (w *walk) pace(bytes int) error {
	w.job.Handled(bytes)
	return w.job.Step(w.Ctx)
}

// build finds the places that a record has had since the index's first moment.
func (w *walk) build(key string) error {
	last, err := w.Group.FollowField(&w.index, key, store.Range{UpTo: w.index.Added}, w.pace, w.depart)
	if last.SortKey != "" {
		w.unlisted = append(w.unlisted, last)
	}
	return err
}

func (w *walk) depart(place string, left hlc.Timestamp) error {
	if w.departures = append(w.departures, fieldindex.DepartureRow(place, left)); len(w.departures) < rowsPerStep {
		return nil
	}
	full := w.departures
	w.departures = nil
	return w.commit(w.job, &w.index, full, func(*store.Writer) error { return nil })
}

// list writes current rows for the records that still have the places that were read.
func (w *walk) list(writer *store.Writer) error {
	for _, r := range w.unlisted {
		head, err := writer.VersionAt(r.Key, hlc.Max)
		stays := head == r.Version
		if !stays && err == nil {
			err = writer.Look(r.Key, func(_ hlc.Timestamp, value []byte) { stays = string(w.index.AppendSortKey(nil, value)) == r.SortKey })
		}
		if err != nil {
			return err
		}
		if stays {
			row := w.index.CurrentRow(r.Place())
			writer.SetIndexRow(&w.index, []byte(row.Key), row.Value)
		}
	}
	return nil
}
