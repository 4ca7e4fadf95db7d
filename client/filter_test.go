package client_test

import (
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnEmptyListDoesNotWidenAnUndo(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	_, err := c.CreateRollback(t.Context(), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "7", Keys: []string{}}})
	if client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("a rollback of no keys: %v", err)
	}
	_, err = c.CreateResolution(t.Context(), &recantpb.CreateResolutionRequest{
		Id: "rb-none", Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP, DryRun: true, Filter: &recantpb.ConflictFilter{Actors: []string{}},
	})
	if client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("a resolution for no actors: %v", err)
	}
}
