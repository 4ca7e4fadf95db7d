package replay

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// A set whose keys change before it is written is tried mostTries times.
	mostTries = 10
	// The list is gone through again while that finds work, as traffic may have built on what had yet to be settled.
	mostPasses = 5
	// After turnTime the caller is answered, even with nothing to do.
	turnTime = time.Second
)

// session is one replay's work, between its turns. Only its position outlives the node.
type session struct {
	*Replays
	by            records.Author
	rollback      *record.Record
	dry, merge    bool
	reason        string
	at            *pb.Position
	rested        time.Time
	expiry        *time.Timer
	dryScope      *rollbackpb.Scope
	nextPage      string
	listed, fresh bool // the pass has had its last page; it has found work

	// seeds are the page's keys that have yet to be in a batch, and again those that are for its next try.
	seeds, again     []string
	tries, batchKeys int
	batch            *graph
	outcomes         []*recantpb.ReplayOutcome

	// reported has a hash of each key that the pass has reported, and whether it was left open. Those stay for later passes.
	reported map[uint64]bool
	seed     maphash.Seed
	// memos spare the page's later tries from calling the same functions.
	memos map[stepID]*memo
	// links are those that a dry run would have written.
	links map[string][]string
	// swaysAfter is zero until the trace has been told to expect sways.
	swaysAfter uint64
}

func (s *Replays) resume(ctx context.Context, turn *pb.Turn) (*session, error) {
	req := turn.Request
	rec, err := s.load(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	at := turn.Position
	x := &session{
		Replays: s, rollback: rec, dry: req.DryRun, merge: req.Merge, reason: req.Reason, nextPage: at.Page, fresh: true,
		by:       records.Author{Subject: turn.Subject, Actor: turn.Actor, Prefixes: turn.Prefixes, After: hlc.Timestamp(turn.After)},
		at:       &pb.Position{Run: at.Run, AsOf: at.AsOf, Page: at.Page, Pass: at.Pass, Terms: at.Terms},
		reported: map[uint64]bool{}, seed: maphash.MakeSeed(), links: map[string][]string{},
	}
	if x.dry {
		x.dryScope = &rollbackpb.Scope{Pass: s.deps.Rollbacks.Traced(rec), Targets: rec.Targets(), AsOf: at.AsOf}
		err = s.deps.Trace.Await(ctx, x.dryScope.Pass, hlc.Timestamp(at.AsOf))
	}
	return x, err
}

func (x *session) hash(key string) uint64 { return maphash.String(x.seed, key) }

func (x *session) wasReported(key string) bool {
	_, found := x.reported[x.hash(key)]
	return found
}

// advance works until it has something for the caller. After an error the session must be dropped.
func (x *session) advance(ctx context.Context, results []*recantpb.ReplayResult) (*recantpb.ReplayResponse, error) {
	job := x.deps.Budget.Start(budget.Rollback, x.by.Caller())
	defer job.Pause()
	if x.batch != nil {
		if err := x.batch.take(results); err != nil {
			return nil, err
		}
	}
	resp, until := &recantpb.ReplayResponse{Run: x.at.Run}, time.Now().Add(turnTime)
	for answer := false; !answer && len(x.outcomes) == 0 && len(resp.Calls) == 0 && time.Now().Before(until); {
		var err error
		switch {
		case x.batch != nil && x.batch.finished:
			err = x.settle(ctx, job)
		case x.batch != nil:
			resp.Calls, err = x.batch.work(ctx, job, until)
		case len(x.seeds) > 0:
			err = x.beginBatch(ctx)
		case len(x.again) > 0:
			x.seeds, x.again, x.tries = x.again, nil, x.tries+1
		case !x.listed:
			err = x.beginPage(ctx)
		case x.dry || !x.fresh || x.at.Pass+1 == mostPasses:
			return resp, nil
		default:
			answer, err = true, x.beginPass(ctx) // the caller must know the new moment before anything is settled by it
		}
		if err != nil {
			return nil, err
		}
	}
	n := min(max(recantpb.Fitting(x.outcomes, recantpb.MaxPageBytes), 1), len(x.outcomes))
	resp.Outcomes, x.outcomes, x.at.Turn = x.outcomes[:n], x.outcomes[n:], rand.Uint64()|1
	resp.Cursor = cursorOf(x.at)
	return resp, nil
}

func (x *session) beginPass(ctx context.Context) error {
	now, err := x.deps.Trace.Now(ctx, x.rollback, x.by.After)
	x.at.AsOf, x.at.Page, x.at.Pass, x.nextPage, x.listed, x.fresh = uint64(now), "", x.at.Pass+1, "", false, false
	for hash, leftOpen := range x.reported {
		if !leftOpen {
			delete(x.reported, hash)
		}
	}
	return err
}

func (x *session) beginPage(ctx context.Context) error {
	if len(x.links) == 0 { // a dry run could not go on without those, so it would begin again from where it had none
		x.at.Page = x.nextPage
	}
	page, err := x.deps.Lists.ListConflicts(ctx, x.by, &recantpb.ListConflictsRequest{
		Id: x.rollback.ID, State: recantpb.ConflictState_CONFLICT_STATE_OPEN, AsOf: x.at.AsOf, Cursor: x.nextPage, Limit: uint32(x.deps.PageKeys),
	})
	for _, c := range page.GetConflicts() {
		if recantpb.Within(x.by.Prefixes, c.Key) && !x.wasReported(c.Key) {
			x.seeds, x.fresh = append(x.seeds, c.Key), true
		}
	}
	if err == nil && page.Cursor == "" && x.at.Pass == 0 {
		var keys []string
		keys, err = x.earlierStrays(ctx)
		x.seeds = append(x.seeds, keys...)
	}
	x.nextPage, x.listed, x.tries, x.batchKeys, x.memos = page.GetCursor(), page.GetCursor() == "", 0, x.deps.PageKeys, map[stepID]*memo{}
	return err
}

// beginBatch loads the present, unless it is for a dry run.
func (x *session) beginBatch(ctx context.Context) (err error) {
	if x.tries == 0 {
		x.seeds = slices.DeleteFunc(x.seeds, x.wasReported)
	}
	seeds, scope := x.seeds[:min(len(x.seeds), x.batchKeys)], x.dryScope
	if x.seeds = x.seeds[len(seeds):]; len(seeds) == 0 {
		return nil
	}
	if !x.dry {
		if scope, err = x.deps.Trace.AwaitNow(ctx, x.rollback, x.by.After); err != nil {
			return err
		}
	}
	scope.Caller = x.by.Caller()
	x.batch = newGraph(x, scope, seeds)
	return nil
}
