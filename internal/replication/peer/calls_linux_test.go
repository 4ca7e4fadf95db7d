package peer

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/harbor-mutual/recant/internal/base/rawio"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// deafen has the kernel drop every packet that comes for a socket.
func deafen(t *testing.T, conn net.Conn) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if closed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}); closed != nil || err != nil {
		t.Fatal(closed, err)
	}
}

// The old connection never recovers here, as it does not for a long while after a partition.
func TestACallDoesNotQueueBehindWhatAPartitionLeftUnsent(t *testing.T) {
	slow.Test(t)
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	n := newNetwork(t, 2, 1)
	caller, server := n.transport(1), n.transport(serverID)
	defer caller.closeConns()
	server.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	n.start(server)
	listener, _ := n.listeners.Load(n.layout.Node(serverID).Peer)
	var mu sync.Mutex
	var near, far net.Conn
	caller.Dial = func(context.Context, string) (_ net.Conn, err error) {
		mu.Lock()
		defer mu.Unlock()
		if near, err = net.Dial("tcp", tcp.Addr().String()); err != nil {
			return nil, err
		}
		if far, err = tcp.Accept(); err != nil {
			return nil, err
		}
		listener.(*handoverListener).conns <- far
		return near, nil
	}
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("in a minute,", what)
			}
		}
	}
	await("no call was answered", func() bool { return caller.Ping(t.Context(), serverID) == nil })
	old, _ := caller.conn(serverID)
	mu.Lock()
	oldSocket := near
	deafen(t, far)
	mu.Unlock()

	// Like a hedge that has lost, this call is given up before it is late.
	soon, giveUp := context.WithCancel(t.Context())
	_, err = grpc_health_v1.NewHealthClient(old).Watch(soon, &grpc_health_v1.HealthCheckRequest{})
	if giveUp(); err != nil {
		t.Fatal(err)
	}
	await("TCP did not resend", func() bool { return rawio.Resends(oldSocket) >= staleResends })
	await("no call was sent", func() bool {
		return caller.Call(t.Context(), serverID, func(_ context.Context, conn *grpc.ClientConn) error {
			if conn == old.ClientConn {
				t.Fatal("the call was put on the connection that TCP holds back")
			}
			return nil
		}) == nil
	})
}
