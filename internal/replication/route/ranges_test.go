package route_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// The last node holds no replica of some group, and takes its range to be of another epoch.
func TestAFanOutFailsIfAGroupHoldsOtherShardsThanExpected(t *testing.T) {
	const last = 4
	nodes := nodetest.Start(t, last+1)
	nodes.Stop(last)
	err := node.EditIdentity(vfs.Default, nodes.NodeDir(last), func(id *cluster.Identity) error {
		g := cluster.GroupID(0)
		for len(cluster.Without(id.Layout.Holders(g), id.Self)) < id.Layout.Replicas() {
			g++
		}
		id.Layout.Ranges[g].Epoch++
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	nodes.Restart(last)
	nodes.AwaitReady(last)

	conn, err := grpc.NewClient(nodes.Layout.Nodes[last].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+nodes.Token)
	_, err = recantpb.NewRecantClient(conn).Scan(ctx, &recantpb.ScanRequest{})
	if client.CodeOf(err) != client.CodeUnavailable || !strings.Contains(err.Error(), "from epoch 2") {
		t.Errorf("the scan gave %v", err)
	}
}
