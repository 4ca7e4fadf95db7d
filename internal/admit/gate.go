package admit

import (
	"cmp"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	maxConns = 16384
	// newcomers is how many connections that have shown no token yet are not held against them.
	newcomers = 256
	// maxWaitingBytes is for messages that have only partly arrived, and replies that are not being read.
	maxWaitingBytes = 1 << 30
)

// Gate bounds a node's connections and the bytes waiting in them. When either bound is passed, it
// closes a connection of the caller who has most. It never turns a newcomer away, since then idle
// connections could lock everyone out. Those that have shown no token count as one caller.
type Gate struct {
	log                       *slog.Logger
	maxConns, maxWaitingBytes int64
	waiting                   atomic.Int64
	shed                      atomic.Uint64

	// shedding makes goroutines that all see one excess close one connection.
	shedding sync.Mutex
	mu       sync.Mutex
	conns    map[*Conn]struct{}
	accepted int64
}

// NewGate returns a gate with no connections.
func NewGate(log *slog.Logger) *Gate {
	return &Gate{log: log, maxConns: maxConns, maxWaitingBytes: maxWaitingBytes, conns: map[*Conn]struct{}{}}
}

// Conns returns how many connections are open.
func (g *Gate) Conns() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return int64(len(g.conns))
}

// Shed returns how many connections the gate has closed.
func (g *Gate) Shed() uint64 { return g.shed.Load() }

// Listen puts a listener's connections behind the gate. A server that reads ahead of its handlers,
// as gRPC does, must report to Conn.Took what they take.
func (g *Gate) Listen(l net.Listener, readsAhead bool) net.Listener {
	return listener{l, g, readsAhead}
}

type listener struct {
	net.Listener
	gate       *Gate
	readsAhead bool
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	g := l.gate
	c := &Conn{Conn: raw, gate: g, readsAhead: l.readsAhead}
	g.mu.Lock()
	g.accepted++
	c.number, g.conns[c] = g.accepted, struct{}{}
	g.mu.Unlock()
	g.shedWhile("too many connections", func() bool { return g.Conns() > g.maxConns }, -newcomers, func(*Conn) int64 { return 1 })
	return c, nil
}

// shedWhile closes the heaviest, then oldest, connection of the heaviest caller until the excess is gone.
func (g *Gate) shedWhile(why string, excess func() bool, strangersWeight int64, weigh func(*Conn) int64) {
	if !excess() {
		return
	}
	g.shedding.Lock()
	defer g.shedding.Unlock()
	for excess() {
		g.mu.Lock()
		conns := slices.Collect(maps.Keys(g.conns))
		g.mu.Unlock()
		if len(conns) == 0 {
			return
		}
		weights := map[string]int64{"": strangersWeight}
		for _, c := range conns {
			weights[c.caller()] += weigh(c)
		}
		victim := slices.MaxFunc(conns, func(a, b *Conn) int {
			return cmp.Or(cmp.Compare(weights[a.caller()], weights[b.caller()]), cmp.Compare(weigh(a), weigh(b)), cmp.Compare(b.number, a.number))
		})
		_ = victim.Close() // it is gone either way
		// A flood of connections must not become a flood of lines.
		if n := g.shed.Add(1); n <= 100 || n%1000 == 0 {
			g.log.Warn("closed a connection", "why", why, "caller", victim.caller(), "from", victim.RemoteAddr().String(), "so_far", n)
		}
	}
}
