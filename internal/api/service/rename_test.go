package service_test

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
)

const (
	newPrefix = `"subject_prefix":"sso:",`
	newClaim  = `"subject_claim":"email",`
)

func providerNaming(idp *authtest.Provider, naming string) string {
	return strings.Replace(providerFor(idp, "operator"), `"audience"`, naming+`"audience"`, 1)
}

func userOf(idp *authtest.Provider, name string) string {
	return idp.Token(map[string]any{"sub": name, "email": name + "@example.com", "email_verified": true, "groups": "staff"})
}

func TestTheUsersNamesAreFixedOnceSet(t *testing.T) {
	l, idp, other := startLive(t), authtest.Start(t), authtest.Start(t)
	l.wantCode(l.Token, providerNaming(idp, newPrefix), "")
	for range 2 { // with the provider, and after its removal
		for _, naming := range []string{"", newClaim, newPrefix + newClaim, `"subject_prefix":"sso:corp-",`} {
			for _, issuer := range []*authtest.Provider{idp, other} {
				if got := l.http(l.Token, providerNaming(issuer, naming)); got.Error.Code != "invalid" || !strings.Contains(got.text, "cannot change") {
					t.Fatalf("%s gave %s", naming, got.text)
				}
			}
		}
		l.wantCode(l.Token, providerNaming(other, newPrefix+`"subject_claim":"sub",`), "")
		l.mustHTTP(l.Token, "DELETE /v1/signin/provider")
	}
}

func TestANewPrefixCoversNoJobsName(t *testing.T) {
	l, idp := startLive(t), authtest.Start(t)
	job := l.operator(l.Token, "sso:billing")
	l.wantCode(l.Token, providerNaming(idp, newPrefix), "invalid")
	l.mustHTTP(l.Token, `POST /v1/revocations {"id":%q}`, job.ID)
	l.wantCode(l.Token, providerNaming(idp, newPrefix), "")

	l.mustHTTP(l.Token, "DELETE /v1/signin/provider")
	l.operator(l.Token, "sso:billing")
	l.wantCode(l.Token, providerNaming(idp, newPrefix), "invalid")
}
