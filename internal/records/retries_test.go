package records_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARetriedBatchDoesNotApplyARejectedItemAfterALaterOne(t *testing.T) {
	c := nodetest.Start(t, 1)
	conn, err := grpc.NewClient(c.Layout.Nodes[0].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token, "idempotency-key", "once")
	for attempt := range 2 {
		resp, err := recantpb.NewRecantClient(conn).Write(ctx, &recantpb.WriteRequest{Writes: []*recantpb.Write{
			{Op: recantpb.Op_OP_DELETE, Key: "k", Overwrite: true},
			{Op: recantpb.Op_OP_PUT, Key: "k", Value: []byte("1")},
		}})
		if err != nil {
			t.Fatal(err)
		}
		got := []recantpb.Code{resp.Results[0].Error.GetCode(), resp.Results[1].Error.GetCode()}
		if want := []recantpb.Code{recantpb.Code_CODE_NOT_FOUND, 0}; !slices.Equal(got, want) {
			t.Fatalf("attempt %d gave %v, not %v", attempt+1, got, want)
		}
	}
}
