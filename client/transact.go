package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// Transact runs fn, and then applies all that it saved or nothing. Every record that it read at present must be
// unchanged by then, and is declared on every save. Otherwise fn runs again, for up to RetryFor. So it does
// if it fails after reading records that have since changed.
//
// Inside fn, the client's own writes are CodeInvalid, and so are the saves of any client's Edit, Transact or Update.
func (c *Client) Transact(ctx context.Context, fn func(*Tx) error) (Committed, error) {
	if err := refuseContextKey(ctx, "Transact"); err != nil {
		return Committed{}, err
	}
	retry, turn, losses := c.newRetrier(), time.Duration(0), map[string]int{}
	var turnsFirst []string
	for {
		tx := &Tx{
			reader: &Editor{client: c, ctx: ctx, turn: turn, began: time.Now(), read: newView()},
			seen:   map[string]Record{}, saved: map[string][]byte{},
		}
		for _, key := range turnsFirst {
			tx.reader.takePlainTurn(key)
		}
		result, err := tx.finish(tx.reader.run(func() error { return fn(tx) }))
		tx.reader.giveTurnsBack()
		if tx.outrunOn == "" || !retry.wait(ctx) {
			return result, err
		}
		losses[tx.outrunOn]++
		turn, turnsFirst = max(turn, 2*time.Since(tx.reader.began)), tx.nextTurns(losses)
	}
}

// Tx is the handle of one run of a transaction. One goroutine at a time may use it. Its reads show its own saves.
type Tx struct {
	// Run and Reason are recorded with each save.
	Run, Reason string
	// Resolves is as in [Transaction].
	Resolves string
	// IfClean is as in [Editor].
	IfClean bool
	// Intent is as in [Transaction].
	Intent *Intent

	// reader notes the reads. It takes only plain turns, as the others come with records that may never commit.
	reader *Editor
	// seen has the first read of each record at present, and saved the value that the run has since given it, or nil for none.
	seen   map[string]Record
	saved  map[string][]byte
	writes []Write
	// peeks are checked only if the run saves their keys.
	peeks []Record

	outrunOn string
	// rerun is set in a replay.
	rerun *rerun
}

// finish commits the run or, if it has failed or saved nothing, sees whether what it read still holds.
func (tx *Tx) finish(failure error) (result Committed, err error) {
	if err = tx.checkView(); err != nil {
		return result, err
	}
	if failure == nil && len(tx.writes) > 0 {
		result, err = tx.commit()
	} else if err = failure; len(tx.reader.read.keys) > 1 || len(tx.reader.read.moments) > 0 { // one get is of one moment
		err = tx.confirm(failure)
	}
	tx.noteTurns(err)
	return result, err
}

// checkView fails if the run has been shown two states of a record.
func (tx *Tx) checkView() error {
	read := &tx.reader.read
	for _, key := range slices.Sorted(maps.Keys(read.keys)) {
		if err := read.checkOneState(key); err != nil {
			tx.outrunOn = key
			return err
		}
	}
	return nil
}

func (tx *Tx) commit() (Committed, error) {
	if insideAnyRun() {
		return Committed{}, errNestedRun
	}
	read := &tx.reader.read
	if tx.IfClean && read.marked != nil {
		return Committed{}, read.marked
	}
	t := Transaction{Writes: tx.writes, Scans: read.scans, ReadSets: read.sets, Run: tx.Run, Reason: tx.Reason, Resolves: tx.Resolves, IfClean: tx.IfClean, Intent: tx.Intent}
	for _, key := range slices.Sorted(maps.Keys(read.keys)) {
		if _, saves := tx.saved[key]; !saves {
			t.Checks = append(t.Checks, Ref{key, read.keys[key].version})
		}
	}
	for i, w := range t.Writes {
		t.Writes[i].ReadSets = read.wholeReadOf(w)
	}
	t.Reads = slices.DeleteFunc(slices.Clone(read.refs), func(r Ref) bool { return read.keys[r.Key].version == r.Version })
	t.Reads = append(t.Reads, read.neverExisted(func(key string) bool { _, checked := read.keys[key]; return checked })...)
	tx.takeTurns(maps.Keys(tx.saved)) // a list takes none
	result, err := tx.reader.client.Commit(tx.reader.ctx, t)
	if !raced(err) {
		return result, err
	}
	key := recantpb.AsError(err, 0).Key
	if _, known := read.baseOf(key); !known { // A node names one failed condition, which may only follow from another.
		return result, tx.confirm(err)
	}
	tx.outrunOn = key
	return result, err
}

// confirm returns the outcome of a run that has applied nothing, provided that what it read still holds.
func (tx *Tx) confirm(outcome error) error {
	read := &tx.reader.read
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(read.keys)), func(key string) bool { return read.keys[key].assumed })
	if len(keys) == 0 {
		return outcome
	}
	records, err := tx.reader.client.Versions().GetMany(tx.reader.ctx, keys)
	if err != nil && outcome != nil {
		return fmt.Errorf("%w, so the reads could not be checked on which the transaction failed with: %s", err, outcome.Error())
	}
	for _, record := range records {
		if !read.keys[record.Key].is(record) {
			tx.outrunOn = record.Key
			return recantpb.Errorf(CodeVersionMismatch, "%q has changed since the transaction read it", record.Key).ForKey(record.Key)
		}
	}
	return cmp.Or(err, outcome)
}

// Get is [Client.Get]. Finding a record absent counts as a read too.
func (tx *Tx) Get(key string) (Record, error) { return first(tx.GetMany([]string{key})) }

// GetMany is [Client.GetMany]. A record that the run has saved has that value, and still the version that was read.
func (tx *Tx) GetMany(keys []string) ([]Record, error) {
	records, err := tx.load(keys...)
	for _, record := range records {
		tx.reader.read.noteExtent(record)
	}
	return records, err
}

// load is GetMany for records that the function is not shown.
func (tx *Tx) load(keys ...string) ([]Record, error) {
	if tx.reader.ended {
		return nil, errEnded
	}
	if unseen := slices.DeleteFunc(slices.Clone(keys), tx.has); len(unseen) > 0 {
		found, err := tx.fetch(unseen)
		if err != nil {
			return nil, err
		}
		for _, record := range found {
			tx.reader.read.noteState(record)
			tx.reader.read.noteMark(record)
			tx.seen[record.Key] = record
		}
	}
	records := make([]Record, len(keys))
	for i, key := range keys {
		records[i] = tx.record(key)
	}
	return records, nil
}

func (tx *Tx) fetch(keys []string) ([]Record, error) {
	if tx.rerun != nil {
		return tx.rerun.getMany(keys)
	}
	tx.takeTurns(slices.Values(keys))
	return tx.reader.client.GetMany(tx.reader.ctx, keys)
}

// has reports whether the run knows a key's whole value.
func (tx *Tx) has(key string) bool {
	_, seen := tx.seen[key]
	_, saved := tx.saved[key]
	return seen || saved
}

// record returns a copy of one that the run has.
func (tx *Tx) record(key string) Record {
	record := tx.seen[key]
	if value, saved := tx.saved[key]; saved {
		record.Value = value
	}
	record.Version = cmp.Or(record.Version, tx.reader.read.keys[key].version)
	record.Key, record.Value = key, bytes.Clone(record.Value)
	return record
}

// GetAsOf is [Client.GetAsOf]. What it reads is declared and not checked.
func (tx *Tx) GetAsOf(key string, asOf Version) (Record, error) {
	if tx.reader.ended {
		return Record{}, errEnded
	}
	if asOf == 0 && (tx.has(key) || tx.rerun != nil) {
		return tx.Get(key)
	} else if tx.rerun != nil {
		return Record{}, tx.rerun.refuse(errPastInReplay)
	}
	record, err := tx.reader.client.GetAsOf(tx.reader.ctx, key, asOf)
	if err == nil || CodeOf(err) == CodeNotFound {
		if tx.reader.read.addRecords([]Record{record}, false); asOf == 0 {
			tx.peeks = append(tx.peeks, record)
			record.Value = bytes.Clone(record.Value)
		}
	}
	return record, err
}

// Peek is GetAsOf for the present, such as for a table of rates whose change need not make the function run again.
// Of a record that the run has read or saved, it is a Get. One that the run goes on to save is checked after all.
func (tx *Tx) Peek(key string) (Record, error) { return tx.GetAsOf(key, 0) }

// Declare is [Editor.Declare]. Those reads are not checked.
func (tx *Tx) Declare(sets ...ReadSet) { tx.reader.Declare(sets...) }

// Put replaces a record that the run has read whole, or creates one.
func (tx *Tx) Put(key string, value []byte) error {
	if tx.reader.read.onlyInPart(key) {
		return errOnlyInPart(key)
	}
	value, err := jsondoc.Compact(bytes.Clone(value))
	if err != nil {
		return err
	}
	tx.reader.read.extents[key] = extent{whole: math.MaxUint64}
	return tx.save(Write{Op: OpPut, Key: key, Value: value}, value)
}

// Patch applies an RFC 7396 merge patch to a record, which it reads if the run has not.
func (tx *Tx) Patch(key string, patch []byte) error {
	old, err := first(tx.load(key))
	if err != nil {
		return err
	}
	if patch, err = jsondoc.Compact(bytes.Clone(patch)); err != nil {
		return err
	}
	value, err := delta.Apply(nil, old.Value, jsondoc.Patch(nil, old.Value, patch))
	if err != nil {
		return err
	}
	return tx.save(Write{Op: OpPatch, Key: key, Value: patch}, value)
}

// Delete removes a record, which it reads if the run has not. Once Resolves is set, it also settles one that is to stay deleted.
func (tx *Tx) Delete(key string) error {
	found, err := tx.load(key)
	if err != nil {
		return err
	}
	if _, saved := tx.saved[key]; saved || tx.Resolves == "" || found[0].Version == 0 {
		if _, err := first(found, nil); err != nil {
			return err
		}
	}
	if err := tx.save(Write{Op: OpDelete, Key: key}, nil); err != nil {
		return err
	}
	// If that cancelled a creation, no write is left to find that the key was taken.
	left, err := tx.load(key)
	if err == nil && left[0].Exists() {
		return recantpb.Errorf(CodeExists, "%q exists, and the transaction put it without reading it", key).ForKey(key)
	}
	return err
}

// save notes a write that leaves a value. A key's several saves become one.
func (tx *Tx) save(w Write, value []byte) error {
	if tx.reader.ended {
		return errEnded
	}
	read := &tx.reader.read
	if _, again := tx.saved[w.Key]; again {
		tx.writes = slices.DeleteFunc(tx.writes, func(earlier Write) bool { return earlier.Key == w.Key })
		if value == nil && !read.keys[w.Key].exists {
			if delete(tx.saved, w.Key); read.keys[w.Key].assumed {
				delete(read.keys, w.Key)
			}
			return nil
		} else if value != nil {
			w.Op, w.Value = OpPut, value
		}
	}
	for _, peek := range tx.peeks {
		if peek.Key == w.Key {
			read.noteState(peek)
			tx.seen[w.Key] = peek
		}
	}
	if _, noted := read.keys[w.Key]; !noted {
		read.keys[w.Key] = keyState{assumed: !read.passedOver(w.Key)}
	}
	w.IfVersion = read.keys[w.Key].version
	tx.writes, tx.saved[w.Key] = append(tx.writes, w), value
	return nil
}
