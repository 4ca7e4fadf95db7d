package spec

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestOverGRPCAnEmptyListWidensNoFilter(t *testing.T) {
	c := start(t)
	c.set(c.name("policy"), 1)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.site.cluster.Token)
	page, err := recantpb.NewRecantClient(c.site.cluster.Conn(t, 0)).Audit(ctx, &recantpb.AuditRequest{Keys: []string{}})
	if err != nil && recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
		t.Fatal(err)
	}
	var broken error
	if len(page.GetChanges()) > 0 {
		broken = fmt.Errorf("an audit of no keys has a change of %s", page.Changes[0].Key)
	}
	knownbug.Shows(t, "grpc-empty-list-widens-filter", broken)
}

// A selector that is left with no filter at all is the one case that a node can tell from a sound one.
func TestOverGRPCAnEmptyListAloneUndoesNothing(t *testing.T) {
	cluster := start(t).site.cluster
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+cluster.Token)
	stub := recantpb.NewRecantClient(cluster.Conn(t, 0))
	for _, sel := range []*recantpb.Selector{{Keys: []string{}, AllTime: true}, {Actors: []string{}, AllTime: true}, {Changes: []*recantpb.Ref{}}} {
		if _, err := stub.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: sel, DryRun: true}); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
			t.Errorf("the selector %v gave %v", sel, err)
		}
	}
}
