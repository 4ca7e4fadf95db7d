package audit

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/jsondoc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wire"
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

// A tally holds up to 20,000 names of 256 bytes, about 8 MB. With four tallies for each group that is
// being counted, and four for the total, a summary of the worst data takes under 300 MB in the whole cluster.
const (
	tallyCapacity  = recantpb.MaxPageRows
	parallelCounts = 8
)

// Summarize counts an audit's changes. Each group counts its own, a batch at a time.
func (a *Audits) Summarize(ctx context.Context, by records.Author, req *recantpb.SummarizeRequest) (*recantpb.Summary, error) {
	wanted, err := wantedDimensions(req.By)
	if err != nil {
		return nil, err
	}
	q := a.inquire(by, req.Audit)
	position, _, err := q.start(ctx, by.After, nil)
	if err != nil {
		return nil, err
	}
	cut, total := uint64(position.AsOf), newCounter(wanted)
	var mu sync.Mutex
	counting, ctx := errgroup.WithContext(ctx)
	counting.SetLimit(parallelCounts)
	for g, query := range q.queriesByGroup() {
		counting.Go(func() error {
			for covered := max(req.Audit.From, 1) - 1; covered < cut; {
				part, err := a.count.Call(ctx, g, &wire.SummaryPart{Caller: by.Subject, Query: query, By: wanted, After: covered, UpTo: cut})
				if err != nil {
					return err
				}
				covered = part.AsOf
				mu.Lock()
				total.merge(part)
				mu.Unlock()
			}
			return nil
		})
	}
	if err := counting.Wait(); err != nil {
		return nil, err
	}
	return total.summary(position.AsOf, int(req.Audit.Limit)), nil
}

func wantedDimensions(names []string) ([]string, error) {
	for _, name := range names {
		if !slices.Contains(dimensions, name) {
			return nil, recantpb.Invalidf("a summary cannot count by %.40q, only by %s", name, strings.Join(dimensions, ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(dimensions), func(d string) bool { return len(names) > 0 && !slices.Contains(names, d) }), nil
}

// countGroup counts for about batchTime. The reply's AsOf says how far it came.
func (a *Audits) countGroup(ctx context.Context, r *replica.Replica, req *wire.SummaryPart) (*recantpb.Summary, error) {
	span := store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)}
	if err := a.router.Reach(ctx, r, span.UpTo); err != nil {
		return nil, err
	}
	job := a.budget.Start(budget.Export, req.Caller)
	defer job.Pause()
	matcher, counts, covered, began := filterOf(req.Query).Compile(), newCounter(req.By), span.UpTo, time.Now()
	past := r.Store().Past()
	for c, err := range matcher.Candidates(ctx, job, r.Store(), span) {
		if err == nil && matcher.Matches(c) {
			err = counts.add(past, c)
		}
		if err != nil {
			return nil, err
		}
		if time.Since(began) > batchTime {
			covered = c.Version
			break
		}
	}
	return counts.summary(covered, math.MaxInt), nil
}

// counter is a summary in the making.
type counter struct {
	changes uint64
	tallies map[string]*tally
	// hour is the name of the hour that ends at hourEnd.
	hour    string
	hourEnd hlc.Timestamp
}

func newCounter(by []string) *counter {
	n := &counter{tallies: map[string]*tally{}}
	for _, dimension := range by {
		n.tallies[dimension] = newTally(tallyCapacity)
	}
	return n
}

// add counts a group's next change.
func (n *counter) add(past *store.Past, c *change.Change) error {
	n.changes++
	if t := n.tallies[ByActor]; t != nil {
		t.add(c.Actor, c.Version)
	}
	if t := n.tallies[ByRun]; t != nil {
		t.add(c.Run, c.Version)
	}
	if t := n.tallies[ByHour]; t != nil {
		if c.Version >= n.hourEnd {
			start := c.Version.Time().Truncate(time.Hour)
			n.hour, n.hourEnd = start.Format(time.RFC3339), hlc.FromTime(start.Add(time.Hour))
		}
		t.add(n.hour, c.Version)
	}
	if t := n.tallies[ByField]; t != nil {
		before, after, err := valuesAround(past, c.Prev, c.Version)
		if err != nil {
			return err
		}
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

// summary ends the count, and returns at most limit names of each dimension.
func (n *counter) summary(asOf hlc.Timestamp, limit int) *recantpb.Summary {
	s := &recantpb.Summary{AsOf: uint64(asOf), Total: n.changes}
	for _, dimension := range dimensions {
		if t := n.tallies[dimension]; t != nil {
			breakdown := t.largest(dimension, limit)
			if dimension == ByHour {
				slices.SortFunc(breakdown.Counts, func(a, b *recantpb.Count) int { return strings.Compare(a.Name, b.Name) })
			}
			s.Breakdowns = append(s.Breakdowns, breakdown)
		}
	}
	return s
}
