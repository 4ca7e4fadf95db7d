package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
	"github.com/harbor-mutual/recant/recantpb"
)

// Any replica answers lookups, so each compares its own rows of the indexes on fields with its history. An index may
// have rows too many, so a replica adds a missing one by itself.

// scrubbedDepartures is how far back a scrub checks the past of an index. It spans several passes.
const scrubbedDepartures = 3 * 24 * time.Hour

// Reading is a record's indexed field, in one version. Its SortKey is empty if no lookup finds it.
type Reading struct {
	Key, SortKey string
	Version      hlc.Timestamp
}

// Place returns where the record sorts in the index.
func (r Reading) Place() string { return r.SortKey + r.Key }

// FollowField reads a record's field through a range, from the index's first moment on, and returns the last reading.
// It calls pace with the size of each value, and depart for each place that the record left.
func (g *Group) FollowField(x *fieldindex.Index, key string, span Range, pace func(bytes int) error, depart func(place string, left hlc.Timestamp) error) (Reading, error) {
	read := func(asOf hlc.Timestamp) (Reading, error) {
		size := 0
		record, err := g.RecordIn(func(value []byte) []byte {
			size = len(value)
			return x.AppendSortKey([]byte{}, value)
		}, key, asOf)
		return Reading{key, string(record.Value), record.Version}, cmp.Or(err, pace(size))
	}
	from := max(span.After, x.Since)
	last, err := read(from)
	if err != nil {
		return last, err
	}
	for later, err := range g.KeyVersions(key, Range{max(from, last.Version), span.UpTo}) {
		var next Reading
		if err == nil {
			next, err = read(later.Version)
		}
		if err == nil && last.SortKey != "" && last.SortKey != next.SortKey {
			err = depart(last.Place(), later.Version)
		}
		if last = next; err != nil {
			return last, err
		}
	}
	return last, nil
}

// keyStretch is a part of one record's history.
type keyStretch struct {
	key string
	Range
}

// mendLookups is the stage that goes through each index's records.
func (s *scrub) mendLookups() error {
	g := s.group
	for ; s.at < fieldindex.Slots; s.at, s.row = s.at+1, "" {
		for rounds, more := 1, true; more; rounds++ {
			indexes := g.Catalog().Indexes
			i := slices.IndexFunc(indexes, func(x fieldindex.Index) bool { return uint64(x.Slot) == s.at && x.Ready() })
			if i < 0 {
				break
			}
			next, err := g.mendRecords(&indexes[i], s.row, s.step)
			if err != nil {
				return err
			}
			if s.row, more = next, next != ""; more && rounds%(noteEveryBlocks/scrubRows) == 0 {
				if err := s.note(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// mendRecords checks some records from a key on, and returns the key of the next, if there is one.
func (g *Group) mendRecords(x *fieldindex.Index, from string, step func() error) (next string, _ error) {
	now := g.Applied().Stamp
	recent := Range{now - min(now, hlc.Timestamp(scrubbedDepartures)), now}
	var stretches []keyStretch
	for key, err := range g.Keys(x.Prefix, from) {
		if err != nil {
			return "", err
		}
		if len(stretches) == scrubRows {
			next = key
			break
		}
		stretches = append(stretches, keyStretch{key, recent})
	}
	return next, g.mendStretches(x, stretches, step)
}

// MendLookups checks that lookups find the records before and after each change in a range, as far as those are on this disk.
// It adds the rows that are missing, and logs that. It calls step between small pieces of work.
func (g *Group) MendLookups(span Range, step func() error) error {
	span.After = max(span.After, g.readableFrom())
	for _, x := range g.Catalog().Indexes {
		if !x.Ready() {
			continue
		}
		var stretches []keyStretch
		for c, err := range g.Changes(span) {
			if err := cmp.Or(err, step()); err != nil {
				return err
			}
			if x.Covers(c.Key) {
				stretches = append(stretches, keyStretch{strings.Clone(c.Key), Range{c.Prev, c.Version}})
			}
		}
		if err := g.mendStretches(&x, stretches, step); err != nil {
			return err
		}
	}
	return nil
}

// readableFrom returns the moment from which records can be read without the archive or a peer.
func (g *Group) readableFrom() hlc.Timestamp {
	if local := g.LocalFrom(); local != 0 {
		return max(local, g.Floor())
	}
	return 0
}

func (g *Group) mendStretches(x *fieldindex.Index, stretches []keyStretch, step func() error) error {
	view, catalog, err := g.IndexView()
	if err != nil {
		return err
	}
	defer view.Close()
	if x = catalog.Find(x.Definition); !x.Ready() {
		return nil
	}
	var missing []fieldindex.Row
	rows, from := view.IndexRows(x, noStep), g.readableFrom()
	require := func(place string, moment hlc.Timestamp, row fieldindex.Row) error {
		named, err := x.Names(rows, place, moment)
		if !named && err == nil {
			missing = append(missing, row)
		}
		return err
	}
	depart := func(place string, left hlc.Timestamp) error {
		return require(place, left-1, fieldindex.DepartureRow(place, left))
	}
	for _, s := range stretches {
		last, err := g.FollowField(x, s.key, Range{min(max(s.After, from), s.UpTo), s.UpTo}, func(int) error { return step() }, depart)
		var head hlc.Timestamp
		if err == nil && last.SortKey != "" && last.Version <= s.UpTo { // a later one may be newer than the view
			if head, err = g.VersionAt(s.key, hlc.Max); head == last.Version {
				err = require(last.Place(), hlc.Max-1, x.CurrentRow(last.Place()))
				err = cmp.Or(err, require(last.Place(), max(head, x.Since), x.CurrentRow(last.Place())))
			}
		}
		if errors.Is(err, ErrMissing) || recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE { // the value is not on this disk
			err = step()
		}
		if err != nil {
			return err
		}
	}
	g.addIndexRows(x, slices.CompactFunc(missing, func(a, b fieldindex.Row) bool { return a.Key == b.Key }))
	return nil
}

// addIndexRows writes to this replica alone.
func (g *Group) addIndexRows(x *fieldindex.Index, rows []fieldindex.Row) {
	if len(rows) == 0 {
		return
	}
	g.store.opts.Log.Error("records were missing from this replica's part of an index, and have been added; lookups may have left them out, so create the index anew",
		"group", g.id, "prefix", x.Prefix, "field", x.Field, "records", len(rows), "first", fieldindex.KeyOf(rows[0].Key))
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	if now := g.Catalog().Find(x.Definition); now != nil && now.Added == x.Added {
		for _, row := range rows {
			g.setIndexRow(&step{kind: stepSetRow, table: IndexTable(x.Slot), key: []byte(row.Key), value: row.Value})
		}
	}
}
