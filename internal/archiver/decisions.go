package archiver

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

// longestAttempt is well over the time from the start of a transaction's attempt to its last lock.
const longestAttempt = time.Minute

// decisions keeps history local while a lock may depend on it. The only record of a transaction's outcome is its
// anchor's change, for which a group that has been away asks when it returns.
type decisions struct {
	router     *route.Router
	oldestLock *route.Method[*wire.Stamp, *wire.Stamp]
	// unwanted is the time up to which every transaction has ended in all its groups.
	unwanted hlc.Timestamp
	nextLook time.Time
}

func newDecisions(rt *route.Router) *decisions {
	return &decisions{router: rt, oldestLock: route.Register(rt, "archiver.OldestLock", route.Leader, serveOldestLock)}
}

func serveOldestLock(ctx context.Context, r *replica.Replica, _ *wire.Stamp) (*wire.Stamp, error) {
	_, err := r.Confirm(ctx)
	return &wire.Stamp{At: uint64(r.Store().OldestLock(locks.Scope{}))}, err
}

// unwantedUpTo lowers a time to one up to which no group can need a decision. That stands still while
// some group does not answer, which has alerts of its own.
func (d *decisions) unwantedUpTo(ctx context.Context, job archive.Job, upTo hlc.Timestamp, keepLocal time.Duration) hlc.Timestamp {
	layout := d.router.Layout()
	if upTo > d.unwanted && !time.Now().Before(d.nextLook) {
		job.Pause()
		oldest, reqs := d.router.Clock().Now(), map[cluster.GroupID]*wire.Stamp{}
		for _, g := range layout.AllGroups() {
			reqs[g] = &wire.Stamp{}
		}
		if replies, err := d.oldestLock.CallAll(ctx, reqs); err == nil {
			for _, reply := range replies {
				oldest = min(oldest, hlc.Timestamp(reply.At))
			}
			d.unwanted = max(d.unwanted, oldest.Add(-min(keepLocal/2, longestAttempt)))
		}
		d.nextLook = time.Now().Add(min(keepLocal/roundsPerKeep, longestPause))
	}
	return min(upTo, d.unwanted)
}
