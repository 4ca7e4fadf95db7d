package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

func TestTheStatusOfAThousandNodesCallsOnlyTheSilentDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout, core := &cluster.Layout{}, make(chan struct{}, 1)
		for id := range cluster.NodeID(1000) {
			layout.Nodes = append(layout.Nodes, cluster.Node{ID: id + 1})
		}
		silent := func(id cluster.NodeID) bool { return id%10 == 0 }
		reports := collect(t.Context(), layout, 0, nil, func(ctx context.Context, id cluster.NodeID) *wire.NodeReport {
			if silent(id) {
				<-ctx.Done()
				return nil
			}
			core <- struct{}{}
			defer func() { <-core }()
			if !wait.Sleep(ctx, 9*time.Millisecond) { // a handshake
				return nil
			}
			return &wire.NodeReport{}
		})
		for _, n := range layout.Nodes {
			if down := reports[n.ID-1] == nil; down != silent(n.ID) {
				t.Fatalf("node %d: down is %v", n.ID, down)
			}
		}
	})
}
