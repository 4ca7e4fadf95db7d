// Package epoch is one node's part in recoveries. It reports on the node's disk, freezes it, and makes it follow a plan
// (freeze.go). It fences a disk that a later epoch has left out (meet.go), and salvages what only that disk holds (settle.go).
//
// None of it needs a leader or the control group. Nodes reach each other by a protocol that crosses epochs (calls.go).
package epoch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// Control is the node's part in keeping the layout.
type Control interface {
	Newest() *cluster.Layout
	Logged(context.Context) []*cluster.Layout
	AddGaps(context.Context, []cluster.Gap) error
}

// SignIn is the node's copy of the sign-in policy.
type SignIn interface {
	Copy() json.RawMessage
	Whole() bool
	Restart(start json.RawMessage) error
}

// Standby is the node's mirrors, of which most nodes have none.
type Standby interface {
	Holdings() []recovery.Holding
	FarTime() hlc.Timestamp
	// Follow readies them for a plan, and calls follow.
	Follow(ctx context.Context, plan *recovery.Plan, follow func() error) error
}

// Config is what a Keeper needs.
type Config struct {
	Folder *Folder
	// Host must have been opened frozen if the folder is Halted.
	Host    *replica.Host
	Router  *route.Router
	Control Control
	SignIn  SignIn
	// Settled is what came of this process's last call of Settle.
	Settled Outcome
}

// Keeper keeps a running node in its epoch.
type Keeper struct {
	Config
	// Replay and Standby must be set before the node runs.
	Replay  Replay
	Standby Standby
	caller
	chain *route.Method[*wire.ChainAt, *wire.ChainAt]
	// ctx ends with Run. A step that has begun goes on until then, whatever becomes of whoever asked for it.
	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks wait.Group

	// turn is the lock on the folder and on dataEpoch. It is a channel because its holder waits for the disk.
	turn      chan struct{}
	dataEpoch recovery.Epoch
	shown     atomic.Pointer[shown]

	// meeting has the nodes that are being met. The others have when each was last seen in an epoch that has parted from this one, or fenced.
	meeting, parted, fencedPeers sync.Map
	// widest is the layout with the most nodes, of those that others have reported.
	widest atomic.Pointer[cluster.Layout]
}

// shown is a copy of the folder, for readers that do not wait for a turn.
type shown struct {
	Folder
	dataEpoch recovery.Epoch
}

// New must be called before the node runs.
func New(c Config) (*Keeper, error) {
	h := c.Host
	calls, err := newCaller(h.Peers.Identity, h.Peers.Dial)
	if err != nil {
		return nil, err
	}
	k := &Keeper{Config: c, caller: calls, turn: make(chan struct{}, 1), dataEpoch: epochOf(h.Layout())}
	if err := k.checkData(); err != nil {
		return nil, err
	}
	if plan := c.Folder.plan(); plan != nil { // a node that has emptied itself has no policy
		if err := c.SignIn.Restart(plan.SignIn); err != nil {
			h.Log.Warn("could not save the sign-in policy", "error", err)
		}
	}
	k.ctx, k.stop = context.WithCancelCause(context.Background())
	k.chain = route.Register(c.Router, "epoch.Chain", route.Leader, confirmedChain)
	h.Peers.OnRecovery(k)
	h.FencedSources = k
	k.show()
	k.takeSide()
	return k, nil
}

// checkData fences data that is known to be contradicted, or is from before the node's epoch, as on a volume that has been put back by itself.
func (k *Keeper) checkData() error {
	layout, found := k.Layout(), k.Host.EpochsAtStart()
	switch own := epochOf(layout); {
	case len(k.Host.Contradictions()) > 0:
		return k.putUpFence(&fence{Why: <-k.Host.Contradictions()})
	case len(found) == 0 || k.unfinished():
	case slices.Max(found) > own.Number():
		return fmt.Errorf("this node's data is from epoch %d, of which the rest of its folder knows nothing. Nothing has been lost. Put back %s, or copy another node's file named layout",
			slices.Max(found), k.Folder.stateFile)
	case slices.Min(found) < own.Number():
		if k.dataEpoch = own.Ancestor(slices.Min(found)); k.Folder.fence == nil {
			return k.putUpFence(leftOutOf(layout))
		}
	}
	return nil
}

// Run returns once ctx ends, the disk fails, or the node is to stop for Settle. In that last case the error is a *Due.
func (k *Keeper) Run(ctx context.Context) error {
	defer k.tasks.Close()
	defer k.stop(nil)
	k.tasks.Go(k.finishInTime)
	k.tasks.Go(k.awaitHelper)
	for {
		select {
		case why := <-k.Host.Contradictions():
			k.tasks.Go(func() { _ = k.inTurn(func() error { return k.fenceOff(&fence{Why: why}) }) }) // it is logged
		case <-k.ctx.Done():
			return context.Cause(k.ctx)
		case <-ctx.Done():
			return nil
		}
	}
}

func (k *Keeper) inTurn(step func() error) error {
	select {
	case k.turn <- struct{}{}:
	case <-k.ctx.Done():
		return k.ctx.Err()
	}
	defer func() { <-k.turn }()
	defer k.show()
	if err := k.ctx.Err(); err != nil {
		return err
	}
	return step()
}

func (k *Keeper) show() { k.shown.Store(&shown{*k.Folder, k.dataEpoch}) }

// takeSide makes the clock, the stores and the connections agree with the view's epoch and the fence.
func (k *Keeper) takeSide() {
	k.Host.Clock.StandBy(k.Layout().IsStandby(k.Host.Self))
	k.Host.SetFenced(k.Folder.fence != nil)
	k.Host.Peers.TakeSide(k.Folder.fence != nil)
}

// Layout returns the newest that the node knows in its own epoch.
func (k *Keeper) Layout() *cluster.Layout { return k.Host.Layout() }

// Self returns the node's ID.
func (k *Keeper) Self() cluster.NodeID { return k.Host.Self }

// Now is above every stamp that the node has seen.
func (k *Keeper) Now() hlc.Timestamp { return k.Host.Clock.Now() }

// Last returns the plan that began the node's epoch, if it has that.
func (k *Keeper) Last() *recovery.Plan { return k.shown.Load().plan() }

// Fenced returns an error if the node must serve nothing.
func (k *Keeper) Fenced() error {
	if f := k.shown.Load().fence; f != nil {
		return k.fencedError(f)
	}
	return nil
}

// Serves returns an error if the node is fenced, or in the standby.
func (k *Keeper) Serves() error { return cmp.Or(k.Fenced(), k.Layout().CheckServes(k.Host.Self)) }

// fencedError is shown to anybody, so unlike the status it does not say what the node holds.
func (k *Keeper) fencedError(f *fence) error {
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "node %s is fenced: %s", k.Layout().Node(k.Host.Self).Name, f.Why)
}

// Status is where a node stands.
type Status struct {
	// Epoch is the number of its data's.
	Epoch  uint64 `json:"epoch"`
	Frozen bool   `json:"frozen,omitempty"`
	// Fenced gives the reason, and what will become of the data.
	Fenced string `json:"fenced,omitempty"`
}

// Status describes this node.
func (k *Keeper) Status() Status {
	s := k.shown.Load()
	status := Status{Epoch: s.dataEpoch.Number(), Frozen: s.frozen()}
	if s.fence != nil {
		status.Fenced = k.Settled.describe(s.fence)
	}
	return status
}

// lately outlasts the pause between two meetings.
const lately = 5 * meetEvery

// Parted returns the running nodes whose epoch comes of a separate recovery.
func (k *Keeper) Parted() []cluster.NodeID { return k.metLately(&k.parted) }

func (k *Keeper) metLately(met *sync.Map) (nodes []cluster.NodeID) {
	for _, n := range k.Layout().Nodes {
		if seen, ok := met.Load(n.ID); ok && time.Since(seen.(time.Time)) < lately { //nolint:forcetypeassert // the map holds nothing else
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}
