package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/control"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/store"
)

// A folder from format 1 has no label on its data and no checksum on its identity. So the node compares both with its peers',
// and takes no part until enough agree. One that is outvoted goes on answering, since the others may be waiting to hear from it.
//
// Most folders may be another cluster's too, so numbers alone never settle a difference. The larger side goes on only if boot marks
// show its logs to be its own, and not the others'. Otherwise all wait for an operator.
//
// All the folders may be another cluster's. So some node's history must be tied to this one: by its boot mark, by a record that
// names the cluster, or by an operator's word. The others can then go by that node.

// acceptDataFile is an operator's word that the data is this cluster's.
const acceptDataFile = dataDir + "/accept-data"

// witnesses is how many members are asked beside those that share a group, of which there may be none.
const witnesses = 3

// compareWithPeers returns nil once the identity, and any data that may not be this node's, agree with the peers'.
func (r *rollCall) compareWithPeers(ctx context.Context, certain bool) (err error) {
	data := &inspection{Inspection: new(replica.Inspection)}
	if !certain {
		var st *store.Store
		st, err = store.Open(r.FS, r.FS.PathJoin(r.Dir, storeDir), nil, store.Options{
			CacheBytes: r.Store.CacheBytes, BlockBytes: r.Store.BlockBytes, SegmentBytes: r.Store.SegmentBytes, RecentSegments: r.Store.RecentSegments,
			OpenSegments: r.Store.OpenSegments, OpenTables: r.Store.OpenTables, Unpaced: true, Log: slog.New(slog.DiscardHandler),
		})
		if err == nil {
			defer func() { err = errors.Join(err, st.Close()) }()
			err = r.inspect(st, data)
		}
		if err != nil && (st != nil || !errors.Is(err, store.ErrDamaged)) { // a damaged store is rebuilt from the peers
			return err
		}
	}
	r.explainAs(func(string) string { return "this folder is from release 0.1.0, and is being compared with its peers'" })
	return r.standBy(ctx, true, data.answer, func(ctx context.Context) error {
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

// inspection is data that may not be this node's.
type inspection struct {
	*replica.Inspection
	log wal.Provenance
	// named says that the store names this cluster, and accepted that there is an acceptDataFile.
	named, accepted bool
}

// proved reports whether the data needs no peer to tie it to this cluster.
func (in *inspection) proved() bool {
	return in.log == wal.Marked || in.named || in.accepted || !in.HasHistory()
}

func (in *inspection) answer(ctx context.Context, samples []peer.Sample) (peer.Comparison, error) {
	c, err := in.Compare(ctx, samples)
	c.Marked = in.log == wal.Marked
	return c, err
}

func (r *rollCall) inspect(st *store.Store, into *inspection) error {
	id := clusterIn(st, r.view.Layout())
	if into.named = id == r.identity.Layout.ID; id != "" && !into.named {
		return fmt.Errorf("%s holds the data of cluster %s, and %s names cluster %s. Its history is unchanged. Attach this node's own data, or give it an empty %s, which it fills from the other replicas",
			r.FS.PathJoin(r.Dir, storeDir), id, identityFile, r.identity.Layout.ID, r.FS.PathJoin(r.Dir, dataDir))
	}
	logged, provenance, err := wal.Read(wal.Options{FS: r.FS, Dir: r.FS.PathJoin(r.Dir, logDir), MarkFS: r.MarkFS, MarkPath: r.markPathOf(r.identity)})
	if err != nil {
		return err
	}
	into.Inspection, into.log = replica.Inspect(st, logged), provenance
	return nil
}

// clusterIn returns the cluster that a store is known to belong to, if any. What cannot be read names nobody.
func clusterIn(st *store.Store, layout *cluster.Layout) string {
	if id := control.ClusterIn(st); id != "" {
		return id
	}
	var named []string
	for _, g := range st.Groups() {
		for key, err := range g.Keys(originKeyPrefix, "") {
			if err == nil {
				named = append(named, strings.TrimPrefix(key, originKeyPrefix))
			}
		}
		var policy auth.Policy
		if record, err := g.Record(auth.PolicyKey, hlc.Max); err == nil && json.Unmarshal(record.Value, &policy) == nil {
			named = append(named, policy.Signing.Cluster)
		}
	}
	if slices.Contains(named, layout.ID) {
		return layout.ID
	}
	// A restored cluster has its ancestors' records as well, so those count only where its own is known to be absent.
	ownOrigin := originKeyPrefix + layout.ID
	g := st.Group(layout.GroupOf(ownOrigin))
	if g == nil || g.Applied().Index == 0 {
		return ""
	}
	if version, err := g.VersionAt(ownOrigin, hlc.Max); version != 0 || err != nil {
		return ""
	}
	return cmp.Or(named...)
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

// testimony is what one peer says.
type testimony struct {
	facts                             cluster.Facts
	answered, holds, differs, related bool
	// running says that its data has been accepted, and trusted that it has or that its log is marked.
	running, trusted bool
}

func (r *rollCall) ask(ctx context.Context, n cluster.Node, data *inspection) testimony {
	g, err := r.greet(ctx, n)
	if err != nil || len(data.Samples()) == 0 {
		return testimony{facts: g.Facts}
	}
	theirs, err := peer.AskComparison(ctx, r.Dial, r.tls, n, data.Samples())
	ours, _ := data.Compare(ctx, theirs.Samples)
	t := testimony{facts: g.Facts, answered: err == nil, holds: len(theirs.Samples) > 0, running: g.Process != 0, trusted: g.Process != 0 || theirs.Marked}
	t.related = theirs.Related || ours.Related
	// A first write that was never committed looks like another cluster's, so something else must show that it is not.
	kin := t.related || t.trusted && (data.log == wal.Marked || data.accepted)
	t.differs = theirs.Differs || ours.Differs || (theirs.Disputed || ours.Disputed) && !kin
	return t
}

// settled reports whether something more than numbers is on this node's side. missing is how many peers have yet to answer.
func (in *inspection) settled(answers []testimony, missing int) bool {
	var differs, accepted, prevails bool
	for _, t := range answers {
		agrees := t.running && t.holds && !t.differs
		if agrees && t.related { // one that has only just started has applied nothing, and agrees with anyone
			return true
		}
		differs, accepted = differs || t.differs, accepted || agrees
		prevails = prevails || t.differs && (t.trusted || in.log != wal.Marked)
	}
	return in.log != wal.Displaced && !prevails && (in.proved() || accepted) && (missing == 0 || accepted && !differs)
}

func (r *rollCall) compareOnce(ctx context.Context, data *inspection) (passed bool) {
	_, err := r.FS.Stat(r.FS.PathJoin(r.Dir, acceptDataFile))
	data.accepted = err == nil
	proved := data.proved()
	layout := r.view.Layout()
	own, sharing := r.identity.Facts(layout), layout.PeersOf(r.self.ID)
	var asked []cluster.Node
	for i, n := range r.othersIn(layout) {
		if i < witnesses || slices.Contains(sharing, n.ID) {
			asked = append(asked, n)
		}
	}
	answers := askEach(asked, func(n cluster.Node) testimony { return r.ask(ctx, n, data) })
	var identities, histories ballot
	why := map[string]string{}
	for i, n := range asked {
		a, awaited := answers[i], !slices.Contains(r.excused(), n.Name)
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
		text := "this folder is from release 0.1.0, and takes no part until its peers' agree with it" + reasons + ". "
		if histories.differ > 0 {
			text += "One side has another cluster's data, and it may be the larger. Stop each node of that side, and attach its own data or give it an empty data folder, which it fills from the other replicas. "
		}
		if data.log == wal.Displaced {
			text += "This is not the data that the node last ran with on this machine. Attach that or, if this is its own and its newest, delete " + r.markPathOf(r.identity) + " and start it again. "
		}
		if !proved && data.log != wal.Displaced {
			text += "Nothing shows that this data is this cluster's, as after a reboot. Once you have checked that it is, create the file " + r.FS.PathJoin(r.Dir, acceptDataFile) + ". "
		}
		if identities.differ > 0 {
			text += "The node that differs from the rest has a damaged " + identityFile + ": put back a copy of its own. "
		}
		return text + "If a node is gone, start this one with --upgrade --upgrade-without NODE"
	})
	return ctx.Err() == nil && identities.passes(1) && histories.passes(layout.Replicas()/2) && data.settled(answers, histories.missing)
}
