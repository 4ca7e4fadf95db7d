package replay

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// rows is a scan or a query of one step's function, as it really was at that time.
type rows struct {
	asked *recantpb.ReplayRange
	step  *step

	loaded   bool
	obstacle *obstacle
	scan     change.Scan
	stored   []*recantpb.Record
	bytes    int
}

var errOutside = recantpb.Errorf(recantpb.Code_CODE_FORBIDDEN, "%s", outside.why)

// load fails only for what may pass.
func (r *rows) load(ctx context.Context, x *session) error {
	err := r.fetch(ctx, x)
	if recantpb.CodeOf(err) == recantpb.Code_CODE_FORBIDDEN {
		r.obstacle = outside
	} else if refusal := records.FinalRefusal(err); refusal != nil {
		r.obstacle = r.step.failed(refusal.Message)
	} else {
		return err
	}
	return nil
}

func (r *rows) fetch(ctx context.Context, x *session) error {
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
	r.scan.AsOf = r.step.scanMoment(r.scan)
	for cursor, err := "", reach(whole.Prefix); ; {
		var page *recantpb.ScanResponse
		if asOf := uint64(r.scan.AsOf); err == nil && q.Index != "" {
			page, err = x.deps.Indexes.Query(ctx, x.by, &recantpb.QueryRequest{Index: q.Index, Equals: q.Equals, From: q.From, To: q.To, AsOf: asOf, Cursor: cursor, Limit: recantpb.MaxPageRows}, reach)
		} else if err == nil {
			page, err = x.deps.Records.Scan(ctx, x.by, &recantpb.ScanRequest{Prefix: q.Prefix, After: q.After, Through: q.Through, AsOf: asOf, Cursor: cursor, Limit: recantpb.MaxPageRows})
		}
		if r.stored, r.bytes, cursor = append(r.stored, page.GetRecords()...), r.bytes+page.SizeVT(), page.GetCursor(); r.bytes > mostAnswerBytes {
			r.stored, r.bytes, r.obstacle = nil, 0, tooMuch
			return nil
		} else if cursor == "" {
			return err
		}
	}
}

// scanMoment returns when the step made a scan like this one, or else the moment before it committed.
func (s *step) scanMoment(like change.Scan) hlc.Timestamp {
	moment := s.commit - 1
	for _, declared := range slices.Backward(s.first.Scans) {
		if declared.Prefix == like.Prefix && declared.Field == like.Field {
			if moment = declared.AsOf; declared.After == like.After && string(declared.Equals) == like.Equals && string(declared.From) == like.From {
				break
			}
		}
	}
	return hlc.Timestamp(moment)
}

// list returns the rows that a function would have been shown without the targets.
func (e *evaluation) list(r *rows) *recantpb.ReplayList {
	if e.delay.load, e.failure = e.delay.load || !r.loaded, cmp.Or(e.failure, r.obstacle); !r.loaded || r.obstacle != nil {
		return nil
	}
	if !slices.ContainsFunc(e.first.Scans, func(declared *recantpb.ScanRange) bool { return covers(change.ScanOf(declared), r.scan) }) {
		e.step.ranges = append(e.step.ranges, r.scan)
	}
	lines, obstacle := e.linesIn(r.scan, &e.delay)
	e.failure = cmp.Or(e.failure, obstacle)
	values, place := make(map[string][]byte, len(r.stored)), placeIn(r.scan)
	for _, row := range r.stored {
		values[row.Key] = row.Value
	}
	for _, l := range lines {
		moment := uint64(r.scan.AsOf)
		if slices.Contains(e.step.keys, l) {
			moment = e.commit - 1
		}
		if l.mayDiffer(moment, &e.delay) {
			_, wasShown := values[l.key]
			values[l.key] = e.input(l, moment).json
			if version := l.actual(moment).GetVersion(); r.scan.IsLookup() && !wasShown && version != 0 && place(l.key, values[l.key]) != "" {
				e.sources = append(e.sources, change.Ref{Key: l.key, Version: hlc.Timestamp(version)}) // a trace goes by the places that it really had
			}
		}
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

// covers reports whether one scan reads all that another does.
func covers(wide, narrow change.Scan) bool {
	if wide.After == "" {
		narrow.After = ""
	}
	if wide.Through == "" {
		narrow.Through = ""
	}
	return wide == narrow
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
