package control

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/control/plan"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// ask has the control group make a change, or none, and returns a layout that is at least that new.
func (c *Control) ask(ctx context.Context, a *wire.Amendment) (*cluster.Layout, error) {
	a.Have = c.host.Layout().Version
	reply, err := c.amend.Call(ctx, cluster.ControlGroup, a)
	if err == nil {
		err = c.router.AdoptLayout(reply)
	}
	return c.host.Layout(), err
}

func (c *Control) takeAmendment(ctx context.Context, r *replica.Replica, a *wire.Amendment) (*wire.LayoutChanges, error) {
	err := c.update(ctx, r, func(w *store.Writer, l *cluster.Layout) (*cluster.Layout, error) {
		if n, err := l.Named(a.GetSetState().GetName()); err == nil && a.Refusal == nil && cluster.State(a.GetSetState().GetState()) != cluster.Active {
			a.Refusal = records.FinalRefusal(plan.CheckMirrorsCanLeave(l, n, func(id cluster.NodeID) bool { return c.heard.silence(id) > c.downAfter(l) }))
		}
		if len(a.Request) == 0 {
			return amended(l, a, c.host.Clock)
		}
		return amendedOnce(w, l, a, c.host.Clock)
	})
	if err != nil {
		return nil, err
	}
	return changesSince(c.host.Layout(), a.Have)
}

// amendedOnce gives a request one outcome, even if that is a refusal or changes nothing. An attempt that was
// given up for lost may arrive after its repeat, and after a later request that it would undo.
func amendedOnce(w *store.Writer, l *cluster.Layout, a *wire.Amendment, clock *hlc.Clock) (*cluster.Layout, error) {
	key := grantedRows + string(a.Request)
	row, err := w.Row(store.Control, key)
	if err != nil {
		return nil, err
	}
	noted, err := w.RetryHorizon()
	if err != nil {
		return nil, err
	}
	if row != nil && grantedAt(row) >= max(noted, clock.Horizon()) {
		first := new(recantpb.Error)
		if err := strict.Unmarshal(row[8:], first); err != nil || first.Code == 0 {
			return l, err
		}
		return nil, records.RefusedBefore(first)
	}
	next, err := amended(l, a, clock)
	if refusal := records.FinalRefusal(err); err == nil || refusal != nil {
		text, err := refusal.MarshalVT()
		if err != nil {
			return nil, err
		}
		w.SetRow(store.Control, key, append(binary.BigEndian.AppendUint64(nil, uint64(clock.Now())), text...))
	}
	return next, err
}

// requestID tells requests apart by the caller's name for one, and by what it asks.
func requestID(request string, what ...any) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %v", request, what))
	return sum[:16]
}

func amended(l *cluster.Layout, a *wire.Amendment, clock *hlc.Clock) (*cluster.Layout, error) {
	if a.Refusal != nil {
		return nil, a.Refusal
	}
	return l.Amend(func(draft *cluster.Layout) error {
		switch change := a.Change.(type) {
		case *wire.Amendment_Join:
			return join(draft, change.Join)
		case *wire.Amendment_SetState:
			return setState(draft, change.SetState.Name, cluster.State(change.SetState.State))
		case *wire.Amendment_Settings:
			return configure(draft, change.Settings)
		case *wire.Amendment_Finalize:
			return finalize(draft, change.Finalize)
		case *wire.Amendment_Gaps:
			return addGaps(draft, change.Gaps)
		case *wire.Amendment_Partition:
			return declare(draft, change.Partition, clock.Now())
		}
		return nil
	})
}

// join lets a node ask again, if it has the same key. Anyone else would take over a member's votes.
func join(draft *cluster.Layout, text []byte) error {
	var n cluster.Node
	if err := strict.JSON(text, &n); err != nil {
		return err
	}
	if n.Standby && !draft.Has(format.Standby) {
		return recantpb.Invalidf("a standby needs format %d; finish the upgrade with: recant cluster finalize", format.Standby)
	}
	if before, err := draft.Named(n.Name); err == nil && before.Key == n.Key && before.State != cluster.Removed {
		if n = n.WithDefaults(); n.HTTP != before.HTTP || n.GRPC != before.GRPC || n.Peer != before.Peer || n.Zone != before.Zone || n.Machine != before.Machine {
			return recantpb.Invalidf("node %s has already joined, at %s in zone %s on machine %s, and those cannot change; join with the same again, or under another name and remove this one",
				before.Name, before.HTTP, before.Zone, before.Machine)
		}
		return nil
	}
	_, err := draft.Add(n)
	return err
}

func setState(draft *cluster.Layout, name string, state cluster.State) error {
	n, err := draft.Named(name)
	switch {
	case err != nil:
		return err
	case n.State == state, n.State == cluster.Removed && state == cluster.Removing:
		return nil
	case n.State == cluster.Removed:
		return recantpb.Invalidf("node %s has been removed, which is final; its machine can join under a new name", name)
	}
	// An empty node is needed too, if it could take over the shards of one that is dead or draining.
	needed := n.Usable() || len(draft.GroupsOn(n.ID)) > 0
	draft.Nodes[n.ID-1].State = state
	others := len(slices.DeleteFunc(slices.Clone(draft.Nodes), func(other cluster.Node) bool { return !other.Usable() }))
	if state != cluster.Active && others < draft.Replicas() && needed {
		return recantpb.Invalidf("each shard has %d replicas, and without %s only %d nodes could hold them; add a node first",
			draft.Replicas(), name, others)
	}
	return nil
}

var statesByAction = map[recantpb.NodeAction]cluster.State{
	recantpb.NodeAction_NODE_ACTION_DRAIN:   cluster.Draining,
	recantpb.NodeAction_NODE_ACTION_UNDRAIN: cluster.Active,
	recantpb.NodeAction_NODE_ACTION_REMOVE:  cluster.Removing,
}

// ChangeNode starts or calls off a drain or a removal, once for each request. The action must be one of the three.
func (c *Control) ChangeNode(ctx context.Context, request, name string, action recantpb.NodeAction) (*recantpb.NodeProgress, error) {
	if action != recantpb.NodeAction_NODE_ACTION_UNDRAIN {
		if err := c.checkSoleCopies(ctx, name); err != nil {
			return c.RefuseChange(ctx, request, name, action, err)
		}
	}
	state := &wire.NodeState{Name: name, State: string(statesByAction[action])}
	return c.progressAfter(ctx, name, &wire.Amendment{Change: &wire.Amendment_SetState{SetState: state}, Request: requestID(request, name, action)})
}

// RefuseChange is ChangeNode for a request that this node would refuse. An earlier attempt's outcome stands instead, if there is one.
func (c *Control) RefuseChange(ctx context.Context, request, name string, action recantpb.NodeAction, why error) (*recantpb.NodeProgress, error) {
	refusal := records.FinalRefusal(why)
	if refusal == nil {
		return nil, why
	}
	return c.progressAfter(ctx, name, &wire.Amendment{Request: requestID(request, name, action), Refusal: refusal})
}

// checkSoleCopies refuses to empty a node whose shards nobody can copy, which would never end.
func (c *Control) checkSoleCopies(ctx context.Context, name string) error {
	layout := c.host.Layout()
	n, err := layout.Named(name)
	if err != nil || layout.Replicas() > 1 {
		return err
	}
	held := slices.DeleteFunc(layout.GroupsOn(n.ID), func(g cluster.GroupID) bool { return g == cluster.ControlGroup })
	if _, err = c.router.Now(ctx, held, 0); err != nil && ctx.Err() == nil {
		return recantpb.Invalidf("node %s has the only replica of its shards, and %s; start it first, or restore a backup",
			name, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message)
	}
	return err
}

// Node says how far a node has come, by the newest layout.
func (c *Control) Node(ctx context.Context, name string) (*recantpb.NodeProgress, error) {
	progress, err := c.progressAfter(ctx, name, &wire.Amendment{})
	return progress, changedNothing(err)
}

// changedNothing is for the error of an empty amendment.
func changedNothing(err error) error {
	if recantpb.CodeOf(err) == recantpb.Code_CODE_OUTCOME_UNKNOWN {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the control group did not answer")
	}
	return err
}

func (c *Control) progressAfter(ctx context.Context, name string, a *wire.Amendment) (*recantpb.NodeProgress, error) {
	layout, err := c.ask(ctx, a)
	if err != nil {
		return nil, err
	}
	n, err := layout.Named(name)
	if err != nil {
		return nil, err
	}
	return Progress(layout, n, layout.GroupsOn(n.ID)), nil
}

// Progress describes a node that holds the given groups.
func Progress(layout *cluster.Layout, n cluster.Node, held []cluster.GroupID) *recantpb.NodeProgress {
	progress := &recantpb.NodeProgress{Node: n.Name, State: string(n.State), Dead: n.Dead}
	held = slices.Concat(held, layout.MirroredOn(n.ID))
	for _, g := range held {
		progress.ShardsHeld += layout.ShardCount(g)
	}
	switch {
	case n.State == cluster.Active:
		progress.State = "active"
	case n.State == cluster.Draining && len(held) == 0:
		progress.State = "drained"
	}
	return progress
}

// Configure changes the settings that are given, once for each request, and returns them all. marker goes with an archive.
func (c *Control) Configure(ctx context.Context, request string, req *recantpb.ConfigureRequest, marker string) (*recantpb.Settings, error) {
	return c.settingsAfter(ctx, request, req, marker, nil)
}

// RefuseSettings is to Configure what RefuseChange is to ChangeNode.
func (c *Control) RefuseSettings(ctx context.Context, request string, req *recantpb.ConfigureRequest, why error) (*recantpb.Settings, error) {
	refusal := records.FinalRefusal(why)
	if refusal == nil {
		return nil, why
	}
	return c.settingsAfter(ctx, request, req, "", refusal)
}

func (c *Control) settingsAfter(ctx context.Context, request string, req *recantpb.ConfigureRequest, marker string, refusal *recantpb.Error) (*recantpb.Settings, error) {
	s := &wire.Settings{
		ReplaceAfterNs: int64(req.ReplaceAfterS) * int64(time.Second), KeepLocalNs: int64(req.KeepLocalS) * int64(time.Second), Archive: req.Archive, Marker: marker,
		LeastGroups: req.LeastGroups,
	}
	layout, err := c.ask(ctx, &wire.Amendment{
		Change: &wire.Amendment_Settings{Settings: s}, Request: requestID(request, s.ReplaceAfterNs, s.KeepLocalNs, s.Archive, s.LeastGroups), Refusal: refusal,
	})
	if err != nil {
		return nil, err
	}
	recording, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	_ = c.recordStates(recording, []state{settingsState(layout)}) // so that the caller can read it; the control group's leader does so too
	// A repeat gets its first answer, even if a later request has changed the same settings.
	asked := *layout
	if err := configure(&asked, s); err != nil {
		return nil, err
	}
	return asked.Settings(), nil
}

func configure(draft *cluster.Layout, s *wire.Settings) (err error) {
	if s.LeastGroups > draft.Shards {
		return recantpb.Invalidf("least_groups is %d, and there can be only one group for each of the %d shards", s.LeastGroups, draft.Shards)
	}
	draft.LeastGroups = cmp.Or(s.LeastGroups, draft.LeastGroups)
	draft.ReplaceAfter = cmp.Or(time.Duration(s.ReplaceAfterNs), draft.ReplaceAfter)
	draft.Archive, err = draft.Archive.With(s.Archive, s.Marker, time.Duration(s.KeepLocalNs))
	return err
}
