package records

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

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

	// The first round would like firstRoundKeyBytes for each key, or less if the caller's batches usually have smaller records. Each group
	// counts as leastKeys, so that one record of a few dozen kilobytes costs no second round.
	firstRoundKeyBytes, leastKeys = 16 << 10, 4
	// A person's second round has secondRoundKeyBytes, from the caller's share.
	secondRoundKeyBytes = 64 << 10
	// A batch has guessedRounds after its first, from the caller's share too. Most stop at one large record, so each has room for a larger one.
	guessedRounds = 2
)

// readRoom divides a read's memory between its groups, round by round.
type readRoom struct {
	ticket *admit.Ticket
	keys   int
	// usual is the size of the records in the caller's last batches, or zero.
	usual int
	// least is nil until the most has been reserved. Then it has what each group must get if it is asked again. That
	// grows until the largest value fits, so that with many groups a round still asks as many as it can.
	least map[cluster.GroupID]int
}

// notAsked is the share of a group that sits out a round.
const notAsked = -1

// divide sets the bytes that each group may fetch in a round.
//
// A read of middling records should not queue for the most that so many keys could come to. That is so much that a caller's
// reads have it one at a time, and on cold data each keeps it for long. See journal/room-for-reads.md.
func (r *readRoom) divide(ctx context.Context, round int, todo []part, fetched int) error {
	left := 0
	for _, p := range todo {
		left += len(p.items)
	}
	var wantOf func(keys int) int
	switch batch := r.keys > recantpb.MaxForegroundItems; {
	case round == 0:
		keyBytes := min(cmp.Or(2*r.usual, firstRoundKeyBytes), firstRoundKeyBytes)
		wantOf = func(keys int) int { return max(keys*keyBytes, leastKeys*firstRoundKeyBytes) }
	case round == 1 && !batch:
		wantOf = func(keys int) int { return max(keys, leastKeys) * secondRoundKeyBytes }
	case round <= guessedRounds && batch && left < r.keys && r.least == nil:
		wantOf = func(keys int) int { return 2*keys*fetched/(r.keys-left) + secondRoundKeyBytes*round*round }
	default:
		return r.next(ctx, todo, fetched)
	}
	want := 0
	for _, p := range todo {
		want += wantOf(len(p.items))
	}
	room := want
	if round == 0 {
		if room = min(want, maxRoundBytes); r.keys == 1 {
			room = recantpb.MaxValueBytes
		}
		room = min(r.ticket.Room(room), room)
	} else if room > maxRoundBytes || r.ticket.HoldRows(int64(fetched+room)) != nil {
		return r.next(ctx, todo, fetched)
	}
	for i, p := range todo {
		todo[i].most = room * wantOf(len(p.items)) / want
	}
	return nil
}

// usualSizes holds, by a hash of the caller, the mean size of the records in its batches. It rises at once, and falls slowly.
type usualSizes [256]atomic.Int32

func (u *usualSizes) of(caller string) *atomic.Int32 {
	return &u[xxhash.Sum64String(caller)%uint64(len(u))]
}

func (u *usualSizes) note(caller string, keys, bytes int) {
	usual := u.of(caller)
	usual.Store(max(int32(bytes/keys)+1, usual.Load()/8*7))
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
