package route

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/moving"
)

const (
	// A call is also sent elsewhere once it has taken hedgeFactor times the method's usual time, and at least minHedgeAfter.
	minHedgeAfter = 25 * time.Millisecond
	hedgeFactor   = 4
	// patientHedgeAfter is the least for work that waits for its turns by design.
	patientHedgeAfter = time.Second
	// slowFor is how long a node that was clearly overtaken, or did not answer, is asked last.
	slowFor = 5 * time.Second
)

// pace is how long a method usually takes. It follows the cluster's load, so that a
// cluster that is slow everywhere is not given twice the work.
type pace struct{ usual moving.Average }

func (p *pace) note(took time.Duration) { p.usual.Add(took, 8) }

func (p *pace) hedgeAfter() time.Duration {
	return max(minHedgeAfter, hedgeFactor*p.usual.Get())
}

type patientKey struct{}

// Patiently returns a context for reads in bulk. A busy node holds those back on purpose, so to ask another as well would only
// double their cost.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

type slowNodes struct{ until sync.Map }

func (s *slowNodes) add(id cluster.NodeID) { s.until.Store(id, time.Now().Add(slowFor)) }

func (s *slowNodes) has(id cluster.NodeID) bool {
	until, ok := s.until.Load(id)
	return ok && time.Now().Before(until.(time.Time))
}

// attemptHedged is attempt, but asks other replicas too if the node is late, and takes the first
// whole answer. It waits for a loser on another node to give up. One on this node may be waiting for the disk, and is left behind.
func (m *Method[Req, Resp]) attemptHedged(ctx context.Context, to hop, tasks []*task[Req, Resp]) {
	pace := &m.directPace
	if to.relay {
		pace = &m.relayedPace
	}
	after := pace.hedgeAfter()
	if ctx.Value(patientKey{}) != nil {
		after = max(after, patientHedgeAfter)
	}
	took, overtaken := race(ctx, tasks, after, func(ctx context.Context) { m.attemptUntilDone(ctx, to, tasks) },
		func(ctx context.Context) []*task[Req, Resp] { return m.attemptElsewhere(ctx, to, tasks) })
	if overtaken {
		if took -= after; took < after {
			m.router.slow.add(to.node)
		}
	}
	pace.note(took)
}

// race runs first, and after a while spare too, which returns copies of the tasks if they all succeeded. Whichever
// ends first gives the tasks their results. It returns once both have ended.
func race[Req, Resp any](ctx context.Context, tasks []*task[Req, Resp], after time.Duration,
	first func(context.Context), spare func(context.Context) []*task[Req, Resp]) (took time.Duration, overtaken bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var spares []*task[Req, Resp]
	began, done := time.Now(), make(chan struct{})
	timer := time.AfterFunc(after, func() {
		defer close(done)
		if spares = spare(ctx); spares != nil {
			cancel()
		}
	})
	first(ctx)
	took = time.Since(began)
	if !timer.Stop() {
		cancel()
		<-done
	}
	for i, won := range spares {
		t := tasks[i]
		t.resp, t.err, t.elsewhere = won.resp, nil, false
	}
	return took, spares != nil
}

// attemptUntilDone is attempt, but returns when ctx ends even if handlers on this node cannot. Those share
// only their requests with a caller that has gone on, so no caller may change a request once it has been made.
func (m *Method[Req, Resp]) attemptUntilDone(ctx context.Context, to hop, tasks []*task[Req, Resp]) {
	if to.node != m.router.host.Self {
		m.attempt(ctx, to, tasks)
		return
	}
	copies := make([]*task[Req, Resp], len(tasks))
	for i, t := range tasks {
		copies[i] = &task[Req, Resp]{group: t.group, req: t.req}
	}
	done := make(chan struct{})
	if !m.router.apart.Go(func() { defer close(done); m.attempt(ctx, to, copies) }) {
		failAll(tasks, errStopped)
		return
	}
	select {
	case <-done:
		for i, t := range tasks {
			t.resp, t.err, t.elsewhere = copies[i].resp, copies[i].err, copies[i].elsewhere
		}
	case <-ctx.Done():
		failAll(tasks, ctx.Err())
	}
}

var errStopped = errors.New("the node is stopping")

// Close waits for the handlers that calls have left behind. Call it before the store is closed.
func (rt *Router) Close() { rt.apart.Close() }

// attemptElsewhere runs copies of the tasks on other nodes, and returns them if all succeed.
func (m *Method[Req, Resp]) attemptElsewhere(ctx context.Context, late hop, tasks []*task[Req, Resp]) []*task[Req, Resp] {
	spares := make([]*task[Req, Resp], len(tasks))
	for i, t := range tasks {
		spares[i] = &task[Req, Resp]{group: t.group, req: t.req, mayRelay: t.mayRelay, refused: append(slices.Clip(t.refused), late.node)}
	}
	for left := slices.Clone(spares); len(left) > 0; {
		byHop := m.assign(left)
		if slices.ContainsFunc(left, func(t *task[Req, Resp]) bool { return t.to == late || len(t.refused) == 0 }) { // no other is left
			return nil
		}
		inParallel(byHop, func(tasks []*task[Req, Resp]) { m.attemptUntilDone(ctx, tasks[0].to, tasks) })
		left = slices.DeleteFunc(left, func(t *task[Req, Resp]) bool { return t.err == nil })
		if ctx.Err() != nil || slices.ContainsFunc(left, func(t *task[Req, Resp]) bool { return !m.shouldRetry(t, t.to.node) || t.attempts >= leastAttempts }) {
			return nil
		}
	}
	return spares
}
