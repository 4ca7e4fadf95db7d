package records

import (
	"context"

	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// The slowest saves are those that meet a newer version, and so must read and save again. If that version is committed,
// the refusal rests on nothing in the log, since a record never returns to a version. It then needs only what a read does,
// and need not wait for the sync of the writes that share its request. See journal/early-refusals.md.

// EarlyRefusals is told of a write that will never be applied. The write's result comes later all the same.
type EarlyRefusals func(write *recantpb.Write, refusal *recantpb.Error)

type earlyRefusalsKey struct{}

// WithEarlyRefusals returns a context whose writes may call tell, from any goroutine, until they return.
func WithEarlyRefusals(ctx context.Context, tell EarlyRefusals) context.Context {
	return context.WithValue(ctx, earlyRefusalsKey{}, tell)
}

// awaitCommit is the rest of some writes that have been proposed.
func (s *Records) awaitCommit(ctx context.Context, r *replica.Replica, p *replica.Proposal, req *wire.Writes, resp *recantpb.WriteResponse) writeRest {
	wait := func() (*recantpb.WriteResponse, error) { return resp, p.Wait(ctx) }
	tell, _ := ctx.Value(earlyRefusalsKey{}).(EarlyRefusals)
	if tell == nil || req.Bulk {
		return writeRest{Run: wait}
	}
	var certain []int
	for i, result := range resp.Results {
		// Those who race for a key would only come back sooner to lose again.
		if write := req.Writes[i]; isOutdated(r, write, result) && !s.judged.isContested(write.Key) {
			certain = append(certain, i)
		}
	}
	if certain == nil {
		return writeRest{Run: wait}
	}
	return writeRest{Apart: true, Run: func() (*recantpb.WriteResponse, error) {
		if _, err := r.Confirm(ctx); err == nil { // a deposed leader could name an old version as the newest
			for _, i := range certain {
				tell(req.Writes[i], resp.Results[i].Error)
			}
		}
		return wait()
	}}
}

// isOutdated reports whether a write was refused for a committed version after the one that it names, and left no row.
func isOutdated(r *replica.Replica, write *recantpb.Write, result *recantpb.WriteResult) bool {
	return lostRace(result) && recantpb.IsSingleUse(write.IdempotencyKey) && !write.IfPrevious && write.Turn == 0 && !needsRow(write) &&
		write.IfVersion != 0 && write.IfVersion < result.Error.Version && result.Error.Version <= uint64(r.Store().Applied().Stamp)
}
