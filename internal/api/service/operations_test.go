package service_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestATokenIsRecordedWithoutItsSecret(t *testing.T) {
	b := servicetest.New(nil)
	resp := must[*pb.IssueTokenResponse](t)(b.Service.IssueToken(t.Context(), admin(t, b, "p/"),
		&pb.IssueTokenRequest{Subject: "job", Roles: []string{"auditor", "writer", "writer"}, Prefixes: []string{"p/a"}}))
	claims := must[*auth.Claims](t)(b.Signer.Verify(resp.Token))
	wantEqual(t, []any{claims.ID, claims.Subject, claims.Prefixes}, []any{resp.Id, "job", []string{"p/a"}})
	w := b.Calls()[0].Req.(*pb.WriteRequest).Writes[0]
	wantEqual(t, fmt.Sprintf("%s %s", w.Key, w.Value),
		"_token/"+resp.Id+` {"subject":"job","roles":["writer","auditor"],"prefixes":["p/a"],"expires":"2027-01-16T08:00:00Z",`+
			`"issued":"2027-01-15T08:00:00Z","issued_by":[{"subject":"rescue"},{"subject":"ann","token":"`+claims.Lineage().IssuedBy[1].Token+`","issued_s":1800000000}]}`)
}

func TestTokensThatAreNotIssued(t *testing.T) {
	b := servicetest.New(func(context.Context, proto.Message) (proto.Message, error) {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no majority")
	})
	reader, inside := []string{"reader"}, []string{"p/"}
	for want, requests := range map[pb.Code][]*pb.IssueTokenRequest{
		pb.Code_CODE_UNAVAILABLE: {{Subject: "job", Roles: reader, Prefixes: inside}},
		forbidden:                {{Subject: "job", Roles: reader}, {Subject: "job", Roles: reader, Prefixes: []string{"p/", "p"}}},
		invalid: {
			{Roles: reader, Prefixes: inside}, {Subject: "job\n", Roles: reader, Prefixes: inside},
			{Subject: "job", Prefixes: inside}, {Subject: "job", Roles: []string{"root"}, Prefixes: inside},
			{Subject: "job", Roles: reader, Prefixes: []string{""}}, {Subject: "job", Roles: reader, Prefixes: inside, TtlS: 1 << 62},
		},
	} {
		for _, req := range requests {
			if resp, err := b.Service.IssueToken(t.Context(), admin(t, b, "p/"), req); resp != nil || pb.CodeOf(err) != want {
				t.Errorf("%v: %v, %v, want %v", req, resp, err, want)
			}
		}
	}
}

func TestVouchIsAlwaysRecordedOrSaysSo(t *testing.T) {
	const down = pb.Code_CODE_UNAVAILABLE
	for name, c := range map[string]struct {
		before, after, want pb.Code // what a write gets before and after the vouch
		events              []string
	}{
		"the record's shard is up":             {ok, ok, ok, []string{"recorded", "vouched"}},
		"the record's shard awaits this vouch": {down, ok, ok, []string{"vouched", "recorded"}},
		"the record's shard stays down":        {down, down, pb.Code_CODE_OUTCOME_UNKNOWN, []string{"vouched"}},
		"the operator is suspended":            {pb.Code_CODE_ACTOR_SUSPENDED, ok, pb.Code_CODE_ACTOR_SUSPENDED, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var events []string
				b := servicetest.New(func(_ context.Context, req proto.Message) (proto.Message, error) {
					if _, isStatus := req.(*pb.StatusRequest); isStatus {
						return &pb.StatusResponse{Groups: []*pb.GroupStatus{{Replicas: []*pb.ReplicaStatus{{Node: "n1", NeedsVouch: true}}}}}, nil
					}
					code, event := c.before, "recorded"
					if _, isVouch := req.(*pb.RecoverRequest); isVouch {
						code, event = ok, "vouched"
					} else if slices.Contains(events, "vouched") {
						code = c.after
					}
					if code != ok {
						return nil, pb.Errorf(code, "refused")
					}
					events = append(events, event)
					return nil, nil
				})
				wantEqual(t, codeOf(b.Service.Vouch(t.Context(), admin(t, b), &pb.VouchRequest{Node: "n9"})), pb.Code_CODE_NOT_FOUND)
				wantEqual(t, codeOf(b.Service.Vouch(t.Context(), admin(t, b), &pb.VouchRequest{Node: "n1"})), c.want)
				wantEqual(t, events, c.events)
			})
		})
	}
}
