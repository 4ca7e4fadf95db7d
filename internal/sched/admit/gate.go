package admit

import (
	"cmp"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/rawio"
)

const (
	maxConns = 16384
	// newcomers is how many connections that have shown no token yet are not held against them.
	newcomers = 256
)

// Gate bounds a node's connections and the bytes waiting in them. When either bound is passed, it
// closes a connection of the caller who has most. It never turns a newcomer away, since then idle
// connections could lock everyone out. Those that have shown no token count as one caller.
type Gate struct {
	log                       *slog.Logger
	maxConns, maxWaitingBytes int64
	waiting                   atomic.Int64
	shed                      atomic.Uint64

	// shedding makes goroutines that all see one excess shed it once.
	shedding sync.Mutex
	mu       sync.Mutex
	conns    map[*Conn]struct{}
	accepted int64
}

// NewGate returns a gate with no connections.
func NewGate(log *slog.Logger) *Gate {
	return &Gate{log: log, maxConns: maxConns, maxWaitingBytes: limits().waiting, conns: map[*Conn]struct{}{}}
}

// LimitTo lowers the bound on connections to most, and reports whether it was higher. Call it before Listen.
func (g *Gate) LimitTo(most int) (lowered bool) {
	g.maxConns = min(int64(most), maxConns)
	return most < maxConns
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
// as gRPC does, must report to Conn.Hold what it keeps for them.
func (g *Gate) Listen(l net.Listener) net.Listener {
	return listener{l, g}
}

type listener struct {
	net.Listener
	gate *Gate
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	g := l.gate
	c := &Conn{Conn: rawio.Conn(raw), gate: g}
	g.mu.Lock()
	g.accepted++
	c.number, g.conns[c] = g.accepted, struct{}{}
	g.mu.Unlock()
	g.shedPast(g.maxConns, g.Conns, "too many connections", -newcomers, func(*Conn) int64 { return 1 })
	return c, nil
}

// shedPast closes connections if total is over the limit: the heaviest, then oldest, of the heaviest
// caller. Ranking them takes milliseconds, so it frees a 64th of the limit more than it must.
func (g *Gate) shedPast(limit int64, total func() int64, why string, strangersWeight int64, weigh func(*Conn) int64) {
	if total() <= limit {
		return
	}
	g.shedding.Lock()
	defer g.shedding.Unlock()
	excess := total() - limit
	if excess <= 0 {
		return
	}
	g.mu.Lock()
	conns := slices.Collect(maps.Keys(g.conns))
	g.mu.Unlock()

	// A connection's rank is what its caller would still have when its turn came to be closed.
	type ranked struct {
		*Conn
		weight, rank int64
	}
	all := make([]ranked, len(conns))
	for i, c := range conns {
		all[i] = ranked{Conn: c, weight: weigh(c)}
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(b.number, a.number)) })
	held := map[string]int64{"": strangersWeight}
	for i, c := range all {
		held[c.caller()] += c.weight
		all[i].rank = held[c.caller()]
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.number, b.number)) })

	closed := 0
	for excess += limit / 64; excess > 0 && closed < len(all); closed++ {
		if all[closed].weight > 0 {
			_ = all[closed].Close() // it is gone either way
			g.shed.Add(1)
		}
		excess -= all[closed].weight
	}
	if closed > 0 {
		g.log.Warn("closed connections", "why", why, "count", closed, "caller", all[0].caller(), "from", all[0].RemoteAddr().String())
	}
}
