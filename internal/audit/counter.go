package audit

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/index"
	"github.com/harbor-mutual/recant/recantpb"
)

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
		n.actors.addMany(c.Actor, c.Changes, c.Earliest(), c.Last)
	}
	if n.runs != nil {
		n.runs.addMany(c.Run, c.Changes, c.Earliest(), c.Last)
	}
}

// addHour counts some changes by the one hour that they were stored in, and committed in.
func (n *counter) addHour(c *index.Count) { n.addToHour(c.First, c) }

// addToHour counts some changes by the hour of a commit time.
func (n *counter) addToHour(commit hlc.Timestamp, c *index.Count) {
	if n.hours == nil {
		return
	}
	if commit >= n.hourEnd || commit.Add(time.Hour) < n.hourEnd {
		start := commit.Time().Truncate(time.Hour)
		n.hour, n.hourEnd = start.Format(time.RFC3339), hlc.FromTime(start.Add(time.Hour))
	}
	n.hours.addMany(n.hour, c.Changes, c.Earliest(), c.Last)
}

// add counts a group's next change. It begins at its commit time, so that a filter from a count's first has all that was counted.
func (n *counter) add(job *budget.Job, past *store.Past, c *change.Change) error {
	one := index.Count{Labels: index.Labels{Actor: c.Actor, Run: c.Run}, Changes: 1, First: c.Commit(), Last: c.Version}
	n.addNames(&one)
	n.addToHour(c.Commit(), &one)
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
			t.add(name, c.Commit(), c.Version)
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
