package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// Transact runs fn, and then applies all that it saved or nothing. Every record that it read at present must be
// unchanged by then, and is declared on every save. Otherwise fn runs again, for up to RetryFor. So it does
// if it fails after reading records that have since changed.
func (c *Client) Transact(ctx context.Context, fn func(*Tx) error) (Committed, error) {
	retry, turn, lostOn := c.newRetrier(), time.Duration(0), ""
	for {
		tx := &Tx{
			reader: &Editor{client: c, ctx: ctx, turn: turn, began: time.Now(), read: newDeclared(), tookTurn: true},
			seen:   map[string]Record{}, saved: map[string][]byte{},
		}
		tx.takeTurn(lostOn)
		err := fn(tx)
		result, err := tx.finish(err)
		if tx.outrunOn == "" || !retry.wait(ctx) {
			return result, err
		}
		turn, lostOn = max(turn, 2*time.Since(tx.reader.began)), tx.turnKey()
		if lostOn != "" {
			c.busy.add(lostOn)
		}
	}
}

// Tx is the handle of one run of a transaction. One goroutine at a time may use it. Its gets show its own saves.
type Tx struct {
	// Run and Reason are recorded with each save.
	Run, Reason string
	// Resolves is as in [Transaction].
	Resolves string

	// reader notes the reads. It takes no turn by itself, as those come with records that may never commit.
	reader *Editor
	// seen has the first read of each record at present, and saved the value that the run has since given it, or nil for none.
	seen   map[string]Record
	saved  map[string][]byte
	writes []Write

	turnAt, outrunOn string
}

// takeTurn waits for a turn at a key, unless the run has had one. Its commit ends the turn, if it saves that key.
func (tx *Tx) takeTurn(key string) {
	if tx.turnAt == "" && key != "" {
		tx.reader.takePlainTurn(key)
		tx.turnAt, tx.reader.tookTurn = key, true
	}
}

// turnKey returns where the next run is to wait for a turn.
func (tx *Tx) turnKey() string {
	if _, saves := tx.saved[tx.outrunOn]; !saves {
		return ""
	}
	return tx.outrunOn
}

// finish commits the run or, if it has failed, sees whether what it read still holds.
func (tx *Tx) finish(failure error) (Committed, error) {
	read := &tx.reader.read
	t := Transaction{Writes: tx.writes, Scans: read.scans, ReadSets: read.sets, Run: tx.Run, Reason: tx.Reason, Resolves: tx.Resolves}
	if failure != nil {
		t = Transaction{}
	}
	if len(t.Writes) == 0 && len(read.base) <= 1 {
		return Committed{}, failure
	}
	for key := range read.appeared { // a check would pass if it has been deleted again
		tx.outrunOn = key
		return Committed{}, recantpb.Errorf(CodeVersionMismatch, "%q was created after the transaction found it absent", key).ForKey(key)
	}
	for _, key := range slices.Sorted(maps.Keys(read.base)) {
		if _, saves := tx.saved[key]; !saves || failure != nil {
			t.Checks = append(t.Checks, Ref{key, read.base[key]})
		}
	}
	t.Reads = slices.DeleteFunc(slices.Clone(read.refs), func(r Ref) bool { return read.base[r.Key] == r.Version })
	result, err := tx.reader.client.Commit(tx.reader.ctx, t)
	if raced(err) {
		key := recantpb.AsError(err, 0).Key
		if _, known := read.baseOf(key); known {
			tx.outrunOn = key
		}
	} else if _, saves := tx.saved[tx.turnAt]; saves && err == nil && failure == nil {
		tx.reader.client.busy.add(tx.turnAt)
	} else if tx.turnAt != "" {
		tx.reader.client.busy.remove(tx.turnAt) // or runs that only read it would queue too
	}
	return result, cmp.Or(failure, err)
}

// Get is [Client.Get]. Finding a record absent counts as a read too.
func (tx *Tx) Get(key string) (Record, error) { return first(tx.GetMany([]string{key})) }

// GetMany is [Client.GetMany]. A record that the run has saved has that value, and still the version that was read.
func (tx *Tx) GetMany(keys []string) ([]Record, error) {
	unseen := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		_, seen := tx.seen[key]
		_, saved := tx.saved[key]
		return seen || saved
	})
	if len(unseen) > 0 {
		if i := slices.IndexFunc(unseen, tx.reader.client.busy.has); i >= 0 && len(tx.seen) == 0 {
			tx.takeTurn(unseen[i])
		}
		found, err := tx.reader.GetMany(unseen)
		if err != nil {
			return nil, err
		}
		for _, record := range found {
			tx.seen[record.Key] = record
		}
	}
	records := make([]Record, len(keys))
	for i, key := range keys {
		records[i] = tx.seen[key]
		records[i].Key, records[i].Value = key, bytes.Clone(tx.value(key))
	}
	return records, nil
}

func (tx *Tx) value(key string) []byte {
	if value, saved := tx.saved[key]; saved {
		return value
	}
	return tx.seen[key].Value
}

// GetAsOf is [Client.GetAsOf]. What it reads is declared and not checked.
func (tx *Tx) GetAsOf(key string, asOf Version) (Record, error) {
	record, err := tx.reader.client.GetAsOf(tx.reader.ctx, key, asOf)
	if err == nil || CodeOf(err) == CodeNotFound {
		tx.reader.read.addRecords([]Record{record}, false)
	}
	return record, err
}

// Peek is GetAsOf for the present, such as for a table of rates whose change need not make the function run again.
func (tx *Tx) Peek(key string) (Record, error) { return tx.GetAsOf(key, 0) }

// Scan is [Editor.Scan], and must begin before any save in its range. The records that it yields are checked, and
// show the saves made since. One that is created in its range meanwhile does not fail the transaction.
func (tx *Tx) Scan(q ScanQuery) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		if err := tx.checkUnsaved(change.Scan{Prefix: q.Prefix, After: q.After, Through: q.Through}); err != nil {
			yield(Record{}, err)
			return
		}
		tx.withSaves(tx.reader.Scan(q))(yield)
	}
}

func (tx *Tx) checkUnsaved(keys change.Scan) error {
	if i := slices.IndexFunc(tx.writes, func(w Write) bool { return keys.Place(w.Key) == 0 }); i >= 0 {
		return recantpb.Invalidf("a scan would not show the transaction's own save of %q; scan first", tx.writes[i].Key)
	}
	return nil
}

// withSaves notes the records of a list as seen, and shows the run's saves in their places.
func (tx *Tx) withSaves(list iter.Seq2[Record, error]) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for record, err := range list {
			if _, seen := tx.seen[record.Key]; err == nil && !seen && !record.Partial && tx.reader.read.base[record.Key] == record.Version {
				kept := record
				kept.Value = bytes.Clone(record.Value)
				tx.seen[record.Key] = kept
			}
			if value, saved := tx.saved[record.Key]; saved && err == nil {
				if record.Value, record.Partial = bytes.Clone(value), false; value == nil {
					continue
				}
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

// Declare is [Editor.Declare]. Those reads are not checked.
func (tx *Tx) Declare(sets ...ReadSet) { tx.reader.Declare(sets...) }

// Put replaces a record that the run has read whole, or creates one.
func (tx *Tx) Put(key string, value []byte) error {
	if tx.reader.read.onlyInPart(key) {
		return errOnlyInPart(key)
	}
	value, err := jsondoc.Compact(bytes.Clone(value))
	if err == nil {
		tx.save(Write{Op: OpPut, Key: key, Value: value}, value)
	}
	return err
}

// Patch applies an RFC 7396 merge patch to a record, which it reads if the run has not.
func (tx *Tx) Patch(key string, patch []byte) error {
	old, err := tx.Get(key)
	if err != nil {
		return err
	}
	if patch, err = jsondoc.Compact(bytes.Clone(patch)); err != nil {
		return err
	}
	value, err := delta.Apply(nil, old.Value, jsondoc.Patch(nil, old.Value, patch))
	if err == nil {
		tx.save(Write{Op: OpPatch, Key: key, Value: patch}, value)
	}
	return err
}

// Delete removes a record, which it reads if the run has not.
func (tx *Tx) Delete(key string) error {
	if _, err := tx.Get(key); err != nil {
		return err
	}
	tx.save(Write{Op: OpDelete, Key: key}, nil)
	// If that cancelled a creation, no write is left to find that the key was taken.
	left, err := tx.GetMany([]string{key})
	if err == nil && left[0].Exists() {
		return recantpb.Errorf(CodeExists, "%q exists, and the transaction put it without reading it", key).ForKey(key)
	}
	return err
}

// save notes a write that leaves a value. A key's several saves become one.
func (tx *Tx) save(w Write, value []byte) {
	if _, again := tx.saved[w.Key]; again {
		tx.writes = slices.DeleteFunc(tx.writes, func(earlier Write) bool { return earlier.Key == w.Key })
		if value == nil && tx.seen[w.Key].Value == nil {
			delete(tx.saved, w.Key)
			return
		} else if value != nil {
			w.Op, w.Value = OpPut, value
		}
	}
	w.IfVersion, _ = tx.reader.read.baseOf(w.Key)
	tx.writes, tx.saved[w.Key] = append(tx.writes, w), value
}
