package route

import (
	"context"

	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// On many groups, a call has only a few items for each. A goroutine, a turn and a wait for the disk for each part would
// cost more than its items do. So a node's small parts of one call may start together. See journal/work-by-node.md.
//
// That changes only when a part runs. Each is still checked, judged and committed by its own group, and has its own result.

// Part is one group's share of a call. Its handler sets Rest.
type Part[Req, Resp any] struct {
	Replica *replica.Replica
	Req     Req
	Rest    Rest[Resp]
}

// together says which parts may start together, and how.
type together[Req, Resp any] struct {
	items func(Req) int
	start func(context.Context, []Part[Req, Resp])
}

// mostItemsTogether are about a millisecond's work. A part with more than half of that starts by itself.
const mostItemsTogether = 80

// Together has start take the place of the first step, for several of a node's parts at once. items gives a part's
// size, or zero if it must start by itself. start runs beside the call's other parts, so it may wait. It returns m.
func (m *Method[Req, Resp]) Together(items func(Req) int, start func(context.Context, []Part[Req, Resp])) *Method[Req, Resp] {
	m.together = together[Req, Resp]{items, start}
	return m
}

// itemsToJoin returns a task's size if it may start with others of its call, and otherwise zero.
func (m *Method[Req, Resp]) itemsToJoin(t *task[Req, Resp], callParts int) int {
	if m.together.items == nil || callParts == 1 {
		return 0
	}
	if items := m.together.items(t.req); items <= mostItemsTogether/2 {
		return items
	}
	return 0
}

// inRuns divides the tasks that may start together into runs of mostItemsTogether at most.
func (m *Method[Req, Resp]) inRuns(tasks []*task[Req, Resp]) (runs [][]*task[Req, Resp]) {
	for len(tasks) > 0 {
		n := 0
		for items := 0; n < len(tasks); n++ {
			if items += m.together.items(tasks[n].req); items > mostItemsTogether {
				break
			}
		}
		runs, tasks = append(runs, tasks[:n]), tasks[n:]
	}
	return runs
}

// runBeside finishes the tasks that are apart, and meanwhile starts those that have joined.
func (m *Method[Req, Resp]) runBeside(ctx context.Context, apart, joined []*task[Req, Resp]) {
	runs := m.inRuns(joined)
	for i := range apart {
		runs = append(runs, apart[i:i+1])
	}
	inParallel(runs, func(run []*task[Req, Resp]) {
		if run[0].rest.Apart {
			m.finishHere(run[0])
		} else {
			m.startTogether(ctx, run)
		}
	})
}

// startTogether starts a run of tasks, and finishes those whose rest is apart.
func (m *Method[Req, Resp]) startTogether(ctx context.Context, tasks []*task[Req, Resp]) {
	parts := make([]Part[Req, Resp], len(tasks))
	for i, t := range tasks {
		parts[i].Replica, parts[i].Req = t.replica, t.req
	}
	m.together.start(ctx, parts)
	var apart []*task[Req, Resp]
	for i, t := range tasks {
		if t.rest = parts[i].Rest; t.rest.Apart {
			apart = append(apart, t)
		}
	}
	inParallel(apart, m.finishHere)
}
