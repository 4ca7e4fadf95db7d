package upgrade_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

type issued struct {
	ID    string `json:"id"`
	Token string `json:"token"`
}

func (s site) issue(b build, by, subject, role string) (token issued) {
	check(json.Unmarshal([]byte(s.run(b, "token", "issue", subject, "--role", role, "--token", by, "--json")), &token))
	return token
}

func (s site) accepts(token issued) bool { return s.acceptsAt("n1", token) }

func (s site) acceptsAt(node string, token issued) bool {
	req := must(http.NewRequestWithContext(s.t.Context(), http.MethodGet, must(s.Node(node)).HTTP+"/v1/routes", nil))
	req.Header.Set("Authorization", "Bearer "+token.Token)
	reply, err := http.DefaultClient.Do(req)
	check(err)
	defer reply.Body.Close()
	return reply.StatusCode != http.StatusUnauthorized
}

func (s site) wantGood(good bool, tokens ...issued) {
	for i, token := range tokens {
		s.eventually(fmt.Sprintf("token %d of %d is good: %v", i, len(tokens), good), func() bool { return s.accepts(token) == good })
	}
}

// handOut has operators issue tokens in the first release. The func that it returns checks them after the upgrade, and finalizes that.
func handOut(s site, first, this build) (finalize func()) {
	olga := s.issue(first, s.Token, "olga", "operator")
	job, admin := s.issue(first, olga.Token, "job", "reader"), s.issue(first, olga.Token, "admin", "operator")
	return func() {
		s.wantGood(false, olga, job)
		fresh, ofAdmin := s.issue(this, s.Token, "olga", "operator"), s.issue(this, admin.Token, "later", "operator")
		if _, err := s.try(this, "cluster", "finalize", "--token", ofAdmin.Token); err == nil || !strings.Contains(err.Error(), "yours is among those") {
			s.t.Errorf("a finalize that would void its own token gave %v", err)
		}
		s.run(this, "cluster", "finalize", "--token", fresh.Token)
		s.wantGood(false, admin, ofAdmin)
		s.wantGood(true, fresh, issued{Token: s.Token})
	}
}

// Release 0.4.0 finalized, and so no longer looked for the first one's tokens at a revocation.
func TestWhatGoesBackToAnUntracedTokenIsRefused(t *testing.T) {
	slow.Test(t)
	first, fourth, this := compileRelease(t, firstRelease), compileRelease(t, fourthRelease), compile(t)
	s := up(t, first)
	olga := s.issue(first, s.Token, "olga", "operator")
	check(s.Down(t.Context()))
	s.run(fourth, "local", "up")
	s.run(fourth, "cluster", "finalize")
	ofOlga, traced := s.issue(fourth, olga.Token, "job", "reader"), s.issue(fourth, s.Token, "job", "reader")
	s.upgrade(this)
	s.wantGood(false, olga, ofOlga)
	s.wantGood(true, traced)

	// An operator who has lost the first token can still sign in.
	check(s.Stop(t.Context(), "n1"))
	s.startWith(this, "n1", "--rescue")
	var rescue []byte
	s.eventually("n1 has written a rescue token", func() bool {
		rescue, _ = os.ReadFile(filepath.Join(s.Dir, "n1", "rescue.token"))
		return len(rescue) > 0
	})
	s.awaitReadiness("n1", `"ok"`)
	req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, s.Nodes[0].HTTP+"/v1/tokens", strings.NewReader(`{"subject":"olga","roles":["operator"]}`)))
	req.Header = http.Header{"Authorization": {"Bearer " + strings.TrimSpace(string(rescue))}, "Content-Type": {"application/json"}}
	reply, err := http.DefaultClient.Do(req)
	check(err)
	defer reply.Body.Close()
	var rescued issued
	if check(json.UnmarshalRead(reply.Body, &rescued)); rescued.Token == "" {
		t.Fatalf("the rescue token got %s", reply.Status)
	}
	s.wantGood(true, rescued)
}
