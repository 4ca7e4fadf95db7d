package records

import (
	"cmp"
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/recantpb"
)

// A node's small parts of one call share a turn and a wave of reads from the disk. A part that would have to wait for
// anything else, such as its majority or a transaction's lock, goes on by itself, so that it fails no other.
const (
	// sharedTurn is the time after which the parts that are left take another turn. Only large records need so long.
	sharedTurn = time.Millisecond
	// confirmPatience is a few of the longest beats.
	confirmPatience = 50 * time.Millisecond
)

type (
	readPart  = route.Part[*wire.Reads, *recantpb.GetResponse]
	writePart = route.Part[*wire.Writes, *recantpb.WriteResponse]
)

// keysToReadTogether is zero unless a request is for the newest values, and nothing more.
func keysToReadTogether(req *wire.Reads) int {
	if req.ForUpdate || req.TurnMs != 0 || req.KnownVersions != nil || req.AsOf != 0 || req.DeclinedTurn != 0 {
		return 0
	}
	return len(req.Keys)
}

// keysToWriteTogether is zero for a person's writes, which take no turn and seldom need the disk.
func keysToWriteTogether(req *wire.Writes) int {
	if !req.Bulk {
		return 0
	}
	return keyCount(req)
}

// startReads is startRead for the parts of one call.
func (s *Records) startReads(ctx context.Context, parts []readPart) {
	s.budget.NoteTraffic()
	asked, reads := make([]*readPart, 0, len(parts)), make([]newestRead, 0, len(parts))
	for i := range parts {
		p := &parts[i]
		if read, err := s.askToRead(p.Replica, p.Req); err != nil {
			p.Rest = route.Failed[*recantpb.GetResponse](err)
		} else {
			asked, reads = append(asked, p), append(reads, read)
		}
	}
	if !s.takesTurns(parts[0].Req) {
		var wave store.Wave
		for i, read := range reads {
			wave.ToRead(read.batch)
			asked[i].Rest = readRest{Run: func() (*recantpb.GetResponse, error) { return read.finish(ctx, store.PrefetchBatch) }}
		}
		if wave.Empty() {
			return
		}
		if err := s.readWave(wave, false, replicasOf(parts)...); err != nil {
			for _, p := range asked {
				p.Rest = route.Failed[*recantpb.GetResponse](err)
			}
		}
		return
	}

	soon, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	ready := 0
	for i, read := range reads {
		if read.Wait(soon) == nil && !read.meetsLock() {
			asked[ready], reads[ready] = asked[i], read
			ready++
		} else {
			asked[i].Rest = readRest{Apart: true, Run: func() (*recantpb.GetResponse, error) { return read.finish(ctx, 0) }}
		}
	}
	toRead := func(wave *store.Wave, i int) { wave.ToRead(reads[i].batch) }
	room := 0 // they share it, or a few large records in any one would cost the whole call another round
	for _, read := range reads[:ready] {
		room += read.room
	}
	done, err := s.shareTurns(inLaneOf(ctx, parts[0].Req), replicasOf(parts), ready, toRead, func(ctx context.Context, i int) {
		reads[i].room = max(room, 0)
		resp, err := reads[i].finish(ctx, store.PrefetchBatch)
		for _, record := range resp.GetRecords() {
			room -= wholeBytes(record)
		}
		asked[i].Rest = route.Done(resp, err)
	})
	for _, p := range asked[done:ready] {
		p.Rest = route.Failed[*recantpb.GetResponse](err)
	}
}

func (n newestRead) meetsLock() bool {
	g := n.replica.Store()
	return g.HasLocks() && g.OldestLock(locks.Scope{Keys: n.req.Keys}) <= g.Applied().Stamp
}

// startWrites is startWrite for the parts of one job's batch. Their commits are awaited after the turn.
func (s *Records) startWrites(ctx context.Context, parts []writePart) {
	batches := make([]store.Batch, len(parts))
	for i, p := range parts {
		s.budget.NoteWrites(len(p.Req.Writes))
		batches[i] = p.Replica.Store().Batch(keysOf(p.Req))
	}
	toWrite := func(wave *store.Wave, i int) { wave.ToWrite(batches[i]) }
	done, err := s.shareTurns(inLaneOfWrites(ctx, parts[0].Req), replicasOf(parts), len(parts), toWrite, func(ctx context.Context, i int) {
		p := &parts[i]
		p.Rest = s.propose(ctx, p.Replica, p.Req, batches[i], bulkPriority(p.Req), func() {})
	})
	for i := done; i < len(parts); i++ {
		parts[i].Rest = route.Failed[*recantpb.WriteResponse](err)
	}
}

// shareTurns reads what some parts want from the disk, and then works on each, in as few turns as it can. It returns how
// many it has done, which is all unless a turn was refused or the disk hangs.
func (s *Records) shareTurns(
	ctx context.Context, replicas []*replica.Replica, parts int, want func(*store.Wave, int), work func(context.Context, int),
) (done int, err error) {
	for done < parts && err == nil {
		var stalled error
		err = s.budget.Together(ctx, func(ctx context.Context) {
			var wave store.Wave
			want(&wave, done)
			for i := 1; done == 0 && i < parts; i++ { // large records could push each other out, and be read for every turn
				want(&wave, i)
			}
			if !wave.Empty() {
				if stalled = s.readWave(wave, true, replicas...); stalled != nil {
					return
				}
			}
			for began := time.Now(); done < parts; {
				work(ctx, done)
				if done++; time.Since(began) >= sharedTurn {
					return
				}
			}
		})
		err = cmp.Or(err, stalled)
	}
	return done, err
}

func replicasOf[Req, Resp any](parts []route.Part[Req, Resp]) []*replica.Replica {
	replicas := make([]*replica.Replica, len(parts))
	for i := range parts {
		replicas[i] = parts[i].Replica
	}
	return replicas
}
