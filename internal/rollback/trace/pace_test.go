package trace

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// delayed has a world take calls side by side, each after a delay. It is for a bubble.
type delayed struct {
	*world
	// delay is for a request, or with none for an entry that is given.
	delay func(cluster.GroupID, *pb.StepRequest) time.Duration
	// turn is a lock, but one for which time passes.
	turn chan struct{}
}

func delayedDriver(t *testing.T, w *world, delay func(cluster.GroupID, *pb.StepRequest) time.Duration) *Driver {
	t.Helper()
	d := w.driver(t)
	d.Cluster, d.newPost = &delayed{w, delay, make(chan struct{}, 1)}, newCalls
	return d
}

func (d *delayed) lock() (unlock func()) {
	d.turn <- struct{}{}
	return func() { <-d.turn }
}

func (d *delayed) Groups() Groups {
	defer d.lock()()
	return d.world.Groups()
}

func (d *delayed) Give(ctx context.Context, entry *pb.News) {
	if wait.Sleep(ctx, d.delay(0, nil)) {
		d.memory.Hold(entry)
	}
}

func (d *delayed) Call(ctx context.Context, reqs Requests) (Replies, error) {
	for g, req := range reqs {
		if !wait.Sleep(ctx, d.delay(g, req)) {
			return nil, ctx.Err()
		}
	}
	defer d.lock()()
	return d.world.Call(ctx, reqs)
}

func TestAChainWaitsOnlyForTheGroupsThatItConcerns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hops, quick, slow = 200, time.Millisecond, 20 * time.Millisecond
		w, last := newWorld(3, 1, 0), change.Ref{}
		w.length, w.format = plenty, format.Newest
		for i := 0; len(w.byRef) <= hops; i++ {
			e := &entry{Change: change.Change{Key: fmt.Sprint(i), Version: hlc.Timestamp(2 + i)}, kind: Target}
			if last.Version != 0 {
				e.kind, e.Reads = Overwrite, []change.Ref{last}
			}
			if w.groupOf(e.Key).id != 1 {
				w.add(e)
				last = e.ref()
			}
		}
		d, began := delayedDriver(t, w, func(g cluster.GroupID, _ *pb.StepRequest) time.Duration {
			return map[bool]time.Duration{true: slow, false: quick}[g == 1]
		}), time.Now()
		if err := d.Advance(t.Context(), last.Version, true, func() {}); err != nil || d.Saved().Derived != hops {
			t.Fatalf("%+v: %v", d.Saved(), err)
		}
		if took := time.Since(began); took > hops*slow/4 {
			t.Errorf("it took %v", took)
		}
	})
}

func TestGroupsAtTheirOwnPacesGiveTheOraclesSpans(t *testing.T) {
	for seed := range seeds(60) {
		synctest.Test(t, func(t *testing.T) {
			oracle, _, end := sparseWorld(seed)
			w, _, _ := sparseWorld(seed)
			w.length, w.loseOneIn, w.failOneIn = plenty, 200*int(seed%2), 300*int(seed%3/2)
			w.format = []format.Number{withoutKeptSearches, format.Newest, format.Newest}[seed/6%3]
			var mu sync.Mutex
			calls := seed
			d := delayedDriver(t, w, func(cluster.GroupID, *pb.StepRequest) time.Duration {
				mu.Lock()
				defer mu.Unlock()
				calls++
				return time.Millisecond << (scatter(hlc.Timestamp(calls)) >> 32 % 12)
			})
			for err := errInjected; err != nil; err = d.Advance(t.Context(), end, true, func() {}) {
				if !errors.Is(err, errInjected) {
					t.Fatal(err)
				}
			}
			if got, want := traced(t, w, end), swept(t, oracle, end); !slices.Equal(got, want) {
				t.Fatalf("seed %d: got\n%v, want\n%v", seed, got, want)
			}
		})
	}
}

// addTargets gives a chain's world so many more, in any groups.
func addTargets(w *world, n int) *world {
	for i := range hlc.Timestamp(n) {
		w.add(&entry{Change: change.Change{Key: fmt.Sprint("bad/", i), Version: chainEnd - hlc.Timestamp(n) + i}, kind: Target})
	}
	return w
}

func TestANewLeaderIsSentOnlyTheNewsThatItsNodeLacks(t *testing.T) {
	// After a recovery it has to hear all the log. Otherwise it needs no entry that its group has heard.
	for _, c := range []struct{ lacks, recovered bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		const targets = 3000
		sent := 0
		w, e := searchedChain(format.Newest, false, func(g *group, req *pb.StepRequest) {
			if w := g.world; g.id == 1 && w.calls == 80 {
				if g.lose(); c.lacks {
					w.memory.given.dropWhile(func(shelved) bool { return true })
				}
				if c.recovered {
					w.gaps++
				}
			}
			for _, e := range req.GetNews() {
				sent += len(e.GetTold().GetTainted())
			}
		})
		w.roundBytes = plenty
		if !slices.Equal(traced(t, addTargets(w, targets), chainEnd), swept(t, addTargets(chainWorld(chainHops, false), targets), chainEnd)) {
			t.Error("the spans are not the oracle's")
		}
		if e.require(t, map[cluster.GroupID]int{1: 2, 2: 1, 3: 1}); sent > 3*targets != (c.lacks && c.recovered) {
			t.Errorf("with %+v, the requests had %d bytes of mentions", c, sent)
		}
	}
}

func TestAShelfKeepsWithinItsBoundAndEmptiesItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Memory{SearchBytes: 2000}
		held := func(name uint64) bool {
			_, held := m.given.gather(t.Context(), &pb.StepRequest{News: []*pb.News{{Name: name}}, WaitMicros: 1000})
			return held
		}
		for name := range uint64(3) {
			time.AfterFunc(time.Microsecond, func() { m.Hold(&pb.News{Name: name, Told: &pb.StepRequest{Tainted: make([]byte, 400)}}) })
			if !held(name) {
				t.Fatalf("entry %d was not waited for", name)
			}
		}
		if held(0) || !held(1) {
			t.Error("it did not drop just the oldest")
		}
		if time.Sleep(shelfLife); held(2) || m.given.bytes != 0 {
			t.Errorf("it still has %d bytes", m.given.bytes)
		}
	})
}

// A chain of single hops adds little to many targets, and doubles a few.
func TestASearchIsGivenUpOnlyWhileItsNewsGrows(t *testing.T) {
	for _, targets := range []int{0, 3000} {
		w, e := searchedChain(format.Newest, false, func(*group, *pb.StepRequest) {})
		addTargets(w, targets)
		w.length, w.roundBytes = 0, plenty
		d := w.driver(t)
		d.LeastAllowance = 20_000 + 20*int64(targets)
		if err := d.Advance(t.Context(), chainEnd, true, func() {}); err != nil || d.Saved().Derived != chainHops || d.searchCost < d.LeastAllowance {
			t.Fatalf("%d hops, for %d: %v", d.Saved().Derived, d.searchCost, err)
		}
		if gaveUp := e.windows[1] > 0; gaveUp != (targets == 0) || e.searches[1] != 1 {
			t.Errorf("with %d more targets: %v", targets, e)
		}
	}
}
