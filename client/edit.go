package client

import (
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// Edit runs fn with an Editor, which notes what fn reads and declares it on what fn saves.
//
// If fn returns because a save found its record changed, Edit runs it again from the start, for up
// to RetryFor. Saves are not atomic together, so once one has been applied, fn is not run again
// and the error is returned. An edit that has lost for a second goes before this client's other edits of that record.
func (c *Client) Edit(ctx context.Context, fn func(*Editor) error) error {
	retry, standing := c.newRetrier(), &place{client: c, began: time.Now()}
	defer standing.leave()
	for {
		e := &Editor{client: c, ctx: ctx, place: standing, base: map[string]Version{}, seen: map[Ref]bool{}}
		err := fn(e)
		if e.outrunOn == "" || e.saved || !raced(err) || !retry.wait(ctx) {
			return err
		}
		standing.lost(ctx, e.outrunOn)
	}
}

func raced(err error) bool { return CodeOf(err) == CodeVersionMismatch || CodeOf(err) == CodeExists }

// Editor is the handle of one run of an edit. One goroutine at a time may use it.
type Editor struct {
	// Run and Reason are recorded with each save.
	Run, Reason string

	client   *Client
	ctx      context.Context
	place    *place
	reads    []Ref
	seen     map[Ref]bool       // the members of reads
	base     map[string]Version // what a save of each key must find: its first read, or our own last save
	outrunOn string             // a key that someone else changed between our read and our save
	saved    bool               // a save was applied, or may have been
}

// Get is [Client.Get]. Finding a record deleted counts as reading the deletion.
func (e *Editor) Get(key string) (Record, error) {
	records, err := e.GetMany([]string{key})
	if err != nil {
		return Record{}, err
	}
	return present(records[0])
}

// GetMany is [Client.GetMany].
func (e *Editor) GetMany(keys []string) ([]Record, error) {
	records, err := e.client.GetMany(e.ctx, keys)
	for _, record := range records {
		if _, known := e.base[record.Key]; !known {
			e.base[record.Key] = record.Version
		}
		if ref := record.Ref(); ref.Version != 0 && !e.seen[ref] {
			e.reads, e.seen[ref] = append(e.reads, ref), true
		}
	}
	return records, err
}

// Put replaces a record that the edit has read, or creates one.
func (e *Editor) Put(key string, value []byte) (Version, error) { return e.save(OpPut, key, value) }

// Patch applies an RFC 7396 merge patch to a record that the edit has read.
func (e *Editor) Patch(key string, patch []byte) (Version, error) { return e.save(OpPatch, key, patch) }

// Delete removes a record that the edit has read.
func (e *Editor) Delete(key string) (Version, error) { return e.save(OpDelete, key, nil) }

func (e *Editor) save(op Op, key string, value []byte) (Version, error) {
	base, known := e.base[key]
	switch {
	case op == OpPut:
	case !known:
		return 0, recantpb.Invalidf("the edit must read %q before it patches or deletes it", key)
	case base == 0:
		_, err := present(Record{Key: key})
		return 0, err
	}
	// The version replaced is a read already.
	reads := slices.DeleteFunc(slices.Clone(e.reads), func(r Ref) bool { return r == Ref{Key: key, Version: base} })
	if known && !e.saved { // After a save the edit cannot run again, so it waits for nobody.
		e.place.beforeSave(e.ctx, key)
	}
	version, err := e.client.writeOne(e.ctx, op, Write{Key: key, Value: value, IfVersion: base, Reads: reads, Run: e.Run, Reason: e.Reason})
	if err == nil {
		e.base[key] = version
	}
	e.saved = e.saved || err == nil || CodeOf(err) == CodeOutcomeUnknown
	if known && raced(err) {
		e.outrunOn = key
	} else {
		e.place.leave()
	}
	return version, err
}
