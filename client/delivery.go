package client

import (
	"context"

	"google.golang.org/grpc/stats"
)

// delivery records whether a unary call may have reached a node. When a stopping node says that it
// never took a call, gRPC tries it again and reports only that second attempt's error. Its events are
// the one place where this shows.
type delivery struct {
	// Only the goroutine that makes the call uses these.
	latest  bool // the latest attempt was given to a connection
	earlier bool // so was one before it, which an interceptor repeated
}

type deliveryKey struct{}

func trackDelivery(ctx context.Context) (context.Context, *delivery) {
	d := new(delivery)
	return context.WithValue(ctx, deliveryKey{}, d), d
}

func (d *delivery) possible() bool { return d.latest || d.earlier }

// deliveryTracker is the [stats.Handler] that fills in a call's delivery.
type deliveryTracker struct{}

func (deliveryTracker) HandleRPC(ctx context.Context, event stats.RPCStats) {
	switch event := event.(type) {
	case *stats.Begin:
		if d, ok := ctx.Value(deliveryKey{}).(*delivery); ok {
			// gRPC retries transparently only an attempt that no server processed.
			d.earlier, d.latest = d.earlier || d.latest && !event.IsTransparentRetryAttempt, false
		}
	case *stats.OutHeader:
		if d, ok := ctx.Value(deliveryKey{}).(*delivery); ok {
			d.latest = true
		}
	}
}

func (deliveryTracker) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (deliveryTracker) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (deliveryTracker) HandleConn(context.Context, stats.ConnStats)                       {}
