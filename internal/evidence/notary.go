package evidence

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// digestTime is when a replica reports how far it has come, so that a failover loses little.
	digestTime = time.Second
	// digestStepBytes is hashed in well under a slice of the budget.
	digestStepBytes = 128 << 10
	// parallelGroups is how many groups one call reads at once.
	parallelGroups = 4
)

// Notary signs checkpoints and manifests, and checks history against checkpoints.
type Notary struct {
	signer   *Signer
	watch    *Watch
	router   *route.Router
	digest   *route.Method[*evidencepb.DigestRequest, *evidencepb.Digest]
	history  *route.Method[*evidencepb.HistoryRequest, *evidencepb.History]
	change   *route.Method[*evidencepb.Place, *recantpb.Change]
	tables   *route.Method[*evidencepb.TablesRequest, *evidencepb.Tables]
	rowFiles *route.Method[*evidencepb.RowFiles, *evidencepb.RowFiles]
	derived  *route.Method[*evidencepb.DerivedRequest, *evidencepb.Forgeries]
	// last reads a group's part of the last checkpoint, and keep replaces it.
	last, keep *route.Method[*evidencepb.Spans, *evidencepb.Spans]
	checks     longChecks
}

// NewNotary registers its methods with the watch's router.
func NewNotary(signer *Signer, watch *Watch) *Notary {
	n := &Notary{signer: signer, watch: watch, router: watch.router, checks: longChecks{running: map[*replica.Replica]*longCheck{}}}
	n.digest = route.Register(n.router, "evidence.Digest", route.AnyReplica, n.serveDigest)
	n.history = route.Register(n.router, "evidence.History", route.AnyReplica, n.serveHistory)
	n.change = route.Register(n.router, "evidence.Change", route.AnyReplica, serveChange)
	n.tables = route.Register(n.router, "evidence.Tables", route.AnyReplica, n.serveTables)
	n.rowFiles = route.Register(n.router, "evidence.RowFiles", route.AnyReplica, n.serveRowFiles)
	n.derived = route.Register(n.router, "evidence.Derived", route.AnyReplica, n.serveDerived)
	n.last = route.Register(n.router, "evidence.Last", route.Leader, serveLast)
	n.keep = route.Register(n.router, "evidence.Keep", route.Writes, serveKeep)
	return n
}

// SigningKey returns the key that checks the cluster's documents.
func (n *Notary) SigningKey() *recantpb.SigningKey {
	return &recantpb.SigningKey{Cluster: n.signer.cluster, Key: n.signer.PublicKey()}
}

// serveDigest reads the history files, and none of the hashes that the replica keeps. It fails unless the disk has those files, and the rows agree with them.
func (n *Notary) serveDigest(ctx context.Context, r *replica.Replica, req *evidencepb.DigestRequest) (*evidencepb.Digest, error) {
	at, upTo := placeOf(req.Start), hlc.Timestamp(req.UpTo)
	if err := n.router.ReachStamp(ctx, r, upTo); err != nil {
		return nil, err
	}
	if verifying := req.MaxChanges == 0; verifying {
		if err := r.Store().PrepareCheck(at.Stamp, upTo); err != nil {
			return nil, err
		}
	}
	job := n.watch.host.Budget.Start(budget.Export, req.Caller)
	defer job.Pause()
	step := func() error { return job.Step(ctx) }
	var seen tally
	var within uint64
	counted, shards := cluster.Span{First: req.FirstShard, Last: req.LastShard}, n.router.Layout().Shards
	limit := cmp.Or(req.MaxChanges, math.MaxInt32)
	for began := time.Now(); at.Stamp < upTo && seen.Changes < limit && time.Since(began) < digestTime; {
		fragment, _, err := r.Store().History(store.Range{After: at.Stamp, UpTo: upTo},
			int(limit-seen.Changes), digestStepBytes, step)
		if err != nil {
			return nil, err
		}
		changes, reached, err := store.Unpack(fragment, at.Stamp)
		if err == nil {
			err = r.Store().CheckStored(store.Range{After: at.Stamp, UpTo: reached}, step)
		}
		if err == nil {
			err = r.Store().MendLookups(store.Range{After: at.Stamp, UpTo: reached}, step)
		}
		if err != nil {
			return nil, err
		}
		at, within = store.Place{Stamp: reached, Chain: at.Chain.Extend(changes, seen.count)}, within+store.CountWithin(changes, counted, shards, r.Store().Partitions())
	}
	n.watch.hashed.Add(float64(seen.Changes))
	return &evidencepb.Digest{End: placeProto(at), Changes: seen.Changes, Sum: uint64(seen.Sum), Moment: uint64(seen.Moment), Within: within}, nil
}

func (n *Notary) serveHistory(ctx context.Context, r *replica.Replica, req *evidencepb.HistoryRequest) (*evidencepb.History, error) {
	span := store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)}
	if err := n.router.ReachStamp(ctx, r, span.UpTo); err != nil {
		return nil, err
	}
	if err := r.Store().PrepareCheck(span.After, span.UpTo); err != nil {
		return nil, err
	}
	job := n.watch.host.Budget.Start(budget.Export, req.Caller)
	defer job.Pause()
	step := func() error { return job.Step(ctx) }
	fragment, reached, err := r.Store().History(span, math.MaxInt, int(req.MaxBytes), step)
	if err == nil {
		err = r.Store().CheckStored(store.Range{After: span.After, UpTo: reached}, step)
	}
	return &evidencepb.History{Fragment: fragment}, err
}

func serveChange(_ context.Context, r *replica.Replica, at *evidencepb.Place) (*recantpb.Change, error) {
	c, err := r.Store().Change(hlc.Timestamp(at.Stamp))
	if err != nil {
		return nil, err
	}
	return c.Proto(nil), nil
}

func placeProto(p store.Place) *evidencepb.Place {
	return &evidencepb.Place{Stamp: uint64(p.Stamp), Chain: p.Chain[:]}
}

func tallyOf(d *evidencepb.Digest) tally {
	return tally{d.Changes, residue(d.Sum), residue(d.Moment)}
}
