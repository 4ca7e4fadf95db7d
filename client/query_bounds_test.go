package client_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestOverGRPCANullBoundLeavesTheRangeOpen(t *testing.T) {
	t.Parallel()
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	mustPut(t, c, "policy/1", `{"holder":"Ann"}`)
	_, err := c.CreateIndex(ctx, "holders", "policy/", "holder")
	wantCode(t, err, 0)
	page, err := c.Service().Query(ctx, &recantpb.QueryRequest{Index: "holders", From: []byte("null"), To: []byte(`"Z"`)})
	if len(page.GetRecords()) != 1 {
		t.Errorf("got %v, %v", page, err)
	}
}
