package peer

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

const (
	serverID   cluster.NodeID = 2
	chunkBytes                = 16 << 10
	// The link carries 1 MB a second, and queues two seconds of that.
	chunkTime    = 16 * time.Millisecond
	queuedChunks = 128
	replyChunks  = 1000
)

// slowPair is a caller and a server that sends a long reply, with a slow link between them.
type slowPair struct {
	wire.UnimplementedCopiesServer
	caller     *Transport
	listener   *handoverListener
	stopServer func()
	cut        atomic.Bool
	replying   atomic.Int32
	sentBytes  atomic.Int64
	// The link takes chunkTime to send a chunk, which arrives delay later.
	chunkTime, delay time.Duration
	mostQueuedBytes  atomic.Int64
}

func startSlowPair(t *testing.T) *slowPair { return startPair(t, chunkTime, 0) }

func startPair(t *testing.T, chunkTime, delay time.Duration) *slowPair {
	layout, err := cluster.NewLayout([]cluster.Node{
		{Name: "a", HTTP: "a:1", GRPC: "a:2", Peer: "a:3"}, {Name: "b", HTTP: "b:1", GRPC: "b:2", Peer: "b:3"},
	}, 0, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	identities, err := cluster.NewIdentities(layout)
	if err != nil {
		t.Fatal(err)
	}
	p := &slowPair{listener: newHandoverListener(&net.TCPAddr{}), chunkTime: chunkTime, delay: delay}
	transport := func(id *cluster.Identity, dial DialFunc) *Transport {
		tr, err := New(Config{Identity: id, View: cluster.NewView(layout), Clock: hlc.NewClock(), Wall: time.Now, Dial: dial, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		return tr
	}
	p.caller = transport(identities[0], func(context.Context, string) (net.Conn, error) {
		near, nearRelay := net.Pipe()
		far, farRelay := net.Pipe()
		go p.relay(t.Context(), nearRelay, farRelay)
		go p.relay(t.Context(), farRelay, nearRelay)
		p.listener.conns <- far
		return writeCounter{near, &p.sentBytes}, nil
	})
	server := transport(identities[1], func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed })
	wire.RegisterCopiesServer(server.Services(), p)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx, p.listener, nil) })
	p.stopServer = func() { stop(); running.Wait() }
	t.Cleanup(func() {
		p.caller.closeConns()
		p.stopServer()
		time.Sleep(time.Minute) // the relays drain
	})
	return p
}

type writeCounter struct {
	net.Conn
	bytes *atomic.Int64
}

func (c writeCounter) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// relay loses all that it is given once the link is cut, and never passes on a close.
func (p *slowPair) relay(ctx context.Context, from, to net.Conn) {
	context.AfterFunc(ctx, func() { from.Close() })
	type packet struct {
		data []byte
		due  time.Time
	}
	var queuedBytes atomic.Int64
	queue := make(chan packet, queuedChunks+int(p.delay/time.Millisecond)*queuedChunks)
	defer close(queue)
	go func() {
		for next := range queue {
			time.Sleep(max(0, time.Until(next.due)) + p.chunkTime*time.Duration(len(next.data))/chunkBytes)
			if queuedBytes.Add(-int64(len(next.data))); !p.cut.Load() {
				_, _ = to.Write(next.data)
			}
		}
	}()
	for {
		data := make([]byte, 2*chunkBytes)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		if queued := queuedBytes.Add(int64(n)); queued > p.mostQueuedBytes.Load() {
			p.mostQueuedBytes.Store(queued)
		}
		queue <- packet{data[:n], time.Now().Add(p.delay)}
	}
}

func (p *slowPair) Fetch(_ *wire.FetchRequest, stream grpc.ServerStreamingServer[wire.Chunk]) error {
	p.replying.Add(1)
	defer p.replying.Add(-1)
	for range replyChunks {
		if err := stream.Send(&wire.Chunk{Data: make([]byte, chunkBytes)}); err != nil {
			return err
		}
	}
	return nil
}

func (p *slowPair) fetch(ctx context.Context) (chunks int, err error) {
	return p.fetchBy(ctx, p.caller.Call)
}

func (p *slowPair) fetchBy(ctx context.Context, call func(context.Context, cluster.NodeID, func(context.Context, *grpc.ClientConn) error) error) (chunks int, err error) {
	err = call(ctx, serverID, func(ctx context.Context, conn *grpc.ClientConn) error {
		stream, err := wire.NewCopiesClient(conn).Fetch(ctx, &wire.FetchRequest{})
		for err == nil {
			if _, err = stream.Recv(); err == nil {
				chunks++
			}
		}
		return err
	})
	return chunks, err
}

func TestALongReplyOnASlowLinkIsNotTakenForSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if chunks, err := startSlowPair(t).fetch(t.Context()); chunks != replyChunks || !errors.Is(err, io.EOF) {
			t.Errorf("%d of %d chunks arrived: %v", chunks, replyChunks, err)
		}
	})
}

func TestALongRequestOnASlowLinkIsNotTakenForSilence(t *testing.T) {
	for _, cut := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, began := startSlowPair(t), time.Now()
			time.AfterFunc(time.Second, func() { p.cut.Store(cut) })
			err := p.caller.Call(t.Context(), serverID, func(ctx context.Context, conn *grpc.ClientConn) error {
				_, err := wire.NewCopiesClient(conn).Covers(ctx, &wire.FetchRequest{Manifest: make([]byte, 6<<20)})
				return err
			})
			if answered := status.Code(err) == codes.Unimplemented; answered == cut || cut && time.Since(began) > 4*time.Second {
				t.Errorf("with the link cut %v, the call ended after %v with %v", cut, time.Since(began), err)
			}
		})
	}
}

func TestLateCallsShareTheirPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startSlowPair(t)
		sentWhileLate := func(count int) int64 {
			var calls sync.WaitGroup
			before := p.sentBytes.Load()
			for range count {
				calls.Go(func() {
					_ = p.caller.Call(t.Context(), serverID, func(context.Context, *grpc.ClientConn) error {
						time.Sleep(5 * time.Second)
						return nil
					})
				})
			}
			calls.Wait()
			return p.sentBytes.Load() - before
		}
		if one, many := sentWhileLate(1), sentWhileLate(200); many > 2*one {
			t.Errorf("one late call cost %d bytes of pings, and 200 cost %d", one, many)
		}
	})
}

func TestAReplyToASilentCallerEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := startSlowPair(t), time.Now()
		time.AfterFunc(time.Second, func() { p.cut.Store(true) })
		if _, err := p.fetch(t.Context()); errors.Is(err, io.EOF) || time.Since(began) > 3*time.Second {
			t.Errorf("cut off after 1 s, the call ended after %v with %v", time.Since(began), err)
		}
		if p.replying.Load() != 1 {
			t.Fatal("the server learned of the cut")
		}
		if time.Sleep(2 * callerSilence); p.replying.Load() != 0 {
			t.Error("the server is still replying")
		}
	})
}

func TestACallerThatNeverGreetsDoesNotHoldUpAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startSlowPair(t)
		conn, err := p.caller.dial(t.Context(), p.caller.View.Layout().Node(serverID), callProtocol)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.NetConn().Close()
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		if p.stopServer(); time.Since(began) > 2*time.Second {
			t.Errorf("the stop took %v", time.Since(began))
		}
	})
}
