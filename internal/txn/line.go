package txn

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/txn/txnpb"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// A line has so many calls in flight. The steps that come meanwhile share the next.
	window = 3
	// A call is about a millisecond's work under its group's write lock.
	maxCallMembers, maxCallBytes = 256, 1 << 20
	// A call that takes troubledAfter suggests that its group is down.
	troubledAfter = 150 * time.Millisecond
)

type lineID struct {
	group cluster.GroupID
	bulk  bool
	// via, unless it is zero, is a node that passes the calls on. It may repeat them, so they have only inquiries.
	via cluster.NodeID
}

// line takes steps to one group.
type line struct {
	lineID
	hub *Hub
	// troubled says that the last call has failed, or that one is late.
	troubled atomic.Bool

	mu      sync.Mutex
	queue   []*pending
	senders int
}

// pending is a step on its way.
type pending struct {
	step   *txnpb.Step
	answer chan *txnpb.Answer // has room for it
}

func (p *pending) wait() *txnpb.Answer { return <-p.answer }

func (c *Coordinator) lineTo(g cluster.GroupID, bulk bool) *line {
	return c.line(lineID{group: g, bulk: bulk})
}

func (c *Coordinator) line(id lineID) *line {
	l, ok := c.lines.Load(id)
	if !ok {
		l, _ = c.lines.LoadOrStore(id, &line{lineID: id, hub: c.Hub})
	}
	return l.(*line)
}

func newPending(step *txnpb.Step) *pending { return &pending{step, make(chan *txnpb.Answer, 1)} }

func (l *line) send(step *txnpb.Step) *pending {
	p := newPending(step)
	l.enqueue(p)
	return p
}

func (l *line) enqueue(steps ...*pending) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range min(window-l.senders, len(steps)) {
		if !l.hub.work.Go(l.drain) {
			for _, p := range steps {
				p.answer <- &txnpb.Answer{Error: errStopping}
			}
			return
		}
		l.senders++
	}
	l.queue = append(l.queue, steps...)
}

func (l *line) drain() {
	for {
		runtime.Gosched() // the steps that one reply has set free arrive together
		batch := l.take()
		if len(batch) == 0 {
			return
		}
		for len(batch) > 0 {
			batch = batch[l.call(batch):]
		}
	}
}

// take returns the next call's steps or, if there are none, ends a sender.
func (l *line) take() []*pending {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := 0
	for members, bytes := 0, 0; n < len(l.queue) && members < maxCallMembers && bytes < maxCallBytes; n++ {
		step := l.queue[n].step
		members, bytes = members+max(len(step.Want.GetMembers()), len(step.Keys), 1), bytes+step.SizeVT()
	}
	if n == 0 {
		l.senders--
	}
	batch := slices.Clone(l.queue[:n])
	l.queue = slices.Delete(l.queue, 0, n)
	return batch
}

// call answers the first steps of a batch, and returns how many.
func (l *line) call(batch []*pending) int {
	req := &txnpb.Steps{Steps: make([]*txnpb.Step, len(batch))}
	for i, p := range batch {
		req.Steps[i] = p.step
	}
	late := time.AfterFunc(troubledAfter, func() { l.troubled.Store(true) })
	resp, err := l.hub.steps.CallThrough(l.hub.ctx, l.via, l.group, req)
	late.Stop()
	if l.troubled.Store(err != nil); err != nil {
		l.fail(batch, recantpb.AsError(err, recantpb.Code_CODE_OUTCOME_UNKNOWN))
		return len(batch)
	}
	for i, answer := range resp.Answers {
		batch[i].answer <- answer
	}
	return len(resp.Answers)
}

// fail also ends the steps that are queued behind a call to a group that is unavailable, as each would wait as long again.
func (l *line) fail(batch []*pending, err *recantpb.Error) {
	if err.Code == recantpb.Code_CODE_UNAVAILABLE {
		l.mu.Lock()
		batch, l.queue = slices.Concat(batch, l.queue), nil
		l.mu.Unlock()
	}
	for _, p := range batch {
		p.answer <- &txnpb.Answer{Error: err}
	}
}
