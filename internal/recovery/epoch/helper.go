package epoch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A fenced node deletes nothing on the word of a plan. It waits for a helper: a node that serves in the later epoch, and
// can have a whole, confirmed leader of each of its shards say what history they have. Until then it stays up, so that
// an operator can recover from it.

const (
	// A helper is sought after a pause that doubles, within these bounds, with each failure of Settle.
	shortestSeek, longestSeek = 200 * time.Millisecond, 5 * time.Minute
	// helpWithin is for one question, which may wait for an election.
	helpWithin = 10 * time.Second
)

// Due says that a fenced node has found a helper, and must stop so that Settle can have its store.
type Due struct {
	caller
	helper    cluster.Node
	into      *start
	dataEpoch recovery.Epoch
}

func (d *Due) Error() string {
	return "this node stops to salvage its data, with the help of " + d.helper.Name
}

func (k *Keeper) awaitHelper() {
	pause := min(shortestSeek<<min(k.Settled.failures, 16), longestSeek)
	for turn := rand.Int32(); wait.Sleep(k.ctx, pause); turn++ {
		if s := k.shown.Load(); s.fence == nil || s.frozen() || k.Settled.keeps(s.fence) {
			continue
		}
		known := k.presence().Start.Layout
		members := known.Serving()
		due := &Due{k.caller, members[int(uint32(turn))%len(members)], &start{Layout: known}, k.shown.Load().dataEpoch}
		if due.helper.ID == k.Host.Self || due.try(k.ctx, k.Host.Store, k.Layout()) != nil {
			continue
		}
		_ = k.inTurn(func() error { // it fails only once the node is stopping
			if k.Folder.fence != nil && !k.Folder.frozen() {
				k.stop(due)
			}
			return nil
		})
	}
}

// try fails unless the helper can answer for all that a store holds.
func (d *Due) try(ctx context.Context, st *store.Store, layout *cluster.Layout) error {
	r, err := d.askHelper(ctx, request{Op: opStart})
	if err != nil {
		return err
	}
	d.into = r.Presence.Start
	return inGroupsWithData(ctx, st, func(ctx context.Context, g *store.Group) error {
		if _, err := d.spansOf(ctx, g, layout); isHelpers(err) {
			return err
		}
		return nil
	})
}

// inGroupsWithData works on many at once, as each question to a helper in another region takes three round trips.
func inGroupsWithData(ctx context.Context, st *store.Store, work func(context.Context, *store.Group) error) error {
	groups, ctx := errgroup.WithContext(ctx)
	groups.SetLimit(askedAtOnce)
	for _, g := range st.Groups() {
		if g.ID() != cluster.ControlGroup && g.Applied().Index > 0 {
			groups.Go(func() error { return work(ctx, g) })
		}
	}
	return groups.Wait()
}

// spansOf divides a group's shards as the helper's groups do.
func (d *Due) spansOf(ctx context.Context, g *store.Group, layout *cluster.Layout) (spans []cluster.Span, _ error) {
	own, isHeir, err := g.OwnShards() // a layout may not know an heir, or may be another epoch's
	if err != nil {
		return nil, err
	} else if !isHeir {
		own = layout.RangeOf(g.ID()).Span()
	}
	for shard := own.First; shard <= own.Last; shard = spans[len(spans)-1].Last + 1 {
		r, err := d.askHelper(ctx, request{Op: opChain, Shard: shard, Stamp: hlc.Max})
		if err != nil {
			return nil, err
		}
		spans = append(spans, cluster.Span{First: shard, Last: max(shard, min(r.Shards.Last, own.Last))})
	}
	return spans, nil
}

// errHelper marks a failure that is not the fenced node's own, and so may pass.
var errHelper = errors.New("the cluster has not answered")

func isHelpers(err error) bool { return errors.Is(err, errHelper) }

func (d *Due) askHelper(ctx context.Context, req request) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, helpWithin)
	defer cancel()
	req.Epoch = epochOf(d.into.Layout)
	r, err := d.ask(ctx, d.helper, req)
	if err != nil {
		return r, fmt.Errorf("%w: %w", errHelper, err)
	}
	return r, nil
}

// help is the helper's side.
func (k *Keeper) help(ctx context.Context, from cluster.Node, req request) (reply, error) {
	own, layout := k.presence(), k.Layout()
	switch {
	case k.shown.Load().Halted() || own.Known != req.Epoch:
		return reply{}, errors.New("it does not serve in that epoch")
	case req.Op == opStart:
		return reply{Presence: own}, nil
	case req.Op == opGaps:
		return reply{}, k.Control.AddGaps(ctx, req.Gaps)
	case req.Op == opOrders:
		left, err := k.Replay(ctx, req.Orders, from.ID != 0 && from.State != cluster.Removed)
		return reply{Left: left}, err
	}
	holder := layout.Ranges.Holding(req.Shard)
	at, err := k.chain.Call(ctx, holder.Group, &wire.ChainAt{Stamp: uint64(req.Stamp)})
	return reply{Chain: at.GetChain(), Shards: holder.Span()}, err
}

func confirmedChain(ctx context.Context, r *replica.Replica, at *wire.ChainAt) (*wire.ChainAt, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	if r.Store().LacksUpTo() != 0 {
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the leader of %s does not have all its history", r)
	}
	chain, err := r.Store().Chain(hlc.Timestamp(at.Stamp))
	return &wire.ChainAt{Chain: chain[:]}, err
}
