package suite

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const (
	chunkBytes = 64 << 10
	// queuedChunks is what a cut link swallows before its sender blocks, as socket buffers would.
	queuedChunks = 256
)

// network carries each node's connections to each peer through a proxy of their own.
//
// A cut link holds its bytes, and the end of the stream too, until it heals. That is what TCP makes
// of dropped packets: silence, and then old messages arriving late.
type network struct {
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu    sync.Mutex
	links map[direction]*link
	// changed is closed when a link heals.
	changed chan struct{}
	// ports has the port of the proxy by which one node dials another.
	ports map[direction]int
}

type direction struct{ from, to string }

// link is one direction between two nodes, whichever of them dialled.
type link struct {
	cuts          int
	delay, jitter time.Duration
	resets        map[*context.CancelFunc]bool
}

func newNetwork() *network {
	n := &network{links: map[direction]*link{}, changed: make(chan struct{}), ports: map[direction]int{}}
	n.ctx, n.stop = context.WithCancel(context.Background())
	return n
}

func (n *network) close() {
	n.stop()
	n.running.Wait()
}

// with calls fn with a link, under the lock.
func (n *network) with(d direction, fn func(*link)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links[d] == nil {
		n.links[d] = &link{resets: map[*context.CancelFunc]bool{}}
	}
	fn(n.links[d])
}

// cut silences the links until heal is called. Cuts may overlap.
func (n *network) cut(directions []direction) (heal func()) {
	for _, d := range directions {
		n.with(d, func(l *link) { l.cuts++ })
	}
	return func() {
		for _, d := range directions {
			n.with(d, func(l *link) {
				l.cuts--
				close(n.changed)
				n.changed = make(chan struct{})
			})
		}
	}
}

func (n *network) isCutFromAny(name string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for d, l := range n.links {
		if l.cuts > 0 && (d.from == name || d.to == name) {
			return true
		}
	}
	return false
}

func (n *network) slow(directions []direction, delay, jitter time.Duration) {
	for _, d := range directions {
		n.with(d, func(l *link) { l.delay, l.jitter = delay, jitter })
	}
}

// reset breaks the connections that were dialled in these directions, and drops what they hold.
func (n *network) reset(directions []direction) {
	for _, d := range directions {
		n.with(d, func(l *link) {
			for reset := range l.resets {
				(*reset)()
			}
		})
	}
}

// proxy returns the address at which d.from reaches d.to, which listens at target.
func (n *network) proxy(d direction, target string) (string, error) {
	address, err := n.serve("127.0.0.1:0", d.to, target, func(net.Conn) string { return d.from })
	if err != nil {
		return "", err
	}
	n.ports[d] = address.Port
	return address.String(), nil
}

// serve carries the connections that come to an address on to a node, which listens at target. It closes one whose dialer has no name.
func (n *network) serve(address, to, target string, dialer func(net.Conn) string) (*net.TCPAddr, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.running.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			n.running.Go(func() {
				if from := dialer(conn); from != "" {
					n.carry(direction{from, to}, conn, target)
				} else {
					conn.Close()
				}
			})
		}
	})
	return listener.Addr().(*net.TCPAddr), nil
}

func (n *network) carry(d direction, near net.Conn, target string) {
	ctx, reset := context.WithCancel(n.ctx)
	defer reset()
	context.AfterFunc(ctx, func() { near.Close() })
	n.with(d, func(l *link) { l.resets[&reset] = true })
	defer n.with(d, func(l *link) { delete(l.resets, &reset) })
	back := direction{d.to, d.from}
	if !n.awaitOpen(ctx, d) || !n.awaitOpen(ctx, back) {
		return
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { far.Close() })
	// Only the end of a stream that gets through closes the connection.
	n.running.Go(func() { n.pump(ctx, d, near, far); reset() })
	n.pump(ctx, back, far, near)
}

type chunk struct {
	data []byte
	due  time.Time
}

// pump copies one direction of a connection. It returns once the end of src has got through.
func (n *network) pump(ctx context.Context, d direction, src, dst net.Conn) {
	chunks := make(chan chunk, queuedChunks)
	n.running.Go(func() {
		defer close(chunks)
		for buf := make([]byte, chunkBytes); ; {
			size, err := src.Read(buf)
			if err != nil {
				return
			}
			c := chunk{data: append([]byte(nil), buf[:size]...)}
			n.with(d, func(l *link) { c.due = time.Now().Add(l.delay + rand.N(l.jitter+1)) })
			select {
			case chunks <- c:
			case <-ctx.Done():
				return
			}
		}
	})
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		if !n.awaitOpen(ctx, d) {
			return
		}
		_, _ = dst.Write(c.data) // if dst has gone, the other direction will say so
	}
	n.awaitOpen(ctx, d)
}

// awaitOpen waits until a link is not cut. It returns false if ctx ends first.
func (n *network) awaitOpen(ctx context.Context, d direction) bool {
	for {
		var open bool
		var changed <-chan struct{}
		n.with(d, func(l *link) { open, changed = l.cuts == 0, n.changed })
		if open {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// between returns every direction from one of a to a different one of b.
func between(a, b []string) (directions []direction) {
	for _, from := range a {
		for _, to := range b {
			if from != to {
				directions = append(directions, direction{from, to})
			}
		}
	}
	return directions
}

func bothWays(a, b []string) []direction { return append(between(a, b), between(b, a)...) }
