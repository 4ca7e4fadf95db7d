package service_test

import (
	"context"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestRevokingABareOldNameEndsAllOrNothing(t *testing.T) {
	for _, oldPrefix := range []string{"oidc:", ""} {
		revokeBareNames(t, oldPrefix)
	}
}

func revokeBareNames(t *testing.T, oldPrefix string) {
	r := &renaming{t: t}
	var issued []*pb.Change
	var outage error
	r.over(func(_ context.Context, req proto.Message) (proto.Message, error) {
		switch req := req.(type) {
		case *pb.GetRequest:
			version, value := r.Signer.Adopted()
			return &pb.GetResponse{Records: []*pb.Record{{Version: uint64(version), Value: value}}}, nil
		case *pb.AuditRequest:
			if req.Prefix == auth.TokenKeyPrefix {
				return &pb.AuditResponse{Changes: issued}, outage
			}
		case *pb.WriteRequest:
			if w := req.Writes[0]; w.Key == auth.PolicyKey {
				r.store(w.Value)
			} else if strings.HasPrefix(w.Key, auth.TokenKeyPrefix) && json.Unmarshal(w.Value, new(auth.TokenRecord)) == nil {
				issued = append(issued, &pb.Change{Key: w.Key, Value: w.Value})
			}
		}
		return nil, nil
	})
	r.name(oldPrefix, "preferred_username")
	must[*pb.SignInChange](t)(r.Service.SetProvider(t.Context(), r.caller(r.admin), &pb.SetProviderRequest{Provider: &pb.Provider{
		Issuer: r.idp.Issuer, Audience: authtest.Audience, SubjectPrefix: "sso:",
		Rules: []*pb.RoleRule{{Claim: "groups", Value: "staff", Roles: []string{"operator"}}},
	}}))
	eve := r.idp.Token(map[string]any{"sub": "2", "preferred_username": "eve", "groups": "staff"})
	issue := func(subject string) string {
		return must[*pb.IssueTokenResponse](t)(r.Service.IssueToken(t.Context(), r.caller(eve), &pb.IssueTokenRequest{Subject: subject, Roles: []string{"operator"}})).Token
	}
	revoke := func(subject string) pb.Code {
		return codeOf(r.Service.Revoke(t.Context(), r.caller(r.admin), &pb.RevokeRequest{Subject: subject}))
	}
	kept, daily, nightly := issue("kept"), issue("daily"), issue("nightly")

	wantEqual(t, revoke("eve"), invalid)
	r.wantAll(ok, eve, kept)

	// A job's name is bare too, and no shard that is down holds up its revocation.
	wantEqual(t, revoke("daily"), ok)
	outage = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a shard is down")
	wantEqual(t, revoke("nightly"), pb.Code_CODE_OUTCOME_UNKNOWN)
	r.wantAll(pb.Code_CODE_UNAUTHENTICATED, daily, nightly)

	outage = nil
	wantEqual(t, revoke("sso:2"), ok)
	r.wantAll(pb.Code_CODE_UNAUTHENTICATED, eve, kept)
}
