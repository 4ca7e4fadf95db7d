package audit

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/index"
	"github.com/harbor-mutual/recant/recantpb"
)

// What a summary can count by.
const (
	ByActor = "actor"
	ByRun   = "run"
	ByHour  = "hour"
	ByField = "field"
)

var dimensions = []string{ByActor, ByRun, ByHour, ByField}

// A tally holds up to 20,000 names of 256 bytes, about 8 MB, or 50,000 short ones. With four tallies for each group that is
// being counted, and four for the total, a summary of the worst data takes under 300 MB in the whole cluster.
const (
	tallyCapacity  = recantpb.MaxPageRows
	parallelCounts = 8
	countBytes     = 400
	mostTallyBytes = 2 * tallyCapacity * countBytes
)

// Summarize counts an audit's changes. Each group counts its own, a batch at a time.
func (a *Audits) Summarize(ctx context.Context, by records.Author, req *recantpb.SummarizeRequest) (*recantpb.Summary, error) {
	return route.Replan(func() (*recantpb.Summary, error) { return a.summarize(ctx, by, req) })
}

func (a *Audits) summarize(ctx context.Context, by records.Author, req *recantpb.SummarizeRequest) (*recantpb.Summary, error) {
	wanted, err := wantedDimensions(req.By)
	if err != nil {
		return nil, err
	}
	q := a.inquire(by, req.Audit)
	position, _, err := q.start(ctx, by.After, nil, a.router.Now)
	if err != nil {
		return nil, err
	}
	stretches, err := q.stretches(ctx, position.AsOf)
	if err != nil {
		return nil, err
	}
	queries, total := q.queriesByGroup(), newCounter(wanted)
	var mu sync.Mutex
	counting, ctx := errgroup.WithContext(ctx)
	counting.SetLimit(parallelCounts)
	for _, s := range stretches {
		counting.Go(func() error {
			end := min(s.upTo, uint64(position.AsOf))
			covered := min(max(req.Audit.From, s.after+1)-1, end)
			// An heir may have finished a transaction that committed before its own history began.
			for due := covered < end || s.after > 0 && s.shards == nil && req.Audit.From <= end; due; due = covered < end {
				part, err := a.count.Call(ctx, s.group, &wire.SummaryPart{
					Caller: by.Caller(), Query: queries[s.group], By: wanted, After: covered, UpTo: end, Shards: s.shards,
				})
				if err != nil {
					return err
				}
				covered = part.AsOf
				mu.Lock()
				if err = by.Ticket.HoldRows(int64(total.bytes() + part.SizeVT())); err == nil {
					total.merge(part)
				}
				mu.Unlock()
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := counting.Wait(); err != nil {
		return nil, err
	}
	summary := total.summary(position.AsOf, int(req.Audit.Limit), recantpb.MaxPageBytes/len(wanted))
	summary.Gaps = q.gapsUpTo(position.AsOf)
	return summary, nil
}

func wantedDimensions(names []string) ([]string, error) {
	for _, name := range names {
		if !slices.Contains(dimensions, name) {
			return nil, recantpb.Invalidf("a summary cannot count by %.40q, only by %s", name, strings.Join(dimensions, ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(dimensions), func(d string) bool { return len(names) > 0 && !slices.Contains(names, d) }), nil
}

func needOfCount(req *wire.SummaryPart) route.Need {
	return route.Need{Caller: req.Caller, ReplyBytes: len(req.By) * mostTallyBytes, Buffers: slices.Contains(req.By, ByField)}
}

// countGroup counts for about batchTime. The reply's AsOf says how far it came. Calls divide history by version, and only
// the summary's own bounds are commit times. So a call leaves out what committed before the start, and the last adds what is stored past the end.
func (a *Audits) countGroup(ctx context.Context, r *replica.Replica, req *wire.SummaryPart) (*recantpb.Summary, error) {
	span, matcher := store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)}, filterOf(req.Query).Compile()
	if err := a.router.ReachScope(ctx, r, span.UpTo, matcher.scope()); err != nil {
		return nil, err
	}
	job := a.budget.Start(budget.Export, req.Caller)
	defer job.Pause()
	batch := countBatch{
		counter: newCounter(req.By), matcher: matcher, job: job, group: r.Store(), shards: req.Shards,
		from: hlc.Timestamp(req.Query.GetFrom()), rest: span, began: time.Now(),
	}
	batch.buffers.Meter = admit.MeterOf(ctx)
	err := batch.run(ctx)
	if err == nil && batch.rest.After >= span.UpTo && req.Shards == nil {
		_, err = batch.addEach(matcher.Late(ctx, job, r.Store(), span.UpTo), func(*change.Change) bool { return true })
	}
	if err != nil {
		return nil, err
	}
	return batch.part(batch.rest.After), nil
}

// manyMatches show that an actor, via, run or rollback is common, so that its changes are dearer to read
// than the stored counts of everybody's.
const manyMatches = 1 << 14

// countBatch is one call's share of a group's counting.
type countBatch struct {
	*counter
	matcher *Matcher
	job     *budget.Job
	group   *store.Group
	// shards are nil for the group's own.
	shards *wire.Shards
	// from is the first commit time that counts.
	from hlc.Timestamp
	// rest is what has not been counted.
	rest  store.Range
	began time.Time
	// metered is the part of the counter's bytes that has been taken from the meter.
	metered int
}

func (b *countBatch) run(ctx context.Context) error {
	for end := b.rest.UpTo; ; b.rest.UpTo = end {
		if err := b.countAlike(ctx); err != nil || b.rest.After >= end || time.Since(b.began) > batchTime {
			return err
		}
	}
}

// countAlike counts for as far as one way of counting holds.
func (b *countBatch) countAlike(ctx context.Context) error {
	mixed, err := b.stopAtOverhang()
	if !mixed && err == nil && b.hours != nil { // the stored counts have the hours of versions
		mixed, err = b.stopAt(b.group.NextCrossing(b.rest, time.Hour))
	}
	if err != nil || b.rest.After >= b.rest.UpTo {
		return err
	}
	if mixed || b.matcher.byKey() || b.matcher.Txn.Commit != 0 || b.tallies[ByField] != nil { // the stored counts know of none of these
		return b.readChanges(ctx, math.MaxUint64)
	}
	if upTo, err := b.uncountedUpTo(); err != nil {
		return err
	} else if upTo != 0 {
		b.rest.UpTo = min(b.rest.UpTo, upTo)
		return b.readChanges(ctx, math.MaxUint64)
	}
	if len(b.matcher.terms()) > 0 {
		if err := b.readChanges(ctx, manyMatches); err != nil || b.changes < manyMatches {
			return err
		}
	}
	return b.readCounts(ctx)
}

// stopAtOverhang ends the batch where changes that committed before the summary's start may begin or cease. It reports whether the batch may have some.
func (b *countBatch) stopAtOverhang() (mixed bool, _ error) {
	if b.from <= 1 {
		return false, nil
	}
	return b.stopAt(b.group.Overhang(b.from - 1))
}

// stopAt ends the batch at the next edge of some ascending ranges, and reports whether it lies inside one.
func (b *countBatch) stopAt(ranges []store.Range, err error) (inside bool, _ error) {
	for _, r := range ranges {
		if b.rest.After < r.After {
			b.rest.UpTo = min(b.rest.UpTo, r.After)
			break
		} else if b.rest.After < r.UpTo {
			b.rest.UpTo = min(b.rest.UpTo, r.UpTo)
			return true, nil
		}
	}
	return false, err
}

// readChanges counts matches one by one, up to a limit.
func (b *countBatch) readChanges(ctx context.Context, limit uint64) error {
	candidates := b.matcher.Candidates(ctx, b.job, b.group, b.rest)
	if b.shards != nil {
		candidates = paced(ctx, b.job, b.group.ChangesOf(spanOf(b.shards), b.rest, b.matcher.terms()...))
	}
	ended, err := b.addEach(candidates, func(c *change.Change) bool {
		b.rest.After = c.Version
		return b.changes < limit && time.Since(b.began) <= batchTime
	})
	if ended {
		b.rest.After = b.rest.UpTo
	}
	return err
}

// addEach counts the matches among some changes, for as long as goOn says so, and reports whether it came to their end.
func (b *countBatch) addEach(candidates iter.Seq2[*change.Change, error], goOn func(*change.Change) bool) (bool, error) {
	past := b.group.Past()
	for c, err := range candidates {
		if err == nil && b.matcher.Matches(c) && c.Commit() >= b.from {
			err = cmp.Or(b.add(b.job, past, c), b.meter())
		}
		if err != nil || !goOn(c) {
			return false, err
		}
	}
	return true, nil
}

// countsPerStep take some microseconds.
const countsPerStep = 32

// readCounts adds up the counts that the store keeps.
func (b *countBatch) readCounts(ctx context.Context) error {
	step, detail := func() error { return b.job.Step(ctx) }, index.HoursByAll
	if m := b.matcher; len(m.actors) == 0 && m.Run == "" && m.Rollback == "" {
		detail = index.HoursByVia
	}
	addAll := func(counts []index.Count, add func(*index.Count)) (err error) {
		for i := 0; i < len(counts) && err == nil; i++ {
			if c := &counts[i]; !c.System && b.matcher.matchesNames(c.Actor, c.Via, c.Run, c.Rollback) {
				add(c)
			}
			if i%countsPerStep == countsPerStep-1 || i == len(counts)-1 {
				err = cmp.Or(b.meter(), step())
			}
		}
		return err
	}
	for piece, err := range b.group.Counts(b.rest, detail, step) {
		if err == nil {
			err = cmp.Or(addAll(piece.Counts, b.addNames), addAll(piece.Hours, b.addHour))
		}
		if b.rest.After = piece.UpTo; err != nil || time.Since(b.began) > batchTime {
			return err
		}
	}
	b.rest.After = b.rest.UpTo
	return nil
}

func (b *countBatch) meter() error {
	grown := b.bytes() - b.metered
	if grown <= 0 {
		return nil
	}
	b.metered += grown
	return b.buffers.Meter.Take(grown)
}
