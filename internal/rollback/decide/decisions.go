package decide

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/bloom"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// Decision is one chunk's outcomes. A group stores one row for each chunk and none for each key;
// the trace puts the outcomes in key order.
type Decision struct {
	Stamp hlc.Timestamp
	Keys  *pb.Decisions
}

// All yields each key, after the event that tells its outcome.
func (d Decision) All() iter.Seq2[trace.Kind, string] {
	lists := [...][]string{
		trace.Conflict: d.Keys.GetEdited(), trace.Overtaken: d.Keys.GetOvertaken(),
		trace.Revertible: d.Keys.GetReverted(), trace.AlreadyUndone: d.Keys.GetAlreadyUndone(),
	}
	return func(yield func(trace.Kind, string) bool) {
		for kind, keys := range lists {
			for _, key := range keys {
				if !yield(trace.Kind(kind), key) {
					return
				}
			}
		}
	}
}

// DecisionsAfter yields a group's decisions above a stamp, ascending.
func DecisionsAfter(g *store.Group, p *pb.Pass, after hlc.Timestamp) iter.Seq2[Decision, error] {
	prefix := table.DecisionRows(p)
	return func(yield func(Decision, error) bool) {
		for row, err := range g.Rows(store.Rollbacks, prefix, prefix+(after+1).String()) {
			d := Decision{Keys: &pb.Decisions{}}
			if err == nil {
				d.Stamp, err = hlc.Parse(row.Key[len(prefix):])
			}
			if !yield(d, cmp.Or(err, strict.Unmarshal(row.Value, d.Keys))) {
				return
			}
		}
	}
}

// keyFilter has the keys that a group has met in one pass. It spares nearly every first target the walk back
// through its key's history that would show it to be the first. Being wrong costs only that walk.
type keyFilter struct {
	cursor uint64 // the tally's, when the filter was put aside
	// keys grow in steps, since most of a large cluster's groups meet only a few. added counts those in the last.
	keys  []bloom.Filter
	added int
}

// The first filter takes 8 KiB, and the last 512.
const firstFilteredKeys, lastFilteredKeys, filterGrowth = 1 << 12, 1 << 18, 64

// add reports whether the key may have been added before.
func (f *keyFilter) add(key string) bool {
	hash, last := xxhash.Sum64String(key), f.keys[len(f.keys)-1]
	had := slices.ContainsFunc(f.keys, func(keys bloom.Filter) bool { return keys.MayHave(hash) })
	last.Add(hash)
	if f.added++; 4*f.added > last.Room() && last.Room() < lastFilteredKeys { // a full one would be wrong too often
		f.keys, f.added = append(f.keys, bloom.New(filterGrowth*last.Room())), 0
	}
	return had
}

// takeFilter returns a filter, for the caller alone, that has every key which the tally counts.
func (g *Group) takeFilter(ctx context.Context, job *budget.Job, rows *store.Group, p *pb.Pass, tally *pb.Tally) (*keyFilter, error) {
	if kept, ok := g.filters.LoadAndDelete(table.PassRows(p)); ok && kept.(*keyFilter).cursor == tally.GetCursor() {
		return kept.(*keyFilter), nil
	}
	f := &keyFilter{keys: []bloom.Filter{bloom.New(firstFilteredKeys)}}
	for d, err := range DecisionsAfter(rows, p, 0) {
		if err := cmp.Or(err, job.Step(ctx)); err != nil {
			return nil, err
		}
		for _, key := range d.All() {
			f.add(key)
		}
	}
	return f, nil
}

func (g *Group) keepFilter(p *pb.Pass, f *keyFilter, tally *pb.Tally) {
	f.cursor = tally.GetCursor()
	g.filters.Store(table.PassRows(p), f)
}
