package route

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/base/workers"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A caller that does not know the leaders, as over HTTP, has most of its calls passed on to another node.
// A gRPC call of its own for each, with headers and a goroutine at the far end, cost more than all else
// that the call did. So brief calls share one stream to each node.
//
// Nothing large travels on it, which would hold up the rest: a read whose reply turns out large is asked
// again by itself. And a call that its caller gives up is not cancelled, so it must end soon unaided.
const (
	maxBriefBytes = 256 << 10
	// briefWorkers cover a beat's calls from one node.
	briefWorkers = 64
	// A stream is closed after a whole idlePeriod with no call, so that its connection can be too.
	idlePeriod = time.Minute
)

// Brief says which requests are small work that waits for nothing but a majority. It returns m.
func (m *Method[Req, Resp]) Brief(brief func(Req) bool) *Method[Req, Resp] {
	m.brief = brief
	return m
}

func (m *Method[Req, Resp]) allBrief(tasks []*task[Req, Resp], call *wire.Bundle) bool {
	if m.brief == nil || call.Relay {
		return false
	}
	for _, t := range tasks {
		if !m.brief(t.req) {
			return false
		}
	}
	return call.SizeVT() <= maxBriefBytes
}

// briefCaller makes the brief calls to one node.
type briefCaller struct {
	unsent error
	// sending holds a token while a stream is opened or sent on. It is not a mutex, as either may wait.
	sending chan struct{}
	stream  *briefStream
}

type briefStream struct {
	conn  *grpc.ClientConn
	wire  wire.Routing_BriefClient
	close context.CancelFunc

	mu     sync.Mutex
	lastID uint64
	// waiting is nil once the stream takes no more calls. Each channel gets a reply, or is closed after err is set.
	waiting map[uint64]chan *wire.Bundle
	err     error
}

func (rt *Router) briefCaller(node cluster.NodeID) *briefCaller {
	c, ok := rt.briefCallers.Load(node)
	if !ok {
		c, _ = rt.briefCallers.LoadOrStore(node, &briefCaller{unsent: peer.UnreachableError{Node: rt.Layout().Node(node).Name}, sending: make(chan struct{}, 1)})
	}
	return c.(*briefCaller)
}

// call returns a peer.UnreachableError if the node has certainly not started on the call, and never will.
func (c *briefCaller) call(ctx context.Context, conn *grpc.ClientConn, call *wire.Bundle) (*wire.Bundle, error) {
	answer := make(chan *wire.Bundle, 1)
	s := c.send(ctx, conn, call, answer)
	if s == nil {
		return nil, c.unsent
	}
	select {
	case reply := <-answer:
		if reply != nil {
			return reply, nil
		}
		if errors.Is(s.err, io.EOF) { // a node that stops cleanly has answered all that it started
			return nil, c.unsent
		}
		return nil, s.err
	case <-ctx.Done():
		s.take(call.Id)
		return nil, ctx.Err()
	}
}

// send returns nil if nothing was sent.
func (c *briefCaller) send(ctx context.Context, conn *grpc.ClientConn, call *wire.Bundle, answer chan *wire.Bundle) *briefStream {
	select {
	case c.sending <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	defer func() { <-c.sending }()
	if ctx.Err() != nil {
		return nil
	}
	if c.stream == nil || c.stream.conn != conn || !c.stream.expect(call, answer) {
		if c.stream = openBriefStream(ctx, conn); c.stream == nil || !c.stream.expect(call, answer) {
			return nil
		}
	}
	_ = c.stream.wire.Send(call) // a failure ends the stream, and receive learns why
	return c.stream
}

// openBriefStream returns nil if the node does not take the stream before ctx ends.
func openBriefStream(ctx context.Context, conn *grpc.ClientConn) *briefStream {
	life, end := context.WithCancel(context.Background())
	stop := context.AfterFunc(ctx, end)
	stream, err := wire.NewRoutingClient(conn).Brief(life)
	taken := false
	if err == nil {
		header, _ := stream.Header()
		taken = header != nil
	}
	if !stop() || !taken {
		end()
		return nil
	}
	s := &briefStream{conn: conn, wire: stream, close: end, waiting: map[uint64]chan *wire.Bundle{}}
	go s.receive()
	go s.closeWhenIdle(life)
	return s
}

// expect numbers a call, or reports false if the stream takes no more.
func (s *briefStream) expect(call *wire.Bundle, answer chan *wire.Bundle) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		return false
	}
	s.lastID++
	call.Id, s.waiting[s.lastID] = s.lastID, answer
	return true
}

// take ends the wait for a call, and returns its channel if it was waiting.
func (s *briefStream) take(id uint64) chan *wire.Bundle {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := s.waiting[id]
	delete(s.waiting, id)
	return answer
}

func (s *briefStream) receive() {
	defer s.close()
	reply, err := s.wire.Recv()
	for ; err == nil; reply, err = s.wire.Recv() {
		if answer := s.take(reply.Id); answer != nil {
			answer <- reply
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = err
	for _, answer := range s.waiting {
		close(answer)
	}
	s.waiting = nil
}

func (s *briefStream) closeWhenIdle(life context.Context) {
	defer s.close()
	for seen, idle := uint64(0), false; !idle && wait.Sleep(life, idlePeriod); {
		s.mu.Lock()
		if idle, seen = s.lastID == seen && len(s.waiting) == 0, s.lastID; idle {
			s.waiting = nil
		}
		s.mu.Unlock()
	}
}

// briefServer answers one node's stream.
type briefServer struct {
	router *Router
	stream grpc.ServerStream
	// sending holds a token during each send.
	sending chan struct{}

	mu sync.Mutex
	// Invariant: no call starts once closed is set.
	closed  bool
	running sync.WaitGroup
}

// serveBrief returns nil only if every call that it started has been answered.
func (rt *Router) serveBrief(_ any, stream grpc.ServerStream) error {
	err := stream.SendHeader(nil)
	if err != nil {
		return err
	}
	s := &briefServer{router: rt, stream: stream, sending: make(chan struct{}, 1)}
	// Only returning from here interrupts a read, so reading has a goroutine of its own.
	ended := make(chan error, 1)
	go func() { ended <- s.read() }()
	select {
	case err = <-ended:
	case <-rt.host.Peers.Draining():
	}
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.running.Wait()
	return cmp.Or(err, stream.Context().Err())
}

func (s *briefServer) read() error {
	pool, brief := workers.New(briefWorkers), workers.Brief{Stream: s.stream.Context()}
	defer pool.Close()
	for {
		call := new(wire.Bundle)
		if err := s.stream.RecvMsg(call); err != nil || !s.begin() {
			return err
		}
		ctx := brief.Context()
		pool.Go(func() {
			defer s.running.Done()
			reply := s.answer(ctx, call)
			reply.Id = call.Id
			s.sending <- struct{}{}
			_ = s.stream.SendMsg(reply) // a failure ends the stream, and its context
			<-s.sending
		})
	}
}

func (s *briefServer) begin() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.running.Add(1)
	}
	return !s.closed
}

// answer leaves refusals to Call, which has a place for their reasons.
func (s *briefServer) answer(ctx context.Context, call *wire.Bundle) *wire.Bundle {
	rt := s.router
	serve := rt.methods[call.Method]
	if serve == nil || rt.host.Peers.CheckCaller(s.stream.Context()) != nil {
		return &wire.Bundle{AskAlone: true}
	}
	reply := rt.run(ctx, serve, call)
	reply.meter.Release() // what is sent is too small to count
	if reply.repeatable && reply.SizeVT() > maxBriefBytes {
		return &wire.Bundle{AskAlone: true}
	}
	return &reply.Bundle
}
