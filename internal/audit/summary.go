package audit

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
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
			for covered, end := max(req.Audit.From, s.after+1)-1, min(s.upTo, uint64(position.AsOf)); covered < end; {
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

// countGroup counts for about batchTime. The reply's AsOf says how far it came.
func (a *Audits) countGroup(ctx context.Context, r *replica.Replica, req *wire.SummaryPart) (*recantpb.Summary, error) {
	span := store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)}
	if err := a.router.Reach(ctx, r, span.UpTo); err != nil {
		return nil, err
	}
	var afterErr, upToErr error
	span.After, afterErr = r.Store().Through(span.After)
	span.UpTo, upToErr = r.Store().Through(span.UpTo)
	if err := cmp.Or(afterErr, upToErr); err != nil {
		return nil, err
	}
	job := a.budget.Start(budget.Export, req.Caller)
	defer job.Pause()
	batch := countBatch{
		counter: newCounter(req.By), matcher: filterOf(req.Query).Compile(), job: job, group: r.Store(), shards: req.Shards, rest: span, began: time.Now(),
	}
	batch.buffers.Meter = admit.MeterOf(ctx)
	if err := batch.run(ctx); err != nil {
		return nil, err
	}
	if batch.rest.After < span.UpTo { // the next call would skip what is left of a transaction
		var err error
		batch.rest.UpTo, err = r.Store().Through(batch.rest.After)
		for err == nil && batch.rest.After < batch.rest.UpTo {
			err = batch.readChanges(ctx, math.MaxUint64)
		}
		if err != nil {
			return nil, err
		}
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
	// rest is what has not been counted.
	rest  store.Range
	began time.Time
	// metered is the part of the counter's bytes that has been taken from the meter.
	metered int
}

func (b *countBatch) run(ctx context.Context) error {
	if b.matcher.byKey() || b.matcher.Txn.Commit != 0 || b.tallies[ByField] != nil { // the stored counts know of none of these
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

// readChanges counts matches one by one, up to a limit.
func (b *countBatch) readChanges(ctx context.Context, limit uint64) error {
	past, candidates := b.group.Past(), b.matcher.Candidates(ctx, b.job, b.group, b.rest)
	if b.shards != nil {
		candidates = paced(ctx, b.job, b.group.ChangesOf(spanOf(b.shards), b.rest, b.matcher.terms()...))
	}
	for c, err := range candidates {
		if err == nil && b.matcher.Matches(c) {
			err = cmp.Or(b.add(b.job, past, c), b.meter())
		}
		if err != nil {
			return err
		}
		if b.rest.After = c.Version; b.changes == limit || time.Since(b.began) > batchTime {
			return nil
		}
	}
	b.rest.After = b.rest.UpTo
	return nil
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

// counter is a summary in the making.
type counter struct {
	changes uint64
	tallies map[string]*tally
	// These are among the tallies, or nil.
	actors, runs, hours *tally
	// hour is the name of the hour that ends at hourEnd.
	hour    string
	hourEnd hlc.Timestamp
	buffers admit.Buffers
}

// bytes returns the memory that the tallies take.
func (n *counter) bytes() (size int) {
	for _, dimension := range dimensions {
		if t := n.tallies[dimension]; t != nil {
			size += t.bytes
		}
	}
	return size
}

func newCounter(by []string) *counter {
	n := &counter{tallies: map[string]*tally{}}
	for _, dimension := range by {
		n.tallies[dimension] = newTally(tallyCapacity)
		n.tallies[dimension].roomBytes = mostTallyBytes
	}
	n.actors, n.runs, n.hours = n.tallies[ByActor], n.tallies[ByRun], n.tallies[ByHour]
	return n
}

// addNames counts some changes in the total, and by actor and run.
func (n *counter) addNames(c *index.Count) {
	n.changes += c.Changes
	if n.actors != nil {
		n.actors.addMany(c.Actor, c.Changes, c.First, c.Last)
	}
	if n.runs != nil {
		n.runs.addMany(c.Run, c.Changes, c.First, c.Last)
	}
}

// addHour counts some changes by the one hour that they lie in. Hours must not fall from call to call.
func (n *counter) addHour(c *index.Count) {
	if n.hours == nil {
		return
	}
	if c.First >= n.hourEnd {
		start := c.First.Time().Truncate(time.Hour)
		n.hour, n.hourEnd = start.Format(time.RFC3339), hlc.FromTime(start.Add(time.Hour))
	}
	n.hours.addMany(n.hour, c.Changes, c.First, c.Last)
}

// add counts a group's next change.
func (n *counter) add(job *budget.Job, past *store.Past, c *change.Change) error {
	one := index.Count{Labels: index.Labels{Actor: c.Actor, Run: c.Run}, Changes: 1, First: c.Version, Last: c.Version}
	n.addNames(&one)
	n.addHour(&one)
	if t := n.tallies[ByField]; t != nil {
		before, after, err := valuesAround(past, c.Prev, c.Version)
		if err := cmp.Or(err, n.buffers.Fit(max(len(before), len(after)))); err != nil {
			return err
		}
		job.Handled(len(before) + len(after))
		for field := range jsondoc.EachField(before, after) {
			name, whole := field.NameWithin(recantpb.MaxNameBytes)
			if !whole {
				name += "…"
			}
			t.add(name, c.Version)
		}
	}
	return nil
}

func (n *counter) merge(part *recantpb.Summary) {
	n.changes += part.Total
	for _, breakdown := range part.Breakdowns {
		n.tallies[breakdown.By].merge(breakdown)
	}
}

// part ends the count, and returns all of it, for merge.
func (n *counter) part(asOf hlc.Timestamp) *recantpb.Summary {
	s := &recantpb.Summary{AsOf: uint64(asOf), Total: n.changes}
	for dimension, t := range n.tallies {
		s.Breakdowns = append(s.Breakdowns, t.all(dimension))
	}
	return s
}

// summary ends the count, and returns at most limit names of each dimension, in at most maxBytes.
func (n *counter) summary(asOf hlc.Timestamp, limit, maxBytes int) *recantpb.Summary {
	s := &recantpb.Summary{AsOf: uint64(asOf), Total: n.changes}
	for _, dimension := range dimensions {
		if t := n.tallies[dimension]; t != nil {
			breakdown := t.largest(dimension, limit)
			for breakdown.SizeVT() > maxBytes {
				breakdown = t.largest(dimension, len(breakdown.Counts)*7/8)
			}
			if dimension == ByHour {
				slices.SortFunc(breakdown.Counts, func(a, b *recantpb.Count) int { return strings.Compare(a.Name, b.Name) })
			}
			s.Breakdowns = append(s.Breakdowns, breakdown)
		}
	}
	return s
}
