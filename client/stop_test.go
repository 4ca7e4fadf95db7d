package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// stoppingNode is a cluster of one, whose requests take as long as work. Its clients never retry, so
// they show each attempt's own outcome.
type stoppingNode struct {
	*fakeNode
	work time.Duration
}

func startStoppingNode(t *testing.T, work time.Duration) (*stoppingNode, *client.Client) {
	f := startFake(t)
	n := &stoppingNode{fakeNode: f.nodes[0], work: work}
	n.kill()
	n.serve(n)
	f.delay = func(*recantpb.StreamRequest) time.Duration { return work }
	config := f.config()
	config.RetryFor = -1
	return n, dial(t, config)
}

func (n *stoppingNode) Routes(context.Context, *recantpb.RoutesRequest) (*recantpb.RoutesResponse, error) {
	return &recantpb.RoutesResponse{
		Shards: 1, RoutesEpoch: 1, Nodes: []*recantpb.NodeAddress{{Grpc: "node0"}}, Groups: []*recantpb.GroupRoute{{Replicas: []uint32{0}}},
	}, nil
}

func (n *stoppingNode) CreateRollback(ctx context.Context, req *recantpb.CreateRollbackRequest) (*recantpb.Rollback, error) {
	reply, err := n.fakeNode.CreateRollback(ctx, req)
	wait.Sleep(ctx, n.work)
	return reply, err
}

// begin starts a call, lets it go as far as it can, and returns a function that waits for its error.
func begin(call func() error) func() error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	synctest.Wait()
	return func() error { return <-done }
}

func beginRollback(t *testing.T, c *client.Client) func() error {
	return begin(func() error {
		_, err := c.CreateRollback(t.Context(), &recantpb.CreateRollbackRequest{Reason: "undo"})
		return err
	})
}

// beginBatch writes enough to share a connection with the unary calls.
func beginBatch(t *testing.T, c *client.Client) func() error {
	var writes []client.Write
	for _, key := range "abcdefghij" {
		writes = append(writes, overwrite(string(key), "1"))
	}
	return begin(func() error { return c.Write(t.Context(), writes)[0].Err })
}

var kindsOfCall = map[string]func(*testing.T, *client.Client) func() error{"unary": beginRollback, "stream": beginBatch}

func (n *stoppingNode) beginToStop() {
	go n.server.GracefulStop()
	synctest.Wait()
}

// goAway makes a paused node tell its clients that it took no call after their first on each connection.
func (n *stoppingNode) goAway() {
	const frame = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x00\x00\x00\x01" + "\x00\x00\x00\x00" // GOAWAY, last stream 1, no error
	n.cluster.with(func() {
		n.listener.Close()
		for _, conn := range n.conns {
			_, _ = conn.Write([]byte(frame)) // fails on those that the client has closed
		}
	})
}

func TestTheEndOfAStreamCutsOffNoOtherCall(t *testing.T) {
	for _, code := range []client.Code{client.CodeUnavailable, client.CodeUnauthenticated} {
		t.Run(code.Name(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, c := startStoppingNode(t, 50*time.Millisecond)
				rollback := beginRollback(t, c)
				n.cluster.with(func() { n.cluster.hangUp = recantpb.Errorf(code, "no more on this stream") })
				wantCode(t, beginBatch(t, c)(), code)
				wantCode(t, rollback(), 0)
			})
		})
	}
}

func TestACallThatAStoppingNodeRefusesCutsOffNoOther(t *testing.T) {
	for name, first := range kindsOfCall {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, c := startStoppingNode(t, 50*time.Millisecond)
				accepted := first(t, c)
				n.beginToStop()
				wantCode(t, beginRollback(t, c)(), client.CodeUnavailable)
				wantCode(t, accepted(), 0)
			})
		})
	}
}

func TestAStoppingNodeMayFinishCallsAfterItRefusesProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := startStoppingNode(t, 4*time.Second)
		rollback, batch := beginRollback(t, c), beginBatch(t, c)
		n.beginToStop()
		wantCode(t, rollback(), 0)
		wantCode(t, batch(), 0)
	})
}

func TestANodeThatGoesSilentAsItStopsLeavesOutcomesUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := startStoppingNode(t, time.Second)
		rollback, batch := beginRollback(t, c), beginBatch(t, c)
		n.beginToStop()
		n.pause()
		began := time.Now()
		wantCode(t, rollback(), client.CodeOutcomeUnknown)
		wantCode(t, batch(), client.CodeOutcomeUnknown)
		if waited := time.Since(began); waited > 6*time.Second {
			t.Errorf("gave up after %v", waited)
		}
	})
}

// The call crosses the node's notice that it takes no more. gRPC then tries it again, and cannot connect.
func TestACallThatAStoppingNodeNeverTookIsNotUnknown(t *testing.T) {
	for name, call := range kindsOfCall {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, c := startStoppingNode(t, 0)
				wantCode(t, beginRollback(t, c)(), 0)
				n.pause()
				crossing := call(t, c)
				n.goAway()
				wantCode(t, crossing(), client.CodeUnavailable)
				if applied := n.cluster.appliedValues(); len(applied) != 1 {
					t.Errorf("applied %q, want only the first call", applied)
				}
			})
		})
	}
}
