package replica

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// A layout says where a group should be, not that it is there. The layout or the disk may be the wrong one, and
// then a replica that is not listed is all that is left. So it is deleted only once a listed replica has said that its own
// history begins with this one's. For a group that has been split, a replica of each heir must.
// If none does, and one has all of another history, this one is contradicted, as no leader will come to show it that.
// A node that an operator has removed can ask nobody, and goes on the operator's word.

const (
	// The holders are asked again after a pause that doubles between these bounds.
	shortestAskPause, longestAskPause = 100 * time.Millisecond, 5 * time.Second
	askTimeout                        = 5 * time.Second
)

// departure is the search for the replicas that make one redundant.
type departure struct {
	cancel    context.CancelFunc
	redundant atomic.Bool
}

// departures belong to followLayout.
type departures map[*Replica]*departure

// redundant reports whether a replica that is not listed may be deleted. If that is not known yet, it nudges the host once it is.
func (ds departures) redundant(ctx context.Context, r *Replica, layout *cluster.Layout) bool {
	if r.store.Applied().Index == 0 || layout.Node(r.host.Self).State == cluster.Removed {
		return true
	}
	if ds[r] == nil {
		ctx, cancel := context.WithCancel(ctx)
		d := &departure{cancel: cancel}
		ds[r] = d
		r.host.tasks.Go(func() error {
			if r.awaitRedundancy(ctx) {
				d.redundant.Store(true)
				wait.Nudge(r.host.mayDivide)
			}
			return nil
		})
	}
	return ds[r].redundant.Load()
}

func (ds departures) end(r *Replica) {
	if d := ds[r]; d != nil {
		d.cancel()
		delete(ds, r)
	}
}

func (r *Replica) awaitRedundancy(ctx context.Context) bool {
	if r.Sealed() {
		r.tapped.awaitEnd(ctx)
	}
	for pause := shortestAskPause; ; pause = min(2*pause, longestAskPause) {
		err := r.findSuccessors(ctx)
		if err == nil {
			return true
		}
		if errors.Is(err, errContradicted) {
			r.host.inbox.put(r.contradictUnlisted)
		}
		if pause < longestAskPause && 2*pause >= longestAskPause {
			r.host.Log.Warn("this node keeps a replica that its layout does not list, until another node shows that it has that history", "shards", r, "error", err)
		}
		if !wait.Sleep(ctx, pause) {
			return false
		}
	}
}

// contradictUnlisted, like drop, does not go by a layout that is older than what the replica knows.
func (r *Replica) contradictUnlisted() {
	if layout := r.host.Layout(); !r.Dropped() && layout.Version >= r.voter.Known.GetPlan() && !slices.Contains(layout.GroupsOn(r.host.Self), r.id) {
		r.host.contradict(r.id)
	}
}

// findSuccessors fails unless the replica is redundant. The error is errContradicted if it has met a holder of another history.
func (r *Replica) findSuccessors(ctx context.Context) error {
	layout, held := r.host.Layout(), r.describeHistory()
	groups := []cluster.GroupID{r.id}
	if layout.Ended(r.id) {
		groups, held.Index = layout.HeirsOf(r.id).Groups(), 1 // their logs go on from the seal, which need not be its last entry
	}
	for _, g := range groups {
		held.Group = uint32(g)
		failure := errors.New("no node is listed for it")
		if !slices.ContainsFunc(layout.Holders(g), func(node cluster.NodeID) bool {
			err := r.host.askCovers(ctx, node, held)
			if !errors.Is(failure, errContradicted) {
				failure = err
			}
			return err == nil
		}) {
			return failure
		}
	}
	return nil
}

// describeHistory gives the chain as it was when the changes were applied, which damage since then has not altered.
func (r *Replica) describeHistory() *wire.FetchRequest {
	applied, chain := r.store.Ancestry()
	req := &wire.FetchRequest{Group: uint32(r.id), Index: applied.Index, Stamp: uint64(applied.Stamp), Chain: chain}
	if layout := r.host.Layout(); r.id == cluster.ControlGroup && applied.Index > 0 {
		req.LayoutVersion, req.LayoutBranches = layout.Version, layout.Branches
	}
	return req
}

func (h *Host) askCovers(ctx context.Context, node cluster.NodeID, req *wire.FetchRequest) error {
	if node == h.Self {
		return h.checkSuccessor(req)
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return h.Peers.Call(ctx, node, func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := wire.NewCopiesClient(conn).Covers(ctx, req)
		return err
	})
}

// Covers implements wire.CopiesServer.
func (s copyServer) Covers(_ context.Context, req *wire.FetchRequest) (*wire.Chunk, error) {
	return &wire.Chunk{}, s.host.checkSuccessor(req)
}

// checkSuccessor also fails for a replica that is healing or damaged. It may know the chain, and lack the history.
// Nor does such a replica contradict another.
func (h *Host) checkSuccessor(req *wire.FetchRequest) error {
	r, err := h.covering(req)
	if r != nil && !r.holdsAll() {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this replica of %s does not have all its history", r)
	}
	return err
}

// covering returns this node's replica of a group, if its history begins with the one that is described.
func (h *Host) covering(req *wire.FetchRequest) (*Replica, error) {
	r := h.Replica(cluster.GroupID(req.Group))
	if r == nil {
		return nil, recantpb.Invalidf("group %d is not on this node", req.Group)
	}
	applied := r.store.Applied()
	if applied.Index >= req.Index {
		return r, r.checkHistory(req)
	}
	// A history that has gone on from an old disk may stay the shorter one, but is complete up to its stamp.
	if applied.Stamp > hlc.Timestamp(req.Stamp) && r.holdsAll() && errors.Is(r.checkHistory(req), errContradicted) {
		return r, errContradicted
	}
	return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this replica of %s is behind the caller's", r)
}

func (r *Replica) checkHistory(req *wire.FetchRequest) error {
	if layout := r.host.Layout(); layout.PartedFrom(layout.Epoch, req.LayoutVersion, req.LayoutBranches) {
		return errContradicted
	}
	if err := r.store.Disowned(); err != nil || len(req.Chain) == 0 {
		return err
	}
	chain, err := r.store.Chain(hlc.Timestamp(req.Stamp))
	if err == nil && !bytes.Equal(chain[:], req.Chain) {
		err = errContradicted
	}
	return err
}
