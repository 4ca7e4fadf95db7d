package service_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestAProvidersUserIsNotTakenForTheClustersOwn(t *testing.T) {
	l, idp := startLive(t), authtest.Start(t)
	l.wantCode(l.Token, strings.Replace(providerFor(idp, "writer"), `"audience"`, `"subject_prefix":"a","audience"`, 1), "invalid")
	l.wantCode(l.Token, providerFor(idp, "writer"), "")
	named := func(sub string) string { return idp.Token(map[string]any{"sub": sub, "groups": "staff"}) }
	const write = `PUT /v1/records/note {"value":1,"overwrite":true}`
	user, ann := named("admin"), named("ann")
	l.wantCode(user, write, "")
	wantEqual(t, l.mustHTTP(l.Token, `POST /v1/audit {"keys":["note"]}`).Changes[0].Actor, "oidc:admin")
	l.wantCode(l.Token, `POST /v1/tokens {"subject":"oidc:admin","roles":["writer"]}`, "invalid")

	l.mustHTTP(l.Token, `POST /v1/revocations {"subject":"oidc:admin"}`)
	l.wantCode(user, write, "unauthenticated")
	l.wantCode(ann, write, "")
	l.mustHTTP(l.Token, `POST /v1/revocations {"subject":"ann"}`)
	l.wantCode(ann, write, "unauthenticated")
}

func TestANameThatNoActorCanHaveIsRefused(t *testing.T) {
	b := servicetest.New(nil)
	c, ctx := admin(t, b), t.Context()
	for _, name := range []string{"job-0 ", "job-0\r", "job-0\u00a0", " job-0"} {
		wantEqual(t, []pb.Code{
			codeOf(b.Service.SetSuspension(ctx, c, &pb.SetSuspensionRequest{Actor: name, Suspended: true})),
			codeOf(b.Service.CreateRollback(ctx, c, &pb.CreateRollbackRequest{Select: &pb.Selector{Actors: []string{name}}, SuspendActor: true})),
			codeOf(b.Service.Audit(ctx, c, &pb.AuditRequest{Actors: []string{name}})),
			codeOf(b.Service.Audit(ctx, c, &pb.AuditRequest{Via: name})),
			codeOf(b.Service.SetSuspension(ctx, c, &pb.SetSuspensionRequest{Actor: name})),
		}, []pb.Code{invalid, invalid, invalid, invalid, ok})
	}
}

func TestRefusalsAreShortAndCountInTheShare(t *testing.T) {
	slow.Test(t)
	b := servicetest.New(nil)
	var prefixes []string
	for i := range 100 {
		prefixes = append(prefixes, fmt.Sprintf("%029d/", i))
	}
	c := admin(t, b, prefixes...)
	// No ticket is released, as if no reply were read.
	for held := 0; held < 300<<20; {
		c.Ticket = new(b.Service.Ticket(c, nil))
		writes := slices.Repeat([]*pb.Write{{Op: pb.Op_OP_PUT, Key: "other", Value: []byte("1")}}, pb.MaxBatchItems)
		resp, err := b.Service.Write(t.Context(), c, &pb.WriteRequest{Writes: writes})
		if pb.CodeOf(err) == pb.Code_CODE_OVERLOADED && held > 0 {
			return
		} else if err != nil || resp.Results[0].Error.GetCode() != forbidden {
			t.Fatalf("want each item forbidden, got %v", err)
		}
		if size := resp.SizeVT(); size > 256*len(writes) {
			t.Fatalf("%d refusals take %d bytes", len(writes), size)
		}
		held += resp.SizeVT()
	}
	t.Error("replies of over 300 MiB fit in one caller's share")
}

func TestASuspendedOperatorCanStillOperate(t *testing.T) {
	l := startLive(t)
	olga := l.token("olga", `["operator","writer"]`, "null")
	l.mustHTTP(olga, `PUT /v1/suspensions/olga {}`)
	l.wantCode(olga, `PUT /v1/records/k {"value":1}`, "actor_suspended")
	for _, request := range []string{
		`POST /v1/revocations {"subject":"script"}`, `POST /v1/tokens {"subject":"job","roles":["reader"]}`, "POST /v1/signin/rotate",
		"POST /v1/join-tokens {}",
	} {
		l.wantCode(olga, request, "")
	}
}

func TestNobodyTakesTheClustersName(t *testing.T) {
	l, idp := startLive(t), authtest.Start(t)
	l.wantCode(l.Token, `POST /v1/tokens {"subject":"_cluster","roles":["writer"]}`, "invalid")
	written := l.mustHTTP(l.token("portal", `["writer","delegate"]`, "null"),
		`POST /v1/write {"writes":[{"op":"put","key":"a","value":1,"actor":"_cluster"},{"op":"put","key":"b","value":1,"actor":"ann"}]}`)
	wantEqual(t, []string{written.Results[0].Error.Code, written.Results[1].Error.Code}, []string{"invalid", ""})
	l.wantCode(l.Token, providerNaming(idp, `"subject_prefix":"_",`), "")
	l.wantAll("unauthenticated", userOf(idp, "cluster"))
	l.wantCode(l.Token, `POST /v1/audit {"actor":"_cluster"}`, "")
}
