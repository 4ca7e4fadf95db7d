package records_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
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

func TestOneKeyForManyRecords(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	var versions []client.Version
	keys := []string{"policy/0062948", "policy/0023869"} // in one group, and the first 32 bits of their hashes are the same
	for _, key := range slices.Repeat(keys, 2) {
		version, err := c.Put(t.Context(), client.Write{Key: key, Value: []byte("1"), Overwrite: true, IdempotencyKey: "job"})
		if err != nil {
			t.Fatal(err)
		}
		versions = append(versions, version)
	}
	for i, key := range keys {
		if record, err := c.Get(t.Context(), key); err != nil || record.Version != versions[i] || record.Version != versions[i+2] {
			t.Errorf("the writes got %v, and %s is at %v, %v", versions, key, record.Version, err)
		}
	}
}
