package peer

import (
	"context"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// The whole test process gets no CPU for longer than a dial may take, so this test cannot be parallel.
func TestAStarvedNodeDoesNotGiveUpItsDial(t *testing.T) {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		if err := exec.Command("sh", "-c", "kill -STOP $PPID; sleep 2; kill -CONT $PPID").Run(); err != nil {
			t.Error(err)
		}
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			t.Error("the dial was given up")
		}
		<-ctx.Done() // it is in the end
		return nil, ctx.Err()
	}
	_, _ = dialNode(t.Context(), dial, nil, cluster.Node{}, nil, dialTimeout)
}
