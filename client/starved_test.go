package client_test

import (
	"context"
	"os/exec"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/recantpb"
)

// The whole test process gets no CPU for longer than a probe may take, so this test cannot be parallel.
func TestAStarvedClientDoesNotBlameItsNode(t *testing.T) {
	f := startFake(t)
	f.delay = func(*recantpb.StreamRequest) time.Duration { return 2 * time.Second }
	var starve sync.Once
	config := f.config()
	config.RetryFor = -1
	config.DialOptions = append(config.DialOptions, grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			if req.(*recantpb.RoutesRequest).Probe {
				starve.Do(func() {
					if err := exec.Command("sh", "-c", "kill -STOP $PPID; sleep 1; kill -CONT $PPID").Run(); err != nil {
						t.Error(err)
					}
				})
			}
			return invoke(ctx, method, req, reply, conn, opts...)
		}))
	mustPut(t, dial(t, config), "k", "1")
	starve.Do(func() { t.Error("there was no probe") })
}
