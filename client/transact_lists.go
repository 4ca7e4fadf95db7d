package client

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Scan is [Editor.Scan]. The records that it yields are checked, and show the run's saves. One that somebody else creates
// in its range meanwhile does not fail the transaction. With an AsOf it is like [Tx.GetAsOf], and only then takes a Cursor.
//
// It ends with CodeInvalid if it begins after a save in its range, or comes to a record that the run has created.
func (tx *Tx) Scan(q ScanQuery) iter.Seq2[Record, error] {
	if tx.rerun != nil {
		return tx.listAgain(&recantpb.ReplayRange{Prefix: q.Prefix, After: q.After, Through: q.Through}, q.AsOf != 0 || q.Cursor != "", q.Fields, nil)
	}
	q.Limit = cmp.Or(q.Limit, iteratorPageRows)
	return tx.withSaves(tx.reader.scanList(q))
}

// Query is to [Editor.Query] what [Tx.Scan] is to [Editor.Scan]. It ends with CodeInvalid if it begins after a
// save under the index's prefix, or goes on after one that has brought a record into its range.
func (tx *Tx) Query(q Query) iter.Seq2[Record, error] {
	if tx.rerun != nil {
		return tx.queryAgain(q)
	}
	q.Limit = cmp.Or(q.Limit, iteratorPageRows)
	return tx.withSaves(tx.reader.queryList(q))
}

func (tx *Tx) withSaves(l *list) iter.Seq2[Record, error] {
	if l.asOf != 0 {
		return l.all
	}
	ask := l.ask
	l.ask = func(cursor string) (Snapshot, error) {
		page, err := ask(cursor)
		if err == nil && cursor == "" {
			err = tx.refuseSaves(func(key string) bool { return l.whole.scan().Place(key) == 0 })
		}
		return page, err
	}
	return func(yield func(Record, error) bool) {
		if err := tx.walk(l, yield); err != nil {
			yield(Record{}, err)
		}
	}
}

// walk yields a list of the present, with the run's saves in the places of its rows.
func (tx *Tx) walk(l *list, yield func(Record, error) bool) error {
	if l.cursor != "" {
		return recantpb.Invalidf("a cursor belongs to an earlier snapshot, whose records a transaction cannot check; narrow the range instead")
	}
	reached := ""
	// checkUpTo refuses to pass a record that belongs in the list only by the run's own save. An empty key is the end.
	checkUpTo := func(next string) error {
		return tx.refuseSaves(func(key string) bool {
			passed := l.isQuery() || reached < key && (next == "" || key < next)
			return passed && !l.holds(tx.seen[key]) && l.holds(Record{Key: key, Value: tx.saved[key]})
		})
	}
	ended, err := l.walk(yield, func(row Record, moment Version) (Record, error) {
		if err := checkUpTo(row.Key); err != nil {
			return Record{}, err
		}
		reached = row.Key
		return tx.show(l, row, moment)
	})
	if ended {
		return checkUpTo("")
	}
	return err
}

// refuseSaves fails if the run has saved a key that a list would miss.
func (tx *Tx) refuseSaves(missed func(key string) bool) error {
	for i := range tx.writes {
		if key := tx.writes[i].Key; missed(key) {
			return recantpb.Invalidf("a scan would not show the transaction's own save of %q; scan first", key)
		}
	}
	return nil
}

// show is [list.show] for a transaction.
func (tx *Tx) show(l *list, row Record, moment Version) (Record, error) {
	read := &tx.reader.read
	read.addRow(row, moment)
	if _, saved := tx.saved[row.Key]; !saved {
		if kept := row; !row.Partial && read.keys[row.Key].is(row) {
			kept.Value = bytes.Clone(row.Value)
			tx.seen[row.Key] = kept
		}
		return row, nil
	}
	record := tx.record(row.Key)
	if !l.holds(record) {
		return Record{}, nil
	}
	if len(l.fields) > 0 {
		only, err := jsondoc.NewProjection(l.fields)
		if err != nil {
			return Record{}, err
		}
		record.Value, record.Partial = only.Append(nil, record.Value), true
	}
	return record, nil
}
