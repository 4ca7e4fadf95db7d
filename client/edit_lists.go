package client

import (
	"cmp"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

// ScanPage is [Client.ScanPage]. It declares the page's range of keys, deletions included, and neighbouring
// pages count as one read. With an AsOf, or a Cursor from outside the run, it is like [Editor.GetAsOf].
func (e *Editor) ScanPage(q ScanQuery) (Snapshot, error) { return e.scanList(q).page() }

// Scan is [Client.Scan]. However long it is, it counts as one read: of every key up to the last that it has yielded,
// deletions included, and of the whole prefix once it has ended. The records that it yields show the edit's own
// saves. With an AsOf, or a Cursor from outside the run, it is like [Editor.GetAsOf].
func (e *Editor) Scan(q ScanQuery) iter.Seq2[Record, error] {
	q.Limit = cmp.Or(q.Limit, iteratorPageRows)
	return e.scanList(q).all
}

// QueryPage is [Client.QueryPage]. It declares the page, and so also the records that a bad change has kept out of it.
// With an AsOf, or a Cursor from outside the run, it is like [Editor.GetAsOf].
func (e *Editor) QueryPage(q Query) (Snapshot, error) { return e.queryList(q).page() }

// Query is [Client.Query]. It counts as one read, of all the pages that it has fetched. Its records are as in [Editor.Scan].
func (e *Editor) Query(q Query) iter.Seq2[Record, error] {
	q.Limit = cmp.Or(q.Limit, iteratorPageRows)
	return e.queryList(q).all
}

// list is a scan or a query in one run.
type list struct {
	editor *Editor
	asOf   Version
	cursor string
	fields []string
	ask    func(cursor string) (Snapshot, error)
	// whole is what all its pages cover. A query learns its prefix and field from the first.
	whole ScanRange
}

func (e *Editor) scanList(q ScanQuery) *list {
	return &list{
		editor: e, asOf: q.AsOf, cursor: q.Cursor, fields: q.Fields, whole: ScanRange{Prefix: q.Prefix, After: q.After, Through: q.Through},
		ask: func(cursor string) (Snapshot, error) {
			q.Cursor = cursor
			return e.client.ScanPage(e.ctx, q)
		},
	}
}

func (e *Editor) queryList(q Query) *list {
	l := &list{editor: e, asOf: q.AsOf, cursor: q.Cursor, fields: q.Fields}
	l.ask = func(cursor string) (Snapshot, error) {
		q.Cursor = cursor
		req, err := q.request()
		if err != nil {
			return Snapshot{}, err
		}
		page, err := pageOf(e.client.service.Query(e.ctx, req))
		if err == nil {
			l.whole = ScanRange{Prefix: page.Range.Prefix, Field: page.Range.Field, Equals: string(req.Equals), From: string(req.From), To: string(req.To)}
		}
		return page, err
	}
	return l
}

func (l *list) isQuery() bool { return l.whole.Field != "" }

// holds reports whether a record belongs in the list.
func (l *list) holds(record Record) bool {
	if !record.Exists() || l.whole.scan().Place(record.Key) != 0 {
		return false
	}
	if !l.isQuery() {
		return true
	}
	path, _ := jsondoc.ParseName(l.whole.Field) // it is an index's
	sortKey, places := fieldrange.SortKey(jsondoc.FieldAt(record.Value, path)), fieldrange.Of(l.whole.proto())
	return sortKey != "" && places.Low <= sortKey+record.Key && sortKey+record.Key < places.High
}

func (l *list) fetch(cursor string) (Snapshot, error) {
	if err := l.editor.beforeRead(); err != nil {
		return Snapshot{}, err
	}
	page, err := l.ask(cursor)
	if err == nil && l.asOf == 0 && cursor == "" {
		l.editor.read.moments[page.AsOf] = true
	}
	return page, err
}

// show notes a row of a page, and returns what the function gets for it, which is absent if it gets nothing.
func (l *list) show(row Record, moment Version) (Record, error) {
	read := &l.editor.read
	if k := read.keys[row.Key]; l.asOf == 0 && read.moments[moment] && k.saved && k.version > row.Version {
		return l.readAgain(row.Key)
	}
	read.addRow(row, moment)
	return row, nil
}

// readAgain is show for a record that the edit has saved since the list began.
func (l *list) readAgain(key string) (Record, error) {
	e, keys := l.editor, []string{key}
	records, err := e.client.GetMany(e.ctx, keys)
	if err != nil {
		return Record{}, err
	}
	if e.read.addRef(records[0].Ref()); !l.holds(records[0]) {
		return Record{}, nil
	}
	if len(l.fields) > 0 {
		if records, err = e.client.Fields(l.fields[0], l.fields[1:]...).GetMany(e.ctx, keys); err != nil {
			return Record{}, err
		}
	}
	e.read.addRecords(records, true)
	return records[0], nil
}

// page shows the first page at once.
func (l *list) page() (Snapshot, error) {
	page, err := l.fetch(l.cursor)
	if err != nil {
		return Snapshot{}, err
	}
	shown := page.Records[:0]
	for _, row := range page.Records {
		if record, err := l.show(row, page.AsOf); err != nil {
			return Snapshot{}, err
		} else if record.Exists() {
			shown = append(shown, record)
		}
	}
	page.Records = shown
	l.editor.read.addScan(*page.Range)
	return page, nil
}

// all shows the records one by one.
func (l *list) all(yield func(Record, error) bool) {
	if _, err := l.walk(yield, l.show); err != nil {
		yield(Record{}, err)
	}
}

// walk yields what show makes of each row, and reports whether it came to the end. The rows that
// it has fetched and not reached are no part of the run's view.
func (l *list) walk(yield func(Record, error) bool, show func(row Record, moment Version) (Record, error)) (ended bool, _ error) {
	read := &l.editor.read
	for cursor := l.cursor; ; {
		page, err := l.fetch(cursor)
		if err != nil {
			return false, err
		}
		rest := *page.Range
		if l.isQuery() {
			read.addScan(rest)
		}
		for _, row := range page.Records {
			record, err := show(row, page.AsOf)
			if err != nil {
				return false, err
			}
			if step := rest; !l.isQuery() {
				step.Through, rest.After = row.Key, row.Key
				read.addScan(step)
			}
			if record.Exists() && !yield(record, nil) {
				return false, nil
			}
		}
		if !l.isQuery() {
			read.addScan(rest)
		}
		if cursor = page.Cursor; cursor == "" {
			return true, nil
		}
	}
}
