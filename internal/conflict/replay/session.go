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
	// failed says that the last turn did, after its results were taken.
	failed bool
	pace   pace

	// A pass begins with a survey of the list, which only finds the doubts, so that no batch is settled without those of another.
	// It is repeated if more keys are in doubt than sweptEdition had. The first takes in the conflicts that are resolved too.
	surveyed, openOnly    bool
	batches, sweptEdition int
	doubts                *doubts
	// surveyedTo is the moment up to which the first survey, and the batches since, look at all the work.
	surveyedTo uint64

	// seeds are the page's keys that have yet to be in a batch, and again those that are for its next try.
	seeds, again     []string
	tries, batchKeys int
	batch            *graph
	parts            []part
	outcomes         []outcome

	// reported has a hash of each key that the pass has reported, and whether it was left open. Those stay for later passes.
	reported map[uint64]bool
	seed     maphash.Seed
	memos    memos
}

// resume begins a turn's page again. earlier is the run's last session, or nil.
func (s *Replays) resume(ctx context.Context, turn *pb.Turn, earlier *session) (*session, error) {
	req := turn.Request
	rec, err := s.load(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	at := turn.Position
	x := &session{
		Replays: s, rollback: rec, dry: req.DryRun, merge: req.Merge, reason: req.Reason, fresh: true, pace: pace{leastCalls},
		by:       records.Author{Subject: turn.Subject, Actor: turn.Actor, Prefixes: turn.Prefixes, After: hlc.Timestamp(turn.After)},
		at:       &pb.Position{Run: at.Run, AsOf: at.AsOf, Page: at.Page, Pass: at.Pass, Terms: at.Terms},
		reported: map[uint64]bool{}, seed: maphash.MakeSeed(), doubts: newDoubts(), surveyedTo: at.AsOf,
	}
	if earlier != nil {
		x.doubts, x.memos = earlier.doubts, earlier.memos
		if x.surveyed = earlier.surveyed && earlier.at.Pass == at.Pass; x.surveyed {
			x.nextPage, x.surveyedTo = at.Page, earlier.surveyedTo
		}
	}
	if x.dry {
		x.dryScope = &rollbackpb.Scope{Pass: s.deps.Rollbacks.Traced(rec), Targets: rec.Targets(), AsOf: at.AsOf}
		err = s.deps.Trace.Await(ctx, x.dryScope.Pass, hlc.Timestamp(at.AsOf))
	}
	if err == nil {
		err = x.noteSways(ctx)
	}
	x.at.Turn = at.Turn
	return x, err
}

func (x *session) hash(key string) uint64 { return maphash.String(x.seed, key) }

func (x *session) wasReported(key string) bool {
	_, found := x.reported[x.hash(key)]
	return found
}

// advance works until it has something for the caller. After an error, the same turn may be taken again.
func (x *session) advance(ctx context.Context, results []*recantpb.ReplayResult) (*recantpb.ReplayResponse, error) {
	job := x.deps.Budget.Start(budget.Rollback, x.by.Caller())
	defer job.Pause()
	if x.batch != nil && !x.failed {
		if err := x.batch.take(results); err != nil {
			return nil, err
		}
	}
	resp, until := &recantpb.ReplayResponse{Run: x.at.Run}, time.Now().Add(turnTime)
	for answer := false; !answer && len(x.outcomes) == 0 && len(resp.Calls) == 0 && time.Now().Before(until); {
		var err error
		switch {
		case len(x.parts) > 0:
			job.Pause()
			err = x.write(ctx)
		case x.batch != nil && x.batch.finished:
			err = x.conclude(ctx, job)
		case x.batch != nil:
			resp.Calls, err = x.batch.work(ctx, job, until)
		case len(x.seeds) > 0:
			err = x.beginBatch(ctx)
		case len(x.again) > 0:
			x.seeds, x.again, x.tries = x.again, nil, x.tries+1
		case !x.listed:
			err = x.beginPage(ctx)
		case !x.surveyed && x.batches > 0 && x.sweptEdition != x.doubts.keysEdition:
			x.sweptEdition, x.listed = x.doubts.keysEdition, false
		case !x.surveyed && x.batches > 0:
			x.surveyed, x.listed, x.nextPage = true, false, x.at.Page
		case x.dry || !x.fresh || x.at.Pass+1 == mostPasses:
			return resp, nil
		default:
			answer, err = true, x.beginPass(ctx) // the caller must know the new moment before anything is settled by it
		}
		if err != nil {
			x.failed = true
			return nil, err
		}
	}
	resp.Outcomes, x.at.Turn, x.failed = x.nextOutcomes(), rand.Uint64()|1, false
	resp.Cursor = cursorOf(x.at)
	return resp, nil
}

func (x *session) beginPass(ctx context.Context) error {
	now, err := x.deps.Trace.Now(ctx, x.rollback, x.by.After)
	if err != nil {
		return err
	}
	x.surveyed, x.openOnly, x.batches = false, true, 0
	x.at.AsOf, x.at.Page, x.at.Pass, x.nextPage, x.listed, x.fresh = uint64(now), "", x.at.Pass+1, "", false, false
	for hash, leftOpen := range x.reported {
		if !leftOpen {
			delete(x.reported, hash)
		}
	}
	return nil
}

func (x *session) beginPage(ctx context.Context) error {
	state := recantpb.ConflictState_CONFLICT_STATE_OPEN
	if x.surveyed {
		x.at.Page = x.nextPage
	} else if !x.openOnly {
		state = recantpb.ConflictState_CONFLICT_STATE_UNSPECIFIED
	}
	page, err := x.deps.Lists.ListConflicts(ctx, x.by, &recantpb.ListConflictsRequest{
		Id: x.rollback.ID, State: state, AsOf: x.at.AsOf, Cursor: x.nextPage, Limit: uint32(x.deps.PageKeys),
	})
	if err != nil {
		return err
	}
	for _, c := range page.GetConflicts() {
		if recantpb.Within(x.by.Prefixes, c.Key) && !x.wasReported(c.Key) {
			x.seeds, x.fresh = append(x.seeds, c.Key), true
		}
	}
	x.nextPage, x.listed, x.tries, x.batchKeys = page.GetCursor(), page.GetCursor() == "", 0, x.deps.PageKeys
	return nil
}

// beginBatch loads the present, unless it is for a dry run.
func (x *session) beginBatch(ctx context.Context) (err error) {
	if x.tries == 0 {
		x.seeds = slices.DeleteFunc(x.seeds, x.wasReported)
	}
	seeds, scope := x.seeds[:min(len(x.seeds), x.batchKeys)], x.dryScope
	if len(seeds) == 0 {
		return nil
	}
	if !x.dry {
		if scope, err = x.deps.Trace.AwaitNow(ctx, x.rollback, x.by.After); err != nil {
			return err
		}
	}
	scope.Caller = x.by.Caller()
	x.memos.forgetPast(mostBytes / 4)
	x.batch, x.seeds, x.batches = newGraph(x, scope, seeds), x.seeds[len(seeds):], x.batches+1
	return nil
}
