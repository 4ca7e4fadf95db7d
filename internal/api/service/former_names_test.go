package service_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// renaming is a service whose stored policy a test can change as release 0.2.0 did, which let users be renamed.
type renaming struct {
	*servicetest.Backend
	t     *testing.T
	idp   *authtest.Provider
	admin string
}

func startRenaming(t *testing.T) *renaming {
	r := &renaming{t: t}
	return r.over(func(_ context.Context, req proto.Message) (proto.Message, error) {
		switch req := req.(type) {
		case *pb.GetRequest:
			if version, value := r.Signer.Adopted(); req.Keys[0] == auth.PolicyKey {
				return &pb.GetResponse{Records: []*pb.Record{{Version: uint64(version), Value: value}}}, nil
			}
		case *pb.ReadRequest:
			return &pb.ReadResponse{Records: []*pb.Record{{}}}, nil
		case *pb.WriteRequest:
			if w := req.Writes[0]; w.Key == auth.PolicyKey {
				r.store(w.Value)
			}
		}
		return nil, nil
	})
}

func (r *renaming) over(answer servicetest.Answer) *renaming {
	r.Backend, r.idp = servicetest.New(answer), authtest.Start(r.t)
	r.Elapsed.Store(int64(time.Since(servicetest.Present.Time()))) // the provider goes by the real time
	r.admin = r.Token(r.t, []auth.Role{auth.Operator})
	return r
}

func (r *renaming) store(policy []byte) {
	version, _ := r.Signer.Adopted()
	if err := r.Signer.Adopt(max(version, servicetest.Present)+1, policy); err != nil {
		r.t.Error(err)
	}
}

// name removes the provider, and sets it again.
func (r *renaming) name(prefix, claim string) {
	_, value := r.Signer.Adopted()
	p, admin := must[*auth.Policy](r.t)(r.Signer.ParsePolicy(value)), must[*auth.Claims](r.t)(r.Signer.Verify(r.admin))
	p.SetProvider(nil, admin)
	p.SetProvider(&auth.Provider{Issuer: r.idp.Issuer, Audience: authtest.Audience, SubjectPrefix: prefix, SubjectClaim: claim,
		Rules: []auth.Rule{{Claim: "groups", Value: "staff", Roles: []auth.Role{auth.Operator}}}}, admin)
	r.store(must[[]byte](r.t)(p.Encode(r.Signer)))
}

func (r *renaming) caller(token string) service.Caller {
	return must[service.Caller](r.t)(r.Service.Authenticate(func(name string) []string {
		return map[string][]string{service.HeaderAuthorization: {"Bearer " + token}}[name]
	}))
}

func (r *renaming) revoke(subjects ...string) {
	for _, subject := range subjects {
		must[*pb.SignInChange](r.t)(r.Service.Revoke(r.t.Context(), r.caller(r.admin), &pb.RevokeRequest{Subject: subject}))
	}
}

func (r *renaming) wantAll(code pb.Code, tokens ...string) {
	r.t.Helper()
	for i, token := range tokens {
		if _, err := r.Signer.Verify(token); pb.CodeOf(err) != code {
			r.t.Errorf("token %d: got %v, want %v", i, err, code)
		}
	}
}

func TestARevokedTokenStaysVoidUnderANewName(t *testing.T) {
	r := startRenaming(t)
	r.name("oidc:", "sub")
	r.revoke("oidc:eve", "fay")
	for _, naming := range [][2]string{{"sso:", "sub"}, {"oidc:", "email"}, {"sso:", "email"}} {
		r.name(naming[0], naming[1])
		r.wantAll(pb.Code_CODE_UNAUTHENTICATED, userOf(r.idp, "eve"), userOf(r.idp, "fay"))
		r.wantAll(ok, userOf(r.idp, "ann"), userOf(r.idp, "gus"))
	}
	r.revoke("oidc:gus", "sso:hal@example.com") // the first as history has him
	r.name("oidc:", "sub")
	r.wantAll(pb.Code_CODE_UNAUTHENTICATED, userOf(r.idp, "gus"), userOf(r.idp, "hal"))
}

func TestARevocationEndsWhatAUserHandedOutUnderAnotherPrefix(t *testing.T) {
	r := startRenaming(t)
	job := func(name string) string {
		req := &pb.IssueTokenRequest{Subject: "job", Roles: []string{"operator"}}
		return must[*pb.IssueTokenResponse](t)(r.Service.IssueToken(t.Context(), r.caller(userOf(r.idp, name)), req)).Token
	}
	r.name("oidc:", "sub")
	anns, eves := job("ann"), job("eve")
	r.name("sso:", "sub")
	fays, guss := job("fay"), job("gus")
	r.revoke("sso:eve", "oidc:fay")
	r.name("oidc:", "sub")
	r.revoke("gus")
	r.wantAll(pb.Code_CODE_UNAUTHENTICATED, eves, fays, guss)
	r.wantAll(ok, anns)
}

func TestARollbackIsStartedUnderAllOfAUsersNames(t *testing.T) {
	r := (&renaming{t: t}).over(nil)
	r.name("oidc:", "sub")
	r.name("sso:", "sub")
	r.name("sso:", "email")
	start := &pb.ControlRollbackRequest{Id: "r1", Action: pb.RollbackAction_ROLLBACK_ACTION_START}
	must[*pb.Rollback](t)(r.Service.ControlRollback(t.Context(), r.caller(userOf(r.idp, "ann")), start))
	wantEqual(t, r.Calls()[0].By.FormerSubjects, []string{"oidc:ann", "sso:ann"})
}
