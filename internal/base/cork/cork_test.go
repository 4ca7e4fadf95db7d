package cork

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

type countingConn struct {
	net.Conn
	writes int
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.writes++
	return c.Conn.Write(p)
}

// Anything that was held back would leave both ends waiting, which synctest reports.
func TestEachWriteArrivesWholeInFewSystemCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordBytes = 16 << 10
		near, far := net.Pipe()
		defer near.Close()
		raw, config := &countingConn{Conn: near}, tlsConfig(t)
		under := Under(raw)
		sender, receiver := tls.Client(under, config), tls.Server(far, config)
		go receiver.Handshake() //nolint:errcheck // the other end fails too
		if err := sender.Handshake(); err != nil {
			t.Fatal(err)
		}
		source := rand.NewChaCha8([32]byte{})
		for r := rand.New(source); raw.writes < 500; {
			sent := make([]byte, max(1, r.IntN(40)*recordBytes+r.IntN(3)*(r.IntN(1000)-500)))
			_, _ = source.Read(sent)
			before, got, done := raw.writes, make([]byte, len(sent)), make(chan error)
			go func() { _, err := io.ReadFull(receiver, got); done <- err }()
			if _, err := Over(sender, under).Write(sent); err != nil || <-done != nil || !bytes.Equal(got, sent) {
				t.Fatalf("%d bytes did not arrive: %v", len(sent), err)
			}
			if writes := raw.writes - before; writes > 3+len(sent)/maxHeldBytes {
				t.Fatalf("%d bytes took %d writes", len(sent), writes)
			}
		}
	})
}

func tlsConfig(t *testing.T) *tls.Config {
	layout, err := cluster.NewLayout([]cluster.Node{{Name: "a", HTTP: "a:1", GRPC: "a:2", Peer: "a:3"}}, 0, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	identities, err := cluster.NewIdentities(layout)
	if err != nil {
		t.Fatal(err)
	}
	config, err := identities[0].TLS()
	if err != nil {
		t.Fatal(err)
	}
	config.ServerName, config.SessionTicketsDisabled = layout.Nodes[0].TLSName(), true
	return config
}
