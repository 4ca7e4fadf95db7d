package admit

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepliesThatAreNeverSentUseUpAShareOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shares Shares
		conn := &Conn{gate: NewGate(slog.Default())}
		admitted := func(size int64) bool {
			ticket := shares.Ticket("job")
			ticket.Conn = conn
			defer ticket.Release()
			return ticket.Hold(size) == nil
		}
		for range 2 {
			if !admitted(1 << 20) {
				t.Fatal("a large request was refused")
			}
			conn.Owe(int(limits().shares.caller))
			if admitted(1<<20) || !admitted(freeBytes) {
				t.Fatal("waiting replies must keep out large requests, and no small ones")
			}
			time.Sleep(forgiveEvery + 1)
		}
	})
}
