package replay

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// rows is a scan or a query of one step's function, as it really was just before the step committed.
type rows struct {
	asked *recantpb.ReplayRange
	step  *step

	loaded   bool
	obstacle *obstacle
	// refusal is what the function would have been told.
	refusal string
	scan    change.Scan
	stored  []*recantpb.ReplayRecord
	bytes   int
	// readAt is when the step really scanned all of these, as they are here. It is zero if it did not.
	readAt uint64
}

var errOutside = recantpb.Errorf(recantpb.Code_CODE_FORBIDDEN, "%s", outside.why)

// load takes what it holds from room. It fails only for what may pass.
func (r *rows) load(ctx context.Context, x *session, room *atomic.Int64) error {
	*r = rows{asked: r.asked, step: r.step}
	err := r.fetch(ctx, x, room)
	if recantpb.CodeOf(err) == recantpb.Code_CODE_FORBIDDEN {
		r.obstacle = outside
	} else if refusal := records.FinalRefusal(err); refusal != nil {
		r.refusal = refusal.Message
	} else {
		return err
	}
	return nil
}

func (r *rows) fetch(ctx context.Context, x *session, room *atomic.Int64) error {
	q, reach := r.asked, func(prefix string) error {
		if !recantpb.Within(x.by.Prefixes, prefix) {
			return errOutside
		}
		return nil
	}
	whole := &recantpb.ScanRange{Prefix: q.Prefix, After: q.After, Through: q.Through}
	if q.Index != "" {
		index, err := x.deps.Indexes.Get(ctx, x.by, &recantpb.GetIndexRequest{Name: q.Index}, reach)
		if err != nil {
			return err
		}
		whole = &recantpb.ScanRange{Prefix: index.Prefix, Field: index.Field, Equals: q.Equals, From: fieldrange.Bound(q.From), To: fieldrange.Bound(q.To)}
		if err := fieldrange.Normalize(whole, true); err != nil {
			return err
		}
	}
	r.scan = change.ScanOf(whole)
	r.scan.AsOf = hlc.Timestamp(r.step.commit - 1)
	if err := reach(whole.Prefix); err != nil {
		return err
	}
	// versions returns a hash of those at a moment. It stops early if they are too large.
	versions := func(asOf uint64, keep bool) (sum uint64, err error) {
		for cursor, size := "", 0; r.obstacle == nil; {
			var page *recantpb.ScanResponse
			if q.Index != "" {
				page, err = x.deps.Indexes.Query(ctx, x.by, &recantpb.QueryRequest{Index: q.Index, Equals: q.Equals, From: q.From, To: q.To, AsOf: asOf, Cursor: cursor, Limit: recantpb.MaxPageRows}, reach)
			} else {
				page, err = x.deps.Records.Scan(ctx, x.by, &recantpb.ScanRequest{Prefix: q.Prefix, After: q.After, Through: q.Through, AsOf: asOf, Cursor: cursor, Limit: recantpb.MaxPageRows})
			}
			for _, row := range page.GetRecords() {
				if sum += maphash.Comparable(x.seed, change.Ref{Key: row.Key, Version: hlc.Timestamp(row.Version)}); keep {
					r.stored = append(r.stored, &recantpb.ReplayRecord{Key: row.Key, Value: row.Value})
				}
			}
			if size += page.SizeVT(); keep {
				held := page.SizeVT() + rowBytes*len(page.GetRecords())
				if r.bytes += held; size > mostAnswerBytes || room.Add(int64(-held)) < 0 {
					r.stored, r.bytes, r.obstacle = nil, 0, tooMuch
				}
			}
			if cursor = page.GetCursor(); cursor == "" {
				break
			}
		}
		return sum, err
	}
	shown, err := versions(uint64(r.scan.AsOf), true)
	if i := slices.IndexFunc(r.step.first.Scans, r.isWithin); i >= 0 && err == nil {
		var read uint64
		if read, err = versions(r.step.first.Scans[i].AsOf, false); read == shown {
			r.readAt = r.step.first.Scans[i].AsOf
		}
	}
	return err
}

// isWithin reports whether a scan has all the range of these rows.
func (r *rows) isWithin(declared *recantpb.ScanRange) bool {
	wide, narrow := change.ScanOf(declared), r.scan
	if narrow.AsOf = wide.AsOf; wide.After == "" {
		narrow.After = ""
	}
	if wide.Through == "" {
		narrow.Through = ""
	}
	return wide == narrow && wide.AsOf != recantpb.NeverExisted
}

// list returns the rows that a function would have been shown without the targets.
func (e *evaluation) list(r *rows) *recantpb.ReplayList {
	if r.loaded && r.refusal != "" {
		r.obstacle = e.failed(r.refusal)
	}
	if e.delay.load, e.failure = e.delay.load || !r.loaded, cmp.Or(e.failure, r.obstacle); !r.loaded || r.obstacle != nil {
		return nil
	}
	lines, obstacle := e.linesIn(r.scan, &e.delay)
	e.failure = cmp.Or(e.failure, obstacle, e.doubts.inRange(r.scan))
	moment, isNew := uint64(r.scan.AsOf), r.readAt == 0
	values, place := make(map[string][]byte, len(r.stored)), placeIn(r.scan)
	for _, row := range r.stored {
		values[row.Key] = row.Value
	}
	for _, l := range lines {
		if l.mayDiffer(moment, &e.delay) {
			_, wasShown := values[l.key]
			isNew = isNew || l.actual(r.readAt) != l.actual(moment)
			values[l.key] = e.input(l, moment).json
			if version := l.actual(moment).GetVersion(); r.scan.IsLookup() && !wasShown && version != 0 && place(l.key, values[l.key]) != "" {
				e.sources = append(e.sources, change.Ref{Key: l.key, Version: hlc.Timestamp(version)}) // a trace goes by the places that it really had
			}
		}
	}
	if isNew {
		e.step.ranges = append(e.step.ranges, r.scan)
	}
	placed := map[string]*recantpb.ReplayRecord{}
	for key, json := range values {
		if at := place(key, json); at != "" {
			placed[at] = &recantpb.ReplayRecord{Key: key, Value: json}
		}
	}
	list := &recantpb.ReplayList{Range: r.asked, Prefix: r.scan.Prefix}
	for _, at := range slices.Sorted(maps.Keys(placed)) {
		list.Records = append(list.Records, placed[at])
	}
	return list
}

// placeIn returns what orders the records of a scan's range. That gives "" for one that is not shown.
func placeIn(scan change.Scan) func(key string, json []byte) string {
	path, _ := jsondoc.ParseName(scan.Field) // an index's is valid
	var places fieldrange.Range
	if scan.IsLookup() {
		places = fieldrange.Of(scan.Proto())
	}
	return func(key string, json []byte) string {
		if len(json) == 0 {
			return ""
		} else if !scan.IsLookup() {
			return key
		}
		if field := fieldrange.SortKey(jsondoc.FieldAt(json, path)); field != "" && places.Low <= field+key && field+key < places.High {
			return field + key
		}
		return ""
	}
}
