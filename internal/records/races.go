package records

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// Callers who race for a key, with plain reads and conditional saves, get one save through for each read and commit
// on end. So whatever those wait for, to share it with other calls, bounds the key's rate. They are spared those
// waits. No promise rests on any of this. See journal/single-calls.md.
const (
	// A key is contested while its saves lose races within contestedFor of each other.
	contestedFor = 50 * time.Millisecond
	// A read that comes within rereadWithin of a refusal is taken to be the loser's.
	rereadWithin = 5 * time.Millisecond
	// commitPatience keeps a slow disk from holding up reads.
	commitPatience = 10 * time.Millisecond
)

// races remembers the last race that was lost on some keys. Those that share a slot displace each other.
type races [512]atomic.Pointer[race]

type race struct {
	hash   uint64
	lostAt time.Time
	// again says that another was lost shortly before.
	again bool
	// saved is closed once the key's last save is settled. It may be nil.
	saved <-chan struct{}
}

func lostRace(result *recantpb.WriteResult) bool {
	return result.GetError().GetCode() == recantpb.Code_CODE_VERSION_MISMATCH
}

// last returns a key's slot, and its race if that was lost within some time.
func (rs *races) last(key string, within time.Duration) (*atomic.Pointer[race], race, bool) {
	hash := xxhash.Sum64String(key)
	slot := &rs[hash>>32%uint64(len(rs))] // the low bits choose the shard
	if r := slot.Load(); r != nil && r.hash == hash && time.Since(r.lostAt) < within {
		return slot, *r, true
	}
	return slot, race{hash: hash}, false
}

// noteRaces hurries a proposal that has judged a race for a contested key. If its one write has lost, and must
// stand in line for that answer, the result waits for its turn.
func (s *Records) noteRaces(p *replica.Proposal, req *wire.Writes, results []*recantpb.WriteResult) (inLine func(context.Context)) {
	for i, result := range results {
		switch write := req.Writes[i]; {
		case result.Version != 0:
			if s.losers.has(write.Key) {
				s.judged.contest(write.Key, p.Settled())
				s.losers.noteSave(write.Key)
				p.Hurry()
			} else if s.judged.noteSave(write.Key, p.Settled()) {
				p.Hurry()
			}
		case lostRace(result) && s.judged.noteLoss(write.Key):
			p.Hurry()
			if len(req.Writes) == 1 && req.Transactions == nil && write.IfVersion != 0 && write.Turn == 0 {
				inLine = s.losers.join(write.Key)
			}
		}
	}
	return inLine
}

// contest is noteSave for a key that is known to be contested.
func (rs *races) contest(key string, saved <-chan struct{}) {
	slot, r, _ := rs.last(key, contestedFor)
	slot.Store(&race{r.hash, time.Now(), true, saved})
}

// noteLoss reports whether the key is contested.
func (rs *races) noteLoss(key string) bool {
	slot, r, recent := rs.last(key, contestedFor)
	slot.Store(&race{r.hash, time.Now(), recent, r.saved})
	return recent
}

// noteSave reports whether the key is contested.
func (rs *races) noteSave(key string, saved <-chan struct{}) bool {
	slot, r, _ := rs.last(key, contestedFor)
	if r.again {
		slot.Store(&race{r.hash, r.lostAt, true, saved})
	}
	return r.again
}

func (rs *races) isContested(key string) bool {
	_, r, _ := rs.last(key, contestedFor)
	return r.again
}

// isReread reports whether a read is likely to be a loser's, and so to be followed by a save.
func (rs *races) isReread(key string) bool {
	_, _, recent := rs.last(key, rereadWithin)
	return recent
}

// awaitSave lets a contested key's save commit, as one that is built on the version before it would be lost.
func (rs *races) awaitSave(ctx context.Context, key string) {
	if _, r, _ := rs.last(key, contestedFor); r.saved != nil {
		select {
		case <-r.saved:
		case <-time.After(commitPatience):
		case <-ctx.Done():
		}
	}
}
