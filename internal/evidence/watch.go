// Package evidence shows whether history has been altered. Replicas compare their hash chains, and
// one that differs from the majority is replaced. The cluster signs checkpoints of the chains, and
// manifests of exports, for others to keep. docs/evidence.md says what each proves.
package evidence

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// A comparison hashes one block on each replica. The pause between them doubles up to compareEvery,
	// and starts afresh while a replica is disputed.
	firstComparisonAfter = 500 * time.Millisecond
	compareEvery         = 10 * time.Second
	// answerWithin is how long a replica has to answer before it is left out of a comparison. A slow cluster gets answerRounds more.
	answerWithin, answerRounds = 2 * time.Second, 4
)

// verdict is the result of a comparison for the replica that made it, and a metric's label.
type verdict string

const (
	agreed     verdict = "agreed"     // a majority, itself included, has its chain
	diverged   verdict = "diverged"   // a majority has one other chain
	disputed   verdict = "disputed"   // some replica has another chain, and none has a majority
	unanswered verdict = "unanswered" // too few answered, and none of them differs
)

// majority returns the chain that more than half of a group's members have.
func majority(chains map[cluster.NodeID]store.Hash, members int) (store.Hash, bool) {
	votes := map[store.Hash]int{}
	for _, chain := range chains {
		if votes[chain]++; votes[chain] > members/2 {
			return chain, true
		}
	}
	return store.Hash{}, false
}

// judge compares a replica's chain with those of all that answered.
func judge(self cluster.NodeID, chains map[cluster.NodeID]store.Hash, members int) verdict {
	own, answered := chains[self]
	common, found := majority(chains, members)
	switch {
	case !answered:
		return unanswered
	case found && own == common:
		return agreed
	case found:
		return diverged
	}
	for _, chain := range chains {
		if chain != own {
			return disputed
		}
	}
	return unanswered
}

// Watch compares each of a node's replicas with the rest of its group. A replica judges only itself.
type Watch struct {
	router   *route.Router
	host     *replica.Host
	keepIn   string
	chain    *route.Method[*evidencepb.Place, *evidencepb.Place]
	verdicts *prometheus.CounterVec
	hashed   prometheus.Counter
	// trusts has a *trust for each *replica.Replica.
	trusts sync.Map
	// distrusted is nudged when a new replica needs a first comparison.
	distrusted chan struct{}
}

// NewWatch returns a watch that keeps the files of diverged replicas under keepIn.
func NewWatch(rt *route.Router, host *replica.Host, keepIn string, metrics prometheus.Registerer) *Watch {
	w := &Watch{router: rt, host: host, keepIn: keepIn, distrusted: make(chan struct{}, 1), verdicts: prometheus.NewCounterVec(prometheus.CounterOpts{
		Namespace: "recant", Name: "chain_comparisons_total", Help: "Comparisons of a replica's hash chain with its group's, by result.",
	}, []string{"result"})}
	for _, v := range []verdict{agreed, diverged, disputed, unanswered} {
		w.verdicts.WithLabelValues(string(v))
	}
	w.hashed = prometheus.NewCounter(prometheus.CounterOpts{
		Namespace: "recant", Name: "changes_hashed_total", Help: "Changes that were read from this node's history for checkpoints and their verification.",
	})
	metrics.MustRegister(w.verdicts, w.hashed, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Namespace: "recant", Name: "diverged_histories", Help: "Histories that differed from the majority's, and are kept in data/diverged.",
	}, func() float64 {
		kept, _ := host.WAL.FS.List(keepIn) // there is no such folder until one has
		return float64(len(kept))
	}))
	w.distrustAll()
	rt.Withhold(w.withholds)
	w.chain = route.Register(rt, "evidence.Chain", route.AnyReplica, w.serveChain)
	return w
}

func (w *Watch) serveChain(ctx context.Context, r *replica.Replica, at *evidencepb.Place) (*evidencepb.Place, error) {
	if err := w.router.ReachStamp(ctx, r, hlc.Timestamp(at.Stamp)); err != nil {
		return nil, err
	}
	chain, err := r.Store().Chain(hlc.Timestamp(at.Stamp))
	return &evidencepb.Place{Stamp: at.Stamp, Chain: chain[:]}, err
}

// Run compares until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	var first sync.WaitGroup
	defer first.Wait()
	first.Go(func() { w.compareNew(ctx) })
	for pause := firstComparisonAfter; wait.Sleep(ctx, pause); pause = min(2*pause, compareEvery) {
		w.forgetDropped()
		for _, r := range w.host.Replicas() {
			if w.compare(ctx, r); w.Disputed(r) && !r.Fenced() {
				pause = firstComparisonAfter / 2
			}
		}
	}
}

// awaitsRepair reports whether a replica has no use for a comparison. A damaged one needs its first, to serve what is sound.
func (w *Watch) awaitsRepair(r *replica.Replica) bool {
	return r.Store().Damaged() && (r.Store().Disowned() != nil || !w.trustOf(r).uncompared.Load())
}

func (w *Watch) compare(ctx context.Context, r *replica.Replica) verdict {
	stamp := r.Store().Applied().Stamp
	if stamp == 0 || w.awaitsRepair(r) || ctx.Err() != nil {
		return unanswered
	}
	members := r.Voters()
	chains := w.ask(ctx, r.ID(), members, stamp)
	var listed []string
	for id, chain := range chains {
		listed = append(listed, fmt.Sprintf("%s %x", w.router.Layout().Node(id).Name, chain))
	}
	slices.Sort(listed)
	log := w.host.Log.With("shards", r.String(), "at", stamp, "chains", listed)
	result := judge(w.host.Self, chains, len(members))
	if slices.Equal(members, []cluster.NodeID{w.host.Self}) { // even if damage hides its chain, as nobody could differ
		result = agreed
	}
	trust := w.trustOf(r)
	trust.judging.Lock()
	defer trust.judging.Unlock()
	if w.awaitsRepair(r) { // a comparison beside this one has disowned it
		return unanswered
	}
	if result == diverged && !trust.convicts(r) {
		return diverged
	}
	defer w.verdicts.WithLabelValues(string(result)).Inc()
	switch result {
	case agreed:
		trust.clear()
	case disputed:
		if !trust.disputed.Swap(true) {
			log.Error("the replicas' histories differ, and no majority agrees; this one serves nothing until one does. Start the missing nodes, or run recant verify with a checkpoint")
		}
	case diverged:
		defer trust.clear()
		dir := filepath.Join(w.keepIn, fmt.Sprintf("%d-%s", r.ID(), w.router.Clock().Now()))
		log.Error("this replica's history differs from the majority's; it stops serving until it is replaced", "evidence", dir)
		reason := fmt.Sprintf("The hash chains of %s at %s:\n%s\n", r, stamp, strings.Join(listed, "\n"))
		if err := r.Store().Disown(dir, reason); err != nil {
			log.Error("could not keep all the evidence", "error", err)
		}
	}
	return result
}

// ask returns the chain at a stamp of each member that answers in time. It waits no longer once most agree with this node.
func (w *Watch) ask(ctx context.Context, g cluster.GroupID, members []cluster.NodeID, stamp hlc.Timestamp) map[cluster.NodeID]store.Hash {
	ctx, cancel := context.WithTimeout(ctx, w.host.Peers.Stretch(answerWithin, answerRounds))
	defer cancel()
	chains := map[cluster.NodeID]store.Hash{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range members {
		calls.Go(func() {
			if at, err := w.chain.CallOn(ctx, id, g, &evidencepb.Place{Stamp: uint64(stamp)}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				if chains[id] = placeOf(at).Chain; judge(w.host.Self, chains, len(members)) == agreed {
					cancel()
				}
			}
		})
	}
	calls.Wait()
	return chains
}

func placeOf(p *evidencepb.Place) store.Place {
	place := store.Place{Stamp: hlc.Timestamp(p.GetStamp())}
	copy(place.Chain[:], p.GetChain())
	return place
}

// majorityChain returns the chain that most of a group's replicas keep at a stamp.
func (w *Watch) majorityChain(ctx context.Context, g cluster.GroupID, stamp hlc.Timestamp) (store.Hash, error) {
	for range replicaAttempts {
		members := w.router.Layout().Established(g)
		if chain, ok := majority(w.ask(ctx, g, members, stamp), len(members)); ok {
			return chain, nil
		}
		if w.router.Layout().Ended(g) {
			return store.Hash{}, route.ErrDivided
		}
		if !wait.Sleep(ctx, replicaPause) {
			break
		}
	}
	return store.Hash{}, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "no majority of the replicas of %s answers with one hash chain", w.router.Layout().Describe(g))
}
