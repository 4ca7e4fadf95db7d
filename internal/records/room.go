package records

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxRoundBytes is what one round of a read may fetch, over all its groups.
	maxRoundBytes = 16 << 20
	// mostReadBytes is enough to find that a reply passes its limit.
	mostReadBytes = recantpb.MaxBatchBytes + 4*recantpb.MaxValueBytes

	// The first round would like firstRoundKeyBytes for each key. Each group counts as leastKeys, so that
	// one record of a few dozen kilobytes costs no second round.
	firstRoundKeyBytes, leastKeys = 16 << 10, 4
	// A person's second round has secondRoundKeyBytes, from the caller's share.
	secondRoundKeyBytes = 64 << 10
)

// readRoom divides a read's memory between its groups, round by round.
type readRoom struct {
	ticket *admit.Ticket
	keys   int
	// least is nil until the most has been reserved. Then it has what each group must get if it is asked again. That
	// grows until the largest value fits, so that with many groups a round still asks as many as it can.
	least map[cluster.GroupID]int
}

// notAsked is the share of a group that sits out a round.
const notAsked = -1

// divide sets the bytes that each group may fetch in a round.
func (r *readRoom) divide(ctx context.Context, round int, todo []part, fetched int) error {
	weight, left := 0, 0
	for _, p := range todo {
		weight, left = weight+max(len(p.items), leastKeys), left+len(p.items)
	}
	var room int
	switch {
	case round == 0:
		want := min(weight*firstRoundKeyBytes, maxRoundBytes)
		if r.keys == 1 {
			want = recantpb.MaxValueBytes
		}
		room = min(r.ticket.Room(want), want)
	case round == 1 && (r.keys <= recantpb.MaxForegroundItems || left < r.keys):
		// A read of middling records should not queue for the most that so many keys could come to. People would wait there for jobs' batches.
		if room = weight * secondRoundKeyBytes; r.keys > recantpb.MaxForegroundItems {
			room = 2 * weight * fetched / (r.keys - left)
		}
		if room <= maxRoundBytes && r.ticket.HoldRows(int64(fetched+room)) == nil {
			break
		}
		fallthrough
	default:
		return r.next(ctx, todo, fetched)
	}
	for i, p := range todo {
		todo[i].most = room * max(len(p.items), leastKeys) / weight
	}
	return nil
}

// next reserves the most that the read can need, and divides it for a later round.
func (r *readRoom) next(ctx context.Context, todo []part, fetched int) error {
	most := min(r.keys*recantpb.MaxValueBytes, mostReadBytes)
	if r.least == nil {
		if err := r.ticket.Reserve(ctx, fetched, most); err != nil {
			return err
		}
		r.least = map[cluster.GroupID]int{}
	}
	free := min(most-fetched, maxRoundBytes)
	even := free / len(todo)
	for i, p := range todo {
		least := min(4*max(r.least[p.group], firstRoundKeyBytes), recantpb.MaxValueBytes)
		todo[i].most = notAsked
		if share := max(even, least); share <= free || i == 0 {
			todo[i].most, r.least[p.group], free = share, share, free-share
		}
	}
	return nil
}

func needOfReads(req *wire.Reads) route.Need {
	return route.Need{Caller: req.Caller, ReplyBytes: int(req.MaxBytes)}
}

func needOfScan(req *wire.ScanPart) route.Need {
	return route.Need{Caller: req.Caller, ReplyBytes: int(req.Room)}
}
