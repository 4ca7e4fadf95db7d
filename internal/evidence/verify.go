package evidence

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A replica that fails this many calls in a row, with a pause after each, is reported as unchecked.
const (
	replicaAttempts = 4
	replicaPause    = 400 * time.Millisecond
)

type replicaID struct {
	group cluster.GroupID
	node  cluster.NodeID
}

func compareReplicas(a, b replicaID) int {
	return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.node, b.node))
}

// lostIn reports whether a layout no longer counts on the replica.
func (r replicaID) lostIn(layout *cluster.Layout) bool {
	return layout.Ended(r.group) || !slices.Contains(layout.Established(r.group), r.node)
}

// Verify hashes every replica's stored history, and compares the results with a checkpoint. It then checks the rows and the derived files. A
// replica that cannot answer is listed, and the history is then not called intact.
func (n *Notary) Verify(ctx context.Context, by records.Author, req *recantpb.VerifyRequest) (*recantpb.Verification, error) {
	checkpoint, err := n.openOwn(ctx, req.Checkpoint, cmp.Or(req.Key, n.signer.namedIn(req.Checkpoint).PublicKey()))
	if err != nil {
		return nil, err
	}
	checks := make([][]*check, len(checkpoint.Groups))
	var groups errgroup.Group
	groups.SetLimit(parallelGroups)
	for g, r := range checkpoint.GroupRanges() {
		groups.Go(func() error {
			checks[g] = n.checkGroup(ctx, by.Subject, r.Span(), checkpoint.Groups[g])
			return ctx.Err()
		})
	}
	if err := groups.Wait(); err != nil {
		return nil, err
	}
	reported := map[replicaID]bool{}
	for _, c := range slices.Concat(checks...) {
		for _, r := range c.replicas {
			reported[r] = reported[r] || c.err != nil || c.first != nil
		}
	}
	rows := n.checkRows(ctx, by.Subject, reported)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	layout := n.router.Layout()
	v := report(layout, checkpoint, checks, rows)
	for _, prefix := range checkpoint.Partitions {
		if v.Intact && checkpoint.Cluster != layout.ID && !layout.Partitions.Cover(prefix) {
			return nil, recantpb.Invalidf("the backup has the partition %q and this cluster does not, so records there may be old or absent; "+
				"release 0.2.0 drops partitions, so restore the backup again with this release", prefix)
		}
	}
	return v, nil
}

// checkGroup checks one of a checkpoint's groups against the replicas of its heirs, and then any that
// they have gained meanwhile. One that they have lost need not have answered.
func (n *Notary) checkGroup(ctx context.Context, caller string, shards cluster.Span, chain Chain) (checks []*check) {
	for ctx.Err() == nil {
		layout, covered := n.router.Layout(), map[replicaID]bool{}
		lost := func(r replicaID) bool { return r.lostIn(layout) }
		checks = slices.DeleteFunc(checks, func(c *check) bool { return c.err != nil && c.first == nil && slices.ContainsFunc(c.replicas, lost) })
		for _, c := range checks {
			for _, r := range c.replicas {
				covered[r] = true
			}
		}
		before := len(checks)
		var running sync.WaitGroup
		for _, heirs := range copiesOf(layout, shards) {
			for replicas := pickReplicas(layout, heirs, covered); replicas != nil; replicas = pickReplicas(layout, heirs, covered) {
				c := &check{notary: n, caller: caller, shards: shards, replicas: replicas}
				checks = append(checks, c)
				running.Go(func() { c.err = c.run(ctx, chain) })
			}
		}
		if running.Wait(); len(checks) == before {
			break
		}
	}
	return checks
}

// copiesOf returns the sets of groups that each hold all the history of an earlier group with some shards. After a split
// each heir does by itself, as does the parent if a recovery has lost that split. After a restore into more groups, only all of them together do.
func copiesOf(layout *cluster.Layout, shards cluster.Span) [][]cluster.GroupID {
	heirs := slices.DeleteFunc(slices.Clone(layout.Ranges), func(r cluster.Range) bool { return r.Last < shards.First || shards.Last < r.First })
	if heirs[0].Stored().Covers(shards) {
		return slices.Collect(slices.Chunk(heirs.Groups(), 1))
	}
	return [][]cluster.GroupID{heirs.Groups()}
}

// pickReplicas returns a replica of each group, as many as it can of them not yet covered, and covers
// them. It returns nil if all were.
func pickReplicas(layout *cluster.Layout, groups []cluster.GroupID, covered map[replicaID]bool) (replicas []replicaID) {
	before := len(covered)
	for _, g := range groups {
		members := slices.Sorted(slices.Values(layout.Established(g))) // so that a node's replicas tend to be checked together
		next := slices.IndexFunc(members, func(id cluster.NodeID) bool { return !covered[replicaID{g, id}] })
		r := replicaID{g, members[max(next, 0)]}
		replicas, covered[r] = append(replicas, r), true
	}
	if len(covered) == before {
		return nil
	}
	return replicas
}

func report(layout *cluster.Layout, checkpoint *Checkpoint, checks [][]*check, rows *rowCheck) *recantpb.Verification {
	v := &recantpb.Verification{Cut: uint64(checkpoint.Cut), Gaps: layout.GapsBetween(0, hlc.Timestamp(checkpoint.Cut), nil)}
	checked := map[replicaID]bool{}
	unchecked := func(r replicaID, err error) {
		v.Unchecked = append(v.Unchecked, &recantpb.UncheckedReplica{
			Node: layout.Node(r.node).Name, Shards: layout.Describe(r.group), Reason: recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message,
		})
	}
	for _, group := range checks {
		var changes uint64
		for _, c := range group {
			changes = max(changes, c.changes)
			if c.first != nil {
				v.Alterations = append(v.Alterations, c.first)
			}
			for _, r := range c.replicas {
				if c.err == nil {
					checked[r] = true
				} else {
					unchecked(r, c.err)
				}
			}
		}
		v.Changes += changes
	}
	slices.SortStableFunc(v.Alterations, func(a, b *recantpb.Alteration) int {
		return cmp.Compare(max(a.Version, a.After), max(b.Version, b.After))
	})
	for _, r := range slices.SortedFunc(maps.Keys(rows.differ), compareReplicas) {
		v.Alterations = append(v.Alterations, &recantpb.Alteration{
			Node: layout.Node(r.node).Name, Shards: layout.Describe(r.group), Kind: RowsDiffer, UpTo: uint64(rows.differ[r]),
		})
	}
	for _, r := range slices.SortedFunc(maps.Keys(rows.forged), compareReplicas) {
		for _, a := range rows.forged[r] {
			a.Node, a.Shards = layout.Node(r.node).Name, layout.Describe(r.group)
			v.Alterations = append(v.Alterations, a)
		}
	}
	for _, r := range slices.SortedFunc(maps.Keys(rows.failed), compareReplicas) {
		delete(checked, r)
		unchecked(r, rows.failed[r])
	}
	v.ReplicasChecked, v.Intact = uint32(len(checked)), len(v.Alterations) == 0 && len(v.Unchecked) == 0
	return v
}

// check is the verification of one copy of a group's history: one replica or, if a restore has
// divided the group since the checkpoint, one replica of each heir.
type check struct {
	notary   *Notary
	caller   string
	shards   cluster.Span
	replicas []replicaID

	// changes leaves out those that the group shared with others, so that the groups' counts add up.
	changes uint64
	first   *recantpb.Alteration
	err     error
}

// run starts each span from the checkpoint's own hash, so an altered span hides nothing after it.
func (c *check) run(ctx context.Context, chain Chain) error {
	for i, want := range chain {
		start := chain[:i].End()
		end, found, err := c.digest(ctx, start, hlc.Timestamp(want.UpTo))
		if err != nil {
			return err
		}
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

func (c *check) digest(ctx context.Context, at store.Place, upTo hlc.Timestamp) (store.Place, tally, error) {
	if len(c.replicas) > 1 {
		return c.digestMerged(ctx, at, upTo)
	}
	var found tally
	for at.Stamp < upTo {
		d, err := persist(ctx, c.notary.digest, c.replicas[0], &evidencepb.DigestRequest{
			Start: placeProto(at), UpTo: uint64(upTo), Caller: c.caller, FirstShard: c.shards.First, LastShard: c.shards.Last,
		})
		if err != nil {
			return at, found, err
		}
		at, found, c.changes = placeOf(d.End), found.plus(tallyOf(d)), c.changes+d.Within
	}
	return at, found, nil
}

func persist[Req, Resp route.Message](ctx context.Context, method *route.Method[Req, Resp], r replicaID, req Req) (Resp, error) {
	for attempt := 1; ; attempt++ {
		resp, err := method.CallOn(ctx, r.node, r.group, req)
		if err == nil || attempt == replicaAttempts || !wait.Sleep(ctx, replicaPause) {
			return resp, err
		}
	}
}

func (c *check) explain(ctx context.Context, after hlc.Timestamp, want span, found tally) *recantpb.Alteration {
	a := &recantpb.Alteration{After: uint64(after), UpTo: uint64(want.UpTo), Kind: unlocated}
	a.Node, a.Shards = c.name(c.replicas)
	if want.Tally == nil {
		return a
	}
	kind, version := want.Tally.locate(found, after, hlc.Timestamp(want.UpTo))
	if kind != altered && kind != inserted {
		a.Kind, a.Version = kind, uint64(version)
		return a
	}
	// If there is no such change, the quotient fell in the span by chance.
	for i, r := range c.replicas {
		if stored, err := c.notary.change.CallOn(ctx, r.node, r.group, &evidencepb.Place{Stamp: uint64(version)}); err == nil {
			a.Kind, a.Version, a.Key, a.Actor = kind, uint64(version), stored.Key, stored.Actor
			a.Node, a.Shards = c.name(c.replicas[i : i+1])
			break
		}
	}
	return a
}

// name returns the nodes and the shards of some replicas of neighbouring groups, one of which is at fault.
func (c *check) name(replicas []replicaID) (nodes, shards string) {
	layout := c.notary.router.Layout()
	var names []string
	for _, r := range replicas {
		names = append(names, layout.Node(r.node).Name)
	}
	slices.Sort(names)
	shards = layout.Describe(replicas[0].group)
	if len(replicas) > 1 {
		first, _ := layout.ShardRange(replicas[0].group)
		_, last := layout.ShardRange(replicas[len(replicas)-1].group)
		shards = fmt.Sprintf("shards %d-%d", first, last)
	}
	return strings.Join(slices.Compact(names), " or "), shards
}
