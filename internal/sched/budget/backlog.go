package budget

import (
	"time"

	"github.com/harbor-mutual/recant/internal/base/moving"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// A burst is a queue that has been over shortQueue for less than burstLength. It may grow
	// as long as that, and is left to drain.
	shortQueue, burstLength = 25 * time.Millisecond, time.Second
	// After that, a batch is refused if it would wait longer than this. A read begins a job's work and a
	// write ends it, so refusing a write would waste more.
	longestReadWait, longestWriteWait = 100 * time.Millisecond, 400 * time.Millisecond
	// The soonest retry comes before the queue has run dry.
	soonestRetry, latestRetry = longestReadWait / 2, time.Second
	// longestGap keeps one pause of the process from counting as the pace of the queue.
	longestGap = 20 * time.Millisecond
)

// backlog turns the lengths of the batches' queues into time.
type backlog struct {
	// gap is the usual time from one waiting turn's start to the next one's.
	gap moving.Average
	// movedAt is when the queue last began or moved, and shortAt when it was last short.
	movedAt, shortAt time.Time
	// retriesUntil is when the node would be done with the refused batches, if it did nothing else.
	retriesUntil time.Time
}

// grew and moved take the number of turns that wait after one has joined the queue, or has started.
func (l *backlog) grew(waiting int, now time.Time) {
	if waiting == 1 {
		l.movedAt, l.shortAt = now, now
	}
}

func (l *backlog) moved(waiting int, now time.Time) {
	l.gap.Add(min(now.Sub(l.movedAt), longestGap), 32)
	l.movedAt = now
	if time.Duration(waiting)*l.gap.Get() <= shortQueue {
		l.shortAt = now
	}
}

// refusal spreads the retries out, so that however many batches are waiting to come back, the node
// spends its time on turns and not on refusals.
func (l *backlog) refusal() *recantpb.Error {
	now := time.Now()
	after := min(max(l.retriesUntil.Sub(now), 0)+l.gap.Get(), latestRetry)
	l.retriesUntil = now.Add(after)
	return &recantpb.Error{
		Code: recantpb.Code_CODE_OVERLOADED, Message: "this node has too many batches waiting; send fewer at once",
		RetryAfterMs: uint32(max(after, soonestRetry).Milliseconds()),
	}
}

// Admit fails with the code "overloaded" if a new batch would wait too long in its lane. Ask before
// any work is done for it. Lanes take turns, so a caller who sends less than the others is let in.
func (b *Budget) Admit(lane Lane) error {
	c, limit := &b.classes[batch], longestWriteWait
	if lane.Reads {
		limit = longestReadWait
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	// An empty lane is never refused. In a crowd, those who have just been served would keep the places.
	own := b.ledger.callers[callerKey(batch, lane)]
	if own == nil || own.waiting == 0 {
		return nil
	}
	if time.Since(b.backlog.shortAt) < burstLength {
		limit = burstLength
	}
	if ahead := min(c.waiting, (own.waiting+1)*len(c.below)); time.Duration(ahead)*b.backlog.gap.Get() > limit {
		return b.backlog.refusal()
	}
	return nil
}
