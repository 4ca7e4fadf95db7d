package standby

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
)

// retryAfter is the pause after a copy, healing or a split has failed.
const retryAfter = time.Second

// applyAll keeps the replicas in step with the lines, until the host is frozen.
func (s *Standby) applyAll(ctx context.Context, m replica.Mirrors) error {
	ctx, fail := context.WithCancelCause(ctx)
	var prepared atomic.Pointer[cluster.Layout]
	appliers := crew{}
	defer appliers.match(ctx, nil, nil)
	defer fail(nil)
	for ; ctx.Err() == nil; wait.Sleep(ctx, lookEvery) {
		layout, err := s.SaveLayout()
		if err != nil {
			wait.Sleep(ctx, retryAfter)
			continue
		}
		lines := s.rearrange(layout)
		m.Prepare(ctx, layout)
		prepared.Store(layout)
		appliers.match(ctx, lines, func(ctx context.Context, l *line) {
			if err := (&applier{Standby: s, mirrors: m, line: l, layout: &prepared}).run(ctx); err != nil && ctx.Err() == nil {
				fail(failure{fmt.Errorf("%s: %w", s.Host.Layout().Describe(l.group), err)})
			}
		})
		if err := s.dropUnwanted(ctx, m, layout, lines); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return failureIn(ctx)
}

// dropUnwanted spares the groups that the layout has yet to hear of, and those that a parent may still be making.
func (s *Standby) dropUnwanted(ctx context.Context, m replica.Mirrors, layout *cluster.Layout, lines []*line) error {
	for _, r := range s.Host.Replicas() {
		kin := append(layout.Ancestors(r.ID()), r.ID())
		if layout.HasGroup(r.ID()) && !slices.ContainsFunc(lines, func(l *line) bool { return slices.Contains(kin, l.group) }) {
			if err := m.Drop(ctx, r, layout); err != nil {
				return err
			}
		}
	}
	return nil
}

// applier is the only one to change one group's store.
type applier struct {
	*Standby
	mirrors replica.Mirrors
	line    *line
	// layout is the last that the mirrors have been prepared for.
	layout      *atomic.Pointer[cluster.Layout]
	stopHealing func()
}

func (a *applier) run(ctx context.Context) error {
	defer a.line.away.Store(0)
	defer a.endHealing()
	for l := a.line; ctx.Err() == nil; wait.Sleep(ctx, pullEvery) {
		now := a.situation(l)
		next := now.decide()
		if !next.away {
			l.away.Store(0)
		} else if now.own.away == 0 {
			l.away.Store(1 + rand.Uint64N(math.MaxUint64))
		}
		r, layout := a.Host.Replica(l.group), a.layout.Load()
		end, _ := l.end()
		switch applied := a.applied(l.group); {
		case applied.Index > end.Index: // a split has made it, after it was given up for a copy
			l.fit(applied)
		case next.copy:
			a.fetchCopy(ctx, layout, now.copySources())
		case applied.Index > 0 && !r.Store().Damaged():
			a.heal(ctx, r)
			if err := applyUpTo(a.mirrors, r, l, next.applyUpTo); err != nil && !errors.Is(err, store.ErrDamaged) {
				return err
			}
			l.trim(r.Store().Applied().Index, a.share()/4)
			if err := a.divide(ctx, r, layout); err != nil {
				return err
			}
			if r.Store().Whole() && !now.own.needsCopy && !r.Sealed() {
				l.failures.Store(0)
			}
		}
	}
	return nil
}

// applyUpTo applies the entries that lie wholly at or below a stamp.
func applyUpTo(m replica.Mirrors, r *replica.Replica, l *line, limit hlc.Timestamp) error {
	applied := r.Store().Applied()
	pending, _ := l.after(applied.Term, applied.Index)
	for _, e := range pending {
		if e.stamp > limit || e.Index != r.Store().Applied().Index+1 {
			break
		}
		if err := m.Apply(r, e.LogEntry); err != nil {
			return err
		}
	}
	return nil
}

func (a *applier) divide(ctx context.Context, r *replica.Replica, layout *cluster.Layout) error {
	if !r.Sealed() || !layout.Ended(r.ID()) || !dividesOnce(layout, r.ID()) || a.Host.HasHeirs(layout, r.ID()) {
		return nil
	}
	a.endHealing()
	err := a.mirrors.Divide(ctx, r, layout)
	if err == nil && !a.Host.HasHeirs(layout, r.ID()) { // it has been logged
		a.line.stranded.Store(a.line.failures.Add(1) > patience)
		wait.Sleep(ctx, retryAfter)
	}
	return err
}

// source takes in turn some nearby mirrors, and then the group's replicas.
func (a *applier) source(near []cluster.NodeID) cluster.NodeID {
	all := slices.Concat(near, a.Host.Layout().Established(a.line.group))
	return all[int(a.line.failures.Load())%len(all)]
}

func (a *applier) fetchCopy(ctx context.Context, layout *cluster.Layout, near []cluster.NodeID) {
	a.endHealing()
	g, source := a.line.group, a.source(near)
	err := a.mirrors.Copy(ctx, g, source)
	if name := a.Host.Layout().Node(source).Name; err == nil {
		a.Host.Log.Info("fetched a copy", "shards", layout.Describe(g), "from", name)
		a.line.fit(a.applied(g))
		a.line.failures.Store(0)
	} else if ctx.Err() == nil {
		a.Host.Log.Warn("could not copy a group", "shards", layout.Describe(g), "from", name, "attempts", a.line.failures.Add(1), "error", err)
		wait.Sleep(ctx, retryAfter/4)
	}
}

func (a *applier) heal(ctx context.Context, r *replica.Replica) {
	if r.Store().Whole() || a.stopHealing != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	var healing sync.WaitGroup
	a.stopHealing = func() { cancel(); healing.Wait() }
	healing.Go(func() {
		for ; ctx.Err() == nil && !r.Store().Whole(); wait.Sleep(ctx, retryAfter/4) {
			near, waits := a.situation(a.line).healSources()
			if waits {
				continue
			}
			source := a.source(near)
			if err := a.mirrors.Heal(ctx, r, source); err != nil && ctx.Err() == nil {
				a.Host.Log.Warn("could not fetch history", "shards", r, "from", a.Host.Layout().Node(source).Name, "attempts", a.line.failures.Add(1), "error", err)
				wait.Sleep(ctx, retryAfter)
			}
		}
	})
}

func (a *applier) endHealing() {
	if a.stopHealing != nil {
		a.stopHealing()
		a.stopHealing = nil
	}
}
