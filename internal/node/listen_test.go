package node

import (
	"net"
	"testing"
)

func TestTheInterfaceThatIsNamedIsTheOneBound(t *testing.T) {
	for _, address := range []string{"db1.example.com:0", "192.0.2.1:0", "localhost:0"} {
		l, err := listenTCP("127.0.0.1")(address)
		if err != nil {
			t.Fatal(err)
		}
		if host, _, _ := net.SplitHostPort(l.Addr().String()); l.Close() != nil || host != "127.0.0.1" {
			t.Errorf("a node at %s listens on %s", address, host)
		}
	}
}
