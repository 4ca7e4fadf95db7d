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
		trace.Revertible: d.Keys.GetReverted(), trace.AlreadyUndone: d.Keys.GetAlreadyUndone(), trace.Linked: d.Keys.GetLinked(),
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

// Count adds some decisions to a tally.
func Count(tally *pb.Tally, d *pb.Decisions) {
	tally.Reverted += uint64(len(d.GetReverted()))
	tally.Deleted += uint64(len(d.GetDeleted()))
	tally.AlreadyUndone += uint64(len(d.GetAlreadyUndone()))
	tally.Conflict += uint64(len(d.GetEdited()) + len(d.GetOvertaken()) + len(d.GetLinked()))
	tally.Linked += uint64(len(d.GetLinked()))
}

// writeDecisions stamps some decisions, stores them, and counts them in a tally that the caller is to store.
func writeDecisions(sw *store.Writer, p *pb.Pass, d *pb.Decisions, tally *pb.Tally) error {
	stamp := sw.Tick()
	tally.DecidedAt = uint64(stamp)
	Count(tally, d)
	return table.SetMessage(sw, table.DecisionRows(p)+stamp.String(), d)
}

// countTargets adds to a tally the targets that were met under one version of the rollback's record.
func countTargets(tally *pb.Tally, order, targets uint64) {
	if tally.Targets += targets; tally.GetOrder() != order {
		tally.Order, tally.TargetsOfOrder = order, 0
	}
	tally.TargetsOfOrder += targets
}

// ParseDecision reads one of table.DecisionRows, by the rest of its name.
func ParseDecision(name string, value []byte) (d Decision, err error) {
	d.Keys = &pb.Decisions{}
	d.Stamp, err = hlc.Parse(name)
	return d, cmp.Or(err, strict.Unmarshal(value, d.Keys))
}

// DecisionsAfter yields a group's decisions above a stamp, ascending.
func DecisionsAfter(g *store.Group, p *pb.Pass, after hlc.Timestamp) iter.Seq2[Decision, error] {
	prefix := table.DecisionRows(p)
	return func(yield func(Decision, error) bool) {
		for row, err := range g.Rows(store.Rollbacks, prefix, prefix+(after+1).String()) {
			d := Decision{Keys: &pb.Decisions{}}
			if err == nil {
				d, err = ParseDecision(row.Key[len(prefix):], row.Value)
			}
			if !yield(d, err) {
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
	// tied are the keys in units, which have had their outcomes. It is exact.
	tied map[string]bool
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
func (g *Group) takeFilter(ctx context.Context, w *worker) (*keyFilter, error) {
	p := w.req.GetPass()
	if kept, ok := g.filters.LoadAndDelete(table.PassRows(p)); ok && kept.(*keyFilter).cursor == w.tally.GetCursor() {
		return kept.(*keyFilter), nil
	}
	tied, err := w.tiedKeys(ctx)
	f := &keyFilter{keys: []bloom.Filter{bloom.New(firstFilteredKeys)}, tied: tied}
	if err != nil || w.tally.GetCursor() == 0 {
		return f, err
	}
	for d, err := range DecisionsAfter(w.replica.Store(), p, 0) {
		if err := cmp.Or(err, w.job.Step(ctx)); err != nil {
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
