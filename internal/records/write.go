package records

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// A transaction holds its group's write lock, so it ends after about a millisecond's work.
	maxTransactionWrites = 256
	maxTransactionBytes  = 1 << 20
)

// ErrPreviousFailed rejects a write with if_previous.
var ErrPreviousFailed = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "the write before this one was not applied")

// Write applies each write on its own, and those of one key in order. A nil write gets a nil result.
// A write with if_previous must come just after another of its key.
func (s *Records) Write(ctx context.Context, by Author, writes []*recantpb.Write) []*recantpb.WriteResult {
	s.calls.Add(1)
	results := make([]*recantpb.WriteResult, len(writes))
	todo := map[cluster.GroupID][]int{}
	method := s.writeKeyed
	for i, w := range writes {
		if w == nil {
			continue
		}
		g := s.router.Layout().GroupOf(w.Key)
		todo[g] = append(todo[g], i)
		if by.IdempotencyKey == "" && len(w.IdempotencyKey) == 0 {
			method = s.writeOnce
		}
	}
	followed := followedWrites(writes)
	ctx = context.WithValue(ctx, calledHereKey{}, true)
	for len(todo) > 0 {
		reqs := make(map[cluster.GroupID]*wire.Writes, len(todo))
		for g, items := range todo {
			reqs[g] = nextWrites(by, writes, followed, items)
			reqs[g].Bulk = isBulk(ctx, len(writes))
			if writes[items[0]].IfPrevious {
				reqs[g].Previous = results[items[0]-1].Version
			}
		}
		for g, result := range method.CallEach(ctx, reqs) {
			items := todo[g]
			if result.Err != nil {
				failAll(results, items, len(reqs[g].Writes), result.Err)
				delete(todo, g)
				continue
			}
			for n, r := range result.Resp.Results {
				results[items[n]] = r
			}
			if todo[g] = items[len(result.Resp.Results):]; len(todo[g]) == 0 {
				delete(todo, g)
			}
		}
	}
	return results
}

// nextWrites takes one transaction's worth from the start of items.
func nextWrites(by Author, writes []*recantpb.Write, followed map[int]bool, items []int) *wire.Writes {
	n := min(len(items), maxTransactionWrites)
	req := &wire.Writes{
		Subject: by.Subject, After: uint64(by.After),
		Writes: make([]*recantpb.Write, 0, n), RequestIds: make([]uint64, 0, n),
	}
	for size := 0; len(req.Writes) < n && size < maxTransactionBytes; {
		i := items[len(req.Writes)]
		if followed[i] {
			req.Followed = append(req.Followed, uint32(len(req.Writes)))
		}
		req.Writes, req.RequestIds = append(req.Writes, writes[i]), append(req.RequestIds, requestID(by, writes[i], i))
		size += len(writes[i].Value)
		if req.Call == 0 && req.RequestIds[len(req.Writes)-1] != 0 {
			req.Call = rand.Uint64() | 1
		}
	}
	return req
}

// failAll gives err to the items that were sent. The rest were certainly not applied.
func failAll(results []*recantpb.WriteResult, items []int, sent int, err error) {
	failure := recantpb.AsError(err, recantpb.Code_CODE_OUTCOME_UNKNOWN)
	for n, i := range items {
		if n == sent && failure.Code == recantpb.Code_CODE_OUTCOME_UNKNOWN {
			failure = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "not attempted, as an earlier write to its shard failed: %s", failure.Message)
		}
		results[i] = &recantpb.WriteResult{Error: failure}
	}
}

// writeToGroup judges as many of the writes as fit one transaction. A rejection, too, is reported
// only once the transaction commits: until then, what it was judged against is not certain.
func (s *Records) writeToGroup(ctx context.Context, r *replica.Replica, req *wire.Writes) (*recantpb.WriteResponse, error) {
	s.calls.Add(1)
	keys := make([]string, len(req.Writes))
	for i, write := range req.Writes {
		keys[i] = write.Key
	}
	// A person's edit waits for the disk before it takes the lock. A batch's work must wait for its turn.
	priority := replica.Foreground
	if req.Bulk {
		priority, ctx = replica.Bulk, budget.InLane(ctx, budget.Lane{Caller: req.Subject})
	} else {
		r.Store().Prefetch(keys)
		r.Store().PrefetchLinks(keys)
	}
	results := make([]recantpb.WriteResult, len(req.Writes))
	resp := &recantpb.WriteResponse{Results: make([]*recantpb.WriteResult, 0, len(results))}
	proposal, err := r.Propose(ctx, priority, func(w *store.Writer) error {
		if req.Bulk {
			r.Store().Prefetch(keys)
		}
		w.Raise(hlc.Timestamp(req.After))
		j := newJudge(w, req.Subject, s.retryTable(r.ID(), w))
		defer j.release()
		if err := j.retries.fence(ctx, req); err != nil {
			return err
		}
		j.previous, j.term = req.Previous, r.LeadTerm()
		for i := 0; i < len(results) && w.Size() < maxTransactionBytes; i++ {
			judge := j.write
			if _, followed := slices.BinarySearch(req.Followed, uint32(i)); followed && req.RequestIds[i] != 0 {
				judge = j.writeFollowed
			}
			if req.Writes[i].IfPrevious && j.previous == 0 {
				judge = rejectAfterFailure
			}
			version, rejection, err := judge(req.Writes[i], req.RequestIds[i])
			if err != nil {
				return err
			}
			results[i].Version, results[i].Error, j.previous = uint64(version), rejection, uint64(version)
			resp.Results = append(resp.Results, &results[i])
		}
		return nil
	})
	// The next editor of a key builds on this proposal, and need not wait for its commit.
	for _, write := range req.Writes {
		if write.Turn != 0 {
			s.turns.end(write.Key, turn(write.Turn).ticket())
		}
	}
	if err != nil {
		return nil, err
	}
	return resp, proposal.Wait(ctx)
}

// rejectAfterFailure is not remembered, as the caller may send the write again on its own.
func rejectAfterFailure(*recantpb.Write, uint64) (hlc.Timestamp, *recantpb.Error, error) {
	return 0, ErrPreviousFailed, nil
}

// actorAndVia returns who a write is recorded under.
func actorAndVia(subject string, write *recantpb.Write) (actor, via string) {
	if actor = cmp.Or(write.Actor, subject); actor != subject {
		via = subject
	}
	return actor, via
}
