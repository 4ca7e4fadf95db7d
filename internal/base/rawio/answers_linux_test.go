package rawio

import (
	"net"
	"testing"
	"time"
)

func TestAMachineAnswersThoughNoProcessReads(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	plain, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c := Conn(plain)
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s, the last answer is %v old", what, Unanswered(c))
			}
		}
	}
	const quiet = 100 * time.Millisecond
	await("on a quiet connection", func() bool { return Unanswered(c) > quiet })
	await("after writes", func() bool { _, err := c.Write([]byte("x")); return err == nil && Unanswered(c) < quiet })
	if c.Close(); Unanswered(c) != Never {
		t.Error("a closed connection has been answered")
	}
}
