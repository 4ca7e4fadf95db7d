package index

// This file says which replicas have a follower (follow.go), and when.

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/contain"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store/rowfeed"
)

const (
	tendEvery = time.Second
	// A replica that does not lead rests after a failure, for twice as long each time.
	firstRest, longestRest = 2 * time.Second, time.Hour
	// An heir shares its parent's marks for shareFor, and then reads its own. By then many have moved to other nodes.
	shareFor = time.Minute
	// A replica puts off asking to lead for up to readyPatience, while it reads its marks.
	readyPatience = 30 * time.Second
)

// kept is what the node holds for one replica.
type kept struct {
	replica *replica.Replica
	hurry   *hurry
	// serving is nil while reads have to look their marks up.
	serving atomic.Pointer[follower]

	// The rest is under the lock of the keeper. next is being read, and will then serve.
	next             *follower
	began, notBefore time.Time
	failures         int
	warnings         rate.Sometimes
}

// keeper has them all.
type keeper struct {
	host *replica.Host
	room *marks.Room
	work wait.Group
	ctx  context.Context
	end  context.CancelFunc

	byReplica sync.Map // *replica.Replica to *kept
	mu        sync.Mutex
}

func newKeeper(host *replica.Host, markBytes int64) *keeper {
	k := &keeper{host: host, room: marks.NewRoom(markBytes)}
	k.ctx, k.end = context.WithCancel(context.Background())
	host.Companion = k
	return k
}

// Run keeps the marks of the node's replicas until ctx ends.
func (s *Index) Run(ctx context.Context) {
	k := s.keeper
	defer k.work.Close()
	defer k.end()
	for again := true; again; again = wait.Sleep(ctx, tendEvery) {
		for _, r := range k.host.Replicas() {
			if r.ID() != cluster.ControlGroup {
				k.tend(k.of(r))
			}
		}
		for r, held := range k.byReplica.Range {
			if r.(*replica.Replica).Dropped() {
				k.tend(held.(*kept))
				k.byReplica.Delete(r)
			}
		}
	}
}

func (k *keeper) of(r *replica.Replica) *kept {
	held, ok := k.byReplica.Load(r)
	if !ok {
		held, _ = k.byReplica.LoadOrStore(r, &kept{replica: r, hurry: newHurry(k.host.Budget.Slots()), warnings: rate.Sometimes{Interval: time.Minute}})
	}
	return held.(*kept)
}

func (k *keeper) leads(r *replica.Replica) bool { return r.Leader() == k.host.Self }

// crowds reports whether a follower must make room. Leaders have the last half to themselves.
func (k *keeper) crowds(f *follower) bool {
	return k.room.HalfTaken() && !k.leads(f.replica) && f.marks.Any()
}

// tend starts or stops a replica's followers.
func (k *keeper) tend(held *kept) {
	k.mu.Lock()
	defer k.mu.Unlock()
	r, serving := held.replica, held.serving.Load()
	for _, f := range []*follower{serving, held.next} {
		// Marks that once ran out of room stay so, and a later term may find enough.
		if f != nil && (r.Dropped() || k.crowds(f) || !k.leads(r) && f.marks.Spilled()) {
			f.stop()
		}
	}
	if held.next != nil || r.Dropped() || r.Sealed() {
		return
	}
	maySpare := time.Now().After(held.notBefore) && !k.room.HalfTaken() && r.Store().Whole() && !r.Store().Damaged()
	if serving == nil && (k.leads(r) || maySpare) || serving != nil && serving.inherited && maySpare && time.Since(held.began) > shareFor {
		f := k.newFollower(r, marks.New(k.room))
		held.next, held.began = f, time.Now()
		k.start(held, f, func(ctx context.Context) error {
			job := k.host.Budget.Start(budget.Trace, "marks")
			defer job.Pause()
			return f.load(k.guard(f, func() error { return held.hurry.step(ctx, job) }))
		})
	}
}

func (k *keeper) newFollower(r *replica.Replica, m *marks.Marks) *follower {
	f := &follower{replica: r, marks: m, begun: make(chan struct{}), sources: map[string]source{}}
	f.feed = r.Store().RollbackRows.Open(func(row string) bool { return bearsOnMarks(row) || f.bearsOnPlans(row) }, maxFeedBytes)
	f.stop = sync.OnceFunc(func() { f.feed.Close(); m.Close() })
	return f
}

// guard has a step fail once its follower's work is in vain.
func (k *keeper) guard(f *follower, step func() error) func() error {
	return func() error {
		if err := f.feed.Err(); err != nil {
			return err
		}
		if k.crowds(f) {
			return errNoRoom
		}
		return step()
	}
}

// start runs a follower, which serves from when it is first level with its store.
func (k *keeper) start(held *kept, f *follower, begin func(context.Context) error) {
	begun := sync.OnceFunc(func() { close(f.begun) })
	run := func() (err error) {
		defer contain.Panic(&err)
		if err := begin(k.ctx); err != nil {
			return err
		}
		begun()
		breather, first := k.host.Budget.Breather(), !f.inherited
		level := func() {
			if first {
				first = false
				replaced := held.serving.Swap(f)
				k.work.Go(func() { k.promote(held, f, replaced) }) // which must wait for the feed's lock
			}
		}
		return f.follow(k.ctx, level, k.guard(f, func() error { breather.Step(); return nil }))
	}
	started := k.work.Go(func() {
		err := run()
		f.stop()
		begun()
		k.retire(held, f, err)
	})
	if !started {
		f.stop()
		begun()
	}
}

func (k *keeper) promote(held *kept, f, replaced *follower) {
	if replaced != nil {
		replaced.stop()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if held.next == f {
		held.next = nil
	}
}

func (k *keeper) retire(held *kept, f *follower, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	wasServing := held.serving.CompareAndSwap(f, nil)
	if held.next == f {
		held.next = nil
	} else if !wasServing {
		return // another has taken its place
	}
	if errors.Is(err, rowfeed.ErrReplaced) || k.ctx.Err() != nil || held.replica.Dropped() {
		return
	}
	held.notBefore = time.Now().Add(min(firstRest<<min(held.failures, 16), longestRest))
	if held.failures++; !errors.Is(err, errNoRoom) && !errors.Is(err, rowfeed.ErrClosed) {
		held.warnings.Do(func() {
			k.host.Log.Warn("could not keep the marks of open conflicts, so reads look them up", "shards", held.replica, "error", err)
		})
	}
}

// Divided has an heir share its parent's marks. It is called before the heir applies anything.
func (k *keeper) Divided(parent, heir *replica.Replica) {
	from := k.of(parent).serving.Load()
	if from == nil || !from.marks.Share() {
		return
	}
	held, f := k.of(heir), k.newFollower(heir, from.marks)
	f.inherited = true
	f.planned.Store(from.planned.Load())
	k.mu.Lock()
	defer k.mu.Unlock()
	if held.began = time.Now(); !held.serving.CompareAndSwap(nil, f) {
		f.stop()
		return
	}
	k.start(held, f, func(ctx context.Context) error { return f.inherit(ctx, from) })
}

// Ready is false while a replica's marks are on their way, as its callers would have to look theirs up.
func (k *keeper) Ready(r *replica.Replica) bool {
	held := k.of(r)
	k.tend(held)
	k.mu.Lock()
	defer k.mu.Unlock()
	return held.serving.Load() != nil || held.next == nil || time.Since(held.began) > readyPatience
}

// awaitAttempt is for a leader whose replica has no follower. It starts one if need be, and waits until that may serve, or be tried again.
func (k *keeper) awaitAttempt(ctx context.Context, held *kept) {
	k.tend(held)
	k.mu.Lock()
	next := held.next
	k.mu.Unlock()
	switch {
	case next != nil && next.await(ctx) != nil, next == nil && held.current(ctx) == nil:
		wait.Sleep(ctx, tendEvery)
	case held.serving.Load() == nil: // it has yet to be level
		wait.Sleep(ctx, time.Millisecond)
	}
}

// current returns a replica's follower once that has all that was applied before the call, or nil if it has none.
func (held *kept) current(ctx context.Context) *follower {
	for {
		f := held.serving.Load()
		if f == nil || f.await(ctx) == nil {
			return f
		}
		if held.serving.Load() == f {
			return nil
		}
	}
}
