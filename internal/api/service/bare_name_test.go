package service_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestRevokingABareOldNameEndsAllOrNothing(t *testing.T) {
	for _, oldPrefix := range []string{"oidc:", ""} {
		revokeBareNames(t, oldPrefix)
	}
}

// corrected is a cluster whose users were named by a claim that they can edit, and are now named by "sub".
type corrected struct {
	*renaming
	// eve is the token of a user who was once called so, and is now "sso:2".
	eve string
	// outage fails the reading of tokens' records.
	outage error
}

func correctClaim(t *testing.T, oldPrefix string) *corrected {
	r := &corrected{renaming: &renaming{t: t}}
	var issued []*pb.Change
	r.over(func(_ context.Context, req proto.Message) (proto.Message, error) {
		switch req := req.(type) {
		case *pb.GetRequest:
			version, value := r.Signer.Adopted()
			return &pb.GetResponse{Records: []*pb.Record{{Version: uint64(version), Value: value}}}, nil
		case *pb.AuditRequest:
			if req.Prefix == auth.TokenKeyPrefix {
				return &pb.AuditResponse{Changes: issued}, r.outage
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
	r.eve = r.idp.Token(map[string]any{"sub": "2", "preferred_username": "eve", "groups": "staff"})
	return r
}

func (r *corrected) issueAsEve(subject string) string {
	return must[*pb.IssueTokenResponse](r.t)(r.Service.IssueToken(r.t.Context(), r.caller(r.eve), &pb.IssueTokenRequest{Subject: subject, Roles: []string{"operator"}})).Token
}

func (r *corrected) revokeSubject(subject string) pb.Code {
	return codeOf(r.Service.Revoke(r.t.Context(), r.caller(r.admin), &pb.RevokeRequest{Subject: subject}))
}

func TestRevokingAnOldNameThatAJobHasTooEndsAllOrNothing(t *testing.T) {
	r := correctClaim(t, auth.DefaultSubjectPrefix)
	r.issueAsEve("eve")
	kept := r.issueAsEve("kept")
	r.revokeSubject("eve")
	_, own := r.Signer.Verify(r.eve)
	_, handedOut := r.Signer.Verify(kept)
	var broken error
	if own != nil && handedOut == nil {
		broken = errors.New("her own token is void, and one that she issued is good")
	}
	knownbug.Shows(t, "bare-old-name-revocation-spares-handed-out", broken)
}

func revokeBareNames(t *testing.T, oldPrefix string) {
	r := correctClaim(t, oldPrefix)
	eve, issue, revoke := r.eve, r.issueAsEve, r.revokeSubject
	kept, daily, nightly := issue("kept"), issue("daily"), issue("nightly")

	wantEqual(t, revoke("eve"), invalid)
	r.wantAll(ok, eve, kept)

	// A job's name is bare too, and no shard that is down holds up its revocation.
	wantEqual(t, revoke("daily"), ok)
	r.outage = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a shard is down")
	wantEqual(t, revoke("nightly"), pb.Code_CODE_OUTCOME_UNKNOWN)
	r.wantAll(pb.Code_CODE_UNAUTHENTICATED, daily, nightly)

	r.outage = nil
	wantEqual(t, revoke("sso:2"), ok)
	r.wantAll(pb.Code_CODE_UNAUTHENTICATED, eve, kept)
}
