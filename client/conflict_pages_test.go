package client_test

import (
	"context"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

// ListConflicts says which node was asked.
func (n *fakeNode) ListConflicts(context.Context, *recantpb.ListConflictsRequest) (*recantpb.ListConflictsResponse, error) {
	return &recantpb.ListConflictsResponse{AsOf: uint64(n.index)}, nil
}

func TestAConflictListKeepsToOneNodeWhileThatAnswers(t *testing.T) {
	f := startFake(t)
	c := dial(t, f.config())
	asked := func() uint64 {
		t.Helper()
		page, err := c.ConflictsPage(t.Context(), &recantpb.ListConflictsRequest{Cursor: "next"})
		if err != nil {
			t.Fatal(err)
		}
		return page.AsOf
	}
	first := asked()
	if second := asked(); second != first {
		t.Errorf("pages went to nodes %d and %d", first, second)
	}
	if f.nodes[first].kill(); asked() == first {
		t.Error("a dead node answered")
	}
}
