package node_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

func TestIdleConnectionsLeaveFilesForTheStore(t *testing.T) {
	const files = 256
	c := nodetest.StartWith(t, 1, node.Init, func(o *node.Options) { o.OpenFiles = files })
	answers := func(conn net.Conn) bool {
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: n1\r\n\r\n")
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		return err == nil && resp.Body.Close() == nil
	}
	var conns []net.Conn
	for range files {
		conn, err := net.Dial("tcp", c.Layout.Nodes[0].HTTP)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if conns = append(conns, conn); !answers(conn) {
			t.Fatalf("connection %d was turned away", len(conns))
		}
	}
	open := 0
	for _, conn := range conns {
		if answers(conn) {
			open++
		}
	}
	if open > files/2 {
		t.Errorf("%d idle connections are open, of %d files", open, files)
	}
}
