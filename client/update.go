package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

var errChainBroken = recantpb.Errorf(CodeVersionMismatch, "the write that this one was built on was not applied")

// Update replaces the value of w.Key by what change makes of it, atomically, and returns the new
// version. w gives the key, and any Reads, Scans, ReadSets, Run, Reason and Actor. change gets nil if the
// key is absent. If it returns an error, nothing is saved and Update returns that error.
//
// Updates of one key do not race. Clients take turns at the key's leader, and one client's updates
// share a turn. Each change gets the result of the one before it, without waiting for that to commit,
// and makes a version of its own. So change may be given a value that then fails to be saved, as when
// a node dies. Its result or error is then dropped and it runs again, for up to RetryFor. It must be
// quick, have no other effects, and leave its argument as it is. It is refused what [Client.Edit]'s function is.
func (c *Client) Update(ctx context.Context, w Write, change func(value []byte) ([]byte, error)) (Version, error) {
	if err := refuseContextKey(ctx, "an update"); err != nil {
		return 0, err
	}
	if insideAnyRun() {
		return 0, errNestedRun
	}
	if cmp.Or(w.Op, OpPut) != OpPut || w.Value != nil || w.IfVersion != 0 || w.Overwrite || w.Unconditional || w.IfChanged || w.IfNew || w.IdempotencyKey != "" || w.Resolves != "" {
		return 0, recantpb.Invalidf("an update takes only Key, Reads, Scans, ReadSets, Run, Reason, Actor, Intent and IfClean")
	}
	// The write can outlive this call, so it shares no memory with the caller.
	w.Op, w.Actor, w.Reads = OpPut, cmp.Or(w.Actor, actorOf(ctx)), slices.Clone(w.Reads)
	w.Scans, w.ReadSets = slices.Clone(w.Scans), slices.Clone(w.ReadSets)
	if w.Intent != nil {
		w.Intent = &Intent{w.Intent.Name, slices.Clone(w.Intent.Args)}
	}
	for retry := c.newRetrier(); ; {
		version, outrun, err := c.tryUpdate(ctx, w, change)
		if !outrun || !retry.wait(ctx) {
			return version, err
		}
	}
}

// update is one attempt, as a conversation between its caller and the goroutine that serves its key.
type update struct {
	offer  chan []byte // the value to change
	reply  chan *Write // nil if there is to be none
	result chan Result
	gone   chan struct{} // closed once the caller has stopped listening
}

// tryUpdate reports outrun if change was given a value that did not turn out to be the key's.
func (c *Client) tryUpdate(ctx context.Context, w Write, change func([]byte) ([]byte, error)) (_ Version, outrun bool, _ error) {
	u := &update{offer: make(chan []byte), reply: make(chan *Write, 1), result: make(chan Result, 1), gone: make(chan struct{})}
	defer close(u.gone)
	if ctx.Err() == nil && c.lines.join(w.Key, u) && !c.spawn(func() { c.serveLine(w.Key) }) {
		c.serveLine(w.Key) // the client is closed, so this fails the whole line at once
	}
	var write *Write
	var declined error
	for {
		select {
		case value := <-u.offer:
			if c.runs.call(func() { value, declined = change(value) }); declined == nil {
				// If a node's refusal of it were lost, the writes behind it would be left with an unknown outcome.
				value, declined = jsondoc.Compact(bytes.Clone(value))
			}
			if declined == nil && ctx.Err() == nil {
				write, w.Value = &w, value
			} else if declined == nil {
				continue // to give up
			}
			u.reply <- write
		case result := <-u.result:
			return result.Version, raced(result.Err), cmp.Or(result.Err, declined)
		case <-ctx.Done():
			return 0, false, callError(ctx, recantpb.Errorf(lostCode(write != nil), "the update of %q was given up", w.Key))
		}
	}
}

// lines holds the updates that wait for each key. A key is present exactly while a goroutine serves it.
type lines struct {
	mu      sync.Mutex
	waiting map[string][]*update
}

// join reports whether the key needs a goroutine.
func (l *lines) join(key string, u *update) (first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	line, served := l.waiting[key]
	l.waiting[key] = append(line, u)
	return !served
}

// take appends a key's waiting updates to those left over. If that gives none, the line ends.
func (l *lines) take(key string, left []*update) []*update {
	l.mu.Lock()
	defer l.mu.Unlock()
	left, l.waiting[key] = append(left, l.waiting[key]...), nil
	if len(left) == 0 {
		delete(l.waiting, key)
	}
	return left
}

// serveLine reads a key after its updates were called, so what it shows is fresh for each of them.
func (c *Client) serveLine(key string) {
	for line := c.lines.take(key, nil); len(line) > 0; line = c.lines.take(key, line) {
		record, err := c.getOne(c.ctx, purpose{forUpdate: true}, key)
		contended := raced(err)
		if contended { // It shared a request, which cannot wait for one key's turn.
			record, err = c.getOne(c.ctx, purpose{forUpdate: true, alone: true}, key)
		}
		if err == nil {
			line = c.serveRound(record, contended, line)
		} else {
			for ; len(line) > 0; line = line[1:] {
				line[0].result <- Result{Err: err}
			}
		}
	}
}

// serveRound has updates change a record in turn, until their writes fill a request, and saves
// them. It returns the updates that did not fit.
func (c *Client) serveRound(record *recantpb.Record, contended bool, line []*update) (rest []*update) {
	var chain []Write
	// Update i was given the result of the chain's first builtOn[i] writes.
	builtOn := []int{0}
	for value, size := recordOf(record).Value, 0; len(builtOn) <= len(line) && len(chain) < recantpb.MaxForegroundItems && size < maxSharedBytes; {
		if w := line[len(builtOn)-1].ask(c.ctx, value); w != nil {
			chain, value, size = append(chain, *w), w.Value, size+len(w.Value)
		}
		builtOn = append(builtOn, len(chain))
	}
	served, results := line[:len(builtOn)-1], c.writeChain(c.ctx, record, contended, chain)
	var unproven []*update
	for i, u := range served {
		switch n := builtOn[i]; {
		case builtOn[i+1] > n:
			u.result <- results[n]
		case c.ctx.Err() != nil:
			u.result <- Result{Err: recantpb.Errorf(CodeUnavailable, "%v", errClosed)}
		case n > 0 && results[n-1].Err != nil:
			u.result <- Result{Err: errChainBroken}
		case n == 0 && (len(chain) == 0 || results[0].Err != nil):
			unproven = append(unproven, u)
		default: // The value that it declined was real, as it was saved or a write was applied on top of it.
			u.result <- Result{}
		}
	}
	if decline := func() { c.decline(record, unproven) }; unproven != nil && !c.spawn(decline) {
		decline() // the client is closed, so this fails at once
	}
	return line[len(served):]
}

// decline ends a turn, and asks the leader whether the record that some updates declined was real.
func (c *Client) decline(record *recantpb.Record, updates []*update) {
	_, err := c.getOne(c.ctx, purpose{declinedTurn: record.Turn, alone: true}, record.Key)
	for _, u := range updates {
		u.result <- Result{Err: err}
	}
}

// ask returns the update's write for a value, or nil.
func (u *update) ask(ctx context.Context, value []byte) *Write {
	for offer := u.offer; ; offer = nil {
		select {
		case offer <- value:
		case w := <-u.reply:
			return w
		case <-u.gone:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// writeChain applies writes to one key, the first only to the record given and each other only to
// the one before it.
func (c *Client) writeChain(ctx context.Context, base *recantpb.Record, contended bool, chain []Write) []Result {
	b, wave := c.newBatch(interactive, chain, ""), make([]int, len(chain))
	for i := range wave {
		wave[i] = i
	}
	if b.chained, b.alone = true, b.alone || contended; len(chain) > 0 {
		b.items[0].message.IfVersion, b.items[0].message.Turn = base.Version, base.Turn
	}
	b.applyWave(ctx, wave)
	return b.results
}
