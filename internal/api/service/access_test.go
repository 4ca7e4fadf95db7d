package service_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// access is one call, and who may make it. It touches only keys under p/.
type access struct {
	roles string
	// reach says which limited tokens may: "p/" if one limited to p/, "any" if all, "" if none.
	reach string
	http  string
	grpc  proto.Message
}

func accessTable(id string, past hlc.Timestamp) []access {
	const read, follow, anyRole = "reader writer", "auditor operator resolver", "reader writer auditor resolver operator delegate"
	keys, asOf, rollback := []string{"p/1"}, uint64(past), "/v1/rollbacks/"+id
	overwrite := &pb.Write{Op: pb.Op_OP_PUT, Key: "p/2", Value: []byte("1"), Overwrite: true}
	return []access{
		{read, "p/", "GET /v1/records/p/1", &pb.GetRequest{Keys: keys}},
		{read, "p/", `POST /v1/read {"keys":["p/1"]}`, &pb.ReadRequest{Keys: keys}},
		{read, "p/", "GET /v1/records?prefix=p/", &pb.ScanRequest{Prefix: "p/"}},
		{read, "", "GET /v1/records", &pb.ScanRequest{}},
		{"", "", "GET /v1/records?prefix=_", &pb.ScanRequest{Prefix: "_"}},
		{"auditor", "p/", "GET /v1/records/p/1?as_of=" + past.String(), &pb.GetRequest{Keys: keys, AsOf: asOf}},
		{"auditor", "p/", fmt.Sprintf(`POST /v1/read {"keys":["p/1"],"as_of":"%s"}`, past), &pb.ReadRequest{Keys: keys, AsOf: asOf}},
		{"auditor", "p/", "GET /v1/records?prefix=p/&as_of=" + past.String(), &pb.ScanRequest{Prefix: "p/", AsOf: asOf}},
		{"auditor", "p/", `POST /v1/audit {"keys":["p/1"]}`, &pb.AuditRequest{Keys: keys}},
		{"auditor", "", `POST /v1/audit {"actor":"job"}`, &pb.AuditRequest{Actors: []string{"job"}}},
		{"auditor", "p/", `POST /v1/audit/feed {"keys":["p/1"]}`, &pb.FeedRequest{Audit: &pb.AuditRequest{Keys: keys}}},
		{"auditor", "", `POST /v1/audit/feed`, &pb.FeedRequest{}},
		{"auditor", "p/", `POST /v1/audit/summary {"prefix":"p/"}`, &pb.SummarizeRequest{Audit: &pb.AuditRequest{Prefix: "p/"}}},
		{"auditor", "", `POST /v1/audit/summary`, &pb.SummarizeRequest{}},
		{"writer", "p/", `PUT /v1/records/p/2 {"value":1,"overwrite":true}`, batchOf(overwrite)},
		{"writer", "p/", `POST /v1/transact {"writes":[{"op":"put","key":"p/2","value":1,"overwrite":true}]}`, &pb.TransactRequest{Writes: []*pb.Write{overwrite}}},
		{"writer", "p/", `POST /v1/transact {"checks":[{"key":"p/none"}]}`, nil},
		{"", "p/", `POST /v1/transact {"writes":[{"op":"put","key":"p/2","value":1,"overwrite":true,"actor":"staff"}]}`, nil},
		{"writer", "p/", `PATCH /v1/records/p/2 {"patch":2,"unconditional":true}`, nil},
		{"writer", "p/", `DELETE /v1/records/p/2 {"overwrite":true}`, nil},
		{"writer", "p/", `POST /v1/write {"writes":[{"op":"put","key":"p/2","value":1,"overwrite":true}]}`, nil},
		{"", "p/", `POST /v1/write {"writes":[{"op":"put","key":"p/2","value":1,"overwrite":true,"actor":"staff"}]}`, nil},
		{"operator", "p/", `POST /v1/rollbacks {"select":{"run":"none","prefix":"p/"},"dry_run":true}`,
			&pb.CreateRollbackRequest{Select: &pb.Selector{Run: "none", Prefix: "p/"}, DryRun: true}},
		{"operator", "", `POST /v1/rollbacks {"select":{"run":"none"},"dry_run":true}`, nil},
		{"operator", "p/", "POST " + rollback + "/start", &pb.ControlRollbackRequest{Id: id, Action: pb.RollbackAction_ROLLBACK_ACTION_START}},
		{follow, "any", "GET " + rollback, &pb.GetRollbackRequest{Id: id}},
		{follow, "any", "GET /v1/rollbacks", &pb.ListRollbacksRequest{}},
		{"auditor operator", "any", "GET " + rollback + "/keys", &pb.ListRollbackKeysRequest{Id: id}},
		{follow, "any", "GET " + rollback + "/conflicts", &pb.ListConflictsRequest{Id: id}},
		{follow, "p/", "GET " + rollback + "/conflicts?prefix=p/", nil},
		{"auditor resolver", "p/", "GET " + rollback + "/conflicts/p/1", &pb.GetConflictRequest{Id: id, Key: "p/1"}},
		{"operator", "", "PUT /v1/suspensions/job", &pb.SetSuspensionRequest{Actor: "job"}},
		{"auditor operator", "any", "GET /v1/suspensions", &pb.ListSuspensionsRequest{}},
		{"operator", "p/", `POST /v1/tokens {"subject":"new","roles":["reader"],"prefixes":["p/"]}`,
			&pb.IssueTokenRequest{Subject: "new", Roles: []string{"reader"}, Prefixes: []string{"p/"}}},
		{"operator", "", "POST /v1/nodes/n3/vouch", &pb.VouchRequest{Node: "n3"}},
		{"operator", "", "POST /v1/recovery/plan", &pb.PlanRecoveryRequest{}},
		{"operator", "", `POST /v1/recovery {"plan":"stale"}`, &pb.RecoverRequest{Plan: "stale"}},
		{"operator", "", `POST /v1/revocations {"subject":"leaver"}`, &pb.RevokeRequest{Subject: "leaver"}},
		{"operator", "", "POST /v1/signin/rotate", &pb.RotateKeysRequest{}},
		{"operator", "", "POST /v1/signin/retire", &pb.RetireKeysRequest{}},
		{"operator", "", "DELETE /v1/signin/provider", &pb.SetProviderRequest{}},
		{"operator", "", "POST /v1/join-tokens", &pb.CreateJoinTokenRequest{}},
		{"operator", "", "POST /v1/nodes/n3/undrain", &pb.ChangeNodeRequest{Node: "n3", Action: pb.NodeAction_NODE_ACTION_UNDRAIN}},
		{"operator", "", "POST /v1/finalize", &pb.FinalizeRequest{}},
		{"operator", "", `PUT /v1/settings {"replace_after_s":600}`, &pb.ConfigureRequest{ReplaceAfterS: 600}},
		{anyRole, "any", "GET /v1/nodes/n3", &pb.GetNodeRequest{Node: "n3"}},
		{"operator", "", `PUT /v1/partitions {"prefix":"p/new/"}`, &pb.DeclarePartitionRequest{Prefix: "p/new/"}},
		{anyRole, "any", "GET /v1/partitions", &pb.ListPartitionsRequest{}},
		{"operator", "p/", `PUT /v1/indexes/byn {"prefix":"p/","field":"n"}`, &pb.CreateIndexRequest{Name: "byn", Prefix: "p/", Field: "n"}},
		{anyRole, "p/", "GET /v1/indexes/byn", &pb.GetIndexRequest{Name: "byn"}},
		{anyRole, "any", "GET /v1/indexes", &pb.ListIndexesRequest{}},
		{"operator", "any", "DELETE /v1/indexes/none", &pb.DeleteIndexRequest{Name: "none"}},
		{"operator", "p/", `PUT /v1/guards/any {"prefix":"p/","rule":"true"}`, &pb.SetGuardRequest{Guard: &pb.Guard{Name: "any", Prefix: new("p/"), Rule: "true"}}},
		{"", "any", "POST " + rollback + `/replay {"dry_run":true}`, &pb.ReplayRequest{Id: id, DryRun: true}}, // no one role is enough
		{anyRole, "any", "GET /v1/guards", &pb.ListGuardsRequest{}},
		{"operator", "any", "DELETE /v1/guards/none", &pb.DeleteGuardRequest{Name: "none"}},
		{"auditor operator", "p/", `POST /v1/guards/try {"prefix":"p/","rule":"false"}`, &pb.TryGuardRequest{Guard: &pb.Guard{Prefix: new("p/"), Rule: "false"}}},
		{read, "p/", `POST /v1/query {"index":"byn","equals":1}`, &pb.QueryRequest{Index: "byn", Equals: []byte("1")}},
		{"auditor", "p/", fmt.Sprintf(`POST /v1/query {"index":"byn","equals":1,"as_of":"%s"}`, past), nil},
		{anyRole, "any", "GET /v1/status", &pb.StatusRequest{}},
		{anyRole, "any", "GET /v1/routes", &pb.RoutesRequest{}},
	}
}

// check makes a call by every transport, and returns the HTTP reply.
func (l live) check(call access, who, token, want string) string {
	if _, retires := call.grpc.(*pb.RetireKeysRequest); retires && want == "" {
		want = "invalid" // it is let in, but would void the caller's own token
	}
	reply := l.http(token, call.http)
	if want == "" {
		want = call.onceAdmitted()
	}
	if reply.Error.Code != want {
		l.t.Errorf("%s, %s: want %q, got %s", who, call.http, want, reply.text)
	}
	if call.grpc != nil {
		for how, err := range l.grpc(token, call.grpc) {
			if (err == nil) != (want == "") || err != nil && pb.CodeOf(err).Name() != want {
				l.t.Errorf("%s, %s by %s: want %q, got %v", who, call.http, how, want, err)
			}
		}
	}
	return reply.text
}

func forbiddenUnless(allowed bool) string {
	if allowed {
		return ""
	}
	return "forbidden"
}

func (l live) badTokens() map[string]string {
	key := must[*cluster.Identity](l.t)(node.ReadIdentity(vfs.Default, l.NodeDir(0))).TokenKey
	sign := func(key ed25519.PrivateKey, clusterID string, issued time.Duration) string {
		token, _, err := auth.NewSigner(key, clusterID, func() time.Time { return time.Now().Add(issued) }).
			Issue(auth.Grant{Subject: "nobody", Roles: auth.AllRoles, TTL: time.Hour})
		return must[string](l.t)(token, err)
	}
	l.mustHTTP(sign(key, l.Layout.ID, 0), "GET /v1/status") // so each of these differs from a good token in one way
	return map[string]string{
		"no token":        "",
		"revoked":         l.revoked("id"),
		"revoked subject": l.revoked("subject"),
		"expired":         sign(key, l.Layout.ID, -61*time.Minute),
		"another cluster": sign(key, "other", 0),
		"another key":     sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), l.Layout.ID, 0),
	}
}

func TestEveryCallAgainstEveryKindOfToken(t *testing.T) {
	slow.Test(t)
	l := startLive(t)
	id := l.badDay()
	for !strings.Contains(l.mustHTTP(l.Token, `PUT /v1/indexes/byn {"prefix":"p/","field":"n","since":"2001-01-01T00:00:00Z"}`).text, "ready") {
		t.Log("the index is being built")
	}
	table := accessTable(id, must[hlc.Timestamp](t)(hlc.Parse(l.mustHTTP(l.Token, "GET /v1/records/p/1").Version)))
	table = append(table, l.evidenceAccess()...)
	table = append(table, l.resolveAccess(id)...)
	for _, method := range allMethods() {
		if !slices.ContainsFunc(table, func(c access) bool { return c.grpc != nil && methodOf(c.grpc) == method.MethodName }) {
			t.Errorf("the table lacks %s", method.MethodName)
		}
	}

	for _, role := range auth.AllRoles {
		token := l.token(string(role), fmt.Sprintf("[%q]", role), "null")
		for _, call := range table {
			l.check(call, string(role), token, forbiddenUnless(slices.Contains(strings.Fields(call.roles), string(role))))
		}
	}
	for _, call := range table {
		l.check(call, "admin", l.Token, "")
	}
	allRoles := string(must[[]byte](t)(json.Marshal(auth.AllRoles)))
	inside, outside, bad := l.token("inside", allRoles, `["p/"]`), l.token("outside", allRoles, `["z/"]`), l.badTokens()
	for _, call := range table {
		if text := l.check(call, "limited to p/", inside, forbiddenUnless(call.reach != "")); strings.Contains(text, `"q/1"`) {
			t.Errorf("%s names a key outside the prefixes: %s", call.http, text)
		}
		if text := l.check(call, "limited to z/", outside, forbiddenUnless(call.reach == "any")); call.reach == "any" && strings.Contains(text, `"p/`) {
			t.Errorf("%s names a key outside the prefixes: %s", call.http, text)
		}
		for who, token := range bad {
			l.check(call, who, token, "unauthenticated")
		}
	}

	authors := func(prefix string) (actors []string) {
		for _, change := range l.mustHTTP(l.Token, `POST /v1/audit {"prefix":%s,"limit":10000}`, prefix).Changes {
			actors = append(actors, change.Actor)
		}
		return slices.Compact(slices.Sorted(slices.Values(actors)))
	}
	wantEqual(t, authors("null"), []string{"admin", "inside", "job", "staff", "writer"})
	wantEqual(t, authors(`"_token/"`), []string{"admin", "inside", "operator"})
	wantEqual(t, authors(`"_vouch/"`), []string{"admin", "operator"})
}
