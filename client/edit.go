package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// Edit runs fn with an Editor, which notes what fn reads and declares it on what fn saves.
//
// If fn returns because a save found its record changed, Edit runs it again from the start, for up
// to RetryFor. Saves are not atomic together, so once one has been applied, fn is not run again,
// and any error comes back inside a [PartlyApplied].
//
// Edits of a busy record take turns, as [Client.Update]'s do. So a run may be given a value that is then not
// saved. Then, or if the record's leader changes, that run saves nothing, its result is dropped, and fn runs again.
//
// Inside fn, the client's own writes are CodeInvalid, and so are the saves of any client's Edit, Transact or Update.
func (c *Client) Edit(ctx context.Context, fn func(*Editor) error) error {
	if err := refuseContextKey(ctx, "an edit"); err != nil {
		return err
	}
	retry, turn := c.newRetrier(), time.Duration(0)
	var lostOn, turnFirstAt string
	for {
		e := &Editor{client: c, ctx: ctx, nested: insideAnyRun(), turn: turn, began: time.Now(), read: newView()}
		e.takePlainTurn(turnFirstAt)
		err := e.run(func() error { return fn(e) })
		if e.outrunOn == "" || !raced(err) {
			err = cmp.Or(e.proveOffer(), err)
		}
		e.giveTurnsBack()
		if err != nil && e.saves.any() {
			return e.saves.explain(err)
		}
		turn = max(turn, 2*time.Since(e.began))
		if e.outrunOn == "" || !raced(err) || !retry.wait(ctx) {
			return err
		}
		if e.outrunOn == lostOn && !e.savedInTurn { // its way of reading takes no turn there, or gives that up
			turnFirstAt = lostOn
		}
		lostOn = e.outrunOn
		c.busy.add(lostOn)
	}
}

func raced(err error) bool { return CodeOf(err) == CodeVersionMismatch || CodeOf(err) == CodeExists }

// Editor is the handle of one run of an edit. One goroutine at a time may use it.
type Editor struct {
	// Run and Reason are recorded with each save.
	Run, Reason string
	// Resolves is as in [Write], for each save.
	Resolves string
	// IfClean makes a save fail with CodeMarked if a record that the run has read had OpenConflicts then, or has now.
	// For the records of a scan or a lookup, only the marks that they came with count.
	IfClean bool
	// Intent is as in [Write]. An edit that has one saves only once.
	Intent *Intent

	client   *Client
	ctx      context.Context
	read     view
	outrunOn string // a key that someone else changed between our read and our save
	saves    saves
	ended    bool
	nested   bool // it runs inside another function, so it may only read
	// turn is how long a turn it asks for. The time since began is its own work, and no wait for a turn.
	turn                  time.Duration
	began                 time.Time
	tookTurn, savedInTurn bool
	plainTurns            []string          // the keys at which it has waited for one
	unspent               map[string]uint64 // those of its plain turns that no save of its own has ended
	gaveUpTurnAt          string
	offer                 *recantpb.Record // came with the turn, and is not yet known to have been real
}

// run calls the function that has this handle, which ends with it.
func (e *Editor) run(fn func() error) (err error) {
	defer func() { e.ended = true }()
	e.client.runs.call(func() { err = fn() })
	return err
}

// Put replaces a record that the edit has read whole, or creates one.
func (e *Editor) Put(key string, value []byte) (Version, error) { return e.save(OpPut, key, value) }

// Patch applies an RFC 7396 merge patch to a record that the edit has read.
func (e *Editor) Patch(key string, patch []byte) (Version, error) { return e.save(OpPatch, key, patch) }

// Delete removes a record that the edit has read.
func (e *Editor) Delete(key string) (Version, error) { return e.save(OpDelete, key, nil) }

func errOnlyInPart(key string) error {
	return recantpb.Invalidf("the edit has read only a part of %q, so a put would drop the rest; patch it, or read it whole", key)
}

func (e *Editor) save(op Op, key string, value []byte) (Version, error) {
	if e.ended {
		return 0, errEnded
	} else if e.nested {
		return 0, errNestedRun
	}
	if e.Intent != nil && e.saves.any() {
		return 0, errSecondSave
	}
	base, known := e.read.baseOf(key)
	if err := e.read.checkOneState(key); err != nil {
		e.saves.note(key, 0, err)
		e.outrunOn = cmp.Or(e.outrunOn, key)
		return 0, err
	}
	switch {
	case op == OpPut && e.read.onlyInPart(key):
		return 0, errOnlyInPart(key)
	case op == OpPut:
	case !known:
		return 0, recantpb.Invalidf("the edit must read the present version of %q before it patches or deletes it", key)
	case base == 0:
		_, err := present(Record{Key: key})
		return 0, err
	}
	if e.IfClean && e.read.marked != nil {
		return 0, e.read.marked
	}
	// The version replaced is a read already.
	reads := slices.DeleteFunc(slices.Clone(e.read.refs), func(r Ref) bool { return r == Ref{Key: key, Version: base} })
	reads = append(reads, e.read.neverExisted(func(other string) bool { return other == key || e.read.keys[other].saved })...)
	w := Write{Op: op, Key: key, Value: value, IfVersion: base, Reads: reads, Scans: e.read.scans, Run: e.Run, Reason: e.Reason, Resolves: e.Resolves, IfClean: e.IfClean, Intent: e.Intent}
	w.ReadSets = slices.Concat(e.read.sets, e.read.wholeReadOf(w))
	version, err := e.send(w)
	if err == nil {
		e.read.noteSave(key, version, op)
		delete(e.unspent, key)
	}
	if raced(err) { // The function has learned something of the record, and may build on that.
		e.read.addRef(Ref{Key: key, Version: Version(recantpb.AsError(err, 0).Version)})
	}
	e.saves.note(key, version, err)
	if known && raced(err) {
		e.outrunOn = cmp.Or(e.outrunOn, key)
	}
	return version, err
}
