package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
)

// A Tap reads a replica's committed entries for the standby. Raft never hears of it. All that it holds up is the release of the
// log's files, within the bound that holds for a follower that lags, and the deletion of a parent whose end it is still reading.
type Tap struct{ cursor logCursor }

// tapped is how far all the mirrors have a replica's log, as far as a Tap has said.
type tapped struct {
	upTo atomic.Uint64
	at   atomic.Pointer[time.Time]
}

// tapPatience is how long a parent is kept for a standby that has stopped reading it.
const tapPatience = 10 * time.Second

// ErrNoLog says that the replica's log does not go on from an entry, and never will.
var ErrNoLog = errors.New("the log does not go on from there")

// NewTap returns one that begins after an entry. It must be closed.
func NewTap(r *Replica, term, index uint64) *Tap {
	return &Tap{logCursor{replica: r, last: restart.At(term, index), job: r.host.Budget.Start(budget.Copy, "standby")}}
}

// Keep notes that the caller has stored all that Next has returned, and that the group's other mirrors lack nothing before an index.
// That is zero if it does not know of them.
func (t *Tap) Keep(wantedFrom uint64) {
	upTo := t.cursor.last.Index
	if wantedFrom > 0 {
		upTo = min(upTo, wantedFrom-1)
	}
	t.cursor.replica.tapped.upTo.Store(upTo)
}

// HasMore reports whether Next has entries to return.
func (t *Tap) HasMore() bool { return t.cursor.replica.store.Applied().Index > t.cursor.last.Index }

// Next returns some entries. With final, they end with the last one that is applied.
func (t *Tap) Next(ctx context.Context) (entries []*wire.LogEntry, final bool, err error) {
	defer t.cursor.job.Pause()
	r := t.cursor.replica
	r.tapped.at.Store(new(time.Now())) // a mirror that has no room only asks, and may do so for good
	if entries, final, err = t.cursor.next(ctx); errors.Is(err, wal.ErrGone) && r.term.Load() != 0 {
		err = ErrNoLog
	}
	return entries, final, err
}

// Close lets go of the log's files.
func (t *Tap) Close() { t.cursor.closeDisk() }

// awaitEnd returns once the standby has stopped reading a log that has ended. That one mirror has all of it says nothing of the others.
func (t *tapped) awaitEnd(ctx context.Context) {
	for at := t.at.Load(); at != nil && time.Since(*at) < tapPatience && wait.Sleep(ctx, tickEvery); {
		at = t.at.Load()
	}
}
