package records

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// A transaction holds its group's write lock, so it ends after about a millisecond's work. These
	// bound what a leader is sent. It may do fewer, as only it knows the size of the records.
	maxTransactionWrites = 256
	maxTransactionBytes  = 1 << 20

	// largeRecordBytes is the size from which edits count in their caller's readSize.
	largeRecordBytes = 64 << 10
)

// ErrPreviousFailed rejects a write with if_previous.
var ErrPreviousFailed = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "the write before this one was not applied")

var errMaybeApplied = recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN,
	"an attempt at this write was lost, and its shard did not answer the repeat; send it again with the same idempotency key")

// Write applies each write on its own, and those of one key in order. A nil write gets a nil result.
// A write with if_previous must come just after another of its key. For several writes, by must come from Sending.
func (s *Records) Write(ctx context.Context, by Author, writes []*recantpb.Write) []*recantpb.WriteResult {
	return s.write(ctx, writeBatch{by: by, writes: writes, bulk: isBulk(ctx, len(writes))})
}

func (s *Records) write(ctx context.Context, batch writeBatch) []*recantpb.WriteResult {
	writes := batch.writes
	batch.results, batch.method = make([]*recantpb.WriteResult, len(writes)), s.writeKeyed
	todo := s.split(len(writes), func(i int) (string, bool) {
		if writes[i] != nil && batch.by.IdempotencyKey == "" && len(writes[i].IdempotencyKey) == 0 {
			batch.method = s.writeOnce
		}
		return writes[i].GetKey(), writes[i] != nil
	})
	if len(todo) > 1 && slices.ContainsFunc(todo, func(p part) bool { return len(p.items) > maxTransactionWrites }) {
		s.writeApart(ctx, batch, todo)
	} else {
		s.writeParts(ctx, &batch, todo)
	}
	if len(writes) == 1 && lostRace(batch.results[0]) {
		s.told.noteLoss(writes[0].Key)
	}
	return batch.results
}

// writeBatch is one call of Write. Each part fills in its own results.
type writeBatch struct {
	by     Author
	writes []*recantpb.Write
	// transactions, unless it is nil, has the one for which each write stands.
	transactions []*recantpb.TransactRequest
	results      []*recantpb.WriteResult
	method       *route.Method[*wire.Writes, *recantpb.WriteResponse]
	bulk         bool
}

// writeApart lets each part that needs several rounds go at its own pace, so a stalled group holds up no other's.
func (s *Records) writeApart(ctx context.Context, batch writeBatch, todo []part) {
	var long sync.WaitGroup
	var short []part
	for _, p := range todo {
		if len(p.items) > maxTransactionWrites {
			long.Go(func() { s.writeParts(ctx, &batch, []part{p}) })
		} else {
			short = append(short, p)
		}
	}
	s.writeParts(ctx, &batch, short)
	long.Wait()
}

// writeParts goes in rounds, each of one transaction for each group and one message for each node.
func (s *Records) writeParts(ctx context.Context, b *writeBatch, todo []part) {
	writes, results := b.writes, b.results
	for len(todo) > 0 {
		calls := make([]route.Call[*wire.Writes, *recantpb.WriteResponse], len(todo))
		for i, p := range todo {
			// most is set once the group has done fewer than it was sent.
			req := b.nextWrites(p.items[:min(len(p.items), cmp.Or(p.most, maxTransactionWrites))])
			if req.Bulk = b.bulk; writes[p.items[0]].IfPrevious {
				req.Previous = results[p.items[0]-1].Version
			}
			calls[i] = route.NewCall[*recantpb.WriteResponse](p.group, req)
		}
		b.method.Run(ctx, calls)
		var heirs []part
		for i := range todo {
			p, sent := &todo[i], len(calls[i].Request().Writes)
			resp, err := calls[i].Result()
			if err != nil {
				if errors.Is(err, route.ErrDivided) {
					heirs = append(heirs, s.splitAgain(*p, func(i int) string { return writes[i].Key })...)
				} else {
					failAll(results, p.items, sent, err)
				}
				p.items = nil
				continue
			}
			if calls[i].FollowedLostAttempt() { // which may have done more of them than the repeat has
				failAll(results, p.items[:sent], sent, errMaybeApplied)
			}
			done := len(resp.Results)
			if p.items = b.take(p.items, resp.Results); done < sent || p.most != 0 {
				p.most = min(2*done, maxTransactionWrites)
			}
		}
		todo = append(slices.DeleteFunc(todo, part.done), heirs...)
	}
}

// nextWrites takes one transaction's worth from the start of items.
func (b *writeBatch) nextWrites(items []int) *wire.Writes {
	by, writes, n := b.by, b.writes, len(items)
	req := &wire.Writes{
		Subject: by.Subject, After: uint64(by.After), Refusal: by.Refusal,
		Writes: make([]*recantpb.Write, 0, n), RequestIds: make([]uint64, 0, n),
	}
	for size, parts := 0, 0; len(req.Writes) < n && size < maxTransactionBytes && parts < maxTransactionWrites; {
		i := items[len(req.Writes)]
		if by.IdempotencyKey != "" {
			req.OutcomeIds = append(req.OutcomeIds, requestID(by, writes[i], by.Places[i]))
		}
		req.Writes, req.RequestIds = append(req.Writes, writes[i]), append(req.RequestIds, requestID(by, writes[i], i))
		size += writes[i].SizeVT()
		if b.transactions != nil {
			t := b.transactions[i]
			req.Transactions, parts, size = append(req.Transactions, t), parts+t.Items(), size+t.SizeVT()
		}
	}
	return req
}

// failAll gives err to the items that were sent. This round has certainly not applied the rest.
// An item that an earlier round has left unknown stays so.
func failAll(results []*recantpb.WriteResult, items []int, sent int, err error) {
	failure := recantpb.AsError(err, recantpb.Code_CODE_OUTCOME_UNKNOWN)
	for n, i := range items {
		if n == sent && failure.Code == recantpb.Code_CODE_OUTCOME_UNKNOWN {
			failure = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "not attempted, as an earlier write to its shard failed: %s", failure.Message)
		}
		if results[i] == nil {
			results[i] = &recantpb.WriteResult{Error: failure}
		}
	}
}

type writeRest = route.Rest[*recantpb.WriteResponse]

// startWrite begins to judge as many of the writes as fit one transaction. A rejection, too, is reported
// only once the transaction commits: until then, what it was judged against is not certain.
func (s *Records) startWrite(ctx context.Context, r *replica.Replica, req *wire.Writes) writeRest {
	s.budget.NoteWrites(len(req.Writes))
	keys := keysOf(req)
	batch := r.Store().Batch(keys)
	// Each path reads ahead, so that the lock is not held while the disk works.
	var wave store.Wave
	if req.Bulk || s.rewrites.greedy(req.Subject) {
		ctx := inLaneOfWrites(ctx, req)
		return writeRest{Apart: true, Run: func() (*recantpb.WriteResponse, error) {
			return s.propose(ctx, r, req, batch, bulkPriority(req), func() {
				if wave.ToWrite(batch); !wave.Empty() {
					s.budget.Aside(wave.Read)
				}
			}).Run()
		}}
	}
	prefetch := func() {
		wave.ReadFirst()
		r.Store().PrefetchRevisions(keys)
	}
	if wave.ToRead(batch); !wave.Empty() {
		return writeRest{Apart: true, Run: func() (*recantpb.WriteResponse, error) {
			return s.propose(ctx, r, req, batch, replica.Foreground, prefetch).Run()
		}}
	}
	return s.propose(ctx, r, req, batch, replica.Foreground, prefetch)
}

func inLaneOfWrites(ctx context.Context, req *wire.Writes) context.Context {
	return budget.InLane(ctx, budget.Lane{Caller: budget.CallerFor(req.Subject, req.Writes[len(req.Writes)-1].Actor)})
}

func keyCount(req *wire.Writes) int {
	return max(len(req.Writes), (&recantpb.TransactBatch{Transactions: req.Transactions}).Items())
}

func keysOf(req *wire.Writes) []string {
	keys := make([]string, 0, keyCount(req))
	for i, write := range req.Writes {
		if req.Transactions == nil {
			keys = append(keys, write.Key)
		} else {
			keys = slices.AppendSeq(keys, req.Transactions[i].Keys())
		}
	}
	return keys
}

// judgeItem gives one of a request's writes or transactions its result. An error ends the fragment.
func (s *Records) judgeItem(r *replica.Replica, j *judge, req *wire.Writes, i int, result *recantpb.WriteResult) error {
	write, ids := req.Writes[i], requestIDs{req.RequestIds[i], req.RequestIds[i]}
	if len(req.OutcomeIds) > 0 {
		ids.outcome = req.OutcomeIds[i]
	}
	if req.Transactions != nil {
		for key := range req.Transactions[i].Keys() {
			if err := s.checkKey(r, j.writer, key); store.IsLocked(err) {
				return cmp.Or(j.writer.CheckUnlocked(slices.Collect(req.Transactions[i].Keys())...), err)
			} else if err != nil {
				return err
			}
		}
		return j.transact(req.Transactions[i], write.Key, ids, s.router.Layout().Shards, result)
	}
	if err := s.checkKey(r, j.writer, write.Key); err != nil {
		return err
	}
	version, rejection, err := j.write(write, ids)
	result.Version, result.Error, j.previous = uint64(version), rejection, uint64(version)
	return err
}

// checkKey returns an error unless a key is r's to judge, now.
func (s *Records) checkKey(r *replica.Replica, w *store.Writer, key string) error {
	if err := w.CheckUnlocked(key); err != nil {
		return err
	}
	return s.router.CheckWritable(r, w, key)
}

// scatteredKeys cost less than the messages and syncs that would carry them alone.
const scatteredKeys = 16

func bulkPriority(req *wire.Writes) replica.Priority {
	if req.Bulk && keyCount(req) <= scatteredKeys {
		return replica.Scattered
	}
	return replica.Bulk
}

func isCallersWrite(w *recantpb.Write) bool { return !strings.HasPrefix(w.Key, recantpb.SystemPrefix) }

// propose judges the writes and proposes their effects. What is left is the wait for the commit.
func (s *Records) propose(ctx context.Context, r *replica.Replica, req *wire.Writes, batch store.Batch, priority replica.Priority, prefetch func()) writeRest {
	rest, err := s.tryToPropose(ctx, r, req, batch, priority, prefetch)
	if store.Delayed(err) { // a key is locked, or a repeat's first result is older than what is kept here
		return writeRest{Apart: true, Run: func() (*recantpb.WriteResponse, error) {
			var rest writeRest
			err := store.Fetching(ctx, func() (err error) {
				rest, err = s.tryToPropose(ctx, r, req, batch, priority, func() {})
				return err
			})
			if err != nil {
				return nil, err
			}
			return rest.Run()
		}}
	}
	if err != nil {
		return route.Failed[*recantpb.WriteResponse](err)
	}
	return rest
}

func (s *Records) tryToPropose(ctx context.Context, r *replica.Replica, req *wire.Writes, batch store.Batch, priority replica.Priority, prefetch func()) (writeRest, error) {
	results := make([]recantpb.WriteResult, len(req.Writes))
	resp := &recantpb.WriteResponse{Results: make([]*recantpb.WriteResult, 0, len(results))}
	if priority == replica.Foreground && !slices.ContainsFunc(req.Writes, isCallersWrite) {
		priority = replica.Essential
	}
	var settled []Settled
	proposal, err := r.ProposeAfter(ctx, priority, prefetch, func(w *store.Writer) error {
		if w.Raise(hlc.Timestamp(req.After)); req.Bulk {
			w.ForJob()
		}
		j := newJudge(w, req.Subject, s.Outcomes(r, w))
		defer j.release()
		if err := s.sweep(r.ID(), j.outcomes); err != nil {
			return err
		}
		j.previous, j.term, j.refusal = req.Previous, r.LeadTerm(), req.Refusal
		var waiting stuckKeys
		for i, fetched := 0, 0; i < len(results) && w.HasTimeAfter(i); i++ {
			keys := 1
			if req.Transactions != nil {
				keys = req.Transactions[i].Items()
			}
			for range keys {
				fetched++
				batch.FetchValue(fetched)
			}
			var err error
			stuck := waiting.holdsBack(req.Writes, req.Transactions, i)
			if stuck == nil {
				err = s.judgeItem(r, j, req, i, &results[i])
				stuck = store.Stuck(err)
			}
			if stuck != nil {
				results[i].Error, j.previous, err = stuck, 0, nil
				waiting.add(req.Writes, req.Transactions, i, stuck)
			}
			if i > 0 && (store.IsLocked(err) || store.IsHeld(err)) {
				break // the next round waits for it
			} else if err != nil {
				return err
			}
			resp.Results = append(resp.Results, &results[i])
		}
		if !req.Bulk && w.Work() > len(resp.Results)*largeRecordBytes {
			s.rewrites.note(req.Subject, w.Work())
		}
		settled = j.settled
		return nil
	})
	// The next editor of a key builds on this proposal, and need not wait for its commit.
	for i, write := range req.Writes {
		switch {
		case req.Transactions != nil:
			if !req.Bulk && err == nil {
				s.turns.noteTransaction(req.Transactions[i], &results[i])
			}
		case write.Turn != 0:
			s.turns.end(write.Key, turn(write.Turn).ticket())
		case !req.Bulk && err == nil && results[i].Version != 0 && !write.IfPrevious:
			results[i].OutOfTurn = s.turns.noteWrite(write.Key)
		}
	}
	if err != nil {
		return writeRest{}, err
	}
	if !req.Bulk {
		if inLine := s.noteRaces(proposal, req, resp.Results); inLine != nil {
			return writeRest{Apart: true, Run: func() (*recantpb.WriteResponse, error) {
				inLine(ctx)
				return resp, proposal.Wait(ctx)
			}}, nil
		}
	}
	if settled != nil {
		return s.awaitSettled(ctx, r, proposal, settled, resp), nil
	}
	return s.awaitCommit(ctx, r, proposal, req, resp), nil
}

// actorAndVia returns who a write is recorded under.
func actorAndVia(subject string, write *recantpb.Write) (actor, via string) {
	if actor = cmp.Or(write.Actor, subject); actor != subject {
		via = subject
	}
	return actor, via
}
