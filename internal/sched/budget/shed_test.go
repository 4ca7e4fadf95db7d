package budget

import (
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// crowdedNode is one core, whose queue is the calls that it has been sent. A refusal takes half as long as a call.
type crowdedNode struct {
	*Budget
	mu        sync.Mutex
	busyUntil time.Time
	cpu       time.Duration
}

const callLength = 100 * time.Microsecond

func crowded() *crowdedNode {
	n := &crowdedNode{Budget: New(1)}
	n.machine.waitForCore = func() time.Duration { wait := n.queue(0); time.Sleep(wait); return wait }
	n.machine.processCPU = func() time.Duration { n.mu.Lock(); defer n.mu.Unlock(); return n.cpu }
	return n
}

// queue adds work, and returns how long it waits.
func (n *crowdedNode) queue(work time.Duration) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	wait := max(time.Until(n.busyUntil), 0)
	n.busyUntil, n.cpu = time.Now().Add(wait+work), n.cpu+work
	return wait
}

type outcomes struct {
	served, refused int
	waited          time.Duration
}

// offer has each lane make so many calls in each 10 ms, for 5 s. They stop while 30 ms of work is queued, as callers wait for their replies.
func (n *crowdedNode) offer(t *testing.T, cost time.Duration, calls map[Lane]int) map[Lane]*outcomes {
	got := map[Lane]*outcomes{}
	for lane := range calls {
		got[lane] = new(outcomes)
	}
	for tick := range 5000 {
		time.Sleep(time.Millisecond)
		for lane, count := range calls {
			for i := 0; i < count*(tick+1)/10-count*tick/10 && n.queue(0) < 30*time.Millisecond; i++ {
				err := n.AdmitSingle(lane)
				if err == nil {
					got[lane].served, got[lane].waited = got[lane].served+1, got[lane].waited+n.queue(cost)
					continue
				}
				n.queue(cost / 2)
				got[lane].refused++
				if e := recantpb.AsError(err, recantpb.Code_CODE_INVALID); e.Code != recantpb.Code_CODE_OVERLOADED || e.RetryAfterMs < 50 || e.RetryAfterMs > 3000 {
					t.Fatalf("a refusal is %v, with a wait of %d ms", e, e.RetryAfterMs)
				}
			}
		}
	}
	return got
}

func TestTooManySingleCallsAreRefusedUntilTheQueueIsShort(t *testing.T) {
	bubble(t, func(t *testing.T) {
		n := crowded()
		reads, writes, modest := Lane{"portal", true}, Lane{"portal", false}, Lane{"modest", true}
		tooMany := map[Lane]int{reads: 100, writes: 10, modest: 2}
		n.offer(t, callLength, tooMany)
		got := n.offer(t, callLength, tooMany)
		if r := got[reads]; r.refused == 0 || r.served < 35_000 || r.waited/time.Duration(r.served) > 2*shedTo {
			t.Errorf("the busiest caller's reads: %+v", r)
		}
		if got[writes].refused > got[writes].served/50 || got[modest].refused > got[modest].served/50 {
			t.Errorf("its writes: %+v; another caller's reads: %+v", got[writes], got[modest])
		}
		n.offer(t, callLength, map[Lane]int{reads: 80})
		if r := n.offer(t, callLength, map[Lane]int{reads: 95})[reads]; r.refused > 0 {
			t.Errorf("within its capacity again: %+v", r)
		}
		if time.Sleep(2 * sheddingLasts); n.shedder.watching.Load() {
			t.Error("an idle node is still watched")
		}
	})
}

func TestNoCallIsRefusedForAQueueThatIsNotOfCalls(t *testing.T) {
	bubble(t, func(t *testing.T) {
		n, reads := crowded(), Lane{"portal", true}
		if r := n.offer(t, 5*callLength, map[Lane]int{reads: 30})[reads]; r.refused > 0 { // most of each cost is other work's
			t.Errorf("beside other work: %+v", r)
		}
		time.Sleep(time.Second)
		go func() {
			for range 20 {
				n.mu.Lock()
				n.busyUntil = time.Now().Add(50 * time.Millisecond)
				n.mu.Unlock()
				time.Sleep(250 * time.Millisecond)
			}
		}()
		if r := n.offer(t, callLength, map[Lane]int{reads: 50})[reads]; r.refused > 0 {
			t.Errorf("on a host that stutters: %+v", r)
		}
	})
}

// An idle core is ten turns' length away each time.
func TestAReserveIsKeptWhileCallsFillTheCores(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.machine.awaitIdle = func() { time.Sleep(10 * longestTurn); b.awaitIdle() }
		b.shedder.full.Store(true)
		if worked := b.work(t, b.Start(Trace, ""))[0]; worked < reserveOf(b, Trace)*8/10 || worked > reserveOf(b, Trace)*3/2 {
			t.Errorf("it worked for %v, with a reserve of %v", worked, reserveOf(b, Trace))
		}
	})
}
