package epoch

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/recantpb"
)

type op string

const (
	opMeet    op = "meet"
	opReport  op = "report"
	opFreeze  op = "freeze"
	opThaw    op = "thaw"
	opCommit  op = "commit"
	opCompare op = "compare"
	opSupply  op = "supply"
	// A fenced node asks these of one that serves.
	opStart  op = "start"
	opChain  op = "chain"
	opGaps   op = "gaps"
	opOrders op = "orders"
	// It asks this of every node.
	opPolicy op = "policy"
)

// request and reply have the fields that their op needs.
type request struct {
	Op       op             `json:"op"`
	Presence presence       `json:"presence,omitzero"`
	Nonce    uint64         `json:"nonce,omitempty"`
	First    recovery.Disk  `json:"first,omitzero"`
	Plan     *recovery.Plan `json:"plan,omitempty"`
	Points   []point        `json:"points,omitempty"`
	// Wanted is a store's request for history, which any of Groups may have.
	Wanted []byte            `json:"wanted,omitempty"`
	Groups []cluster.GroupID `json:"groups,omitempty"`
	// Epoch is the one that a fenced node takes the other to serve in or, for opPolicy, that of its own data.
	Epoch  recovery.Epoch  `json:"epoch,omitempty"`
	Shard  uint32          `json:"shard,omitempty"`
	Stamp  hlc.Timestamp   `json:"stamp,omitempty"`
	Gaps   []cluster.Gap   `json:"gaps,omitempty"`
	Orders json.RawMessage `json:"orders,omitempty"`
}

type reply struct {
	Error    string          `json:"error,omitempty"`
	Presence presence        `json:"presence,omitzero"`
	Report   recovery.Report `json:"report,omitzero"`
	Chains   [][]byte        `json:"chains,omitempty"`
	// Left is what Replay returns.
	Left []string `json:"left,omitempty"`
	// Chain is that of the group that has Shards.
	Chain  []byte       `json:"chain,omitempty"`
	Shards cluster.Span `json:"shards,omitzero"`
	// Policy is the sign-in policy of a later history, unless that is Withheld.
	Policy   json.RawMessage `json:"policy,omitempty"`
	Withheld bool            `json:"withheld,omitempty"`
}

// caller needs no running node.
type caller struct {
	dial peer.DialFunc
	tls  *tls.Config
}

func newCaller(identity *cluster.Identity, dial peer.DialFunc) (caller, error) {
	config, err := identity.TLS()
	return caller{dial, config}, err
}

// ask fails only as unavailable.
func (c caller) ask(ctx context.Context, node cluster.Node, req request) (r reply, _ error) {
	if err := peer.AskRecoverer(ctx, c.dial, c.tls, node, req, func(in io.Reader) error { return json.NewDecoder(in).Decode(&r) }); err != nil {
		if r = (reply{Error: err.Error()}); errors.Is(err, recovery.ErrEarlierRelease) {
			return r, errors.Join(r.failure(node), recovery.ErrEarlierRelease)
		}
	}
	return r, r.failure(node)
}

func (r reply) failure(from cluster.Node) error {
	if r.Error == "" {
		return nil
	}
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "asking %s: %s", from.Name, r.Error)
}

// askNode does not dial this node, as a machine need not be able to reach its own address.
func (k *Keeper) askNode(ctx context.Context, id cluster.NodeID, req request) (reply, error) {
	node := k.nodeOf(id)
	if id != k.Host.Self {
		r, err := k.ask(ctx, node, req)
		k.learnNodes(r.Report.Layout)
		return r, err
	}
	answered := make(chan reply, 1)
	k.tasks.Go(func() { answered <- k.answer(k.ctx, node, req) })
	r := reply{Error: "it has not answered"}
	select {
	case r = <-answered:
	case <-ctx.Done():
	case <-k.ctx.Done():
	}
	return r, r.failure(node)
}

// nodeOf also knows the nodes in others' reports. With no control group, or across epochs, this node's layout may lack them.
func (k *Keeper) nodeOf(id cluster.NodeID) cluster.Node {
	if widest := k.widest.Load(); widest != nil && !k.Layout().HasNode(id) {
		return widest.Node(id)
	}
	return k.Layout().Node(id)
}

func (k *Keeper) learnNodes(l *cluster.Layout) {
	for widest := k.widest.Load(); l != nil && (widest == nil || len(l.Nodes) > len(widest.Nodes)); widest = k.widest.Load() {
		k.widest.CompareAndSwap(widest, l)
	}
}

// Answer implements peer.Recoverer. A node that joined after this one's layout has the authority's word for it.
func (k *Keeper) Answer(ctx context.Context, name string, text []byte, w io.Writer) error {
	var req request
	if err := strict.JSON(text, &req); err != nil {
		return json.NewEncoder(w).Encode(reply{Error: err.Error()})
	}
	from, _ := k.Layout().Named(name)
	if from.Name = name; req.Op == opSupply && from.State != cluster.Removed {
		return k.supply(req, w)
	}
	return json.NewEncoder(w).Encode(k.answer(ctx, from, req))
}

func (k *Keeper) answer(ctx context.Context, from cluster.Node, req request) reply {
	var r reply
	var err error
	switch {
	case req.Op == opMeet:
		err = k.hear(from, req.Presence)
		if r.Presence = k.presence(); r.Presence.Known == req.Presence.Known {
			r.Presence.Start = nil
		}
	case req.Op == opStart || req.Op == opChain || req.Op == opGaps || req.Op == opOrders: // a lost node may be removed before its disk turns up
		r, err = k.help(ctx, from, req)
	case req.Op == opPolicy:
		r = k.policyFor(from, req.Epoch)
	case from.State == cluster.Removed:
		err = recantpb.Invalidf("node %s has been removed from the cluster", from.Name)
	case req.Op == opCompare:
		r.Chains, err = k.chainsAt(req.Points), k.checkDriver(from, req)
	default:
		err = k.inTurn(func() (err error) { r.Report, err = k.obey(req); return err })
	}
	if err != nil {
		return reply{Error: err.Error()}
	}
	if from.State == cluster.Removed && r.Presence.Start != nil {
		r.Presence.Start.Plan = nil // it has the sign-in policy
	}
	return r
}

func (k *Keeper) obey(req request) (none recovery.Report, _ error) {
	switch req.Op {
	case opReport:
		if k.Host.DiskHangs() { // it could not freeze, so a plan must go on without it
			return none, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node's disk hangs")
		}
		return k.report(0)
	case opFreeze:
		if err := k.freeze(req.Nonce, req.First); err != nil {
			return none, err
		}
		return k.report(req.Nonce)
	case opThaw:
		return none, k.thaw(req.Nonce)
	case opCommit:
		return none, k.commit(req.Plan)
	default:
		return none, recantpb.Invalidf("this build does not know the request %q", req.Op)
	}
}
