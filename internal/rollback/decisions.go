package rollback

import (
	"cmp"
	"context"
	"hash/maphash"
	"iter"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// decision is one chunk's outcomes. A group stores one row for each chunk and none for each key;
// the trace puts the outcomes in key order.
type decision struct {
	stamp hlc.Timestamp
	keys  *pb.Decisions
}

var outcomeOf = map[trace.Kind]recantpb.Outcome{
	trace.Conflict:      recantpb.Outcome_OUTCOME_CONFLICT,
	trace.Overtaken:     recantpb.Outcome_OUTCOME_CONFLICT,
	trace.Revertible:    recantpb.Outcome_OUTCOME_REVERTED,
	trace.AlreadyUndone: recantpb.Outcome_OUTCOME_ALREADY_UNDONE,
}

// all yields each key, after the event that tells its outcome.
func (d decision) all() iter.Seq2[trace.Kind, string] {
	lists := [...][]string{
		trace.Conflict: d.keys.GetEdited(), trace.Overtaken: d.keys.GetOvertaken(),
		trace.Revertible: d.keys.GetReverted(), trace.AlreadyUndone: d.keys.GetAlreadyUndone(),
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

// decisionsAfter yields a group's decisions above a stamp, ascending.
func decisionsAfter(g *store.Group, p *pb.Pass, after hlc.Timestamp) iter.Seq2[decision, error] {
	prefix := decisionRows(p)
	return func(yield func(decision, error) bool) {
		for row, err := range g.Rows(store.Rollbacks, prefix, prefix+(after+1).String()) {
			d := decision{keys: &pb.Decisions{}}
			if err == nil {
				d.stamp, err = hlc.Parse(row.Key[len(prefix):])
			}
			if !yield(d, cmp.Or(err, d.keys.UnmarshalVT(row.Value))) {
				return
			}
		}
	}
}

// keyFilter is a Bloom filter of the keys that a group has met in one pass. It spares nearly every
// first target the walk back through its key's history that would show it to be the first. At 512
// KiB it is wrong for 1 key in 150 once it holds 250,000, and being wrong costs only that walk.
type keyFilter struct {
	cursor uint64 // the tally's, when the filter was put aside
	seed   maphash.Seed
	words  [1 << 16]uint64
}

// add reports whether the key may have been added before.
func (f *keyFilter) add(key string) bool {
	hash := maphash.String(f.seed, key)
	word, bits := &f.words[hash%uint64(len(f.words))], uint64(1)<<(hash>>58)|1<<(hash>>52&63)|1<<(hash>>46&63)
	had := *word&bits == bits
	*word |= bits
	return had
}

// takeFilter returns a filter, for the caller alone, that has every key which the tally counts.
func (h *home) takeFilter(ctx context.Context, job *budget.Job, p *pb.Pass, tally *pb.Tally) (*keyFilter, error) {
	if kept, ok := h.filters.LoadAndDelete(passRows(p)); ok && kept.(*keyFilter).cursor == tally.GetCursor() {
		return kept.(*keyFilter), nil
	}
	f := &keyFilter{seed: maphash.MakeSeed()}
	for d, err := range decisionsAfter(h.replica.Store(), p, 0) {
		if err := cmp.Or(err, job.Step(ctx)); err != nil {
			return nil, err
		}
		for _, key := range d.all() {
			f.add(key)
		}
	}
	return f, nil
}

func (h *home) keepFilter(p *pb.Pass, f *keyFilter, tally *pb.Tally) {
	f.cursor = tally.GetCursor()
	h.filters.Store(passRows(p), f)
}
