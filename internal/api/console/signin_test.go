package console_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// A revocation stands in for an expiry, which a node answers alike, so that nothing waits for a time.
func TestARefusedTokenLosesNothingThatWasTyped(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(1)
	issue := func(subject string) string {
		return call[struct{ Token string }](s, "POST", "/v1/tokens", object{"subject": subject, "roles": []string{"auditor", "operator", "resolver"}}).Token
	}
	refuse := func() { call[object](s, "POST", "/v1/revocations", object{"subject": "ann"}) }
	enter := func(token string) {
		b.see("Not signed in")
		b.paste("token", token)
		b.keys(kb.Enter)
	}
	typed := func(name string) string {
		return eval[string](b, "document.querySelector('[name=%s]')?.value ?? ''", name)
	}
	s.signIn(b, "ann", "auditor", "operator", "resolver")

	b.open("plan")
	b.typeInto("run", "bad")
	b.typeInto("reason", "a long story")
	refuse()
	b.keys(kb.Enter)
	b.see("Not signed in", "revoked")
	b.keys(kb.Escape)
	b.lacks("Changes to undo")
	b.inspect("signin-again")
	fresh := issue("ann")
	enter(fresh[:len(fresh)-4] + "AAAA")
	b.await("the forgery's refusal", func() bool { return !eval[bool](b, "/revoked/.test(document.body.innerText)") })
	b.lacks("Changes to undo")
	enter(fresh)
	b.see("Your last token was refused")
	if run, reason := typed("run"), typed("reason"); run != "bad" || reason != "a long story" {
		t.Fatalf("the form now has %q and %q", run, reason)
	}
	if made := call[struct{ Rollbacks []object }](s, "GET", "/v1/rollbacks", nil).Rollbacks; len(made) > 0 {
		t.Errorf("the sign-in alone made %v", made)
	}
	b.press("Create the plan")
	b.see("planned", "a long story")

	// A dialog stays too.
	id := s.rollBack(b, "bad")
	b.open("conflict?key=" + policyKey(0) + "&id=" + id)
	b.press("Merge…")
	b.typeInto("reason", "by phone")
	refuse()
	b.keys(kb.Enter)
	enter(issue("ann"))
	b.see("Your last token was refused")
	b.keys(kb.Enter)
	b.see("Settled by ann", "Reason by phone")

	// A read goes on by itself.
	refuse()
	b.open("audit?run=bad")
	enter(issue("ann"))
	b.seeKeys(policyKey(0))

	// Somebody else gets none of it.
	b.open("plan")
	b.typeInto("run", "bad")
	b.typeInto("reason", "private")
	refuse()
	b.keys(kb.Enter)
	enter(issue("bob"))
	b.see("bob", "Changes to undo")
	if reason := typed("reason"); reason != "" {
		t.Errorf("bob is shown %q", reason)
	}
}

func TestTheOrderOfATokensPrefixesLosesNothingThatWasTyped(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.signIn(b, "ann", "operator")
	refuseAndEnter := func(prefixes ...string) {
		b.typeInto("run", "bad")
		b.typeInto("reason", "a long story")
		call[object](s, "POST", "/v1/revocations", object{"subject": "ann"})
		b.keys(kb.Enter)
		b.see("Not signed in")
		b.paste("token", call[struct{ Token string }](s, "POST", "/v1/tokens", object{"subject": "ann", "roles": []string{"operator"}, "prefixes": prefixes}).Token)
		b.keys(kb.Enter)
		b.see("Changes to undo")
	}
	b.open("plan")
	refuseAndEnter("a/", "b/")
	refuseAndEnter("b/", "a/")
	if reason := eval[string](b, "document.querySelector('[name=reason]').value"); reason != "a long story" {
		t.Errorf("the form now has %q", reason)
	}
}
