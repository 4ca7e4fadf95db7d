package peer

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// The link would queue two seconds of the reply, and a call that shared its connection would wait behind that.
func TestAGentleReplyKeepsTheQueueShortAndTheLinkFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := startSlowPair(t), time.Now()
		time.AfterFunc(5*time.Second, func() {
			asked := time.Now()
			err := p.caller.Call(t.Context(), serverID, func(ctx context.Context, conn *grpc.ClientConn) error {
				_, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
				return err
			})
			if err != nil || time.Since(asked) > chunkTime {
				t.Errorf("another call took %v: %v", time.Since(asked), err)
			}
		})
		if chunks, err := p.fetchBy(t.Context(), p.caller.CallGently); chunks != replyChunks || !errors.Is(err, io.EOF) {
			t.Errorf("%d of %d chunks arrived: %v", chunks, replyChunks, err)
		}
		if queued := p.mostQueuedBytes.Load(); queued > leastGentleBytes+chunkBytes {
			t.Errorf("the link queued %d bytes", queued)
		}
		if took := time.Since(began); took > replyChunks*chunkTime*11/10 {
			t.Errorf("the reply took %v", took)
		}
	})
}

func TestAGentleReplyIsNotThrottledByDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 40 * time.Millisecond
		p, began := startPair(t, 0, trip/2), time.Now()
		// The least window would need 63 trips, after those of the pings and the handshakes.
		if chunks, err := p.fetchBy(t.Context(), p.caller.CallGently); chunks != replyChunks || time.Since(began) > 16*trip {
			t.Errorf("%d of %d chunks arrived in %v: %v", chunks, replyChunks, time.Since(began), err)
		}
	})
}

func TestAGentleCallEndsWhenItsNodeIsCutOff(t *testing.T) {
	for name, after := range map[string]time.Duration{"before it": 0, "in its reply": time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, began := startSlowPair(t), time.Now()
				time.AfterFunc(after, func() { p.cut.Store(true) })
				if _, err := p.fetchBy(t.Context(), p.caller.CallGently); errors.Is(err, io.EOF) || time.Since(began) > after+2*time.Second {
					t.Errorf("the call ended after %v with %v", time.Since(began), err)
				}
			})
		})
	}
}
