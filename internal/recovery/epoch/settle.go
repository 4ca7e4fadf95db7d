package epoch

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/recantpb"
)

// Data is a stopped node's.
type Data struct {
	Self   cluster.Node
	Layout *cluster.Layout
	// Store is given entries that may not be committed, so it must then be closed with no checkpoint.
	Store *store.Store
	// Logged is the replicas' log, and Taped the mirrors'.
	Logged, Taped map[cluster.GroupID]*wal.Group
	DivideRows    store.NewRowDivider
	// Salvage makes a durable export under a name, and returns its path.
	Salvage func(name string, changes salvage.Changes) (path string, _ error)
	// OfferOrders returns the keys of those that are not known to be settled, even if it fails.
	OfferOrders func(Lacking) (left []string, _ error)
	Log         *slog.Logger
}

// Outcome says why a node is still fenced after Settle.
type Outcome struct {
	of *fence
	// kept is the reason, if only an operator can end it.
	kept string
	// failures counts the attempts that the cluster has not answered.
	failures int
}

func (o Outcome) keeps(f *fence) bool { return o.of == f && o.kept != "" && o.failures == 0 }

func (o Outcome) describe(f *fence) string {
	if o.of == f && o.kept != "" {
		return f.Why + ", and it keeps its data, as " + o.kept
	}
	return f.Why + ", and it waits for the other nodes to show that they have its history"
}

// Settle exports the changes that the fenced node holds and the cluster lacks. The cluster gets a gap for any that may
// have been acknowledged, and gives their revocations and suspensions again.
// If none is known to have been committed, the folder is then due to be emptied. Otherwise the node keeps everything.
func (d *Due) Settle(ctx context.Context, f *Folder, data Data, last Outcome) Outcome {
	data.Log.Warn("salvaging this fenced node's data; it answers nothing until that is done", "helper", d.helper.Name)
	var kept string
	leftOver, err := replica.ApplyTape(ctx, data.Store, data.Layout, data.Taped, data.DivideRows)
	if err == nil {
		kept, err = d.salvage(ctx, data)
	}
	if leftOver {
		kept = cmp.Or(kept, "it may hold committed writes that the cluster lacks") + ". It cannot export those that came after a split of which it had yet to hear"
	}
	if member := d.into.Layout.Node(data.Self.ID); kept == "" && err == nil && (member.Name != data.Self.Name || member.Key != data.Self.Key) {
		kept = "it is not a member in that epoch; it can join again with an empty folder"
	}
	if kept == "" && err == nil {
		due := *f.fence
		due.Next = d.into
		if err = write(f.fenceFile, due); err == nil {
			f.fence = &due
			return Outcome{}
		}
	}
	if isHelpers(err) || recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE { // as the archive may be
		data.Log.Warn("could not salvage this node's data yet", "error", err)
		return Outcome{of: f.fence, kept: kept, failures: last.failures + 1}
	} else if err != nil {
		kept = "that could not be salvaged: " + err.Error()
	}
	data.Log.Error("this node stays fenced, and keeps its data until an operator decides", "why", kept)
	return Outcome{of: f.fence, kept: kept}
}

// surplus is the changes to some shards that one replica holds, and the cluster lacks.
type surplus struct {
	group    *store.Group
	shards   cluster.Span
	versions []hlc.Timestamp
	// altered has every moment at which a read may have shown some of them.
	altered store.Range
	// committed says that the replica knows some of them to be. It cannot know that of the last before a crash.
	committed         bool
	mayBeAcknowledged bool
}

// salvage returns the reason to keep the data, if there is one.
func (d *Due) salvage(ctx context.Context, data Data) (kept string, _ error) {
	found, err := d.findSurplus(ctx, data)
	if err != nil || len(found) == 0 {
		return "", err
	}
	var gaps []cluster.Gap
	var newest hlc.Timestamp
	number := epochOf(d.into.Layout).Number()
	for _, s := range found {
		if newest = max(newest, s.versions[len(s.versions)-1]); s.mayBeAcknowledged {
			gaps = append(gaps, cluster.Gap{Epoch: number, FirstShard: s.shards.First, LastShard: s.shards.Last, After: s.altered.After, UpTo: s.altered.UpTo})
		}
	}
	path, err := data.Salvage(fmt.Sprintf("epoch-%d-%d", number, uint64(newest)), changesIn(found))
	if err != nil {
		return "", err
	}
	data.Log.Warn("salvaged changes that the cluster lacks", "file", path, "gaps", len(gaps))
	if len(gaps) == 0 {
		return "", nil
	}
	if _, err := d.askHelper(ctx, request{Op: opGaps, Gaps: gaps}); err != nil {
		return "", err
	}
	left, err := data.OfferOrders(d.lackingIn(ctx, found))
	orders := salvage.Orders(left)
	switch {
	case slices.ContainsFunc(found, func(s surplus) bool { return s.committed }):
		kept = "it holds committed writes that the cluster lacks, which are in " + path + orders
	case orders != "" || d.into.Layout.Node(data.Self.ID).State == cluster.Removed: // nothing else would tell an operator
		kept = "it holds writes that may have been acknowledged, and that the cluster lacks, which are in " + path + orders
	}
	return kept, err
}

// proved reports whether the only plan since the data's epoch has proved that it keeps every acknowledged write to some shards.
func (d *Due) proved(shards cluster.Span) bool {
	plan := d.into.Plan
	if plan == nil || plan.From != d.dataEpoch || plan.After != d.dataEpoch {
		return false
	}
	return !slices.ContainsFunc(plan.Groups, func(g recovery.Group) bool {
		return g.Verdict != recovery.Proved && g.Range.First <= shards.Last && shards.First <= g.Range.Last
	})
}

// findSurplus returns a parent's before its heirs'.
func (d *Due) findSurplus(ctx context.Context, data Data) (found []surplus, _ error) {
	var adding sync.Mutex
	err := inGroupsWithData(ctx, data.Store, func(ctx context.Context, g *store.Group) error {
		some, err := d.surplusOf(ctx, g, data)
		adding.Lock()
		defer adding.Unlock()
		found = append(found, some...)
		return err
	})
	slices.SortStableFunc(found, func(a, b surplus) int { return cmp.Compare(a.group.ID(), b.group.ID()) })
	return found, err
}

func (d *Due) surplusOf(ctx context.Context, g *store.Group, data Data) (found []surplus, _ error) {
	committed, err := replica.ApplyWholeLog(g, data.Logged[g.ID()])
	if err != nil {
		return nil, err
	}
	spans, err := d.spansOf(ctx, g, data.Layout)
	if err != nil {
		return nil, err
	}
	for _, span := range spans {
		versions, err := d.lacking(ctx, g, span, data.Layout.Shards)
		if err != nil {
			return nil, err
		} else if len(versions) == 0 {
			continue
		}
		altered, err := d.alteredBy(g, versions, committed)
		if err != nil {
			return nil, err
		}
		known := versions[0] <= committed
		found = append(found, surplus{g, span, versions, altered, known, known || !d.proved(span)})
	}
	return found, nil
}

// alteredBy returns the span of the gap for some lost versions. Readers go by commit times, which for a transaction are below
// its versions, and above its locks. They were shown those changes for as long as the history that has them went on.
func (d *Due) alteredBy(g *store.Group, versions []hlc.Timestamp, committed hlc.Timestamp) (store.Range, error) {
	lost := store.Range{After: versions[0] - 1, UpTo: versions[len(versions)-1]}
	altered := store.Range{After: min(lost.After, g.OldestLock(locks.Scope{})), UpTo: max(lost.UpTo, committed)}
	for c, err := range g.Skim(lost) {
		if err != nil {
			return store.Range{}, err
		}
		altered.After = min(altered.After, c.Commit()-1)
	}
	recoveries, shared := d.into.Layout.Recoveries, d.dataEpoch.SharedWith(epochOf(d.into.Layout))
	if i := slices.IndexFunc(recoveries, func(r cluster.Recovery) bool { return r.Epoch > shared.Number() }); i >= 0 {
		altered.UpTo = max(altered.UpTo, recoveries[i].At)
	}
	return altered, nil
}

// lacking returns the versions of a group's changes to some shards, from where its chain and the cluster's part.
// It leaves out the cluster's own notes on its nodes and settings.
func (d *Due) lacking(ctx context.Context, g *store.Group, span cluster.Span, shards uint32) (versions []hlc.Timestamp, err error) {
	end, lastChain := g.Ancestry()
	differs := func(at hlc.Timestamp) bool {
		own := lastChain // which even a replica that is healing has
		if err == nil && at != end.Stamp {
			var chain store.Hash
			chain, err = g.Chain(at)
			own = chain[:]
		}
		var theirs reply
		if err == nil {
			theirs, err = d.askHelper(ctx, request{Op: opChain, Shard: span.First, Stamp: at})
		}
		return err == nil && !bytes.Equal(own, theirs.Chain)
	}
	shared := end.Stamp
	for back := hlc.Timestamp(time.Second); shared > 0 && differs(shared); back *= 2 { // older history may be in the archive
		shared -= min(shared, back)
	}
	if err != nil {
		return nil, err
	}
	for c, err := range g.Skim(store.Range{After: shared, UpTo: end.Stamp}) {
		if err != nil {
			return nil, err
		}
		if span.Has(g.Partitions().ShardOf(c.Key, shards)) && c.Actor != cluster.Actor {
			versions = append(versions, c.Version)
		}
	}
	first := sort.Search(len(versions), func(i int) bool { return differs(versions[i]) })
	return versions[first:], err
}

// changesIn yields each change once, though a parent and its heir may both have it. Each key's come in order.
func changesIn(found []surplus) salvage.Changes {
	return func(yield func(salvage.Change, error) bool) {
		last := map[string]hlc.Timestamp{}
		for _, s := range found {
			past := s.group.Past()
			for _, version := range s.versions {
				c, err := s.group.Change(version)
				if err != nil {
					yield(salvage.Change{}, err)
					return
				}
				if version <= last[c.Key] {
					continue
				}
				row := salvage.Change{Change: c.Proto(nil), Members: uint32(c.Members)}
				last[row.Key] = version
				if row.Value, err = past.Value(version); !yield(row, err) {
					return
				}
			}
		}
	}
}
