package resolve

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/conflict/linked"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// In a resolution, whichever group first comes to a key of a set of linked conflicts settles them all. The
// others then find their keys resolved by the job itself, and pass over them.

const (
	setsAtOnce = 16
	// A node searches one set at a time that has more than smallSet keys. Many of its searches would be of the same one.
	smallSet = 16
	// maxFates take about 20 MB.
	maxFates = 200_000
)

// fate is what has been found of a set that was not written.
type fate struct {
	skip  recantpb.SkipReason
	large bool
	// counter is the key at which a dry run counts those that only come along. Each of the others is counted by its own group.
	counter string
}

// fates spares a node's latest job from searching a set again for each of its keys.
type fates struct {
	mu    sync.Mutex
	job   string
	byKey map[string]fate
}

func (m *fates) get(job, key string) (fate, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, known := m.byKey[key]
	return f, known && m.job == job
}

func (m *fates) put(job string, set *linked.Set, f fate) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.job != job || len(m.byKey) > maxFates {
		m.job, m.byKey = job, map[string]fate{}
	}
	for _, e := range set.Keys {
		m.byKey[e.GetKey()] = f
	}
}

// settleLinked settles the sets of the chunk's linked keys, and notes in each of those what the chunk is to say of it.
func (w *settler) settleLinked() error {
	sets, ctx := errgroup.WithContext(w.Ctx)
	sets.SetLimit(setsAtOnce)
	for _, r := range w.resolves {
		if r.linked {
			sets.Go(func() error { return w.settleSet(ctx, r, smallSet) })
		}
	}
	return sets.Wait()
}

func (w *settler) settleSet(ctx context.Context, r *resolve, maxKeys int) error {
	s, job := w.resolver, w.req.GetJob()
	f, known := s.fates.get(job, r.key)
	if known && f.counter != r.key {
		w.takeFate(r, f)
		return nil
	}
	metLarge := false
	source := s.linked.Source(&pb.ExamineRequest{Scope: w.req.GetScope(), Action: w.req.GetAction(), Purpose: pb.ExamineRequest_BULK}, func(key string) bool {
		f, known := s.fates.get(job, key)
		metLarge = metLarge || known && f.large
		return known && f.large
	})
	if w.req.GetDry() {
		source = s.linked.Until(w.dryMoment(), source)
	}
	set, err := linked.Find(ctx, source, r.key, maxKeys)
	if err != nil {
		return err
	}
	if set.TooLarge && maxKeys == smallSet && !metLarge {
		if err := s.largeSets.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.largeSets.Release(1)
		return w.settleSet(ctx, r, recantpb.MaxUnitKeys)
	}
	f = fateOf(set, w.req)
	if w.takeFate(r, f); f.skip != 0 || w.req.GetDry() {
		if s.fates.put(job, set, f); f.counter == r.key {
			for _, e := range set.Keys {
				if !e.GetPassesFilter() {
					e.Draft.Value, e.Draft.Delta, r.along = nil, nil, append(r.along, e.GetDraft())
				}
			}
		}
		return nil
	}
	header := &pb.Settlement{Rollback: w.Pass.GetId(), Author: w.req.GetAuthor(), Reason: w.req.GetReason(), Job: job, Order: w.req.GetOrder()}
	if err := s.commitSet(ctx, header, set, uint64(w.AsOf.At)).Err; err != nil && err.GetCode() != recantpb.Code_CODE_VERSION_MISMATCH {
		return err
	}
	r.skip = changed // unless it was the job that changed it
	return nil
}

// takeFate has a set that is too large kept key by key, since to keep changes no value.
func (w *settler) takeFate(r *resolve, f fate) {
	if r.linked = !f.large || w.req.GetAction() != keep; r.linked {
		r.skip = f.skip
	}
}

// fateOf lets a key come along if nobody has touched it. Any other must pass the filter too, which says whose work may be decided on.
func fateOf(set *linked.Set, req *pb.SettleRequest) (f fate) {
	some := func(is func(*pb.Examined) bool) bool { return slices.ContainsFunc(set.Keys, is) }
	switch action := req.GetAction(); {
	case set.TooLarge:
		return fate{skip: forOthers, large: true}
	case some((*pb.Examined).GetChanged):
		return fate{skip: changed}
	case some(func(e *pb.Examined) bool { return e.GetNoMerge() != "" || action == restore && e.GetAdrift() }):
		return fate{skip: notMergeable}
	case action != keep && set.Obstacle() != "",
		some(func(e *pb.Examined) bool {
			return !e.GetPassesFilter() && !e.GetUntouched() || !recantpb.Within(req.GetWithin(), e.GetKey())
		}):
		return fate{skip: forOthers}
	}
	for _, e := range set.Keys {
		if e.GetPassesFilter() && (f.counter == "" || e.GetKey() < f.counter) {
			f.counter = e.GetKey()
		}
	}
	return f
}
