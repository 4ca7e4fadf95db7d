package spec

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestOverGRPCAnEmptyListWidensNoChange(t *testing.T) {
	c := start(t)
	key := c.name("policy")
	c.set(key, 1)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.site.cluster.Token)
	stub := recantpb.NewRecantClient(c.site.cluster.Conn(t, 0))
	want := func(what string, err error, advice string) {
		t.Helper()
		if advice == "" && err != nil || advice != "" && (recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID || !strings.Contains(err.Error(), advice)) {
			t.Errorf("%s gave %v, want %q", what, err, advice)
		}
	}
	var plan string
	for _, test := range []struct {
		sel           *recantpb.Selector
		named, advice string
	}{
		{&recantpb.Selector{Run: "r", Keys: []string{}, AllTime: true}, "", `"recant-any: actors,keys"`},
		{&recantpb.Selector{Run: "r", Keys: []string{}, AllTime: true}, "actors", "has no keys,"},
		{&recantpb.Selector{Actors: []string{}, Keys: []string{key}, AllTime: true}, "keys", "has no actors,"},
		{&recantpb.Selector{Actors: []string{"admin"}, Keys: []string{key}, AllTime: true}, "", ""},
		{&recantpb.Selector{Prefix: key, AllTime: true}, "keys, actors", ""},
	} {
		rb, err := stub.CreateRollback(metadata.AppendToOutgoingContext(ctx, recantpb.AnyHeader, test.named), &recantpb.CreateRollbackRequest{Select: test.sel, DryRun: true})
		want(test.sel.String(), err, test.advice)
		plan = rb.GetId()
	}
	for named, advice := range map[string]string{"": `"recant-any: actors,fields"`, "actors,keys": "has no fields,"} {
		_, err := stub.CreateResolution(metadata.AppendToOutgoingContext(ctx, recantpb.AnyHeader, named),
			&recantpb.CreateResolutionRequest{Id: plan, Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP, Filter: &recantpb.ConflictFilter{Fields: []string{}}})
		want("a resolution that names "+named, err, advice)
	}
	page, err := stub.Audit(ctx, &recantpb.AuditRequest{Keys: []string{key}})
	if len(page.GetChanges()) != 1 {
		t.Fatalf("an audit, which needs no metadata, gave %v, %v", page, err)
	}
	_, err = stub.CreateRollback(ctx, &recantpb.CreateRollbackRequest{DryRun: true, Select: &recantpb.Selector{Changes: []*recantpb.Ref{{Key: key, Version: page.Changes[0].Version}}}})
	want("a selector by changes", err, "")
}

// A selector that is left with no filter at all is refused whatever the metadata says.
func TestOverGRPCAnEmptyListAloneUndoesNothing(t *testing.T) {
	cluster := start(t).site.cluster
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+cluster.Token, recantpb.AnyHeader, "actors,keys")
	stub := recantpb.NewRecantClient(cluster.Conn(t, 0))
	for _, sel := range []*recantpb.Selector{{Keys: []string{}, AllTime: true}, {Actors: []string{}, AllTime: true}, {Changes: []*recantpb.Ref{}}} {
		if _, err := stub.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: sel, DryRun: true}); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
			t.Errorf("the selector %v gave %v", sel, err)
		}
	}
}

func TestOverGRPCAnAuditOfNoKeysShowsNothing(t *testing.T) {
	c := start(t)
	c.set(c.name("policy"), 1)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.site.cluster.Token)
	page, err := recantpb.NewRecantClient(c.site.cluster.Conn(t, 0)).Audit(ctx, &recantpb.AuditRequest{Prefix: c.name("policy"), Keys: []string{}})
	if err != nil && recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
		t.Fatal(err)
	}
	var broken error
	if len(page.GetChanges()) > 0 {
		broken = fmt.Errorf("an audit of no keys gave a change to %q", page.Changes[0].Key)
	}
	knownbug.Shows(t, "grpc-empty-key-list-audits-everything", broken)
}
