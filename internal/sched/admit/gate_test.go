package admit

import (
	"log/slog"
	"net"
	"testing"
)

// pipes is a listener whose connections have a client that reads everything.
type pipes struct{ net.Listener }

type pipe struct {
	net.Conn
	closed bool
}

func (pipes) Accept() (net.Conn, error)   { return new(pipe), nil }
func (*pipe) Write(p []byte) (int, error) { return len(p), nil }
func (*pipe) RemoteAddr() net.Addr        { return &net.TCPAddr{} }
func (p *pipe) Close() error              { p.closed = true; return nil }

func accept(t *testing.T, g *Gate, caller string) *Conn {
	conn, err := g.Listen(pipes{}).Accept()
	if err != nil {
		t.Fatal(err)
	}
	if caller != "" {
		conn.(*Conn).Claim(caller)
	}
	return conn.(*Conn)
}

func cut(c *Conn) bool { return c.Conn.(*pipe).closed }

func TestLeakedConnectionsAreTheOnesClosed(t *testing.T) {
	for _, leaker := range []string{"job", ""} {
		g := NewGate(slog.New(slog.DiscardHandler))
		g.maxConns = 1000
		staff, oldest := accept(t, g, "staff"), accept(t, g, leaker)
		for range 1200 {
			accept(t, g, leaker)
		}
		newcomer := accept(t, g, "")
		accept(t, g, leaker)
		// The 1,204 are 204 too many, and each shedding closes the one excess and a 64th of the limit.
		const wantShed = 13 * (1 + 1000/64)
		if cut(staff) || cut(newcomer) || !cut(oldest) || g.Shed() != wantShed || g.Conns() != 1204-wantShed {
			t.Errorf("with %q leaking, %d are open; closed: staff %v, a newcomer %v, the oldest leak %v", leaker, g.Conns(), cut(staff), cut(newcomer), cut(oldest))
		}
	}
}

func TestWaitingBytesAreCounted(t *testing.T) {
	g := NewGate(slog.New(slog.DiscardHandler))
	g.maxWaitingBytes = 100_000
	busy, first, second := accept(t, g, "staff"), accept(t, g, "job"), accept(t, g, "job")
	message := make([]byte, 45_000)
	for range 100 {
		busy.Hold(len(message))
		busy.Hold(-len(message))
		busy.Owe(len(message) - 100)
		_, _ = busy.Write(message)
	}
	first.Owe(25_000)
	second.Hold(35_000)
	if g.Shed() != 0 || g.waiting.Load() != 60_000 {
		t.Fatalf("%d bytes wait, and %d connections were closed", g.waiting.Load(), g.Shed())
	}
	busy.Hold(len(message))
	second.Owe(1)
	if cut(busy) || cut(first) || !cut(second) || g.waiting.Load() != 70_000 {
		t.Errorf("%d bytes wait; closed: %v %v %v", g.waiting.Load(), cut(busy), cut(first), cut(second))
	}
}
