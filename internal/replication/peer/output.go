package peer

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/cork"
)

// Whoever flushes a link writes to its socket, if that needs no wait: to wake another thread would cost as
// much as the write. The link's pump sends the rest: large frames, a backlog, and what a full socket refused.

// maxDirectBytes take about 50 µs to encrypt and send. The pump encrypts that much at a time, too.
const maxDirectBytes = 128 << 10

// output is the sending side of one connection.
type output struct {
	conn *tls.Conn
	// mu is held from taking frames until they are in the outbox, which keeps them in order. Only the pump
	// holds it while waiting for the network, so the others only try it.
	mu     sync.Mutex
	outbox *cork.Outbox
	spare  []byte
}

func newOutput(conn *tls.Conn) *output {
	return &output{conn: conn, outbox: cork.Divert(conn.NetConn())}
}

// flush sends the queued frames, or has the pump send them. It never blocks.
func (l *link) flush() {
	l.mu.Lock()
	out := l.out
	if out == nil || len(l.large) > 0 || len(l.queue) > maxDirectBytes || !out.mu.TryLock() {
		l.mu.Unlock()
		l.nudge()
		return
	}
	defer out.mu.Unlock()
	frames, _ := l.take(out)
	l.mu.Unlock()
	if _, err := out.conn.Write(frames); err != nil || !out.outbox.TrySend() { // the pump meets the error too
		l.nudge()
	}
}

// take empties the queue. The frames last until the next call. Both l.mu and out.mu must be held.
func (l *link) take(out *output) (frames []byte, large []largeFrame) {
	frames, large = l.queue, l.large
	l.queue, l.large, l.largeBytes = out.spare[:0], nil, 0
	if out.spare = frames; cap(frames) > keptBufferBytes {
		out.spare = nil
	}
	l.linger.Stop()
	return frames, large
}

// pump writes queued frames until the connection fails or ctx ends.
func (l *link) pump(ctx context.Context, out *output) {
	for err := error(nil); err == nil; {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		out.mu.Lock()
		l.mu.Lock()
		frames, large := l.take(out)
		l.mu.Unlock()
		err = l.write(out, frames, large)
		out.mu.Unlock()
	}
}

// largeBuffers are shared, as few links need one at a time.
var largeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// write sends a queue with its large frames in their places.
func (l *link) write(out *output, frames []byte, large []largeFrame) error {
	sent := 0
	for _, f := range large {
		buf := largeBuffers.Get().(*[]byte)
		*buf = appendFrame(append((*buf)[:0], frames[sent:f.at]...), f.kind, l.transport.Clock.Latest(), f.encode)
		err := out.send(*buf)
		if sent = f.at; cap(*buf) <= keptBufferBytes {
			largeBuffers.Put(buf)
		}
		if err != nil {
			return err
		}
	}
	return out.send(frames[sent:])
}

// send returns once the socket has taken the outbox's records, and then data.
func (out *output) send(data []byte) error {
	for piece := range slices.Chunk(data, maxDirectBytes) {
		if _, err := out.conn.Write(piece); err != nil {
			return err
		}
		if err := out.outbox.Send(); err != nil {
			return err
		}
	}
	return out.outbox.Send()
}
