package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/internal/txn/txnpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// holdPatience is how long a call waits for what its steps lack. Everybody's steps queue behind it, with their locks held.
// So a step that must wait longer is answered as busy, and its coordinator frees its locks and tries again.
const holdPatience = 25 * time.Millisecond

// serveSteps puts as many steps as it has time for in one fragment. One that fails does not take the others with it.
func (h *Hub) serveSteps(ctx context.Context, r *replica.Replica, req *txnpb.Steps) (*txnpb.Answers, error) {
	steps := req.Steps
	c := h.kinds[steps[0].Attempt.Kind]
	if c == nil {
		return nil, fmt.Errorf("this build has no transactions of the kind %q", steps[0].Attempt.Kind)
	}
	h.prefetch(r.Store(), steps)
	var answers []*txnpb.Answer
	dropped, arrived := make([]error, len(steps)), time.Now()
	for priority := replica.Foreground; ; {
		began, failedAt := false, -1
		err := store.Fetching(ctx, func() error {
			began, failedAt, answers = false, -1, answers[:0]
			return c.kind.Update(ctx, r, priority, func(w *store.Writer, judge Judge) error {
				f := fragment{shards: h.router.Layout().Shards, writer: w, judge: judge}
				f.checkPlace = func(key string) error { return h.router.CheckWritable(r, w, key) }
				for began = true; len(answers) < len(steps) && w.HasTimeAfter(len(answers)); {
					answer, err := f.take(steps[len(answers)], dropped[len(answers)])
					if hold, held := errors.AsType[*store.Hold](err); held {
						switch left := holdPatience - time.Since(arrived); {
						case hold.Until == nil:
							answer = failure(hold.Why)
						case left <= 0:
							answer = &txnpb.Answer{Busy: keysWritten(steps[len(answers)].Want.GetMembers())}
						case len(answers) > 0:
							return nil // the next round waits for it
						default:
							failedAt = 0
							return &store.Hold{Why: hold.Why, Until: hold.Until, AtMost: left}
						}
					} else if err != nil {
						failedAt = len(answers)
						return err
					}
					if len(answer.Versions) > 0 && c.watched != nil {
						answer.Watched = c.watchedBy(steps[len(answers)])
					}
					answers = append(answers, answer)
				}
				return nil
			})
		})
		switch {
		case err == nil:
			return &txnpb.Answers{Answers: withVerdicts(r.Store(), steps, answers)}, nil
		case errors.Is(err, replica.ErrNotLeader):
			return nil, err
		case failedAt >= 0:
			dropped[failedAt] = err
		case !began && priority == replica.Foreground && slices.ContainsFunc(steps, freesLocks): // a full disk must not keep keys locked
			priority = replica.Essential
			for i, step := range steps {
				if !freesLocks(step) {
					dropped[i] = err
				}
			}
		default:
			return nil, err
		}
	}
}

// watchedBy returns the watched keys among those that a step writes.
func (c *Coordinator) watchedBy(s *txnpb.Step) (watched []string) {
	keys := s.Keys
	if s.Op == txnpb.Op_OP_DECIDE {
		keys = keysWritten(s.Want.Members)
	}
	for _, key := range keys {
		if c.watched(key) {
			watched = append(watched, key)
		}
	}
	return watched
}

func freesLocks(s *txnpb.Step) bool { return s.Op == txnpb.Op_OP_FINISH || s.Op == txnpb.Op_OP_ASK }

func failure(err error) *txnpb.Answer {
	return &txnpb.Answer{Error: recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)}
}

// prefetch reads ahead, so that the write lock is not held while the disk works.
func (h *Hub) prefetch(g *store.Group, steps []*txnpb.Step) {
	var keys []string
	for _, step := range steps {
		for _, m := range step.Want.GetMembers() {
			keys = append(keys, m.Key)
		}
	}
	h.host.Budget.NoteWrites(len(keys))
	for some := range slices.Chunk(keys, store.PrefetchBatch) {
		var wave store.Wave
		wave.ToWrite(g.Batch(some))
		wave.Read()
	}
}

// withVerdicts answers the questions among some steps. Their fence has committed, and so has any decision before it.
func withVerdicts(g *store.Group, steps []*txnpb.Step, answers []*txnpb.Answer) []*txnpb.Answer {
	for i, answer := range answers {
		if steps[i].Op == txnpb.Op_OP_ASK && answer.Error == nil {
			var err error
			if answer.Verdict, err = verdictOn(g, steps[i].Attempt); err != nil {
				answers[i] = failure(err)
			}
		}
	}
	return answers
}

// verdictOn looks for an attempt in its anchor's history.
func verdictOn(g *store.Group, a *txnpb.Attempt) (*txnpb.Verdict, error) {
	began := hlc.Timestamp(a.Began)
	for found, err := range g.KeyVersions(a.Anchor, store.Range{After: began, UpTo: began.Add(decideWithin)}) {
		if err != nil {
			return nil, err
		}
		if c, err := g.ChangeWithoutReads(found.Version); err != nil {
			return nil, err
		} else if c.Attempt != a.Id {
			continue
		}
		c, err := g.Change(found.Version)
		if err != nil {
			return nil, err
		}
		return verdictOf(c.Joint()), nil
	}
	return &txnpb.Verdict{}, nil
}

// serveAwait queues for some keys. With none, it only shows that the group has a majority.
func (h *Hub) serveAwait(ctx context.Context, r *replica.Replica, want *txnpb.Want) (*txnpb.Waited, error) {
	if len(want.Members) == 0 {
		_, err := r.Confirm(ctx)
		return &txnpb.Waited{Free: true}, err
	}
	keeper, err := r.Locks()
	if err != nil {
		return nil, err
	}
	free, err := keeper.Await(ctx, ticketOf(want), entriesOf(want), h.host.Peers.Stretch(0, attemptRounds))
	return &txnpb.Waited{Free: free}, err
}

func ticketOf(want *txnpb.Want) locks.Ticket {
	return locks.Ticket{Since: hlc.Timestamp(want.Since), ID: want.Id}
}

// entriesOf leaves out the bodies.
func entriesOf(want *txnpb.Want) []locks.Entry {
	entries := make([]locks.Entry, len(want.Members))
	for i, m := range want.Members {
		entries[i] = locks.Entry{Key: m.Key, Shared: m.Check}
	}
	return entries
}
