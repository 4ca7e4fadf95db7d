// Package simnet is a network in memory, for use inside a testing/synctest bubble.
//
// It behaves as TCP does: a connection delivers its bytes in order, or fails. So a cut link holds
// bytes back until it heals, a process that ends closes its connections, and a machine that loses
// power leaves them silent until it is back to refuse them. Unlike TCP, a write never waits.
package simnet

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

// Host names a machine. It is the host part of the machine's addresses.
type Host string

type route struct{ from, to Host }

// Network connects hosts. Its methods are safe for concurrent use.
type Network struct {
	mu      sync.Mutex
	rng     *rand.Rand
	latency time.Duration
	// cuts counts the reasons why a route is cut, so that faults can overlap.
	cuts      map[route]int
	stalls    map[Host]int
	delays    map[route]time.Duration
	lengths   map[route]time.Duration
	sent      map[route]int
	writes    int
	off       map[Host]bool
	listeners map[string]*listener
	conns     []*conn
}

// New returns a network on which a packet takes between half of latency and all of it.
func New(seed uint64, latency time.Duration) *Network {
	return &Network{
		rng: rand.New(rand.NewPCG(seed, 0)), latency: latency,
		cuts: map[route]int{}, stalls: map[Host]int{}, delays: map[route]time.Duration{}, lengths: map[route]time.Duration{},
		sent: map[route]int{}, off: map[Host]bool{}, listeners: map[string]*listener{},
	}
}

// Writes returns how many times any host has written to a connection, which is about the packets that a real network would carry.
func (n *Network) Writes() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.writes
}

// Sent returns how many bytes one host has sent to another.
func (n *Network) Sent(from, to Host) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.sent[route{from, to}]
}

// Cut holds back all that one host sends to another, until heal is called.
func (n *Network) Cut(from, to Host) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[route{from, to}]++
	return sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts[route{from, to}]--
		for _, c := range n.conns {
			if c.peer.route == (route{from, to}) {
				c.wake()
			}
		}
	})
}

// Stall holds back all that a host's process sends and is sent, until heal is called. Its machine still acknowledges.
func (n *Network) Stall(host Host) (heal func()) {
	add := func(stalls int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.stalls[host] += stalls
		for _, c := range n.conns {
			c.wake()
		}
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

// Delay adds up to d to each packet from one host to another, until heal is called.
func (n *Network) Delay(from, to Host, d time.Duration) (heal func()) {
	return n.add(n.delays, route{from, to}, d)
}

// Lengthen adds exactly d to each packet from one host to another, until heal is called.
func (n *Network) Lengthen(from, to Host, d time.Duration) (heal func()) {
	return n.add(n.lengths, route{from, to}, d)
}

func (n *Network) add(times map[route]time.Duration, r route, d time.Duration) (heal func()) {
	add := func(d time.Duration) {
		n.mu.Lock()
		defer n.mu.Unlock()
		times[r] += d
	}
	add(d)
	return sync.OnceFunc(func() { add(-d) })
}

// Reset breaks both ends of each connection between two hosts, and loses what was in flight.
func (n *Network) Reset(a, b Host) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.conns {
		if c.route == (route{a, b}) || c.route == (route{b, a}) {
			c.fail(syscall.ECONNRESET)
		}
	}
}

// arrival returns when a packet that is sent now arrives, if its route is not cut.
func (n *Network) arrival(r route) time.Time {
	spread := n.latency/2 + n.delays[r]
	return time.Now().Add(n.latency/2 + n.lengths[r] + time.Duration(n.rng.Int64N(int64(spread)+1)))
}

func (n *Network) longest(r route) time.Duration { return n.latency + n.lengths[r] + n.delays[r] }

// Stack is one process's access to the network.
type Stack struct {
	network *Network
	host    Host
	dead    bool
}

// Boot powers a host on, and returns the stack for a new process on it.
func (n *Network) Boot(host Host) *Stack {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.off, host)
	return &Stack{network: n, host: host}
}

// Kill ends the process. Its peers see their connections close.
func (s *Stack) Kill() { s.end(false) }

// PowerOff ends the process and silences its host until the next Boot. What it has sent still arrives.
func (s *Stack) PowerOff() { s.end(true) }

func (s *Stack) end(silently bool) {
	n := s.network
	n.mu.Lock()
	defer n.mu.Unlock()
	s.dead, n.off[s.host] = true, n.off[s.host] || silently
	for _, l := range n.listeners {
		if l.stack == s {
			l.close()
		}
	}
	for _, c := range n.conns {
		if c.stack == s {
			c.close(!silently)
		}
	}
}

// Listen accepts connections to an address of the stack's host.
func (s *Stack) Listen(address string) (net.Listener, error) {
	n := s.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if s.dead {
		return nil, net.ErrClosed
	}
	if n.listeners[address] != nil {
		return nil, syscall.EADDRINUSE
	}
	l := &listener{stack: s, address: address, backlog: make(chan *conn, backlogConns), closed: make(chan struct{})}
	n.listeners[address] = l
	return l, nil
}

// synEvery is how often a dial that gets no answer tries again.
const synEvery = time.Second

// Dial connects to host:port. It waits for as long as the host is off or out of reach.
func (s *Stack) Dial(ctx context.Context, address string) (net.Conn, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	for pause := s.network.latency; ; pause = synEvery {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if c, err := s.connect(Host(host), address); c != nil || err != nil {
			return c, err
		}
	}
}

// connect returns neither a connection nor an error if nothing answers.
func (s *Stack) connect(host Host, address string) (net.Conn, error) {
	n := s.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if s.dead {
		return nil, net.ErrClosed
	}
	if !n.answers(s.host, host) {
		return nil, nil
	}
	l := n.listeners[address]
	if l == nil || len(l.backlog) == cap(l.backlog) {
		return nil, syscall.ECONNREFUSED
	}
	near, far := n.newPair(s, l.stack)
	l.backlog <- far
	return near, nil
}

// answers reports whether a packet from one host would get an answer from the other.
func (n *Network) answers(from, to Host) bool {
	return !n.off[to] && n.cuts[route{from, to}] == 0 && n.cuts[route{to, from}] == 0
}

const backlogConns = 128

type listener struct {
	stack   *Stack
	address string
	backlog chan *conn
	closed  chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.backlog:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	n := l.stack.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[l.address] != l {
		return nil
	}
	l.close()
	for {
		select {
		case c := <-l.backlog:
			c.close(true)
		default:
			return nil
		}
	}
}

func (l *listener) close() {
	delete(l.stack.network.listeners, l.address)
	close(l.closed)
}

func (l *listener) Addr() net.Addr { return l.stack.host }

// Network implements net.Addr.
func (Host) Network() string { return "sim" }

func (h Host) String() string { return string(h) }
