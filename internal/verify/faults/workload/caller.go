package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	// A patient call outlasts a node's own retries, and so hears its verdict. A hasty one leaves a
	// request in flight, and frees its caller to try a cut-off node again.
	patientTimeout = 12 * time.Second
	hastyTimeout   = 700 * time.Millisecond
	retryPause     = 30 * time.Millisecond
)

// caller is one user, who makes one call at a time.
type caller struct {
	*run
	*rand.Rand
	id   int
	door *door
	// grpcOnly keeps it to the nodes' gRPC doors, even when its own node has left.
	grpcOnly bool
	// A caller that carries no token leaves order to the clocks.
	carriesToken bool
	token        uint64
	// seen has some versions that the caller has read, which later writes may be built on.
	seen []*pb.Ref
	// switches has an operator's requests that were granted.
	switches []*history.Switch
	// allowedRun is the one that a warden's guard allows.
	allowedRun string
	// next applies to the next call only.
	next options
}

type options struct {
	idempotencyKey string
	hasty          bool
	// futureToken sends a token from the future, and futureAsOf says that the request names such a time.
	futureToken, futureAsOf bool
}

// method is a call of the api, such as api.Get.
type method[Req, Resp any] func(api, context.Context, Req, ...grpc.CallOption) (Resp, error)

// send makes one call through the caller's door, and notes it if it fails.
func send[Req, Resp any](ctx context.Context, c *caller, what string, m method[Req, Resp], req Req) (Resp, *history.Call, *pb.Error) {
	if c.door.gone.Load() {
		c.move()
	}
	opts := c.next
	c.next = options{}
	head := &headers{idempotencyKey: opts.idempotencyKey}
	switch {
	case c.door.client != nil:
		if c.carriesToken {
			c.door.client.Observe(clientVersion(c.token))
		}
		head.after = uint64(c.door.client.After())
	case opts.futureToken:
		head.after = future()
	case c.carriesToken:
		head.after = c.token
	}
	timeout := patientTimeout
	if opts.hasty {
		timeout = hastyTimeout
	}
	call := &history.Call{Node: c.door.node, Door: c.door.kind, After: head.after}
	call.Future = opts.futureAsOf || opts.futureToken && c.door.client == nil
	call.Begin = c.now() // before the timeout starts, or a stall here would make giving up look like an early failure
	bounded, cancel := context.WithTimeout(context.WithValue(ctx, headersKey{}, head), timeout)
	defer cancel()
	resp, err := m(c.door.api, bounded, req)
	call.End = c.now()
	if c.door.client != nil {
		head.token = uint64(c.door.client.After())
	}
	call.Token = head.token
	c.observe(head.token)

	failure := pb.AsError(err, pb.Code_CODE_UNSPECIFIED)
	if failure == nil {
		failure = head.itemError
	}
	if failure != nil && !history.FailedCondition(failure.Code) {
		gaveUp := ctx.Err() != nil || opts.hasty && call.End.At.Sub(call.Begin.At) > hastyTimeout*9/10
		c.note(func(h *history.History) {
			h.Failures = append(h.Failures, &history.Failure{Call: call, What: what, Single: isSingle(req), Err: failure, GaveUp: gaveUp})
		})
	}
	return resp, call, pb.AsError(err, pb.Code_CODE_UNSPECIFIED)
}

func isSingle(req any) bool {
	switch req := req.(type) {
	case *pb.GetRequest:
		return len(req.Keys) == 1
	case *pb.WriteRequest:
		return len(req.Writes) == 1
	}
	return false
}

// insist sends a request through one door after another, until it is answered or ctx ends.
// Only the first attempt may be hasty.
func insist[Req, Resp any](ctx context.Context, c *caller, what string, m method[Req, Resp], req Req) (Resp, *history.Call, error) {
	for key := c.next.idempotencyKey; ; c.next.idempotencyKey = key {
		resp, call, err := send(ctx, c, what, m, req)
		if err == nil {
			return resp, call, nil
		}
		if !transient(err) || !c.rest(ctx, retryPause) {
			return resp, call, errors.Join(err, ctx.Err())
		}
		c.move()
	}
}

// transient reports whether trying again could help.
func transient(err *pb.Error) bool {
	switch err.Code {
	case pb.Code_CODE_UNSPECIFIED, pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_OUTCOME_UNKNOWN, pb.Code_CODE_OVERLOADED:
		return true
	}
	return false
}

func future() uint64 { return uint64(time.Now().Add(time.Hour).UnixNano()) }

func (c *caller) observe(version uint64) {
	c.token = max(c.token, version)
	for old := c.highest.Load(); version > old && !c.highest.CompareAndSwap(old, version); {
		old = c.highest.Load()
	}
}

func (c *caller) move() {
	if doors := c.doors.Load(); c.grpcOnly {
		c.door = pick(c, doors.byNode)
	} else {
		c.door = pick(c, doors.all)
	}
}

// rest waits for about pause, and reports whether to go on.
func (c *caller) rest(ctx context.Context, pause time.Duration) bool {
	timer := time.NewTimer(time.Duration(c.Int64N(int64(2*pause) + 1)))
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}

// chance is true percent times in a hundred.
func (c *caller) chance(percent int) bool { return c.IntN(100) < percent }

func pick[T any](c *caller, from []T) T { return from[c.IntN(len(from))] }

// past returns a moment between about 50 ms and reach ago, or zero if none is known yet.
func (c *caller) past(reach time.Duration) uint64 {
	acked := c.acked.Load()
	if acked == 0 {
		return 0
	}
	return acked - uint64(50*time.Millisecond) - c.Uint64N(uint64(reach))
}
