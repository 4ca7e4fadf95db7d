package node_test

import (
	"fmt"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAuditsThroughRelaysAreWholeWhenARelayDies(t *testing.T) {
	// The rows are nodes 0-2 and 3-5, so node 0 reaches the second through node 3.
	cluster := nodetest.StartWith(t, 6, node.Init, func(o *node.Options) { o.DirectUpTo = 1 })
	writer := cluster.Dial()
	conn, err := grpc.NewClient(cluster.Layout.Nodes[0].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+cluster.Token)

	versions := map[string]uint64{}
	for round, fault := range []func(){func() {}, func() { cluster.Kill(3) }} {
		writes := make([]client.Write, 300)
		for i := range writes {
			writes[i] = client.Write{Op: client.OpPut, Key: fmt.Sprint("policy/", round, "/", i), Value: []byte("1")}
		}
		for i, result := range writer.Write(t.Context(), writes) {
			if versions[writes[i].Key] = uint64(result.Version); result.Err != nil {
				t.Fatal(result.Err)
			}
		}
		fault()
		page, err := recantpb.NewRecantClient(conn).Audit(ctx, &recantpb.AuditRequest{Limit: 1000})
		if err != nil || len(page.Changes) != len(versions) {
			t.Fatalf("round %d: %d of %d changes: %v", round, len(page.GetChanges()), len(versions), err)
		}
		for _, c := range page.Changes {
			if c.Version != versions[c.Key] {
				t.Errorf("%s is at %d, not %d", c.Key, c.Version, versions[c.Key])
			}
		}
	}
}
