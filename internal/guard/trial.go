package guard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/audit"
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/guard/rule"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Each group judges its own history, a part at a time, and tallies it by run and hour. Limits are applied to the sum.
const (
	partTime     = 500 * time.Millisecond
	partTallies  = 1000
	partsAtOnce  = 16
	mostTallies  = 200_000
	mostRunsSaid = 1000
)

type tallyID struct {
	actor, run string
	hour       hlc.Timestamp
}

type tallies map[tallyID]*guardpb.Tally

// at returns the tally for a run's change.
func (all tallies) at(actor, run string, version uint64) *guardpb.Tally {
	id := tallyID{actor, run, hlc.Timestamp(version) / hlc.Timestamp(time.Hour)}
	t := all[id]
	if t == nil {
		id.actor, id.run = strings.Clone(actor), strings.Clone(run)
		t = &guardpb.Tally{Began: version, Run: &recantpb.StoppedRun{Actor: id.actor, Run: id.run}}
		all[id] = t
	}
	t.Began = min(t.Began, version)
	return t
}

func add(sum, part *recantpb.StoppedRun) {
	sum.Changes, sum.BrokeRule, sum.OverLimit = sum.Changes+part.Changes, sum.BrokeRule+part.BrokeRule, sum.OverLimit+part.OverLimit
	if part.First != nil && (sum.First == nil || part.First.At < sum.First.At) {
		sum.First = part.First
	}
}

// Try says what a guard that has been checked would have made of history.
func (s *Guards) Try(ctx context.Context, by records.Author, req *recantpb.TryGuardRequest) (*recantpb.GuardTrial, error) {
	if err := cmp.Or(s.checkFormat(), s.checkRuleFormat(req.Guard)); err != nil {
		return nil, err
	}
	asOf, err := s.deps.System.Now(ctx, by.After)
	if err != nil {
		return nil, err
	}
	if req.To != 0 {
		asOf = min(asOf, hlc.Timestamp(req.To)-1)
	}
	all, err := route.Replan(func() (tallies, error) { return s.tally(ctx, by, req, asOf) })
	if err != nil {
		return nil, err
	}
	return sumUp(&book.Guard{Guard: req.Guard}, all, asOf), nil
}

func (s *Guards) tally(ctx context.Context, by records.Author, req *recantpb.TryGuardRequest, asOf hlc.Timestamp) (tallies, error) {
	all := tallies{}
	var mu sync.Mutex
	merge := func(part *guardpb.Tallies) error {
		mu.Lock()
		defer mu.Unlock()
		for _, t := range part.Tallies {
			add(all.at(t.Run.Actor, t.Run.Run, t.Began).Run, t.Run)
		}
		if len(all) > mostTallies {
			return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "that history has over %d runs and hours; try a shorter time, or name some actors", mostTallies)
		}
		return nil
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(partsAtOnce)
	var from uint64
	if s.deps.Router.Layout().Has(format.MoreCommitTimes) {
		from = max(req.From, 1)
	}
	for _, g := range s.deps.Router.Layout().AllGroups() {
		work.Go(func() error {
			for after := max(req.From, 1) - 1; after < uint64(asOf); {
				part, err := s.trial.Call(route.Patiently(ctx), g, &guardpb.TrialPart{Guard: req.Guard, After: after, UpTo: uint64(asOf), From: from, Caller: by.Caller()})
				if err == nil {
					after, err = part.Reached, merge(part)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all, work.Wait()
}

// sumUp applies the limits. Within an hour, it takes an actor's runs in the order in which they began.
func sumUp(g *book.Guard, all tallies, asOf hlc.Timestamp) *recantpb.GuardTrial {
	trial, counts, runs := &recantpb.GuardTrial{AsOf: uint64(asOf)}, book.Counts{}, tallies{}
	for _, t := range slices.SortedFunc(maps.Values(all), func(a, b *guardpb.Tally) int { return cmp.Compare(a.Began, b.Began) }) {
		r := t.Run
		taken, _ := counts.Take(g.Limits(nil, r.Actor, r.Run, hlc.Timestamp(t.Began)), r.Changes-r.BrokeRule)
		r.OverLimit = r.Changes - r.BrokeRule - taken
		trial.Total, trial.Breaches = trial.Total+r.Changes, trial.Breaches+r.Changes-taken
		add(runs.at(r.Actor, r.Run, 0).Run, r)
	}
	for _, t := range runs {
		if t.Run.BrokeRule+t.Run.OverLimit > 0 {
			trial.Runs = append(trial.Runs, t.Run)
		}
	}
	slices.SortFunc(trial.Runs, func(a, b *recantpb.StoppedRun) int {
		return cmp.Or(cmp.Compare(b.BrokeRule+b.OverLimit, a.BrokeRule+a.OverLimit), strings.Compare(a.Actor, b.Actor), strings.Compare(a.Run, b.Run))
	})
	if len(trial.Runs) > mostRunsSaid {
		trial.Runs, trial.RunsOmitted = trial.Runs[:mostRunsSaid], uint64(len(trial.Runs)-mostRunsSaid)
	}
	return trial
}

func (s *Guards) handleTrial(ctx context.Context, r *replica.Replica, req *guardpb.TrialPart) (*guardpb.Tallies, error) {
	g, err := book.Compile(req.Guard)
	if err == nil {
		err = s.deps.Router.ReachPrefix(ctx, r, hlc.Timestamp(req.UpTo), g.GetPrefix())
	}
	if err != nil {
		return nil, err
	}
	job := s.deps.Budget.Start(budget.Export, req.Caller)
	defer job.Pause()
	j := trialJudge{guard: g, past: r.Store().Past(), tallies: tallies{}}
	defer j.past.Release()
	matcher, span := audit.Filter{Prefix: g.GetPrefix()}.Compile(), store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)}
	began, reached := time.Now(), req.UpTo
	for c, err := range matcher.Candidates(ctx, job, r.Store(), span) {
		if err == nil && matcher.Matches(c) && uint64(c.Commit()) >= req.From {
			err = j.judge(c)
		}
		if err != nil {
			return nil, err
		}
		if len(j.tallies) >= partTallies || time.Since(began) > partTime {
			reached = uint64(c.Version)
			break
		}
	}
	if reached == req.UpTo && req.From != 0 {
		for c, err := range matcher.Late(ctx, job, r.Store(), hlc.Timestamp(req.UpTo)) {
			if err == nil && uint64(c.Commit()) >= req.From {
				err = j.judge(c)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return &guardpb.Tallies{Reached: reached, Tallies: slices.Collect(maps.Values(j.tallies))}, nil
}

type trialJudge struct {
	guard     *book.Guard
	past      *store.Past
	tallies   tallies
	evaluator rule.Evaluator
}

// judge leaves out resolves, as history does not say which had the caller's own value.
func (j *trialJudge) judge(c *change.Change) error {
	if c.Op == change.Revert || c.Op == change.Resolve || !j.guard.Binds(c.Key, c.Actor, c.Via) {
		return nil
	}
	run := j.tallies.at(j.guard.Answerable(c.Actor, c.Via), c.Run, uint64(c.Commit())).Run
	if run.Changes++; j.guard.Rule == "" {
		return nil
	}
	before, err := j.past.Value(c.Prev)
	after, afterErr := j.past.Value(c.Version)
	if err := cmp.Or(err, afterErr); err != nil {
		return err
	}
	seen := &rule.Change{Before: before, After: after, Key: c.Key, Actor: c.Actor, Run: c.Run, Conditional: !c.Overwrite && !c.Unconditional}
	if why := j.guard.Check(&j.evaluator, seen, new(rule.Budget)); why != nil {
		if run.BrokeRule++; run.First == nil {
			run.First = j.guard.Breach(c.Key, run.Actor, c.Run, why)
			run.First.At = uint64(c.Commit())
		}
	}
	return nil
}
