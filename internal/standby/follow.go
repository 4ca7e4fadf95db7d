package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Follow has a frozen node follow a recovery's plan, by calling follow. If the node is to serve from now on, it first brings
// the mirrors to the plan's cut. After a crash or an error it is called again.
func (s *Standby) Follow(ctx context.Context, plan *recovery.Plan, follow func() error) error {
	s.following.Store(true)
	if stop := s.stopPulling.Load(); stop != nil {
		(*stop)()
	}
	select {
	case s.pulling <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-s.pulling }()
	if plan.Order.Shift != "" && !plan.Layout.IsStandby(s.Host.Self) {
		if err := s.Host.WithMirrors(ctx, func(m replica.Mirrors) error { return s.reach(ctx, m, plan) }); err != nil {
			return err
		}
	}
	if err := follow(); err != nil {
		return err
	}
	// Any other plan that lists a standby keeps all that was committed. So the lines go on, and the tape may be their only durable copy.
	if plan.Order.Shift != "" {
		if err := s.beginAnew(plan.Layout); err != nil {
			return err
		}
	}
	s.following.Store(false)
	return nil
}

// beginAnew is for regions that have changed places. The checkpoint gives the next tape something durable to go on from.
func (s *Standby) beginAnew(layout *cluster.Layout) error {
	if err := s.Host.Store.Checkpoint(); err != nil {
		return err
	}
	if err := errors.Join(s.tape.erase(), s.far.forget()); err != nil {
		return err
	}
	s.arrange(layout, nil)
	s.secured.Store(0)
	s.tallied.Store(unheard)
	return nil
}

// reach applies all up to the cut, and drops the replicas that have passed it. Those that stop short of it catch up as usual.
func (s *Standby) reach(ctx context.Context, m replica.Mirrors, plan *recovery.Plan) error {
	layout := plan.Layout
	m.Prepare(ctx, withoutPlanned(layout))
	seats := slices.DeleteFunc(layout.GroupsOn(s.Host.Self), func(g cluster.GroupID) bool { return g == cluster.ControlGroup })
	for range 2 { // parents, and then the heirs that those have made
		var groups errgroup.Group
		for _, l := range s.arrange(layout, seats) {
			if r := s.Host.Replica(l.group); s.applied(l.group).Index > 0 && !m.InEpoch(r) {
				groups.Go(func() error { return s.reachIn(ctx, m, plan, r, l) })
			}
		}
		if err := groups.Wait(); err != nil {
			return err
		}
	}
	for _, r := range s.Host.Replicas() {
		applied := r.Store().Applied()
		if r.ID() == cluster.ControlGroup || m.InEpoch(r) {
			continue
		}
		if end, planned := endIn(plan, r.ID()); applied.Stamp > plan.Cut || planned && applied.Index > end.Index || !planned && !layout.Ended(r.ID()) {
			s.Host.Log.Warn("this mirror has passed the cut, so it will be copied", "shards", r)
			if err := m.Drop(ctx, r, layout); err != nil {
				return err
			} else if !r.Dropped() {
				return fmt.Errorf("the mirror of %s knows of a later layout than the plan's", r)
			}
		}
	}
	return nil
}

func withoutPlanned(layout *cluster.Layout) *cluster.Layout {
	l := *layout
	l.Planned = nil
	return &l
}

// endIn returns where a plan has a group's log end, if it goes on from that.
func endIn(plan *recovery.Plan, g cluster.GroupID) (recovery.Entry, bool) {
	for _, planned := range plan.Groups {
		if planned.From == g || planned.Range.Group == g {
			return planned.Log.End(), true
		}
	}
	return recovery.Entry{}, false
}

func (s *Standby) reachIn(ctx context.Context, m replica.Mirrors, plan *recovery.Plan, r *replica.Replica, l *line) error {
	end, planned := endIn(plan, l.group)
	applied := r.Store().Applied()
	pending, _ := l.after(applied.Term, applied.Index)
	for _, e := range pending {
		if planned && e.Index > end.Index || e.Index != r.Store().Applied().Index+1 {
			break
		}
		entry := e.LogEntry
		if e.stamp > plan.Cut && planned && e.Index == end.Index {
			entry = &wire.LogEntry{Index: end.Index, Term: end.Term}
			for stamp, fragment := range fragmentsOf(e.LogEntry) {
				if stamp <= plan.Cut {
					entry.Data = append(entry.Data, fragment...)
				}
			}
		} else if e.stamp > plan.Cut {
			break
		}
		if err := m.Apply(r, entry); err != nil && !r.Store().Damaged() {
			return fmt.Errorf("%s: %w", r, err)
		}
	}
	if planned || !r.Sealed() || !dividesOnce(plan.Layout, l.group) { // a plan that goes on from a parent has it divided later
		return nil
	}
	return m.Divide(ctx, r, plan.Layout)
}
