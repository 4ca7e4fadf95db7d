package evidence

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// A replica that fails this many calls in a row, with a pause after each, is reported as unchecked.
const (
	replicaAttempts = 4
	replicaPause    = 400 * time.Millisecond
)

// Verify has every replica hash its stored history, and compares the results with a checkpoint. A
// replica that cannot answer is listed, and the history is then not called intact.
func (n *Notary) Verify(ctx context.Context, by records.Author, req *recantpb.VerifyRequest) (*recantpb.Verification, error) {
	checkpoint, err := n.openOwn(ctx, req.Checkpoint, cmp.Or(req.Key, n.signer.PublicKey()))
	if err != nil {
		return nil, err
	}
	layout := n.router.Layout()
	checks := make([][]*replicaCheck, len(layout.Groups))
	var groups errgroup.Group
	groups.SetLimit(parallelGroups)
	for _, g := range layout.AllGroups() {
		groups.Go(func() error {
			checks[g] = n.checkGroup(ctx, by.Subject, g, checkpoint.Groups[g])
			return ctx.Err()
		})
	}
	if err := groups.Wait(); err != nil {
		return nil, err
	}
	return report(n.router.Layout(), checkpoint, checks), nil
}

// checkGroup checks a group's replicas, and then any that it has gained meanwhile. One that it has
// lost need not have answered.
func (n *Notary) checkGroup(ctx context.Context, caller string, g cluster.GroupID, chain Chain) (checks []*replicaCheck) {
	for asked := []cluster.NodeID(nil); ; {
		members := n.router.Layout().Established(g)
		pending := cluster.Without(members, asked...)
		if len(pending) == 0 {
			return slices.DeleteFunc(checks, func(c *replicaCheck) bool {
				return c.err != nil && c.first == nil && !slices.Contains(members, c.node)
			})
		}
		var replicas sync.WaitGroup
		for _, id := range pending {
			check := &replicaCheck{notary: n, caller: caller, group: g, node: id}
			checks, asked = append(checks, check), append(asked, id)
			replicas.Go(func() { check.err = check.run(ctx, chain) })
		}
		replicas.Wait()
	}
}

func report(layout *cluster.Layout, checkpoint *Checkpoint, checks [][]*replicaCheck) *recantpb.Verification {
	v := &recantpb.Verification{Cut: uint64(checkpoint.Cut)}
	for _, group := range checks {
		var changes uint64
		for _, c := range group {
			node, shards := layout.Node(c.node).Name, layout.Describe(c.group)
			changes = max(changes, c.changes)
			if c.first != nil {
				c.first.Node, c.first.Shards = node, shards
				v.Alterations = append(v.Alterations, c.first)
			}
			if c.err != nil {
				reason := recantpb.AsError(c.err, recantpb.Code_CODE_UNAVAILABLE).Message
				v.Unchecked = append(v.Unchecked, &recantpb.UncheckedReplica{Node: node, Shards: shards, Reason: reason})
			} else {
				v.ReplicasChecked++
			}
		}
		v.Changes += changes
	}
	slices.SortStableFunc(v.Alterations, func(a, b *recantpb.Alteration) int {
		return cmp.Compare(max(a.Version, a.After), max(b.Version, b.After))
	})
	v.Intact = len(v.Alterations) == 0 && len(v.Unchecked) == 0
	return v
}

// replicaCheck is the verification of one replica.
type replicaCheck struct {
	notary *Notary
	caller string
	group  cluster.GroupID
	node   cluster.NodeID

	changes uint64
	first   *recantpb.Alteration
	err     error
}

// run starts each span from the checkpoint's own hash, so an altered span hides nothing after it.
func (c *replicaCheck) run(ctx context.Context, chain Chain) error {
	for i, want := range chain {
		start := chain[:i].End()
		end, found, err := c.digest(ctx, start, hlc.Timestamp(want.UpTo))
		if err != nil {
			return err
		}
		c.changes += found.Changes
		switch {
		case end == want.end():
		case c.first == nil:
			c.first = c.explain(ctx, start.Stamp, want, found)
		default:
			c.first.LaterSpans++
		}
	}
	return nil
}

func (c *replicaCheck) digest(ctx context.Context, at store.Place, upTo hlc.Timestamp) (store.Place, tally, error) {
	var found tally
	for failures := 0; at.Stamp < upTo; {
		d, err := c.notary.digest.CallOn(ctx, c.node, c.group, &evidencepb.DigestRequest{Start: placeProto(at), UpTo: uint64(upTo), Caller: c.caller})
		if err == nil {
			at, found, failures = placeOf(d.End), found.plus(tallyOf(d)), 0
			continue
		}
		if failures++; failures == replicaAttempts || !wait.Sleep(ctx, replicaPause) {
			return at, found, err
		}
	}
	return at, found, nil
}

func (c *replicaCheck) explain(ctx context.Context, after hlc.Timestamp, want span, found tally) *recantpb.Alteration {
	a := &recantpb.Alteration{After: uint64(after), UpTo: uint64(want.UpTo), Kind: unlocated}
	if want.Tally == nil {
		return a
	}
	kind, version := want.Tally.locate(found, after, hlc.Timestamp(want.UpTo))
	if kind == altered || kind == inserted {
		stored, err := c.notary.change.CallOn(ctx, c.node, c.group, &evidencepb.Place{Stamp: uint64(version)})
		if err != nil { // there is no such change, so the quotient fell in the span by chance
			return a
		}
		a.Key, a.Actor = stored.Key, stored.Actor
	}
	a.Kind, a.Version = kind, uint64(version)
	return a
}
