package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/recantpb"
)

func providerFile(s site, idp *authtest.Provider, prefix string) string {
	const settings = `{"issuer":%q,"audience":%q,"subject_prefix":%q,"rules":[{"claim":"groups","value":"staff","roles":["operator"]}]}`
	file := filepath.Join(s.t.TempDir(), "provider.json")
	check(os.WriteFile(file, fmt.Appendf(nil, settings, idp.Issuer, authtest.Audience, prefix), 0o600))
	return file
}

var threeNodes = []string{"n1", "n2", "n3"}

// signIn returns a user's token once every node has heard of the provider, as a command may ask any of them.
func signIn(s site, idp *authtest.Provider) issued {
	user := issued{Token: idp.Token(map[string]any{"sub": "uma", "groups": "staff"})}
	for _, name := range threeNodes {
		s.eventually(name+" lets the provider's user in", func() bool { return s.acceptsAt(name, user) })
	}
	return user
}

// setProvider has an operator's alias set a provider in the first release. The func that it returns revokes the operator after the upgrade.
func setProvider(s site, first, this build) (revoke func()) {
	idp := authtest.Start(s.t)
	file := providerFile(s, idp, "")
	sam, tess := s.issue(first, s.Token, "sam", "operator"), s.issue(first, s.Token, "tess", "operator")
	s.run(first, "token", "provider", "set", file, "--token", s.issue(first, sam.Token, "sams-alias", "operator").Token)
	user := signIn(s, idp)
	ofUser, ofTess := s.issue(first, user.Token, "job", "reader"), s.issue(first, tess.Token, "job", "reader")
	return func() {
		later := s.issue(this, user.Token, "later", "reader")
		s.run(this, "token", "revoke", "--subject", "sam", "--keep", "provider")
		s.wantGood(false, sam)
		s.wantGood(true, user, ofUser, later)
		s.run(this, "token", "revoke", "--subject", "sam", "--token", user.Token)
		s.wantGood(true, user, ofUser, later)
		s.run(this, "token", "revoke", "--subject", "sam")
		s.wantGood(false, user, ofUser, later)
		s.wantGood(true, tess, ofTess)
	}
}

// editedProvider gives the first release's provider a prefix after the upgrade, and then revokes whoever had set it.
func editedProvider(s site, first, this build) {
	idp, sam := authtest.Start(s.t), s.issue(first, s.Token, "sam", "operator")
	s.run(first, "token", "provider", "set", providerFile(s, idp, ""), "--token", sam.Token)
	user := signIn(s, idp)
	early := s.issue(first, user.Token, "job", "reader")
	for _, name := range threeNodes {
		check(s.Stop(s.t.Context(), name))
	}
	for _, name := range threeNodes {
		check(s.restart(name, this))
	}
	for _, name := range threeNodes {
		s.awaitReadiness(name, `"ok"`)
	}
	s.awaitWhole(s.dial(s.Token), 2)
	later := s.issue(this, user.Token, "job", "reader")

	s.run(this, "actor", "suspend", "sso:eve", "--reason", "a user's own name, as no eve is suspended")
	_, err := s.dial(s.Token).Service().SetProvider(s.t.Context(), &recantpb.SetProviderRequest{Provider: &recantpb.Provider{
		Issuer: idp.Issuer, Audience: authtest.Audience, SubjectPrefix: "sso:", Rules: []*recantpb.RoleRule{{Claim: "groups", Value: "staff", Roles: []string{"operator"}}},
	}})
	if recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
		s.t.Errorf("a prefix that would lift a suspension: %v", err)
	}
	s.run(this, "actor", "suspend", "sso:sso:eve", "--reason", "new-name")
	ctx, admin, uma := s.t.Context(), s.dial(s.Token), s.dial(user.Token)
	s.run(this, "rollback", "second-operator", "on")
	plan := must(uma.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "7"}, DryRun: true}))
	must(admin.WaitRollback(ctx, plan.Id, nil))
	s.run(this, "token", "provider", "set", providerFile(s, idp, "sso:"))
	start := &recantpb.ControlRollbackRequest{Id: plan.Id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_START}
	time.Sleep(2 * time.Second) // as promised, by then no node goes by the old policy
	if _, err := uma.Service().ControlRollback(ctx, start); recantpb.CodeOf(err) != recantpb.Code_CODE_FORBIDDEN {
		s.t.Errorf("a renamed user starts her own plan: %v", err)
	}
	must(admin.Service().ControlRollback(ctx, start))

	s.run(this, "token", "revoke", "--subject", "sam", "--keep", "provider")
	s.wantGood(false, sam)
	s.wantGood(true, user, early, later)
	s.run(this, "token", "revoke", "--subject", "sam")
	s.wantGood(false, early, later)
	s.wantGood(true, user) // the settings now go back to whoever made the edit
}
