package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/harbor-mutual/recant/internal/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// A link that owes a reply and has been quiet for lateAfter is probed, and given up if the probe
// takes probeTimeout. So silence is noticed within 2*lateAfter + probeTimeout.
const (
	lateAfter    = 125 * time.Millisecond
	probeTimeout = 750 * time.Millisecond
	// maxStrikes bounds the doubling of probeTimeout. A probe queues behind the link's own data, so
	// on a slow network a fixed timeout would cut off the same large batch for ever.
	maxStrikes = 4
)

var errClosed = errors.New("the client is closed")

// link is one connection to a node, and lasts until its first failure.
type link struct {
	node *node
	lane lane
	conn *grpc.ClientConn
	ctx  context.Context // ends, with the reason, when the link fails
	end  context.CancelCauseFunc

	owed    atomic.Int64  // calls that wait for a reply
	replies atomic.Uint64 // everything heard so far
	busy    chan struct{} // signalled when owed leaves zero

	startStream sync.Once
	stream      stream
}

func openLink(n *node, which lane) (*link, error) {
	conn, err := n.connect()
	if err != nil {
		return nil, err
	}
	l := &link{node: n, lane: which, conn: conn, busy: make(chan struct{}, 1)}
	l.ctx, l.end = context.WithCancelCause(n.client.ctx)
	l.stream.init(l)
	if !n.client.spawn(l.run) {
		l.end(errClosed)
		return nil, errors.Join(errClosed, conn.Close())
	}
	return l, nil
}

// run watches the link until it fails, then fails every call on it.
func (l *link) run() {
	for l.ctx.Err() == nil {
		select {
		case <-l.ctx.Done():
		case <-l.busy:
			l.watch()
		}
	}
	l.stream.failAll()
	_ = l.conn.Close() // fails only if closed twice
}

// watch probes the node whenever it is quiet, for as long as it owes a reply.
func (l *link) watch() {
	c, strikes := l.node.client, &l.node.strikes[l.lane]
	for l.owed.Load() > 0 {
		heard := l.replies.Load()
		if !c.sleep(l.ctx, lateAfter) {
			return
		}
		if l.replies.Load() != heard || l.owed.Load() == 0 {
			continue
		}
		timeout := probeTimeout << min(strikes.Load(), maxStrikes)
		if err := c.probe(l.conn, timeout); !isReply(err) && l.replies.Load() == heard {
			strikes.Add(1)
			l.fail(fmt.Errorf("no answer to a probe: %s", status.Convert(err).Message()))
		}
	}
}

func (l *link) expect() {
	if l.owed.Add(1) == 1 {
		wait.Nudge(l.busy)
	}
}

func (l *link) heard() {
	l.replies.Add(1)
	l.node.strikes[l.lane].Store(0)
}

// fail ends the link. The node is marked first, so that the calls which fail with the link are
// retried elsewhere.
func (l *link) fail(cause error) {
	if l.ctx.Err() == nil && !isReply(cause) {
		l.node.markDown()
	}
	l.end(cause)
	_ = l.conn.Close() // ends a probe in progress; fails only if closed twice
}

// failure is the error for a call that the link's end cut short.
func (l *link) failure(sent bool) *Error {
	cause := context.Cause(l.ctx)
	if l.node.client.ctx.Err() != nil {
		cause = errClosed
	}
	// A node checks the token before it reads a stream, so with this error nothing on it was applied.
	if CodeOf(cause) == CodeUnauthenticated && l.stream.replies.Load() == 0 {
		return recantpb.AsError(cause, CodeUnauthenticated)
	}
	return recantpb.Errorf(lostCode(sent), "%s: %s", l.node.addr, status.Convert(cause).Message())
}

// lostCode is the code for a call that got no reply.
func lostCode(sent bool) Code {
	if sent {
		return CodeOutcomeUnknown
	}
	return CodeUnavailable
}
