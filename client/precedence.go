package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

// The winner of a race for a record reads it again at once while the losers back off, so it tends to win
// the next too. An edit that has lost for starvedAfter therefore goes before the client's other edits of that key.
const (
	starvedAfter = time.Second
	// lossesInFront are allowed it, as its first save may lose to one that was under way. Then it goes to the back.
	lossesInFront = 2
)

// precedence holds, for each key that has a starved edit, the edits that wait to save it, oldest first.
// It only orders attempts: every save is still conditional.
type precedence struct {
	mu    sync.Mutex
	lines map[string][]*place
}

// place is one edit's standing, over all its runs. It is in at most one line, so no two edits wait for each other.
type place struct {
	client *Client
	began  time.Time
	key    string
	front  chan struct{} // closed on reaching the front; nil while in no line
	losses int           // since it joined
}

func (p *place) starved() bool { return time.Since(p.began) >= starvedAfter }

// beforeSave lets the starved edits of a key go first.
func (p *place) beforeSave(ctx context.Context, key string) {
	if p.front != nil && p.key == key {
		return
	}
	if p.queue(ctx, key, false); !p.starved() {
		p.leave()
	}
}

// lost is called between a save that lost its race and the next run.
func (p *place) lost(ctx context.Context, key string) {
	if p.losses++; p.starved() && (p.front == nil || p.key != key || p.losses >= lossesInFront) {
		p.queue(ctx, key, true)
	}
}

// queue waits at the back of a key's line, if it has one or is to have one. It waits for half of
// RetryFor at most, so that a slow function in front leaves the others time to race.
func (p *place) queue(ctx context.Context, key string, start bool) {
	p.leave()
	all := &p.client.precedence
	all.mu.Lock()
	ahead := len(all.lines[key])
	if ahead > 0 || start {
		p.key, p.front, p.losses = key, make(chan struct{}), 0
		all.lines[key] = append(all.lines[key], p)
	}
	all.mu.Unlock()
	if ahead == 0 {
		return
	}
	select {
	case <-p.front:
		return
	case <-time.After(p.client.config.RetryFor / 2):
	case <-ctx.Done():
	case <-p.client.ctx.Done():
	}
	p.leave()
}

func (p *place) leave() {
	if p.front == nil {
		return
	}
	all := &p.client.precedence
	all.mu.Lock()
	defer all.mu.Unlock()
	at := slices.Index(all.lines[p.key], p)
	if line := slices.Delete(all.lines[p.key], at, at+1); len(line) == 0 {
		delete(all.lines, p.key)
	} else if all.lines[p.key] = line; at == 0 {
		close(line[0].front)
	}
	p.front = nil
}
