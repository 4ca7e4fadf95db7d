package spec

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestOverGRPCAnEmptyListWidensNoFilter(t *testing.T) {
	c := start(t)
	c.set(c.name("policy"), 1)
	conn := c.site.cluster.Conn(t, 0)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.site.cluster.Token)
	anyActor := metadata.AppendToOutgoingContext(ctx, recantpb.AnyHeader, "actors")
	for method, req := range map[string]any{
		recantpb.Recant_Audit_FullMethodName:            &recantpb.AuditRequest{},
		recantpb.Recant_Feed_FullMethodName:             &recantpb.FeedRequest{},
		recantpb.Recant_Summarize_FullMethodName:        &recantpb.SummarizeRequest{},
		recantpb.Evidence_Export_FullMethodName:         &recantpb.ExportRequest{},
		recantpb.Recant_CreateRollback_FullMethodName:   &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: c.name("run"), AllTime: true}},
		recantpb.Recant_ListConflicts_FullMethodName:    &recantpb.ListConflictsRequest{},
		recantpb.Recant_GroupConflicts_FullMethodName:   &recantpb.GroupConflictsRequest{},
		recantpb.Recant_CreateResolution_FullMethodName: &recantpb.CreateResolutionRequest{},
		recantpb.Recant_SetProvider_FullMethodName:      &recantpb.SetProviderRequest{Provider: &recantpb.Provider{}},
	} {
		for _, err := range []error{conn.Invoke(ctx, method, req, new(recantpb.Ref)), conn.Invoke(anyActor, method, req, new(recantpb.Ref))} {
			if recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID || !strings.Contains(err.Error(), recantpb.AnyHeader) {
				t.Errorf("%s with an empty list: %v", method, err)
			}
		}
	}
	stub := recantpb.NewRecantClient(conn)
	if page, err := stub.Audit(anyActor, &recantpb.AuditRequest{Keys: []string{c.name("policy")}}); len(page.GetChanges()) != 1 {
		t.Errorf("an audit of one key by any actor: %v, %v", page, err)
	}
	if page, err := stub.Audit(metadata.AppendToOutgoingContext(ctx, recantpb.AnyHeader, "keys, actors"), &recantpb.AuditRequest{}); len(page.GetChanges()) == 0 {
		t.Errorf("an audit of everything is empty: %v", err)
	}
}

func TestAnEmptyListWidensNoFilterOfGoStubsWithACodec(t *testing.T) {
	c := start(t)
	c.set(c.name("policy"), 1)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.site.cluster.Token)
	page, err := recantpb.NewRecantClient(c.site.cluster.Conn(t, 0)).Audit(ctx, &recantpb.AuditRequest{Keys: []string{}}, grpc.CallContentSubtype("proto"))
	if err != nil && recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
		t.Fatal(err)
	}
	var broken error
	if len(page.GetChanges()) > 0 {
		broken = fmt.Errorf("an audit of no keys has a change of %s", page.Changes[0].Key)
	}
	knownbug.Shows(t, "grpc-empty-list-widens-filter", broken)
}
