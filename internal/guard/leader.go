package guard

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// leader is the gate.Node of one term.
type leader struct {
	ctx     context.Context
	guards  *Guards
	replica *replica.Replica
}

func (l leader) Open(list []byte) (book.Book, error) { return l.guards.books.Open(list) }

func (l leader) Range() (cluster.Range, uint32) {
	layout := l.guards.deps.Router.Layout()
	return layout.RangeOf(l.replica.ID()), layout.Shards
}

func (l leader) Breached(guard string, mode recantpb.GuardMode) {
	l.guards.breached.WithLabelValues(guard, book.ModeName(mode)).Inc()
}

// hearingPatience outlasts an election, and ends before a transaction's attempt does.
const hearingPatience = 4 * time.Second

func (l leader) Others(c *guardpb.Counter) (sum uint64, _ error) {
	ctx, cancel := context.WithTimeout(l.ctx, hearingPatience)
	defer cancel()
	counts, err := l.guards.count.CallEvery(ctx, c)
	if err == nil && counts[l.replica.ID()] == nil { // its heirs have answered with its own changes
		return 0, replica.ErrNotLeader
	}
	for g, count := range counts {
		if g != l.replica.ID() {
			sum += count.Changes
		}
	}
	return sum, err
}

// askAgainAfter is the pause between the hearings that only show whether the others are back.
const askAgainAfter = 50 * time.Millisecond

func (l leader) AwaitOthers(c *guardpb.Counter) {
	for wait.Sleep(l.ctx, askAgainAfter) {
		if _, err := l.Others(c); err == nil {
			return
		}
	}
}

// settled runs read on all that a leader has proposed, and returns once that is certain.
func settled(ctx context.Context, r *replica.Replica, read func(*store.Writer) error) error {
	var readIn uint64
	if err := r.Peek(ctx, func(w *store.Writer, term uint64) error { readIn = term; return read(w) }); err != nil {
		return err
	}
	if term, err := r.Settle(ctx); err != nil || term != readIn {
		return replica.ErrNotLeader
	}
	return nil
}

func handleCount(ctx context.Context, r *replica.Replica, c *guardpb.Counter) (*guardpb.Count, error) {
	count := &guardpb.Count{}
	return count, settled(ctx, r, func(w *store.Writer) (err error) {
		count.Changes, err = gate.Count(w, c)
		return err
	})
}

// prepare compiles a group's guards with no lock held. It also shows their metrics at zero, or an alert would miss the first breach.
func (s *Guards) prepare(r *replica.Replica) error {
	list, err := r.Store().Row(store.Suspensions, store.GuardsRow)
	if list == nil {
		return err
	}
	guards, err := s.books.Open(list)
	for _, g := range guards {
		s.breached.WithLabelValues(g.Name, book.ModeName(g.Mode))
	}
	return err
}

// lead pays a group's debts for one term.
func (s *Guards) lead(t *term.Term) *struct{} {
	var owing <-chan struct{}
	pay := func() error {
		var debts []*guardpb.Debt
		look := func(w *store.Writer) (err error) {
			owing = gate.KeeperOf(w).Owing
			debts, err = gate.Debts(w)
			return err
		}
		if err := t.Replica.Peek(t.Ctx, func(w *store.Writer, _ uint64) error { return look(w) }); err != nil || len(debts) == 0 {
			return err
		}
		if err := settled(t.Ctx, t.Replica, look); err != nil {
			return err
		}
		var imposing errgroup.Group
		for _, d := range debts {
			imposing.Go(func() error { return s.deps.Suspensions.Impose(t.Ctx, d.Actor, d.Reason, hlc.Timestamp(d.Obeyed)) })
		}
		if err := imposing.Wait(); err != nil {
			return err
		}
		return t.Replica.Update(t.Ctx, replica.Essential, func(w *store.Writer) error { return gate.DropDebts(w, debts) })
	}
	t.Go(func() {
		_ = s.prepare(t.Replica) // the gate reports a list that cannot be read
		for s.deps.Terms.Persist(t.Ctx, "suspending for a guard", pay) {
			select {
			case <-owing:
			case <-t.Ctx.Done():
				return
			}
		}
	})
	return &struct{}{}
}

// A refusal waits up to suspensionPatience for the suspension that it tells of. That comes in any case.
const suspensionPatience, paidPoll = 2 * time.Second, 2 * time.Millisecond

// AwaitSuspensions returns once those that guards have called for hold everywhere, or that is taking long.
func (s *Guards) AwaitSuspensions(ctx context.Context, actors []string) {
	ctx, cancel := context.WithTimeout(ctx, suspensionPatience)
	defer cancel()
	asked := &guardpb.Owed{}
	for _, actor := range actors {
		asked.Debts = append(asked.Debts, &guardpb.Debt{Actor: actor})
	}
	_, _ = s.paid.CallEvery(ctx, asked)
}

func handlePaid(ctx context.Context, r *replica.Replica, asked *guardpb.Owed) (*guardpb.Owed, error) {
	actors := map[string]bool{}
	for _, d := range asked.Debts {
		actors[d.Actor] = true
	}
	isAsked := func(d *guardpb.Debt) bool { return actors[d.Actor] }
	for pause := paidPoll; ; pause += paidPoll {
		if debts, err := gate.Debts(r.Store()); err != nil || !slices.ContainsFunc(debts, isAsked) {
			return &guardpb.Owed{}, err
		}
		if !wait.Sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}
