package peer

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

const (
	// GentleMessageBytes is the most that a gentle reply's messages should hold, as gRPC widens a window to fit a message.
	GentleMessageBytes = 32 << 10
	// A gentle window is leastGentleBytes, or on a longer path what gentleBytesPerSecond needs.
	leastGentleBytes, gentleBytesPerSecond = 256 << 10, 125_000_000
	// gentlePings are timed, and the quickest is taken for the path's round trip.
	gentlePings = 4
)

// CallGently is Call for a long reply that can wait. Sent as fast as it is made, such a reply fills the
// path's narrowest queue, and every probe and append between the two nodes waits behind it. So this
// one has a connection of its own, with few bytes in flight. A fixed rate would suit only one network.
func (t *Transport) CallGently(ctx context.Context, to cluster.NodeID, call func(context.Context, *grpc.ClientConn) error) error {
	trip, err := t.quickestTrip(ctx, to)
	if err != nil {
		return err
	}
	conn, err := t.newConn(to, int32(min(max(trip.Seconds()*gentleBytesPerSecond, leastGentleBytes), callWindowBytes)))
	if err != nil {
		return err
	}
	defer conn.Close()
	return t.callOn(ctx, to, conn, call)
}

func (t *Transport) quickestTrip(ctx context.Context, to cluster.NodeID) (time.Duration, error) {
	quickest := pingTimeout
	err := t.Call(ctx, to, func(ctx context.Context, conn *grpc.ClientConn) error {
		for range gentlePings {
			began := time.Now()
			if _, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{}); err != nil {
				return err
			}
			quickest = min(quickest, time.Since(began))
		}
		return nil
	})
	return quickest, err
}
