// Package signin keeps a node's copy of the sign-in policy up to date.
//
// Requests are judged by that copy, so they never wait for the policy's shard. A node that cannot
// reach the shard takes any newer copy that another leader has, and otherwise goes by its own, which
// it saves so that a restart forgets no revocation. One that reaches no shard at all stops answering for the past.
package signin

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	pollEvery = time.Second
	// askLimit keeps a shard that is down from holding up the others' answers.
	askLimit = time.Second
	// isolatedAfter is how long a copy is trusted once no leader with a majority answers. It outlasts several elections.
	isolatedAfter = 10 * time.Second
	// minGap bounds the polls that tokens with unknown keys can cause.
	minGap = 10 * time.Millisecond
	// maxWitnesses keeps a large cluster's nodes from all calling each other. News spreads from one to the next.
	maxWitnesses = 24
)

// Copy is where a node keeps the policy between runs.
type Copy interface {
	// Load returns version zero if nothing has been saved.
	Load() (version hlc.Timestamp, value []byte, err error)
	Save(version hlc.Timestamp, value []byte) error
}

// Follower polls for the policy, and hands it to a signer.
type Follower struct {
	signer *auth.Signer
	router *route.Router
	log    *slog.Logger
	// Each takes the version that the asker has, and replies with a value only if it has a later one.
	confirmed, secondHand *route.Method[*wire.Stamp, *recantpb.Record]

	disk  Copy
	saved hlc.Timestamp
	// witnesses are the groups whose leaders are asked while the policy's own shard does not answer.
	witnesses []cluster.GroupID
	// sure says that the last poll reached the policy's leader.
	sure bool

	// next is the poll that has not yet begun, so its answer covers whatever has happened by now.
	next  atomic.Pointer[poll]
	hurry chan struct{}
	// informedAt is when the last poll that any leader answered began, and confirmedAt that for the policy's own.
	informedAt, confirmedAt atomic.Pointer[time.Time]
}

type poll struct {
	done chan struct{}
	err  error
}

// New registers the follower's methods, and gives the signer the saved policy.
func New(signer *auth.Signer, rt *route.Router, disk Copy, metrics prometheus.Registerer, log *slog.Logger) (*Follower, error) {
	version, value, err := disk.Load()
	if err != nil {
		return nil, err
	}
	f := &Follower{signer: signer, router: rt, log: log, disk: disk, saved: version, hurry: make(chan struct{}, 1)}
	f.confirmed = route.Register(rt, "signin.Confirmed", route.Leader, f.readPolicy)
	f.secondHand = route.Register(rt, "signin.SecondHand", route.Leader, f.shareCopy)
	f.next.Store(&poll{done: make(chan struct{})})
	f.confirmedAt.Store(new(time.Now()))
	signer.Refresh = f.refresh
	metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "recant_signin_age_seconds", Help: "Time since this node was sure that it knew of every revocation."},
		func() float64 { return time.Since(*f.confirmedAt.Load()).Seconds() }))
	return f, signer.Adopt(version, value)
}

// Informed reports whether any leader has told this node of the policy since it started.
func (f *Follower) Informed() bool { return f.informedAt.Load() != nil }

// InTouch returns an error if this node is cut off from every shard, and so cannot hear of revocations.
func (f *Follower) InTouch() error {
	recent := func() bool {
		at := f.informedAt.Load()
		return at != nil && time.Since(*at) < isolatedAfter
	}
	if recent() || f.refresh() == nil || recent() {
		return nil
	}
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE,
		"this node reaches no shard's majority, so it cannot tell whether the token has been revoked; ask another node")
}

func (f *Follower) refresh() error {
	p := f.next.Load()
	wait.Nudge(f.hurry)
	<-p.done
	return p.err
}

// Run polls until ctx ends.
func (f *Follower) Run(ctx context.Context) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		p := f.next.Swap(&poll{done: make(chan struct{})})
		p.err = f.poll(ctx)
		close(p.done)
		f.save()
		if time.Sleep(minGap); f.Informed() {
			select {
			case <-ticker.C:
			case <-f.hurry:
			case <-ctx.Done():
			}
		}
	}
	last := f.next.Load()
	last.err = errors.New("the node is stopping")
	close(last.done)
}

// poll returns nil if the signer now has the newest policy.
func (f *Follower) poll(ctx context.Context) error {
	began, layout := time.Now(), f.router.Layout()
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	var others sync.WaitGroup
	defer others.Wait()
	defer cancel()
	if !f.sure {
		if len(f.witnesses) == 0 || slices.ContainsFunc(f.witnesses, layout.Ended) {
			f.witnesses = layout.AllGroups()
			rand.Shuffle(len(f.witnesses), reflect.Swapper(f.witnesses))
			f.witnesses = f.witnesses[:min(len(f.witnesses), maxWitnesses)]
		}
		// The leaders of the shards that this node can still serve may have heard more.
		others.Go(func() { _ = f.ask(ctx, f.secondHand, f.witnesses...) })
	}
	err := f.ask(ctx, f.confirmed, layout.GroupOf(auth.PolicyKey))
	if f.sure = err == nil; f.sure {
		f.confirmedAt.Store(&began)
	}
	return err
}

// ask adopts the newest of the groups' answers. It fails if any group does.
func (f *Follower) ask(ctx context.Context, method *route.Method[*wire.Stamp, *recantpb.Record], groups ...cluster.GroupID) (err error) {
	began := time.Now()
	known, _ := f.signer.Adopted()
	reqs := map[cluster.GroupID]*wire.Stamp{}
	for _, g := range groups {
		reqs[g] = &wire.Stamp{At: uint64(known)}
	}
	for _, result := range method.CallEach(ctx, reqs) {
		if result.Err == nil {
			result.Err = f.signer.Adopt(hlc.Timestamp(result.Resp.Version), result.Resp.Value)
		}
		if result.Err != nil {
			err = result.Err
		} else {
			f.informedAt.Store(&began)
		}
	}
	return err
}

func (f *Follower) readPolicy(ctx context.Context, r *replica.Replica, known *wire.Stamp) (*recantpb.Record, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	version, err := r.Store().VersionAt(auth.PolicyKey, hlc.Max)
	if err != nil || uint64(version) <= known.At {
		return &recantpb.Record{}, err
	}
	value, err := r.Store().Value(version)
	return &recantpb.Record{Version: uint64(version), Value: value}, err
}

func (f *Follower) shareCopy(ctx context.Context, r *replica.Replica, known *wire.Stamp) (*recantpb.Record, error) {
	if _, err := r.Confirm(ctx); err != nil { // or a node that has just been cut off would vouch for itself
		return nil, err
	}
	if version, value := f.signer.Adopted(); uint64(version) > known.At {
		return &recantpb.Record{Version: uint64(version), Value: value}, nil
	}
	return &recantpb.Record{}, nil
}

// save leaves a failure for the next poll to mend.
func (f *Follower) save() {
	version, value := f.signer.Adopted()
	if version == f.saved {
		return
	}
	if err := f.disk.Save(version, value); err != nil {
		f.log.Warn("could not save the sign-in policy", "error", err)
		return
	}
	f.saved = version
}
