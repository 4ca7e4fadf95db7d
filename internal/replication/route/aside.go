package route

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hedge"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// A read of the present need not wait for a leader that is late. Another voter can answer it aside, once it has won a canvass.

// ReadsAside reports whether the cluster's followers can.
func (rt *Router) ReadsAside() bool { return rt.Layout().Replicas() >= 3 }

// Canvass begins, inside a handler, what takes the place of a leader's Confirm. Once reach has returned nil,
// r has applied each entry that was committed before the call and that bears on the read. reach must be called.
func (rt *Router) Canvass(ctx context.Context, r *replica.Replica) (reach func(bears func(entry []byte) bool) error) {
	if !rt.ReadsAside() || r.AwaitsRepair() {
		return func(func([]byte) bool) error { return errBehind }
	}
	ctx, cancel := context.WithTimeout(ctx, rt.host.Peers.Stretch(lagPatience, 2))
	canvass := rt.host.Canvasser.Begin(ctx, r.ID())
	return func(bears func([]byte) bool) error {
		defer cancel()
		unapplied, won := canvass.Wait()
		if !won {
			return errBehind
		}
		for _, e := range slices.Backward(unapplied) {
			if applied := func() bool { return r.Store().Applied().Index >= e.GetIndex() }; applied() {
				break
			} else if bears(e.Data) {
				defer rt.host.Budget.Hurry()()
				return rt.await(ctx, r, applied, errBehind)
			}
		}
		return nil
	}
}

// aside is a leader's method's second way.
type aside[Req, Resp Message] struct {
	method *Method[Req, Resp]
	takes  func(Req) bool
	policy hedge.Policy
}

// OrAside has other replicas run another method, for the requests that it takes, when a leader on another node is late. It returns m.
func (m *Method[Req, Resp]) OrAside(other *Method[Req, Resp], takes func(Req) bool) *Method[Req, Resp] {
	m.aside = &aside[Req, Resp]{method: other, takes: takes}
	return m
}

// attemptOnLeader is attempt, with the method's second way if it has one.
func (m *Method[Req, Resp]) attemptOnLeader(ctx context.Context, to hop, tasks []*task[Req, Resp]) {
	a := m.aside
	if a == nil || to.node == m.router.host.Self || to.relay || !m.router.ReadsAside() ||
		slices.ContainsFunc(tasks, func(t *task[Req, Resp]) bool { return !a.takes(t.req) }) {
		m.attempt(ctx, to, tasks)
		return
	}
	after, ended := a.policy.After(), &m.router.callsTo(to.node).ended
	before := ended.Load()
	took, _ := race(ctx, tasks, after, func(ctx context.Context) { m.attempt(ctx, to, tasks) }, func(ctx context.Context) []*task[Req, Resp] {
		// A leader that has meanwhile answered other calls is only busy, and gets twice as long.
		if ended.Load() != before && !wait.Sleep(ctx, after) || !a.policy.Allow() {
			return nil
		}
		spares := make([]*task[Req, Resp], len(tasks))
		for i, t := range tasks {
			spares[i] = &task[Req, Resp]{group: t.group, req: t.req}
		}
		if a.method.attemptAside(ctx, to.node, slices.Clone(spares), a.method.attemptUntilDone); slices.ContainsFunc(spares, failed) {
			return nil
		}
		return spares
	})
	a.policy.Note(took)
}

func failed[Req, Resp any](t *task[Req, Resp]) bool { return t.err != nil }

// RunAside is Run with one attempt, on this node's replica or else on a follower.
func (m *Method[Req, Resp]) RunAside(ctx context.Context, calls []Call[Req, Resp]) {
	m.runOnce(calls, func(tasks []*task[Req, Resp]) { m.attemptAside(ctx, 0, tasks, m.attempt) })
}

// attemptAside leaves out a node that is late, if there is one. It reorders the tasks.
func (m *Method[Req, Resp]) attemptAside(ctx context.Context, late cluster.NodeID, tasks []*task[Req, Resp], attempt func(context.Context, hop, []*task[Req, Resp])) {
	for _, t := range tasks {
		t.refused = []cluster.NodeID{late}
	}
	inParallel(m.assign(tasks), func(tasks []*task[Req, Resp]) { attempt(ctx, tasks[0].to, tasks) })
}
