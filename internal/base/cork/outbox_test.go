package cork

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

func TestAnOutboxNeverWaitsForAFullSocketAndKeepsTheOrder(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()

	under := Under(near)
	outbox, source := Divert(under), rand.NewChaCha8([32]byte{})
	var written []byte
	for refusals := 0; refusals < 5; { // nobody reads yet
		record := make([]byte, 1+source.Uint64()%40_000)
		_, _ = source.Read(record)
		if _, err := under.Write(record); err != nil {
			t.Fatal(err)
		}
		if !outbox.TrySend() {
			if refusals++; written == nil {
				t.Fatal("an empty socket did not take the first record")
			}
		}
		written = append(written, record...)
	}
	received := make(chan []byte)
	go func() { all, _ := io.ReadAll(far); received <- all }()
	if err := outbox.Send(); err != nil {
		t.Fatal(err)
	}
	near.Close()
	if got := <-received; !bytes.Equal(got, written) {
		t.Errorf("%d bytes were written, and %d others arrived", len(written), len(got))
	}
	if _, _ = under.Write([]byte("late")); outbox.TrySend() || outbox.Send() == nil {
		t.Error("a closed connection took a record")
	}
}
