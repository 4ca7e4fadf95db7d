package cpu

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func coreSet(cores ...int) (set unix.CPUSet) {
	for _, core := range cores {
		set.Set(core)
	}
	return set
}

// fakeKernel has the threads 1 to 3.
type fakeKernel struct {
	cores unix.CPUSet
	bound map[int]unix.CPUSet
	waits map[int]time.Duration
}

func (k *fakeKernel) allowed() unix.CPUSet               { return k.cores }
func (k *fakeKernel) threads() []int                     { return slices.Collect(maps.Keys(k.bound)) }
func (k *fakeKernel) bind(thread int, cores unix.CPUSet) { k.bound[thread] = cores }

func (k *fakeKernel) waited(thread int) (time.Duration, bool) {
	waited, ok := k.waits[thread]
	return waited, ok
}

const free = -1

// expect takes each thread's core.
func (k *fakeKernel) expect(t *testing.T, cores ...int) {
	t.Helper()
	for i, core := range cores {
		want := k.cores
		if core != free {
			want = coreSet(core)
		}
		if got := k.bound[i+1]; got != want {
			t.Fatalf("thread %d has the cores %b, not %b", i+1, got[0], want[0])
		}
	}
}

func (g *seating) reviewBusy() { g.review(reviewEvery, 2*reviewEvery) }

// busyNode has two processors, on a machine of four cores.
func busyNode() (*seating, *fakeKernel) {
	all := coreSet(0, 1, 2, 3)
	k := &fakeKernel{all, map[int]unix.CPUSet{1: all, 2: all, 3: all}, map[int]time.Duration{1: time.Hour, 2: time.Minute, 3: time.Second}}
	g := &seating{kernel: k, seats: make([]seat, 2)}
	g.reviewBusy()
	return g, k
}

func TestEachProcessorKeepsACoreOfItsOwnWhicheverThreadHasIt(t *testing.T) {
	g, k := busyNode()
	g.take(0, 1, 2)
	g.take(1, 2, 2)
	k.expect(t, 2, free, free)
	g.take(1, 2, 3)
	g.take(1, 1, 2)
	g.take(0, 2, 3)
	k.expect(t, 2, 3, free)
	g.take(0, 3, 0)
	for range 2 * mostCredit {
		g.reviewBusy()
	}
	k.expect(t, 2, free, 3)
}

func TestOfTwoOnOneCoreTheNewerLeavesFirst(t *testing.T) {
	for _, age := range []int{0, 100} {
		g, k := busyNode()
		g.take(0, 1, 2)
		for range age {
			g.reviewBusy()
		}
		for range min(age, mostCredit) + 1 {
			k.expect(t, 2, free)
			for _, thread := range []int{2, 1} { // neither's wait would do alone
				g.take(0, thread, 0)
				k.waits[thread] += reviewEvery / 5
			}
			g.reviewBusy()
		}
		k.expect(t, free, free)
	}
}

func TestOnACrowdedMachineThreadsAreNearlyAlwaysFree(t *testing.T) {
	const reviews = 100_000
	g, k := busyNode()
	seated := 0
	for range reviews {
		if g.take(0, 1, 2); g.anySeated() {
			seated++
		}
		k.waits[1] += reviewEvery / 2
		g.reviewBusy()
	}
	if seated < reviews/100 || seated > reviews/25 {
		t.Errorf("it was bound for %d periods of %d", seated, reviews)
	}
}

func TestANodeThatIsNotBusyHasNoSeats(t *testing.T) {
	g, k := busyNode()
	g.take(0, 1, 2)
	g.review(reviewEvery, reviewEvery/2)
	g.take(1, 2, 3)
	k.expect(t, free, free)
}

func TestThreadsStayWithinTheCoresOfTheProcess(t *testing.T) {
	g, k := busyNode()
	g.take(0, 1, 2)
	k.bound[4] = k.bound[1] // which made it
	g.freeOthers()
	k.expect(t, 2, free, free, free)
	k.cores = coreSet(0, 1)
	g.reviewBusy()
	g.freeOthers()
	g.take(0, 1, 2)
	k.expect(t, free, free, free, free)
}

// On one core a node never counts as busy, so nothing else would free its threads.
func TestANodeThatWasConfinedToOneCoreGetsItsCoresBack(t *testing.T) {
	g, k := busyNode()
	all := k.cores
	k.cores = coreSet(0)
	g.reviewBusy()
	g.freeOthers()
	k.expect(t, 0, 0, 0)
	k.cores = all
	g.review(reviewEvery, reviewEvery)
	k.expect(t, free, free, free)
}

func TestNoThreadIsBoundWhereItsWaitsAreUnknown(t *testing.T) {
	g, k := busyNode()
	clear(k.waits)
	g.take(0, 1, 2)
	k.expect(t, free)
}

func TestLinuxBindsAndFreesAThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self := unix.Gettid()
	if self == firstThread {
		t.Run("on another thread", TestLinuxBindsAndFreesAThread)
		return
	}
	n := runtime.GOMAXPROCS(0)
	u := newUsher(n)
	if _, ok := u.waited(self); !ok {
		t.Skip("this kernel does not count threads' waits")
	}
	theUsher.Store(u)
	defer theUsher.Store(nil)
	own := func() (cores unix.CPUSet) {
		if err := unix.SchedGetaffinity(0, &cores); err != nil {
			t.Fatal(err)
		}
		return cores
	}
	u.review(time.Second, time.Duration(n)*time.Second)
	Settle()
	if cores := own(); cores.Count() != 1 || !slices.Contains(u.threads(), self) {
		t.Errorf("on a busy node thread %d of %v has %d cores", self, u.threads(), cores.Count())
	}
	if u.review(time.Second, 0); own() != u.allowed() {
		t.Error("on an idle node the thread is still bound")
	}
}
