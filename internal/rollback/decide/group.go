package decide

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
)

// Group is what a group's leader keeps between calls, for one term. The zero Group is ready for use.
type Group struct {
	filters       sync.Map // a pass's rows' prefix to its *keyFilter
	work, closing fanout.Long[*pb.Tally]
	judging       fanout.Long[*pb.JudgeResponse]
	reverting     fanout.Long[*pb.Leftovers]
	// lastSet spares each batch of units from reading the extra targets again.
	lastSet atomic.Pointer[linkedSet]
}

type linkedSet struct {
	rows string
	*target.Set
}

func (g *Group) setOf(ctx context.Context, rt *route.Router, r *replica.Replica, t *pb.Targets) (*target.Set, error) {
	if last := g.lastSet.Load(); last != nil && last.rows == t.GetLinks().GetRows() {
		return last.Set, nil
	}
	set, err := target.SetIn(ctx, rt, r, t)
	if err == nil && t.GetLinks() != nil {
		g.lastSet.Store(&linkedSet{t.GetLinks().GetRows(), set})
	}
	return set, err
}

// decideFor goes on from the worker's tally for about a spell, or until the pass is done, and returns the
// new one. holds says which keys are the group's own.
func (g *Group) decideFor(ctx context.Context, w *worker, holds func(key string) bool, spell time.Duration) (_ *pb.Tally, err error) {
	if links := w.req.GetTargets().GetLinks(); links != nil && !links.GetSingles() {
		return w.finish(ctx, w.commitUpTo(ctx, hlc.Timestamp(w.req.GetTargets().GetCut()), true))
	}
	if w.met, err = g.takeFilter(ctx, w); err != nil {
		return nil, err
	}
	w.first, w.keys = hlc.Timestamp(w.tally.GetFirst()), map[string]bool{}
	candidates, err := w.candidates(ctx, holds)
	if err == nil {
		err = w.run(ctx, candidates, spell)
	}
	if err == nil {
		err = w.land(ctx, 0)
	}
	if err == nil && !w.tally.GetDone() {
		g.keepFilter(w.req.GetPass(), w.met, w.tally)
	}
	return w.finish(ctx, err)
}

// finish returns the group's tally, after work that has ended with err.
func (w *worker) finish(ctx context.Context, err error) (*pb.Tally, error) {
	if err == nil {
		err = w.land(ctx, 0)
	}
	if !errors.Is(err, table.ErrSuperseded) {
		return w.tally, err
	}
	// The other call's chunk may still be in flight. Until it is applied, each new call would repeat this one.
	if err := w.replica.Update(ctx, replica.Bulk, func(*store.Writer) error { return nil }); err != nil {
		return nil, err
	}
	return table.ReadTally(w.replica.Store(), w.req.GetPass())
}

// Forget frees what is kept for a pass that has been stopped.
func (g *Group) Forget(p *pb.Pass) { g.filters.Delete(table.PassRows(p)) }
