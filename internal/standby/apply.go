package standby

import (
	"context"
	"errors"
	"fmt"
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
		layout := s.Host.Layout()
		lines := s.arrange(layout, layout.MirroredOn(s.Host.Self))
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
	layout *atomic.Pointer[cluster.Layout]
	// failures picks the next source of a copy.
	failures    int
	stopHealing func()
}

func (a *applier) run(ctx context.Context) error {
	defer a.endHealing()
	for l := a.line; ctx.Err() == nil; wait.Sleep(ctx, pullEvery) {
		r, layout := a.Host.Replica(l.group), a.layout.Load()
		end, _ := l.end()
		applied := a.applied(l.group)
		switch {
		case applied.Index == 0 && end.Index > 0 && !l.needsCopy.Load(): // its parent will make it, unless that is damaged
			l.needsCopy.Store(a.parentIsLost(layout))
		case applied.Index == 0 || l.needsCopy.Load() || r.Store().Damaged():
			if !layout.Ended(l.group) {
				a.fetchCopy(ctx, layout)
			} else {
				l.needsCopy.Store(true)
			}
		case applied.Index > end.Index: // a split has made it, after it was given up for a copy
			l.fit(applied)
		default:
			a.heal(ctx, r)
			if err := applyUpTo(a.mirrors, r, l, a.limit(applied, end)); err != nil && !errors.Is(err, store.ErrDamaged) {
				return err
			}
			l.trim(r.Store().Applied().Index, a.share()/4)
			if err := a.divide(ctx, r, layout); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *applier) parentIsLost(layout *cluster.Layout) bool {
	ancestors := layout.Ancestors(a.line.group)
	if len(ancestors) == 0 { // the line comes of a later layout
		return false
	}
	parent := a.Standby.line(ancestors[0])
	return a.applied(a.line.group).Index == 0 && (parent == nil || parent.needsCopy.Load() || !dividesOnce(layout, parent.group))
}

// limit is the cut. But while the standby has none to go on from, as during a long copy, a line that is full has nothing to wait for.
func (a *applier) limit(applied, end store.Position) hlc.Timestamp {
	t := a.tallied.Load()
	if t.Torn && a.overflows(a.line, applied, end) {
		return max(t.Cut, applied.Stamp+(end.Stamp-applied.Stamp+1)/2)
	}
	return t.Cut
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
		a.line.needsCopy.Store(a.failures > 2)
		a.failures++
		wait.Sleep(ctx, retryAfter)
	}
	return err
}

func (a *applier) fetchCopy(ctx context.Context, layout *cluster.Layout) {
	g := a.line.group
	sources := a.copySources(layout)
	if len(sources) == 0 {
		return
	}
	a.endHealing()
	source := sources[a.failures%len(sources)]
	err := a.mirrors.Copy(ctx, g, source)
	if applied := a.applied(g); err == nil {
		a.Host.Log.Info("fetched a copy", "shards", layout.Describe(g), "from", layout.Node(source).Name)
		a.line.fit(applied)
		a.failures = 0
	} else if ctx.Err() == nil {
		a.Host.Log.Warn("could not copy a group", "shards", layout.Describe(g), "from", layout.Node(source).Name, "error", err)
		a.failures++
		wait.Sleep(ctx, retryAfter/4)
	}
}

// copySources prefers the nearby mirrors that are ahead. It returns none while an earlier mirror is fetching a copy for all.
func (a *applier) copySources(layout *cluster.Layout) (sources []cluster.NodeID) {
	g, self, t := a.line.group, a.Host.Self, a.tallied.Load()
	own, _ := a.line.end()
	if r := a.Host.Replica(g); r != nil && r.Store().Damaged() {
		own = r.Store().Applied()
	}
	mirrors, awaited := layout.MirrorsOf(g), false
	for i, id := range mirrors {
		switch h := t.holding(id, g); {
		case id == self || !a.Host.Peers.Running(id):
		case h != nil && h.Applied > uint64(own.Stamp):
			sources = append(sources, id)
		case i < slices.Index(mirrors, self):
			awaited = true
		}
	}
	if awaited && len(sources) == 0 {
		return nil
	}
	return append(sources, layout.Established(g)...)
}

func (a *applier) heal(ctx context.Context, r *replica.Replica) {
	if r.Store().Whole() || a.stopHealing != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	var healing sync.WaitGroup
	a.stopHealing = func() { cancel(); healing.Wait() }
	healing.Go(func() {
		for turn := 0; ctx.Err() == nil && !r.Store().Whole(); wait.Sleep(ctx, retryAfter/4) {
			if sources := a.healSources(); len(sources) > 0 {
				source := sources[turn%len(sources)]
				if err := a.mirrors.Heal(ctx, r, source); err != nil && ctx.Err() == nil {
					turn++
					a.Host.Log.Warn("could not fetch history", "shards", r, "from", a.Host.Layout().Node(source).Name, "error", err)
					wait.Sleep(ctx, retryAfter)
				}
			}
		}
	})
}

// healSources is like copySources.
func (a *applier) healSources() (sources []cluster.NodeID) {
	g, layout, t := a.line.group, a.Host.Layout(), a.tallied.Load()
	mirrors, awaited := layout.MirrorsOf(g), false
	for i, id := range mirrors {
		switch h := t.holding(id, g); {
		case id == a.Host.Self || h == nil:
		case h.Lacks == 0:
			sources = append(sources, id)
		case i < slices.Index(mirrors, a.Host.Self):
			awaited = true
		}
	}
	if awaited && len(sources) == 0 {
		return nil
	}
	return append(sources, layout.Established(g)...)
}

func (a *applier) endHealing() {
	if a.stopHealing != nil {
		a.stopHealing()
		a.stopHealing = nil
	}
}
