package trace

import (
	"context"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/contain"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// post carries a search's requests and news. Only receive and close wait.
type post interface {
	send(g cluster.GroupID, req *pb.StepRequest)
	// give returns a channel that is closed once the entry has reached all the nodes that it will.
	give(entry *pb.News) <-chan struct{}
	// receive returns the answers that have come. It waits for the first until a time.
	receive(until time.Time) []answer
	// close gives up all that is under way.
	close()
}

// answer is the result of one request.
type answer struct {
	group cluster.GroupID
	req   *pb.StepRequest
	reply *pb.StepResponse
	err   error
}

// calls is the post that makes each request a call of its own.
type calls struct {
	ctx      context.Context
	cancel   context.CancelFunc
	cluster  Cluster
	underWay sync.WaitGroup
	answers  chan answer
}

func newCalls(ctx context.Context, to Cluster) post {
	c := &calls{cluster: to, answers: make(chan answer)}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

func (c *calls) send(g cluster.GroupID, req *pb.StepRequest) {
	c.underWay.Go(func() {
		a := answer{group: g, req: req}
		a.reply, a.err = c.call(g, req)
		select {
		case c.answers <- a:
		case <-c.ctx.Done():
		}
	})
}

func (c *calls) call(g cluster.GroupID, req *pb.StepRequest) (_ *pb.StepResponse, err error) {
	defer contain.Panic(&err)
	replies, err := c.cluster.Call(c.ctx, Requests{g: req})
	return replies[g], err
}

func (c *calls) give(entry *pb.News) <-chan struct{} {
	given := make(chan struct{})
	c.underWay.Go(func() {
		defer close(given)
		c.cluster.Give(c.ctx, entry)
	})
	return given
}

func (c *calls) receive(until time.Time) (answers []answer) {
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case a := <-c.answers:
		answers = append(answers, a)
	case <-timer.C:
	case <-c.ctx.Done():
	}
	for {
		select {
		case a := <-c.answers:
			answers = append(answers, a)
		default:
			return answers
		}
	}
}

func (c *calls) close() {
	c.cancel()
	c.underWay.Wait()
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
