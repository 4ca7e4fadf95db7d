package route

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/contain"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/trail"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/base/workers"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/recantpb"
)

// Mode says where a method's handler runs, and whether it may run twice.
type Mode uint8

const (
	// Leader runs the handler on the group's leader.
	Leader Mode = 0
	// AnyReplica runs it on this node if that has a replica, and otherwise on a follower. If that is
	// slow, it runs on a second one too.
	AnyReplica Mode = 1 << iota
	// Writes says that a lost reply leaves the outcome unknown. The call is repeated all the same.
	Writes
	once
	remote
	// OtherReplica runs it on another node if it can, to spare this one. It never runs twice at once.
	OtherReplica = AnyReplica | remote
	// Once is Writes for a call that must not be repeated after an unknown outcome.
	Once = Writes | once
)

const (
	// patience covers two elections, and in a slow cluster grows by the rounds of one. It limits retries, not a handler that is working.
	patience, electionRounds = 4 * time.Second, 6
	leastAttempts            = 3
	// attemptLimit is the longest that a handler may take.
	attemptLimit = time.Minute
	firstPause   = 2 * time.Millisecond
	longestPause = 50 * time.Millisecond
)

// Message is a pointer to a generated message.
type Message interface {
	strict.Message
	MarshalVT() ([]byte, error)
	SizeVT() int
}

// Method is a call that runs on groups.
type Method[Req, Resp Message] struct {
	router *Router
	name   string
	mode   Mode
	start  func(context.Context, *replica.Replica, Req) Rest[Resp]
	// together takes its place for small parts.
	together together[Req, Resp]
	brief    func(Req) bool
	need     func(Req) Need
	shared   func(Req) bool
	keys     func(Req) []string
	aside    *aside[Req, Resp]
	// takesLayout says that a reply counts only once this node has the layout of the one that gave it.
	takesLayout bool
	// A call through a relay takes longer, so each kind has its own pace.
	directPace, relayedPace pace
	room                    *requestRoom
}

// Result is one group's answer. Err is a *recantpb.Error.
type Result[Resp any] struct {
	Resp Resp
	Err  error
}

// Register defines a method. A local call is not serialized, so the handler must not change its request.
// Unless it writes, a panic in it fails only the call.
func Register[Req, Resp Message](rt *Router, name string, mode Mode, handler func(context.Context, *replica.Replica, Req) (Resp, error)) *Method[Req, Resp] {
	m := RegisterInSteps(rt, name, mode, func(ctx context.Context, r *replica.Replica, req Req) Rest[Resp] {
		return Rest[Resp]{Apart: true, Run: func() (_ Resp, err error) {
			if mode&Writes == 0 {
				defer contain.Panic(&err)
			}
			return handler(ctx, r, req)
		}}
	})
	m.room = new(requestRoom)
	return m
}

// Call runs the method on one group.
func (m *Method[Req, Resp]) Call(ctx context.Context, g cluster.GroupID, req Req) (Resp, error) {
	t := &task[Req, Resp]{group: g, req: req}
	m.drive(ctx, []*task[Req, Resp]{t}, time.Now().Add(patience))
	return t.resp, t.finalErr(m.router)
}

// CallAll runs the method on several groups, and fails if any of them does.
func (m *Method[Req, Resp]) CallAll(ctx context.Context, reqs map[cluster.GroupID]Req) (map[cluster.GroupID]Resp, error) {
	results := m.CallEach(ctx, reqs)
	resps := make(map[cluster.GroupID]Resp, len(results))
	for _, g := range slices.Sorted(maps.Keys(results)) {
		if err := results[g].Err; err != nil {
			return nil, err
		}
		resps[g] = results[g].Resp
	}
	return resps, nil
}

// CallEach runs the method on several groups, each with a result of its own.
func (m *Method[Req, Resp]) CallEach(ctx context.Context, reqs map[cluster.GroupID]Req) map[cluster.GroupID]Result[Resp] {
	calls := make([]Call[Req, Resp], 0, len(reqs))
	for g, req := range reqs {
		calls = append(calls, NewCall[Resp](g, req))
	}
	m.Run(ctx, calls)
	results := make(map[cluster.GroupID]Result[Resp], len(reqs))
	for i := range calls {
		resp, err := calls[i].Result()
		results[calls[i].task.group] = Result[Resp]{resp, err}
	}
	return results
}

// Call is one group's request and, after Run, its result.
type Call[Req, Resp any] struct{ task task[Req, Resp] }

// NewCall returns a call that has yet to run.
func NewCall[Resp, Req any](g cluster.GroupID, req Req) Call[Req, Resp] {
	return Call[Req, Resp]{task[Req, Resp]{group: g, req: req}}
}

// Request returns what the group is asked.
func (c *Call[Req, Resp]) Request() Req { return c.task.req }

// Result returns the group's answer. An error is a *recantpb.Error.
func (c *Call[Req, Resp]) Result() (Resp, error) { return c.task.resp, c.task.err }

// FollowedLostAttempt reports whether some attempt had an unknown outcome, whatever the last one's result.
func (c *Call[Req, Resp]) FollowedLostAttempt() bool { return c.task.unknown }

// Run is CallEach with no maps, for the calls that are made most.
func (m *Method[Req, Resp]) Run(ctx context.Context, calls []Call[Req, Resp]) {
	tasks := make([]*task[Req, Resp], len(calls))
	for i := range calls {
		// A relay would repeat a write on its own, which the fence between attempts does not allow for.
		tasks[i], calls[i].task.mayRelay = &calls[i].task, m.mode&Writes == 0
	}
	m.drive(ctx, tasks, time.Now().Add(patience))
	for i := range calls {
		calls[i].task.err = calls[i].task.finalErr(m.router)
	}
}

// task is the call to one group.
type task[Req, Resp any] struct {
	group    cluster.GroupID
	req      Req
	mayRelay bool
	attempts int
	// refused holds the replicas that have failed since all were last tried.
	refused []cluster.NodeID
	// unknown says that some attempt may have been applied. No later refusal can take that back.
	unknown bool

	// to is where the next attempt goes. While one runs here, replica and rest are set.
	to      hop
	replica *replica.Replica
	rest    Rest[Resp]

	// The last attempt's result. With elsewhere, it did nothing, and another may do better.
	resp      Resp
	err       error
	elsewhere bool
	// unanswered says that err is no node's answer.
	unanswered bool
}

func (t *task[Req, Resp]) finalErr(rt *Router) error {
	if t.err == nil {
		return nil
	}
	shards := rt.Layout().Describe(t.group)
	switch code := recantpb.CodeOf(t.err); {
	case t.unknown && code != recantpb.Code_CODE_OUTCOME_UNKNOWN:
		return recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN,
			"%s did not confirm the write (%v); send it again with the same idempotency key", shards, t.err)
	case code != recantpb.Code_CODE_OUTCOME_UNKNOWN && t.outdated(rt.Layout()):
		return ErrDivided
	case t.elsewhere && (t.unanswered || describe(t.err) == noLeader || describe(t.err) == errBehind.Error()):
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s cannot answer now: %s", shards, rt.Outage(t.group))
	case t.elsewhere || code == recantpb.Code_CODE_UNSPECIFIED:
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s cannot answer now: %s", shards, describe(t.err))
	}
	return t.err
}

// noLeader is how replica.ErrNotLeader travels between nodes.
const noLeader = "no leader with a majority was found"

func describe(err error) string {
	if errors.Is(err, replica.ErrNotLeader) {
		return noLeader
	}
	return recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message
}

// drive attempts the tasks until each has a result. One node's trouble does not delay the others' retries.
// It overwrites the slice.
func (m *Method[Req, Resp]) drive(ctx context.Context, tasks []*task[Req, Resp], giveUp time.Time) {
	inParallel(m.assign(tasks), func(tasks []*task[Req, Resp]) {
		to, giveUp, began := tasks[0].to, giveUp, time.Now()
		if giveUp.IsZero() { // a relay has room already
			m.attemptAsModeSays(ctx, to, tasks)
		} else {
			giveUp = giveUp.Add(m.attemptInWaves(ctx, to, tasks))
		}
		trail.Note(ctx, began, func() string { return m.name + " on " + m.router.Layout().Node(to.node).Name })
		if tasks = slices.DeleteFunc(tasks, func(t *task[Req, Resp]) bool { return !m.shouldRetry(t, to.node) }); len(tasks) == 0 {
			return
		}
		if !giveUp.IsZero() && slices.ContainsFunc(tasks, func(t *task[Req, Resp]) bool { return awaitsHeir(t.err) }) {
			giveUp = time.Now().Add(patience)
		}
		began = time.Now()
		wait.Sleep(ctx, min(firstPause<<min(tasks[0].attempts/2, 8), longestPause))
		trail.Note(ctx, began, func() string { return "a leader or a replica of " + m.router.Layout().Describe(tasks[0].group) })
		// One slow attempt must not use up the patience before the other replicas have been tried.
		if ctx.Err() == nil && (time.Since(giveUp) < m.router.host.Peers.Stretch(0, electionRounds) || tasks[0].attempts < leastAttempts) {
			m.drive(ctx, tasks, giveUp)
		}
	})
}

// assign sets each task's hop, and sorts them into runs that share one. This node's run comes last.
func (m *Method[Req, Resp]) assign(tasks []*task[Req, Resp]) (byHop [][]*task[Req, Resp]) {
	for _, t := range tasks {
		if t.to = (hop{node: m.choose(t)}); t.mayRelay {
			t.to = m.router.hopTo(t.to.node, t.refused)
		}
	}
	rank := func(to hop) int {
		switch {
		case to.node == m.router.host.Self:
			return -1
		case to.relay:
			return 2*int(to.node) + 1
		}
		return 2 * int(to.node)
	}
	slices.SortStableFunc(tasks, func(a, b *task[Req, Resp]) int { return rank(b.to) - rank(a.to) })
	for start, i := 0, 1; i <= len(tasks); i++ {
		if i == len(tasks) || tasks[i].to != tasks[start].to {
			byHop, start = append(byHop, tasks[start:i:i]), i
		}
	}
	return byHop
}

func (m *Method[Req, Resp]) choose(t *task[Req, Resp]) cluster.NodeID {
	rt := m.router
	if leader := rt.leaderOf(t.group); m.mode&AnyReplica == 0 && leader != 0 && !rt.host.Peers.Silent(leader) && t.attempts%4 != 3 {
		return leader
	}
	candidates := rt.candidates(rt.Layout(), t.group, m.mode)
	for _, id := range candidates {
		if !slices.Contains(t.refused, id) && !rt.host.Peers.Silent(id) {
			return id
		}
	}
	t.refused = t.refused[:0]
	return candidates[0]
}

func (m *Method[Req, Resp]) shouldRetry(t *task[Req, Resp], tried cluster.NodeID) bool {
	if t.err == nil {
		return false
	}
	t.attempts, t.refused = t.attempts+1, append(t.refused, tried)
	if recantpb.CodeOf(t.err) == recantpb.Code_CODE_OUTCOME_UNKNOWN {
		t.unknown = true
		return m.mode&once == 0
	}
	return t.elsewhere && !t.outdated(m.router.Layout())
}

// inParallel runs the last item in the caller's goroutine.
func inParallel[T any](items []T, run func(T)) {
	if len(items) == 1 {
		run(items[0])
		return
	}
	var wg sync.WaitGroup
	for i, item := range items {
		if i < len(items)-1 {
			wg.Go(func() { workers.GrowStack(); run(item) })
		} else {
			run(item)
		}
	}
	wg.Wait()
}
