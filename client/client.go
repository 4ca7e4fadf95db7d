// Package client is the Go client for Recant.
//
// A [Client] is safe for concurrent use, and a program needs only one. It promises:
//
//   - Each call is ordered after everything that the client had seen when the call began.
//   - A write is applied at most once, however often the client has to send it.
//   - A write that fails with any code but [CodeOutcomeUnknown] was not applied.
//   - Single reads and saves never queue behind large batches.
//   - A node that dies or falls silent is passed over within about a second.
//
// Records have their own types here. History, rollbacks and operations use the messages of
// package recantpb as they are.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/hedge"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// DefaultRetryFor outlasts an election and the restart of a node.
	DefaultRetryFor = 30 * time.Second
	// MaxRetryFor keeps retries well inside the ten minutes for which a cluster knows a repeat.
	MaxRetryFor = 5 * time.Minute
)

// Config says how to reach a cluster.
type Config struct {
	// Addrs are the gRPC addresses, as host:port, of one or more nodes. The client learns the rest.
	Addrs []string
	// Token says who is calling.
	Token string
	// TLS is nil for plain connections, which nodes accept only on loopback.
	TLS *tls.Config
	// RetryFor is how long after its start a call may still be sent again. Zero means
	// DefaultRetryFor, and a negative value means one attempt. Only the call's context ends an
	// attempt that a live node is working on.
	RetryFor time.Duration
	// DialOptions are applied to every connection, after the client's own.
	DialOptions []grpc.DialOption
}

// Client is a connection to a cluster.
type Client struct {
	config  Config
	service recantpb.RecantClient
	after   causalToken
	routes  atomic.Pointer[routes]
	calls   atomic.Uint32 // spreads the calls that any node can answer
	stale   chan *node    // a node to ask for newer routes
	// firstAsked is random, so that clients ask different nodes.
	firstAsked int
	// streamed says that a stream has had a reply since watchMembers last woke.
	streamed    atomic.Bool
	pace        pace
	hedgePolicy hedge.Policy
	// troubled says that a node has failed a call since watchStandby last looked.
	troubled, watchesStandby atomic.Bool

	ctx  context.Context // ends with Close
	stop context.CancelFunc

	lines      lines
	busy       busyKeys
	turnQueues turnQueues
	runs       runs

	mu         sync.Mutex
	nodes      map[string]*node // by address
	goroutines sync.WaitGroup   // added to under mu, and only while ctx is live
}

// Dial connects to a cluster, checks the token and learns the routes.
func Dial(ctx context.Context, config Config) (*Client, error) {
	switch {
	case len(config.Addrs) == 0:
		return nil, recantpb.Invalidf("the client needs the address of at least one node")
	case config.RetryFor > MaxRetryFor:
		return nil, recantpb.Invalidf("RetryFor is %v; the most is %v", config.RetryFor, MaxRetryFor)
	case config.RetryFor == 0:
		config.RetryFor = DefaultRetryFor
	}
	c := &Client{config: config, nodes: map[string]*node{}, lines: lines{waiting: map[string][]*update{}}, stale: make(chan *node, 1), firstAsked: rand.IntN(1 << 30)}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.service = recantpb.NewRecantClient(anyNode{c})
	c.routes.Store(&routes{all: &ring{nodes: c.nodesAt(config.Addrs)}})

	reply, err := c.service.Routes(ctx, &recantpb.RoutesRequest{})
	if err == nil {
		err = c.adopt(reply, nil)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	c.spawn(c.refreshRoutes)
	c.spawn(c.watchMembers)
	return c, nil
}

// Close fails the calls in progress, and returns once the client's goroutines have stopped.
func (c *Client) Close() error {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.goroutines.Wait()
	return nil
}

// spawn runs fn in a goroutine that Close waits for. It reports false if the client is closed.
func (c *Client) spawn(fn func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return false
	}
	c.goroutines.Go(fn)
	return true
}

// Service returns the whole gRPC service. Its calls go to any live node with the token, the causal
// token and an idempotency key, and are retried like the client's own, also if only some items of a
// Get or a Write fail. A stream is not retried.
func (c *Client) Service() recantpb.RecantClient { return c.service }

type actorKey struct{}

// ActingFor returns a context whose changes are made for actor. The token must have the role
// "delegate"; changes then record its subject as their via.
func ActingFor(ctx context.Context, actor string) context.Context {
	return context.WithValue(ctx, actorKey{}, actor)
}

func actorOf(ctx context.Context) string {
	actor, _ := ctx.Value(actorKey{}).(string)
	return actor
}
