package records

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// turnTime is how long an editor that has died, or is slow, holds up the next, unless it has asked for longer.
	turnTime, longestTurn = 20 * time.Millisecond, 10 * time.Second
	// maxWaiting editors of one key wait for at most about 5 s, with turns of the usual length.
	maxWaiting = 256
)

// turn has the leader's term in its high half, and a ticket in its low half.
type turn uint64

// ticket tells one holder of a key's turn from the next.
type ticket uint32

func turnOf(term uint64, t ticket) turn { return turn(term<<32) | turn(t) }
func (t turn) isOf(term uint64) bool    { return uint32(t>>32) == uint32(term) }
func (t turn) ticket() ticket           { return ticket(t) }

// turns lets the editors of a key go one at a time, in order of arrival, so that none loses a race.
// No promise rests on it: a write needs no turn, and is judged by its conditions alone.
type turns struct {
	mu    sync.Mutex
	lines map[string]*line // of the keys whose turn somebody holds
	last  ticket
	// held is len(lines), for those who would rather not take the lock.
	held atomic.Int64
}

type line struct {
	holder  ticket
	plain   bool
	expiry  *time.Timer
	waiting []*editor
}

// editor is what somebody asks of a turn.
type editor struct {
	lasts time.Duration
	// plain says that its write will carry no ticket.
	plain   bool
	granted chan ticket // has room for it
}

// tryTake reports false if somebody holds the key's turn.
func (ts *turns) tryTake(key string) (ticket, bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.lines[key] != nil {
		return 0, false
	}
	return ts.open(key, new(editor)), true
}

// take waits for the key's turn.
func (ts *turns) take(ctx context.Context, key string, e editor) (ticket, error) {
	ts.mu.Lock()
	l := ts.lines[key]
	if l == nil {
		defer ts.mu.Unlock()
		return ts.open(key, &e), nil
	}
	if len(l.waiting) == maxWaiting {
		ts.mu.Unlock()
		err := recantpb.Errorf(recantpb.Code_CODE_OVERLOADED, "%d editors are already waiting to update %q", maxWaiting, key)
		err.RetryAfterMs = 100
		return 0, err
	}
	e.granted = make(chan ticket, 1)
	l.waiting = append(l.waiting, &e)
	ts.mu.Unlock()
	select {
	case t := <-e.granted:
		return t, nil
	case <-ctx.Done():
	}
	ts.mu.Lock()
	l.waiting = slices.DeleteFunc(l.waiting, func(other *editor) bool { return other == &e })
	ts.mu.Unlock()
	if len(e.granted) > 0 {
		ts.end(key, <-e.granted)
	}
	return 0, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the call ended before its turn to update %q", key)
}

// end passes the turn on, unless t has lost it already. If a late editor could end the next one's
// turn, two would race from then on.
func (ts *turns) end(key string, t ticket) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if l := ts.lines[key]; l != nil && l.holder == t {
		ts.pass(key, l)
	}
}

// noteWrite is for a write with no ticket that has been applied. That ends a plain turn, whoever made it,
// as its holder can no longer save. It reports whether the write may have spoiled a turn. Nothing tells a plain
// turn's holder from anyone else, so its own write does too.
func (ts *turns) noteWrite(key string) (outOfTurn bool) {
	if ts.held.Load() == 0 {
		return false
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	l := ts.lines[key]
	if l != nil && l.plain {
		ts.pass(key, l)
	}
	return l != nil
}

// noteTransaction is noteWrite for each write of one that has been applied.
func (ts *turns) noteTransaction(t *recantpb.TransactRequest, result *recantpb.WriteResult) {
	for _, write := range t.GetWrites()[:len(result.Versions)] {
		if ts.noteWrite(write.Key) {
			result.OutOfTurn, result.OutOfTurnKeys = true, append(result.OutOfTurnKeys, strings.Clone(write.Key))
		}
	}
}

func (ts *turns) isHeld(key string) bool {
	if ts.held.Load() == 0 {
		return false
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.lines[key] != nil
}

func (ts *turns) pass(key string, l *line) {
	l.expiry.Stop()
	if len(l.waiting) == 0 {
		delete(ts.lines, key)
		ts.held.Add(-1)
		return
	}
	l.waiting[0].granted <- ts.begin(key, l, l.waiting[0])
	l.waiting = l.waiting[1:]
}

func (ts *turns) open(key string, e *editor) ticket {
	if ts.lines == nil {
		ts.lines = map[string]*line{}
	}
	l := new(line)
	ts.lines[key] = l
	ts.held.Add(1)
	return ts.begin(key, l, e)
}

func (ts *turns) begin(key string, l *line, e *editor) ticket {
	ts.last++
	t := ts.last
	l.holder, l.plain = t, e.plain
	l.expiry = time.AfterFunc(min(max(e.lasts, turnTime), longestTurn), func() { ts.end(key, t) })
	return t
}
