package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// thirdPageAsked is sent to by a list's third page, which never comes.
var thirdPageAsked = make(chan struct{}, 1)

// ListConflicts says which node was asked.
func (n *fakeNode) ListConflicts(ctx context.Context, req *recantpb.ListConflictsRequest) (*recantpb.ListConflictsResponse, error) {
	if req.Cursor == "++" {
		thirdPageAsked <- struct{}{}
		<-ctx.Done()
	}
	return &recantpb.ListConflictsResponse{AsOf: uint64(n.index), Cursor: req.Cursor + "+"}, ctx.Err()
}

func TestAConflictListIsFetchedAheadUntilItsLoopEnds(t *testing.T) {
	for page, err := range dial(t, startFake(t).config()).ConflictPages(t.Context(), &recantpb.ListConflictsRequest{}) {
		if err != nil {
			t.Fatal(err)
		}
		if page.Cursor == "++" {
			select {
			case <-thirdPageAsked:
				return
			case <-time.After(time.Minute):
				t.Fatal("the third page was not asked for while the second was read")
			}
		}
	}
	t.Error("the list ended")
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
