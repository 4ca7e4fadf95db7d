package budget

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxBulkWaiting turns are about a quarter of a second's work for each slot. It bounds what Admit
	// does not: bursts, and batches that other nodes let in.
	maxBulkWaiting = 512
	// maxAsidePerSlot batches can wait for the disk, which is enough to keep it busy.
	maxAsidePerSlot = 4
	// longBulkWait for a turn means that jobs are falling behind, so background work must give way.
	longBulkWait = 10 * time.Millisecond
)

// bulkGate limits how many goroutines work on jobs' batches at once. Go looks at the network only
// when a processor has nothing to run, so without one kept free, a person's request is not even
// noticed until a burst of batches has been worked off.
//
// Lanes take turns, so a job that sends more waits longer for it, and others do not.
type bulkGate struct {
	slots int
	// behind says that a turn has waited for long since the spare time was last adjusted.
	behind atomic.Bool

	mu sync.Mutex
	// Invariant: nothing waits unless every slot is busy. Batches that return from Aside can make busy
	// exceed the slots.
	busy, waiting, aside int
	// rota has each of queues once, in the order of their next turns. No queue is empty.
	rota    []*bulkQueue
	queues  map[Lane]*bulkQueue
	backlog backlog
}

type bulkQueue struct {
	lane Lane
	// Each turn is sent nil with a slot, or its refusal.
	turns []chan error
}

// Lane is a queue of turns. A caller's reads and writes have one each, so that neither can starve
// the other, and a write does not wait behind the reads that will bring more writes.
type Lane struct {
	Caller string
	Reads  bool
}

type laneKey struct{}

// InLane returns a context whose batches take a lane's turns. All other work shares one lane.
func InLane(ctx context.Context, lane Lane) context.Context {
	return context.WithValue(ctx, laneKey{}, lane)
}

// Bulk runs about a millisecond's work for a job's batch, in its turn. If too many wait already, the
// newest of the longest lane is refused with the code "overloaded".
func (b *Budget) Bulk(ctx context.Context, work func() error) error {
	g := &b.bulk
	lane, _ := ctx.Value(laneKey{}).(Lane)
	if turn := g.enter(lane); turn != nil {
		began := time.Now()
		select {
		case err := <-turn:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			if !g.withdraw(lane, turn) && <-turn == nil {
				g.leave()
			}
			return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node was too busy to start on the batch in time")
		}
		if time.Since(began) > longBulkWait {
			g.behind.Store(true)
		}
	}
	defer g.leave()
	return b.pace.run(work)
}

// Aside is for the work in Bulk. It lends that work's slot while it does something that mostly waits for the disk.
func (b *Budget) Aside(wait func()) {
	g := &b.bulk
	g.mu.Lock()
	lend := g.aside+g.busy < (1+maxAsidePerSlot)*g.slots
	if lend {
		g.aside++
		g.handOn()
	}
	g.mu.Unlock()
	wait()
	if lend {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.aside, g.busy = g.aside-1, g.busy+1
	}
}

// enter takes a slot and returns nil, or returns a turn to wait for.
func (g *bulkGate) enter(lane Lane) chan error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.busy < g.slots {
		g.busy++
		return nil
	}
	q := g.queues[lane]
	if q == nil {
		q = &bulkQueue{lane: lane}
		g.queues[lane], g.rota = q, append(g.rota, q)
	}
	turn := make(chan error, 1)
	q.turns = append(q.turns, turn)
	g.waiting++
	g.backlog.grew(g.waiting)
	if g.waiting > maxBulkWaiting*g.slots {
		for _, other := range g.rota {
			if len(other.turns) > len(q.turns) {
				q = other
			}
		}
		q.turns[len(q.turns)-1] <- g.backlog.refusal()
		g.remove(q, len(q.turns)-1)
	}
	return turn
}

func (g *bulkGate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.handOn()
}

// handOn gives a slot to the next lane in the rota.
func (g *bulkGate) handOn() {
	if len(g.rota) == 0 || g.busy > g.slots {
		g.busy--
		return
	}
	q := g.rota[0]
	q.turns[0] <- nil
	g.waiting, q.turns, g.rota = g.waiting-1, q.turns[1:], g.rota[1:]
	g.backlog.moved(g.waiting)
	if len(q.turns) > 0 {
		g.rota = append(g.rota, q)
	} else {
		delete(g.queues, q.lane)
	}
}

// withdraw gives up a turn, and returns false if it has had its answer.
func (g *bulkGate) withdraw(lane Lane, turn chan error) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if q := g.queues[lane]; q != nil {
		if i := slices.Index(q.turns, turn); i >= 0 {
			g.remove(q, i)
			return true
		}
	}
	return false
}

func (g *bulkGate) remove(q *bulkQueue, i int) {
	g.waiting, q.turns = g.waiting-1, slices.Delete(q.turns, i, i+1)
	if len(q.turns) == 0 {
		delete(g.queues, q.lane)
		g.rota = slices.DeleteFunc(g.rota, func(other *bulkQueue) bool { return other == q })
	}
}
