package records

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// turnTime is how long an editor that has died, or is slow, holds up the next.
	turnTime = 20 * time.Millisecond
	// maxWaiting editors of one key wait for at most about 5 s.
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
}

type line struct {
	holder  ticket
	expiry  *time.Timer
	waiting []chan ticket // each has room for its ticket
}

// tryTake reports false if somebody holds the key's turn.
func (ts *turns) tryTake(key string) (ticket, bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.lines[key] != nil {
		return 0, false
	}
	return ts.open(key), true
}

// take waits for the key's turn.
func (ts *turns) take(ctx context.Context, key string) (ticket, error) {
	ts.mu.Lock()
	l := ts.lines[key]
	if l == nil {
		defer ts.mu.Unlock()
		return ts.open(key), nil
	}
	if len(l.waiting) == maxWaiting {
		ts.mu.Unlock()
		err := recantpb.Errorf(recantpb.Code_CODE_OVERLOADED, "%d editors are already waiting to update %q", maxWaiting, key)
		err.RetryAfterMs = 100
		return 0, err
	}
	granted := make(chan ticket, 1)
	l.waiting = append(l.waiting, granted)
	ts.mu.Unlock()
	select {
	case t := <-granted:
		return t, nil
	case <-ctx.Done():
	}
	ts.mu.Lock()
	l.waiting = slices.DeleteFunc(l.waiting, func(c chan ticket) bool { return c == granted })
	ts.mu.Unlock()
	if len(granted) > 0 {
		ts.end(key, <-granted)
	}
	return 0, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the call ended before its turn to update %q", key)
}

// end passes the turn on, unless t has lost it already. If a late editor could end the next one's
// turn, two would race from then on.
func (ts *turns) end(key string, t ticket) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	l := ts.lines[key]
	if l == nil || l.holder != t {
		return
	}
	l.expiry.Stop()
	if len(l.waiting) == 0 {
		delete(ts.lines, key)
		return
	}
	l.waiting[0] <- ts.begin(key, l)
	l.waiting = l.waiting[1:]
}

func (ts *turns) open(key string) ticket {
	if ts.lines == nil {
		ts.lines = map[string]*line{}
	}
	l := new(line)
	ts.lines[key] = l
	return ts.begin(key, l)
}

func (ts *turns) begin(key string, l *line) ticket {
	ts.last++
	t := ts.last
	l.holder, l.expiry = t, time.AfterFunc(turnTime, func() { ts.end(key, t) })
	return t
}
