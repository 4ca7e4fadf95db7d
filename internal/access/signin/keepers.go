package signin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

var errNoMember = errors.New("the keeper is not a member in this node's layout")

func (f *Follower) call(ctx context.Context, to cluster.NodeID, call func(context.Context, wire.SignInClient) error) error {
	if to == f.host.Self {
		return call(ctx, ownKeeper{keeper{follower: f}})
	}
	if layout := f.router.Layout(); int(to) > len(layout.Nodes) || layout.Node(to).State == cluster.Removed {
		return errNoMember
	}
	return f.host.Peers.Call(ctx, to, func(ctx context.Context, conn *grpc.ClientConn) error { return call(ctx, wire.NewSignInClient(conn)) })
}

// askKeeper adopts what one keeper has, and works out what the answers so far prove.
func (f *Follower) askKeeper(ctx context.Context, id cluster.NodeID) error {
	began := time.Now()
	known, _ := f.signer.Adopted()
	var share *wire.PolicyShare
	err := f.call(ctx, id, func(ctx context.Context, keeper wire.SignInClient) (err error) {
		share, err = keeper.Share(ctx, &wire.PolicyCopy{Version: uint64(known)})
		return err
	})
	if err == nil {
		err = f.copy.adopt(hlc.Timestamp(share.Newer.GetVersion()), share.Newer.GetValue())
	}
	if err != nil {
		return err
	}
	if share.AgeNs != nil && time.Duration(*share.AgeNs) < trustFor {
		f.noteSure(began.Add(-time.Duration(*share.AgeNs)))
	}
	if at := f.heardFromMost(id, share, began); !at.IsZero() {
		f.noteSure(at)
	}
	return nil
}

// heardFromMost notes an answer. It returns the moment since which more than half of the keepers have been asked
// and have answered, and one of them or this node has led a group.
func (f *Follower) heardFromMost(id cluster.NodeID, share *wire.PolicyShare, asked time.Time) time.Time {
	leads := share.Leads || f.leads()
	f.mu.Lock()
	defer f.mu.Unlock()
	if share.Whole && asked.After(f.heard[id]) {
		f.heard[id] = asked
	}
	if leads && asked.After(f.led) {
		f.led = asked
	}
	// Each answer was adopted before it was noted, so these are the keepers of a copy that has them all.
	keepers := slices.SortedFunc(slices.Values(f.keepers()), func(a, b cluster.NodeID) int { return f.heard[b].Compare(f.heard[a]) })
	return slices.MinFunc([]time.Time{f.led, f.heard[keepers[len(keepers)/2]]}, time.Time.Compare)
}

func (f *Follower) leads() bool {
	return slices.ContainsFunc(f.router.Layout().GroupsOn(f.host.Self), func(g cluster.GroupID) bool {
		r := f.router.Replica(g)
		return r != nil && r.LeadTerm() != 0 && !r.Leaderless()
	})
}

// mirrors returns, on a node of the standby, those that have the record there. They may know what the lost region could not tell in time.
func (f *Follower) mirrors() []cluster.NodeID {
	layout := f.router.Layout()
	if !layout.IsStandby(f.host.Self) {
		return nil
	}
	return layout.MirrorsOf(layout.GroupOf(auth.PolicyKey))
}

// stored returns the record in the node's own replica or mirror, or nil.
func (f *Follower) stored() *sharedCopy {
	if r := f.host.Replica(f.router.Layout().GroupOf(auth.PolicyKey)); r != nil {
		if stored, err := r.Store().Record(auth.PolicyKey, hlc.Max); err == nil {
			return &sharedCopy{Version: stored.Version, Value: stored.Value}
		}
	}
	return nil
}

// Spread returns nil once at least half of each set of keepers have saved the signer's policy. Until then a
// change of it must not be acknowledged, as the other nodes could go on without it.
func (f *Follower) Spread(ctx context.Context) error {
	version, value := f.signer.Adopted()
	p, err := f.signer.ParsePolicy(value)
	if err != nil {
		return err
	}
	sets := setsOf(p.Signing.Keepers, f.router.Layout())
	keepers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(sets...))))
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := wait.WithPatience(ctx, f.askLimit())
	defer cancel()
	keep := func(ctx context.Context, keeper wire.SignInClient) error {
		_, err := keeper.Keep(ctx, &wire.PolicyCopy{Version: uint64(version), Value: value})
		return err
	}
	kept, saved := make(chan cluster.NodeID, len(keepers)), map[cluster.NodeID]bool{}
	for _, id := range keepers {
		calls.Go(func() {
			for f.call(ctx, id, keep) != nil {
				if !wait.Sleep(ctx, tick) {
					return
				}
			}
			kept <- id
		})
	}
	for slices.ContainsFunc(sets, func(set []cluster.NodeID) bool { return !covered(set, saved, f.router.Layout()) }) {
		select {
		case id := <-kept:
			saved[id] = true
		case <-ctx.Done():
			return recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN,
				"the change is recorded, but only %d of the %d nodes that keep it have saved it, so nodes that are cut off may not go by it; "+
					"bring nodes back or remove those that are gone, and ask again", len(saved), len(keepers))
		}
	}
	return nil
}

// keeper answers the other nodes. Every node does, whether or not its own layout makes it a keeper.
type keeper struct {
	wire.UnimplementedSignInServer
	follower *Follower
}

// Share implements wire.SignInServer.
func (k keeper) Share(_ context.Context, known *wire.PolicyCopy) (*wire.PolicyShare, error) {
	if f := k.follower; f.router.Layout().IsStandby(f.host.Self) {
		if stored := f.stored(); stored != nil { // a mirror applies only what a takeover keeps
			if err := f.copy.adopt(stored.Version, stored.Value); err != nil {
				return nil, err
			}
		}
	}
	// The copy is read last, so that it is at least as new as is said of it.
	share := &wire.PolicyShare{Whole: k.follower.copy.whole.Load(), Leads: k.follower.leads()}
	if s := k.follower.state.Load(); !s.sureAt.IsZero() {
		share.AgeNs = new(int64(s.age(time.Now())))
	}
	if version, value := k.follower.signer.Adopted(); uint64(version) > max(known.Version, uint64(unchecked)) {
		share.Newer = &wire.PolicyCopy{Version: uint64(version), Value: value}
	}
	return share, nil
}

// Keep implements wire.SignInServer.
func (k keeper) Keep(ctx context.Context, policy *wire.PolicyCopy) (*wire.PolicyKept, error) {
	version := hlc.Timestamp(policy.Version)
	if err := k.follower.copy.adopt(version, policy.Value); err != nil {
		return nil, err
	}
	return &wire.PolicyKept{}, k.follower.copy.awaitSaved(ctx, version)
}

// ownKeeper lets a node ask itself with no connection.
type ownKeeper struct{ keeper keeper }

func (k ownKeeper) Share(ctx context.Context, known *wire.PolicyCopy, _ ...grpc.CallOption) (*wire.PolicyShare, error) {
	return k.keeper.Share(ctx, known)
}

func (k ownKeeper) Keep(ctx context.Context, policy *wire.PolicyCopy, _ ...grpc.CallOption) (*wire.PolicyKept, error) {
	return k.keeper.Keep(ctx, policy)
}
