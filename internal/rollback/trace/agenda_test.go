package trace

import (
	"context"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// agenda is a post for a bubble, whose calls overlap in time but run one at a time, and only while the driver waits.
// Those of one moment run in the order in which they began to wait for it, so a run repeats exactly. They must wait with sleepUntil.
type agenda struct {
	ctx     context.Context
	cancel  context.CancelFunc
	cluster Cluster
	// tasks are in the order in which they are due.
	tasks   []*task
	answers []answer
}

// task is a call under way. resume runs it until it sleeps, and returns until when.
type task struct {
	due    time.Time
	resume func() (time.Time, bool)
	stop   func()
}

// yielding is the key under which a task's context has its way to sleep.
type yielding struct{}

// sleepUntil also works outside a task.
func sleepUntil(ctx context.Context, due time.Time) {
	if yield, ok := ctx.Value(yielding{}).(func(time.Time) bool); !ok {
		wait.Sleep(ctx, time.Until(due))
	} else if due.After(time.Now()) {
		yield(due)
	}
}

func newAgenda(ctx context.Context, to Cluster) post {
	a := &agenda{cluster: to}
	a.ctx, a.cancel = context.WithCancel(ctx)
	return a
}

func (a *agenda) start(do func(context.Context)) {
	t := &task{due: time.Now()}
	t.resume, t.stop = iter.Pull(func(yield func(time.Time) bool) { do(context.WithValue(a.ctx, yielding{}, yield)) })
	a.schedule(t)
}

func (a *agenda) schedule(t *task) {
	a.tasks = slices.Insert(a.tasks, sort.Search(len(a.tasks), func(i int) bool { return a.tasks[i].due.After(t.due) }), t)
}

func (a *agenda) send(g cluster.GroupID, req *pb.StepRequest) {
	a.start(func(ctx context.Context) {
		replies, err := a.cluster.Call(ctx, Requests{g: req})
		a.answers = append(a.answers, answer{g, req, replies[g], err})
	})
}

func (a *agenda) give(entry *pb.News) <-chan struct{} {
	given := make(chan struct{})
	a.start(func(ctx context.Context) {
		defer close(given)
		a.cluster.Give(ctx, entry)
	})
	return given
}

// receive returns all the answers of the first moment that has any.
func (a *agenda) receive(until time.Time) []answer {
	a.answers = nil
	for len(a.tasks) > 0 && (!a.tasks[0].due.After(until) || !a.tasks[0].due.After(time.Now())) {
		t, asleep := a.tasks[0], false
		a.tasks = a.tasks[1:]
		time.Sleep(time.Until(t.due))
		if t.due, asleep = t.resume(); asleep {
			a.schedule(t)
		} else if len(a.answers) > 0 {
			until = time.Now()
		}
	}
	time.Sleep(time.Until(until))
	return a.answers
}

func (a *agenda) close() {
	a.cancel()
	for _, t := range a.tasks {
		t.stop()
	}
}
