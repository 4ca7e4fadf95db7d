package rawio_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/rawio"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pair returns the two ends of a connection. Only the first is the package's.
func pair(t *testing.T) (net.Conn, *net.TCPConn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer l.Close()
	far, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	near, err := l.Accept()
	check(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	return rawio.Conn(near), far.(*net.TCPConn)
}

func TestMoreThanTheSocketsHoldComesBackWhole(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.Read(sent)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		defer far.Close()
		_, _ = io.CopyN(far, far, int64(len(sent)))
	})
	running.Go(func() {
		if n, err := near.Write(sent); n != len(sent) || err != nil {
			t.Errorf("it wrote %d bytes: %v", n, err)
			near.Close()
		}
	})
	if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d other bytes came back: %v", len(got), err)
	}
}

func TestBuffersOfAnyNumberAndSizeArriveInOrder(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.Read(sent)
	var buffers net.Buffers
	for rest := sent; len(rest) > 0; {
		size := len(buffers) % 200
		if len(buffers)%3000 == 2999 {
			size = 1 << 20
		}
		size = min(size, len(rest))
		buffers, rest = append(buffers, rest[:size]), rest[size:]
	}
	buffers = append(buffers, nil)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		if n, err := rawio.WriteBuffers(near, &buffers); n != int64(len(sent)) || err != nil {
			t.Errorf("it wrote %d bytes: %v", n, err)
		}
		near.Close()
		if n, err := rawio.WriteBuffers(near, &net.Buffers{sent}); n != 0 || !errors.Is(err, net.ErrClosed) {
			t.Errorf("after the end, it wrote %d bytes: %v", n, err)
		}
	})
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d other bytes came: %v", len(got), err)
	}
}

func TestErrorsAreThoseOfAnyConnection(t *testing.T) {
	for want, cause := range map[error]func(near net.Conn, far *net.TCPConn) error{
		os.ErrDeadlineExceeded: func(near net.Conn, _ *net.TCPConn) error { return near.SetDeadline(time.Now()) },
		net.ErrClosed:          func(near net.Conn, _ *net.TCPConn) error { return near.Close() },
		syscall.ECONNRESET:     func(_ net.Conn, far *net.TCPConn) error { return errors.Join(far.SetLinger(0), far.Close()) },
	} {
		near, far := pair(t)
		caused := make(chan error)
		go func() { caused <- cause(near, far) }()
		_, err := near.Read(make([]byte, 1))
		check(t, <-caused)
		if failure, ok := errors.AsType[*net.OpError](err); !ok || failure.Op != "read" || !errors.Is(err, want) || failure.Timeout() != os.IsTimeout(want) {
			t.Errorf("a read failed with %v, and not %v", err, want)
		}
		if n, err := near.Write([]byte("late")); n != 0 || err == nil {
			t.Errorf("after %v, a write sent %d bytes: %v", want, n, err)
		}
	}
}
