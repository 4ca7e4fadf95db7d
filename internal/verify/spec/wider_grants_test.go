package spec

import (
	"encoding/json"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestOverGRPCAllKeysAreGrantedOnlyIfThatIsMeant(t *testing.T) {
	cluster := start(t).site.cluster
	stubs := recantpb.NewRecantClient(cluster.Conn(t, 0))
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+cluster.Token)
	meant := metadata.AppendToOutgoingContext(ctx, recantpb.AllKeysHeader, "1")
	token := &recantpb.IssueTokenRequest{Subject: "broker", Roles: []string{"reader"}, Prefixes: []string{}}
	if reply, err := stubs.IssueToken(ctx, token); err == nil {
		t.Errorf("an empty list gave the token %s", reply.Id)
	}
	if _, err := stubs.IssueToken(meant, token); err != nil {
		t.Error(err)
	}
	rule := &recantpb.RoleRule{Claim: "groups", Value: "staff", Roles: []string{"reader"}}
	_, err := stubs.SetProvider(meant, &recantpb.SetProviderRequest{Provider: &recantpb.Provider{Rules: []*recantpb.RoleRule{rule, rule}}})
	if err == nil || !strings.Contains(err.Error(), recantpb.AllKeysHeader) {
		t.Errorf("two rules for all keys, of which one is meant, gave %v", err)
	}
}

func TestALimitedTokenGetsNoReasonOfAWiderOrder(t *testing.T) {
	c := start(t)
	for _, key := range []string{"in/wide", "in/narrow", "in/kept", "in/mended", "out/1"} {
		c.actingFor("job").set(c.name(key), 1)
	}
	c.set(c.name("in/kept"), 2)
	c.set(c.name("in/mended"), 2)
	admin := c.site.cluster.Dial()
	var id string
	for _, undo := range [][2]string{{"in/narrow", "narrow"}, {"", "wide"}} {
		r, err := admin.Service().CreateRollback(t.Context(), &recantpb.CreateRollbackRequest{
			Select: &recantpb.Selector{Actors: []string{c.name("job")}, Prefix: c.name(undo[0]), AllTime: true}, Reason: undo[1],
		})
		if id = r.GetId(); err == nil {
			_, err = admin.WaitRollback(t.Context(), id, nil)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	err := admin.Edit(t.Context(), func(e *client.Editor) error {
		e.Resolves, e.Run, e.Reason = id, "rs-2027", "own"
		_, err := e.Get(c.name("in/mended"))
		if err == nil {
			_, err = e.Put(c.name("in/mended"), []byte("3"))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	job, err := admin.Service().CreateResolution(t.Context(), &recantpb.CreateResolutionRequest{Id: id, Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP, Reason: "bulk"})
	for err == nil && job.State == recantpb.RollbackState_ROLLBACK_STATE_RUNNING {
		job, err = admin.Service().GetResolution(t.Context(), &recantpb.GetResolutionRequest{Id: id, Job: job.Id})
	}
	if err != nil {
		t.Fatal(err)
	}
	reasons := func(reader caller, path string) (all []string) {
		type page struct {
			Changes []struct {
				Reason string `json:"reason"`
			} `json:"changes"`
		}
		var got page
		if err := json.Unmarshal(reader.call("POST", path, object{"prefix": c.name("in/")}).ok().body, &got); err != nil {
			t.Fatal(err)
		}
		for _, change := range got.Changes {
			if change.Reason != "" {
				all = append(all, change.Reason)
			}
		}
		return all
	}
	limited := c.granted(object{"subject": c.name("partner"), "roles": []string{"auditor"}, "prefixes": []string{c.name("in/")}})
	for _, path := range []string{"/v1/audit", "/v1/audit/feed"} {
		same(t, "all the reasons", reasons(c, path), []string{"narrow", "wide", "own", "bulk"})
		same(t, "the reasons that a limited token gets", reasons(limited, path), []string{"narrow", "own"})
	}
}
