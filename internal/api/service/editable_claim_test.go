package service_test

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestACorrectedClaimLetsNoRevokedUserIn(t *testing.T) {
	r := startRenaming(t)
	user := func(id, name string) string {
		return r.idp.Token(map[string]any{"sub": id, "preferred_username": name, "groups": "staff"})
	}
	job := func(by string) string {
		req := &pb.IssueTokenRequest{Subject: "job", Roles: []string{"operator"}}
		return must[*pb.IssueTokenResponse](t)(r.Service.IssueToken(t.Context(), r.caller(by), req)).Token
	}
	correct := func(by string) error {
		_, err := r.Service.SetProvider(t.Context(), r.caller(by), &pb.SetProviderRequest{Provider: &pb.Provider{
			Issuer: r.idp.Issuer, Audience: authtest.Audience, SubjectPrefix: "sso:",
			Rules: []*pb.RoleRule{{Claim: "groups", Value: "staff", Roles: []string{"operator"}}},
		}})
		return err
	}
	r.name("oidc:", "preferred_username")
	ann, eve := user("1", "ann"), user("2", "eve")
	anns, admins := job(ann), job(r.admin)
	r.revoke("oidc:eve")

	// Such a caller's token, and the settings, would outlast a revocation of the user's new name.
	for _, by := range []string{ann, anns} {
		if err := correct(by); err == nil || !strings.Contains(err.Error(), "does not go back to one of them") {
			t.Errorf("a user's change gave %v", err)
		}
	}
	r.wantAll(ok, anns)
	if err := correct(r.admin); err != nil {
		t.Fatal(err)
	}
	wantEqual(t, must[*auth.Claims](t)(r.Signer.Verify(user("3", "ann"))).Subject, "sso:3")
	later := job(ann)
	r.wantAll(ok, ann, admins, later)
	r.wantAll(pb.Code_CODE_UNAUTHENTICATED, eve, anns)

	if err := correct(r.admin); err != nil { // the same settings again end nothing
		t.Fatal(err)
	}
	// The old name does not lead to what she has handed out since.
	_, err := r.Service.Revoke(t.Context(), r.caller(r.admin), &pb.RevokeRequest{Subject: "oidc:ann"})
	if pb.CodeOf(err) != pb.Code_CODE_INVALID || !strings.Contains(err.Error(), `revoke "sso:" followed by`) {
		t.Errorf("revoking the old name gave %v", err)
	}
	r.wantAll(ok, ann, later)
	r.revoke("sso:1")
	r.wantAll(pb.Code_CODE_UNAUTHENTICATED, ann, later)
}
