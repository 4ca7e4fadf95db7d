package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/control"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/store"
)

// A folder from format 1 has no label on its data and no checksum on its identity. So the node compares both with its peers',
// and takes no part until enough agree. One that is outvoted goes on answering, since the others may be waiting to hear from it.

// witnesses is how many members are asked beside those that share a group, of which there may be none.
const witnesses = 3

// compareWithPeers returns nil once the identity, and any data that may not be this node's, agree with the peers'.
func (r *rollCall) compareWithPeers(ctx context.Context, certain bool) (err error) {
	data := new(replica.Inspection)
	if !certain {
		var st *store.Store
		st, err = store.Open(r.FS, r.FS.PathJoin(r.Dir, storeDir), nil, store.Options{
			CacheBytes: r.Store.CacheBytes, BlockBytes: r.Store.BlockBytes, SegmentBytes: r.Store.SegmentBytes, RecentSegments: r.Store.RecentSegments,
			OpenSegments: r.Store.OpenSegments, Unpaced: true, Log: slog.New(slog.DiscardHandler),
		})
		if err == nil {
			defer func() { err = errors.Join(err, st.Close()) }()
			data, err = r.inspect(st)
		}
		if err != nil && (st != nil || !errors.Is(err, store.ErrDamaged)) { // a damaged store is rebuilt from the peers
			return err
		}
	}
	r.explainAs(func(string) string { return "this folder is from release 0.1.0, and is being compared with its peers'" })
	return r.standBy(ctx, true, data.Compare, func(ctx context.Context) error {
		for !r.compareOnce(ctx, data) {
			if err := checkMember(r.view.Layout(), r.self.ID); err != nil {
				return err
			}
			if !wait.Sleep(ctx, greetEvery) {
				return errStopped
			}
		}
		return nil
	})
}

func (r *rollCall) inspect(st *store.Store) (*replica.Inspection, error) {
	if id := control.ClusterIn(st); id != "" && id != r.identity.Layout.ID {
		return nil, fmt.Errorf("%s holds the data of cluster %s, and %s names cluster %s. Its history is unchanged. Attach this node's own data, or give it an empty %s, which it fills from the other replicas",
			r.FS.PathJoin(r.Dir, storeDir), id, identityFile, r.identity.Layout.ID, r.FS.PathJoin(r.Dir, dataDir))
	}
	logged, err := wal.Read(r.FS, r.FS.PathJoin(r.Dir, logDir))
	if err != nil {
		return nil, err
	}
	return replica.Inspect(st, logged), nil
}

// ballot counts what the peers say of one part of the folder.
type ballot struct{ agree, differ, missing int }

// count returns the reasons, with one more if the peer differs.
func (b *ballot) count(differs bool, reasons []string, reason string) []string {
	if !differs {
		b.agree++
		return reasons
	}
	b.differ++
	return append(reasons, reason)
}

// passes reports whether this node is on the larger side, with enough others or with nobody left to ask.
func (b ballot) passes(enough int) bool {
	return b.agree+1 > b.differ && (b.agree >= enough || b.missing == 0)
}

func (r *rollCall) compareOnce(ctx context.Context, data *replica.Inspection) (passed bool) {
	type answer struct {
		facts                    cluster.Facts
		answered, holds, differs bool
	}
	layout := r.view.Layout()
	own, sharing := r.identity.Facts(layout), layout.PeersOf(r.self.ID)
	var asked []cluster.Node
	for i, n := range r.othersIn(layout) {
		if i < witnesses || slices.Contains(sharing, n.ID) {
			asked = append(asked, n)
		}
	}
	answers := askEach(asked, func(n cluster.Node) (a answer) {
		g, err := peer.AskGreeting(ctx, r.Dial, r.tls, n)
		if a.facts = g.Facts; err != nil || len(data.Samples()) == 0 {
			return a
		}
		theirs, err := peer.AskComparison(ctx, r.Dial, r.tls, n, data.Samples())
		ours, _ := data.Compare(ctx, theirs.Samples)
		return answer{g.Facts, err == nil, len(theirs.Samples) > 0, theirs.Differs || ours.Differs}
	})
	var identities, histories ballot
	why := map[string]string{}
	for i, n := range asked {
		a, awaited := answers[i], !slices.Contains(r.UpgradeWithout, n.Name)
		var reasons []string
		if a.facts != nil {
			reasons = identities.count(own.Contradict(a.facts), reasons, "has other facts in its "+identityFile)
		} else if awaited {
			identities.missing++
			reasons = append(reasons, "does not answer")
		}
		if a.holds {
			reasons = histories.count(a.differs, reasons, "holds a different history")
		} else if !a.answered && awaited && len(data.Samples()) > 0 && slices.Contains(sharing, n.ID) {
			histories.missing++
		}
		why[n.Name] = strings.Join(reasons, " and ")
	}
	r.noteMissing(why)
	r.explainAs(func(reasons string) string {
		text := "this folder is from release 0.1.0, and takes no part until most of its peers' agree with it" + reasons + ". "
		if histories.differ > 0 {
			text += "The node that differs from the rest has another cluster's data: attach its own, or give it an empty data folder, which it fills from the other replicas. "
		}
		if identities.differ > 0 {
			text += "The node that differs from the rest has a damaged " + identityFile + ": put back a copy of its own. "
		}
		return text + "If a node is gone, start this one with --upgrade-without NODE"
	})
	return ctx.Err() == nil && identities.passes(1) && histories.passes(layout.Replicas()/2)
}
