package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/recantpb"
)

func providerFile(s site, idp *authtest.Provider, claim, prefix string) string {
	const settings = `{"issuer":%q,"audience":%q,"subject_claim":%q,"subject_prefix":%q,"rules":[{"claim":"groups","value":"staff","roles":["operator"]}]}`
	file := filepath.Join(s.t.TempDir(), "provider.json")
	check(os.WriteFile(file, fmt.Appendf(nil, settings, idp.Issuer, authtest.Audience, claim, prefix), 0o600))
	return file
}

var threeNodes = []string{"n1", "n2", "n3"}

// signIn returns a user's token once every node has heard of the provider, as a command may ask any of them.
func signIn(s site, idp *authtest.Provider) issued {
	user := issued{Token: idp.Token(map[string]any{"sub": "7", "preferred_username": "uma", "groups": "staff"})}
	for _, name := range threeNodes {
		s.eventually(name+" lets the provider's user in", func() bool { return s.acceptsAt(name, user) })
	}
	return user
}

// correctedProvider has the first release name users by a claim that they can edit, with no prefix, and corrects both after the upgrade.
func correctedProvider(s site, first, this build) {
	idp := authtest.Start(s.t)
	s.run(first, "token", "provider", "set", providerFile(s, idp, "preferred_username", ""))
	user := signIn(s, idp)
	job, admin := s.issue(first, user.Token, "job", "reader"), s.issue(first, user.Token, "admin", "operator")
	s.run(first, "actor", "suspend", "eve", "--reason", "a user")
	s.upgrade(this)
	s.wantGood(false, user, job)
	ofAdmin := s.issue(this, admin.Token, "later", "reader")

	correct := []string{"token", "provider", "set", providerFile(s, idp, "sub", "sso:")}
	if _, err := s.try(this, correct...); err == nil || !strings.Contains(err.Error(), `new-name of "eve"`) {
		s.t.Errorf("a correction that would lift a suspension gave %v", err)
	}
	s.run(this, "actor", "suspend", "sso:8", "--reason", `new-name of "eve"`)
	s.run(this, correct...)
	s.wantGood(true, user)
	s.wantGood(false, job, admin, ofAdmin)
}

// editedProvider gives the first release's provider a prefix, after the last release has let its users act.
func editedProvider(s site, first, last, this build) {
	idp := authtest.Start(s.t)
	s.run(first, "token", "provider", "set", providerFile(s, idp, "sub", ""))
	user := signIn(s, idp)
	check(s.Down(s.t.Context()))
	s.run(last, "local", "up")
	job := s.issue(last, user.Token, "job", "reader")
	ctx, admin, uma := s.t.Context(), s.dial(s.Token), s.dial(user.Token)
	s.run(last, "rollback", "second-operator", "on")
	plan := must(uma.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "7"}, DryRun: true}))
	must(admin.WaitRollback(ctx, plan.Id, nil))
	s.upgrade(this)
	s.wantGood(false, user, job)

	prefix := []string{"token", "provider", "set", providerFile(s, idp, "sub", "sso:")}
	s.run(this, "actor", "suspend", "sso:eve", "--reason", "a user's own name, as no eve is suspended")
	if _, err := s.try(this, prefix...); err == nil || !strings.Contains(err.Error(), "would lift that") {
		s.t.Errorf("a prefix that would lift a suspension: %v", err)
	}
	s.run(this, "actor", "suspend", "sso:sso:eve", "--reason", "new-name")
	s.run(this, prefix...)
	signIn(s, idp)
	start := &recantpb.ControlRollbackRequest{Id: plan.Id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_START}
	if _, err := uma.Service().ControlRollback(ctx, start); recantpb.CodeOf(err) != recantpb.Code_CODE_FORBIDDEN {
		s.t.Errorf("a renamed user starts her own plan: %v", err)
	}
	must(admin.Service().ControlRollback(ctx, start))
	s.wantGood(false, job)
}
