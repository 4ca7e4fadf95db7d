package signin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// The policy names its own keepers, as two sides of a split may differ on who the members are.
//
// It lists one or more sets. A node asks the last set of its own copy, and a change must be saved by half of every set
// in it. A set leaves the list only once half of it has saved a version that names a later one. So whoever still asks
// most of that set learns of the next.

// maxKeepers keeps a large cluster's nodes from all calling each other.
const maxKeepers = 15

// chooseKeepers returns all the nodes of a small cluster, and the longest serving of each zone in a large one.
// A node that is taken for dead counts, since it may only be on the far side of a split.
func chooseKeepers(nodes []cluster.Node) (ids []cluster.NodeID) {
	inZone, rank := map[string]int{}, map[cluster.NodeID]int{}
	for _, n := range nodes {
		ids, rank[n.ID] = append(ids, n.ID), inZone[n.Zone]
		inZone[n.Zone]++
	}
	slices.SortStableFunc(ids, func(a, b cluster.NodeID) int { return cmp.Compare(rank[a], rank[b]) })
	return slices.Sorted(slices.Values(ids[:min(len(ids), maxKeepers)]))
}

// setsOf returns a roster's sets. Until one is recorded, the keepers are founders, who are the same in every layout.
func setsOf(roster auth.Keepers, layout *cluster.Layout) [][]cluster.NodeID {
	if len(roster.Sets) > 0 {
		return slices.Clone(roster.Sets)
	}
	return [][]cluster.NodeID{chooseKeepers(slices.DeleteFunc(slices.Clone(layout.Nodes), func(n cluster.Node) bool { return n.Key != "" }))}
}

// keepers returns those whom this node asks.
func (f *Follower) keepers() []cluster.NodeID {
	sets := setsOf(f.signer.Keepers(), f.router.Layout())
	return sets[len(sets)-1]
}

// covered reports whether every majority of a set has a node that has saved a change, or else has only removed nodes.
// Those lead no group, so they make nobody sure.
func covered(set []cluster.NodeID, saved map[cluster.NodeID]bool, layout *cluster.Layout) bool {
	have, awaited := 0, 0
	for _, id := range set {
		if saved[id] {
			have++
		} else if int(id) > len(layout.Nodes) || layout.Node(id).State != cluster.Removed {
			awaited++
		}
	}
	return 2*have >= len(set) || awaited == 0
}

// Recorder writes records.
type Recorder interface {
	Write(ctx context.Context, by records.Author, writes []*recantpb.Write) []*recantpb.WriteResult
}

// followMembers has the keepers follow the members, while this node leads the policy's group.
func (f *Follower) followMembers(ctx context.Context) {
	for wait.Sleep(ctx, pollEvery/2) {
		if r := f.router.Replica(f.router.Layout().GroupOf(auth.PolicyKey)); r != nil && r.LeadTerm() != 0 && f.state.Load().age(time.Now()) < trustFor {
			if err := f.advanceRoster(ctx); err != nil {
				f.copy.log.Debug("could not change the keepers of the sign-in policy yet", "error", err)
			}
		}
	}
}

// advanceRoster adds the set that the layout calls for, or drops the earlier ones.
func (f *Follower) advanceRoster(ctx context.Context) error {
	layout, roster := f.router.Layout(), f.signer.Keepers()
	sets, wanted := setsOf(roster, layout), chooseKeepers(layout.Serving())
	isWanted := func(set []cluster.NodeID) bool { return slices.Equal(set, wanted) }
	switch last := len(sets) - 1; {
	case layout.Version > roster.Layout && !isWanted(sets[last]):
		return f.replaceRoster(ctx, roster, auth.Keepers{Layout: layout.Version, Sets: append(slices.DeleteFunc(sets, isWanted), wanted)})
	case last > 0:
		if err := f.Spread(ctx); err != nil {
			return err
		}
		return f.replaceRoster(ctx, roster, auth.Keepers{Layout: roster.Layout, Sets: sets[last:]})
	}
	return nil
}

// replaceRoster does nothing if the policy has moved on to another roster than old.
func (f *Follower) replaceRoster(ctx context.Context, old, next auth.Keepers) error {
	version, value := f.signer.Adopted()
	p, err := f.signer.ParsePolicy(value)
	if err != nil || p.Signing.Keepers.Layout != old.Layout || len(p.Signing.Keepers.Sets) != len(old.Sets) {
		return err
	}
	p.Signing.Keepers = next
	if len(value) == 0 {
		version = 0
	}
	return f.rewrite(ctx, p, uint64(version), "the members have changed")
}

// rewrite stores and adopts p in the cluster's own name, if the record is at ifVersion. That is zero for an absent one.
func (f *Follower) rewrite(ctx context.Context, p *auth.Policy, ifVersion uint64, reason string) (err error) {
	w := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: auth.PolicyKey, IfVersion: ifVersion, Reason: reason}
	if w.Value, err = p.Encode(f.signer); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, f.askLimit())
	defer cancel()
	result := f.records.Write(ctx, records.Author{Subject: cluster.Actor}, []*recantpb.Write{w})[0]
	if result.Error != nil {
		return result.Error
	}
	return f.copy.adopt(hlc.Timestamp(result.Version), w.Value)
}
