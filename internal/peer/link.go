package peer

import (
	"context"
	"crypto/tls"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/wait"
)

const (
	redialAfter = 100 * time.Millisecond
	// maxQueuedBytes bounds the frames that wait for a slow peer. Later ones are dropped, and Raft resends them.
	maxQueuedBytes = 64 << 20
	// lingerFor is how long a frame that is not urgent waits for company.
	lingerFor = 5 * time.Millisecond
)

// link sends frames to one peer, on a connection that this node dials. The peer's own link carries the other direction.
type link struct {
	transport *Transport
	node      cluster.Node
	wake      chan struct{}
	linger    *time.Timer
	ctx       context.Context
	end       context.CancelFunc
	// needed says that this node's layout calls for the link. lastNeeded is when either end's last did.
	needed     atomic.Bool
	lastNeeded atomic.Pointer[time.Time]
	unflushed  atomic.Bool
	// inbound counts the peer's connections, so that an old one's end is not taken for news.
	inbound atomic.Uint64
	// heard is when the peer's last hello arrived, and echoed when the last one that it heard was sent.
	heard, echoed atomic.Pointer[time.Time]

	mu        sync.Mutex
	conn      *tls.Conn // nil while frames are dropped
	connected time.Time
	queue     []byte
}

func newLink(t *Transport, node cluster.Node) *link {
	l := &link{transport: t, node: node, wake: make(chan struct{}, 1)}
	l.linger = time.AfterFunc(lingerFor, l.nudge)
	return l
}

// Send queues a frame for a peer. It never blocks, and the frame may be lost, as it is if there is no link.
func (t *Transport) Send(to cluster.NodeID, kind Kind, encode Encoder) {
	l := t.linkTo(to)
	if queued, _ := l.enqueue(kind, encode); queued {
		l.nudge()
	}
}

// Queue is Send for a caller that has more to send, and will then call Flush.
func (t *Transport) Queue(to cluster.NodeID, kind Kind, encode Encoder) {
	l := t.linkTo(to)
	if queued, _ := l.enqueue(kind, encode); queued {
		l.unflushed.Store(true)
	}
}

// Flush sends what Queue was given.
func (t *Transport) Flush() {
	for _, l := range *t.links.Load() {
		if l.unflushed.Load() && l.unflushed.Swap(false) {
			l.nudge()
		}
	}
}

// SendSoon is Send for a frame that can wait a moment to share another's system calls.
func (t *Transport) SendSoon(to cluster.NodeID, kind Kind, encode Encoder) {
	l := t.linkTo(to)
	if _, first := l.enqueue(kind, encode); first {
		l.linger.Reset(lingerFor)
	}
}

func (l *link) enqueue(kind Kind, encode Encoder) (queued, first bool) {
	if l == nil {
		return false, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil || len(l.queue) > maxQueuedBytes {
		return false, false
	}
	first = len(l.queue) == 0
	l.queue = appendFrame(l.queue, kind, l.transport.Clock.Latest(), encode)
	return true, first
}

func (l *link) nudge() { wait.Nudge(l.wake) }

func (l *link) run(ctx context.Context) {
	for ctx.Err() == nil {
		if conn, err := l.transport.dial(ctx, l.node, linkProtocol); err == nil {
			l.setConn(conn)
			l.transport.sendHello(l)
			l.pump(ctx, conn)
			l.setConn(nil)
		}
		select {
		case <-time.After(redialAfter):
		case <-l.wake: // the peer has dialled us, so it is back
		case <-ctx.Done():
		}
	}
}

func (l *link) setConn(conn *tls.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn, l.connected, l.queue = conn, time.Now(), nil
}

// pump writes queued frames until the connection fails or ctx ends.
func (l *link) pump(ctx context.Context, conn *tls.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	go func() {
		_, _ = io.Copy(io.Discard, conn) // the peer sends nothing, so this waits for its close
		cancel()
	}()
	var spare []byte
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		frames := l.queue
		l.queue = spare[:0]
		l.linger.Stop()
		l.mu.Unlock()
		if _, err := conn.Write(frames); err != nil {
			return
		}
		if spare = frames; cap(spare) > keptBufferBytes {
			spare = nil
		}
	}
}

// redialIfUnheard drops a connection that the peer has not heard from for a while. After a
// partition, a new one works at once, while TCP's own retries may by then be minutes apart.
func (l *link) redialIfUnheard(patience time.Duration) {
	l.mu.Lock()
	conn, since := l.conn, l.connected
	l.mu.Unlock()
	if echoed := l.echoed.Load(); echoed != nil && echoed.After(since) {
		since = *echoed
	}
	if conn != nil && time.Since(since) > patience {
		conn.NetConn().Close()
	}
}
