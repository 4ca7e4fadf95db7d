// Package signin keeps a node's copy of the sign-in policy up to date, and says whether it can be trusted.
//
// Requests are judged by that copy, but only if the node was sure within the last two seconds that it
// lacked no acknowledged change. It becomes sure in any of three ways:
//
//   - The leader of the policy's group answers. A node asks it once a second.
//   - More than half of the keepers answer. A change is acknowledged only once at least half of them have
//     saved it, so one of those has it. This keeps sound shards in service while the policy's own is down.
//     A keeper whose folder may be an old one does not count (current.go), and roster.go says how the keepers change.
//   - A keeper that was sure answers, and says how long ago that was.
//
// Each answer counts from when it was asked for, so a pause or a slow link cannot make old news look new.
// recovered.go says with which policy a recovery goes on.
package signin

import (
	"context"
	"errors"
	"log/slog"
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
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	pollEvery = time.Second
	// trustFor is how long after a change has been acknowledged some node may still go by the old policy.
	trustFor = 2 * time.Second
	// minGap bounds the polls that tokens with unknown keys can cause.
	minGap = 10 * time.Millisecond
)

// Waits for an answer are counted in ticks, of which a node that cannot run has none.
const (
	tick = 100 * time.Millisecond
	// keepersAfter leaves the leader time to answer first, and the keepers time before trustFor is over.
	keepersAfter = 2
	// A request waits until the node has asked in vain for longPatience, which outlasts an election, and for shortPatience itself.
	shortPatience, longPatience = 10, 30
)

// Follower polls for the policy, and hands it to a signer.
type Follower struct {
	// Mirrored returns the last version of a record that this node has logged for the standby, or zero. Set it before the node runs.
	Mirrored func(key string) (hlc.Timestamp, []byte)

	signer  *auth.Signer
	router  *route.Router
	host    *replica.Host
	copy    *savedCopy
	records Recorder
	// confirmed takes the version that the asker has, and replies with the record, key included, only if that is at another.
	confirmed *route.Method[*wire.Stamp, *recantpb.Record]
	// amend is for amendDeferred, whose leader takes one call at a time.
	amend    *route.Method[*recantpb.Record, *recantpb.Record]
	amending sync.Mutex
	// seats asks a group which incarnations it knows.
	seats   *route.Method[*wire.Standing, *wire.Standing]
	hurry   chan struct{}
	started time.Time

	// state is read without the lock, and replaced under it.
	state atomic.Pointer[state]
	mu    sync.Mutex
	// wanted is the latest moment that a request needs the node to be sure of.
	wanted time.Time
	// asking has when the last call to each node began, while it is under way. Zero stands for the leader.
	asking map[cluster.NodeID]time.Time
	// heard has, for each keeper whose copy is whole, when it was last asked and answered.
	heard map[cluster.NodeID]time.Time
	// led is when this node last asked a keeper while either of them led a group.
	led time.Time
}

// state does not change. Its successor closes replaced.
type state struct {
	// Invariant: the signer has every change that was acknowledged before sureAt. It is zero until the first answer.
	sureAt time.Time
	// ticks counts those at which an answer was due, and inVain those since sureAt last moved.
	ticks, inVain int
	stopped       bool
	replaced      chan struct{}
}

// age returns how long before now the node was sure. The monotonic clock misses the time for which
// a machine was suspended, so the wall clock is asked too. A step of that costs only an early poll.
func (s *state) age(now time.Time) time.Duration {
	if s.sureAt.After(now) {
		return 0
	}
	return max(now.Sub(s.sureAt), now.Round(0).Sub(s.sureAt))
}

// New registers the follower's methods, and gives the signer the saved policy.
func New(signer *auth.Signer, rt *route.Router, host *replica.Host, recs Recorder, file File, metrics prometheus.Registerer, log *slog.Logger) *Follower {
	owner := func() string { return rt.Layout().ID + rt.Layout().Epoch }
	f := &Follower{
		signer: signer, router: rt, host: host, records: recs, copy: loadCopy(signer, owner, file, log), hurry: make(chan struct{}, 1), started: time.Now(),
		asking: map[cluster.NodeID]time.Time{}, heard: map[cluster.NodeID]time.Time{},
	}
	f.state.Store(&state{replaced: make(chan struct{})})
	f.confirmed = route.Register(rt, "signin.Confirmed", route.Leader, f.readPolicy)
	f.amend = route.Register(rt, "signin.Amend", route.Leader, f.handleAmend)
	f.seats = route.Register(rt, "signin.Seats", route.Leader, readSeats)
	wire.RegisterSignInServer(host.Peers.Services(), keeper{follower: f})
	signer.Refresh = func() error { return f.await(context.Background(), time.Now(), 0, f.patient) }
	metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "recant_signin_age_seconds", Help: "Time since this node was sure that it knew of every revocation."},
		func() float64 { return min(f.state.Load().age(time.Now()), time.Since(f.started)).Seconds() }))
	return f
}

// Confirm returns nil once the signer's policy is new enough to judge a request that arrived at the given time.
func (f *Follower) Confirm(ctx context.Context, arrived time.Time) error {
	return f.await(ctx, arrived, trustFor, f.patient)
}

// TryConfirm is Confirm for the calls that must work on a node that is cut off. Once that is plain, it
// returns nil at once, and the node's copy has to do. It fails if the copy was lost to damage.
func (f *Follower) TryConfirm(ctx context.Context, arrived time.Time) error {
	err := f.await(ctx, arrived, trustFor, func(_, now *state) bool {
		return now.inVain >= longPatience || now.inVain >= shortPatience && !now.sureAt.IsZero()
	})
	if errors.As(err, new(unsureError)) && !f.copy.lost() {
		return nil
	}
	return err
}

// await returns nil once the node has been sure no longer than slack before a moment.
func (f *Follower) await(ctx context.Context, moment time.Time, slack time.Duration, giveUp func(first, now *state) bool) error {
	first := f.state.Load()
	if first.age(moment) <= slack {
		return nil
	}
	f.mu.Lock()
	if moment.After(f.wanted) {
		f.wanted = moment
	}
	f.mu.Unlock()
	wait.Nudge(f.hurry)
	for now := first; now.age(moment) > slack; now = f.state.Load() {
		if now.stopped {
			return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the node is stopping")
		} else if giveUp(first, now) {
			return f.unsure()
		}
		select {
		case <-now.replaced:
		case <-ctx.Done():
			return f.unsure().cause
		}
	}
	return nil
}

func (f *Follower) change(edit func(*state)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := *f.state.Load()
	edit(&next)
	next.replaced = make(chan struct{})
	close(f.state.Swap(&next).replaced)
}

// noteSure says that the signer has every change that was acknowledged before a moment.
func (f *Follower) noteSure(at time.Time) {
	// Older news may lack what was revoked just before the start, or what this node saved in its last run.
	if !at.After(f.started) {
		return
	}
	f.copy.dropUnchecked()
	f.copy.noteWhole()
	f.change(func(s *state) {
		if at.After(s.sureAt) {
			s.sureAt, s.inVain = at, 0
		}
	})
}

// Run polls until ctx ends.
func (f *Follower) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer f.change(func(s *state) { s.stopped = true })
	tasks.Go(func() { f.copy.run(ctx) })
	tasks.Go(func() { f.followMembers(ctx) })
	tasks.Go(func() { f.stayCurrent(ctx) })
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for ticked := false; ctx.Err() == nil; {
		if f.due() {
			f.begin(ctx, &tasks, 0, f.askLeader)
			if ticked {
				f.change(func(s *state) { s.ticks, s.inVain = s.ticks+1, s.inVain+1 })
			}
			if ticked && f.state.Load().inVain > keepersAfter {
				for _, id := range slices.Concat(f.keepers(), f.mirrors()) {
					f.begin(ctx, &tasks, id, func(ctx context.Context) error { return f.askKeeper(ctx, id) })
				}
			}
		}
		time.Sleep(minGap)
		select {
		case <-ticker.C:
			ticked = true
		case <-f.hurry:
			ticked = false
		case <-ctx.Done():
		}
	}
}

func (f *Follower) due() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.state.Load()
	return s.age(time.Now()) >= pollEvery-tick || s.sureAt.Before(f.wanted)
}

// begin starts a call, unless the last one to that node is still under way. So none holds up another.
func (f *Follower) begin(ctx context.Context, tasks *sync.WaitGroup, to cluster.NodeID, ask func(context.Context) error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last, underWay := f.asking[to]; underWay && !f.overlaps(to, last) {
		return
	}
	began := time.Now()
	f.asking[to] = began
	tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, f.askLimit())
		defer cancel()
		err := ask(ctx)
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.asking[to].Equal(began) {
			delete(f.asking, to)
		}
		if err == nil { // a request that came meanwhile may need a later answer
			wait.Nudge(f.hurry)
		}
	})
}

func (f *Follower) askLeader(ctx context.Context) error {
	began := time.Now()
	known, _ := f.signer.Adopted()
	// Unlike Call, this goes through a relay in a large cluster.
	group := f.router.Layout().GroupOf(auth.PolicyKey)
	answers, err := f.confirmed.CallAll(ctx, map[cluster.GroupID]*wire.Stamp{group: {At: uint64(known)}})
	if err != nil {
		return err
	}
	stored := answers[group]
	if err := f.copy.adopt(hlc.Timestamp(stored.Version), stored.Value); err != nil {
		return err
	}
	f.noteSure(began)
	return nil
}

func (f *Follower) readPolicy(ctx context.Context, r *replica.Replica, known *wire.Stamp) (*recantpb.Record, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	version, err := r.Store().VersionAt(auth.PolicyKey, hlc.Max)
	if err != nil || uint64(version) == known.At {
		return &recantpb.Record{}, err
	}
	stored := &recantpb.Record{Key: auth.PolicyKey, Version: uint64(version)}
	if version != 0 {
		stored.Value, err = r.Store().Value(version)
	}
	if own, value := f.signer.Adopted(); errors.Is(err, store.ErrMissing) && own >= version {
		return &recantpb.Record{Key: auth.PolicyKey, Version: uint64(own), Value: value}, nil
	}
	return stored, err
}
