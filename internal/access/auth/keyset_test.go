package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
)

func publish(idp *authtest.Provider, list string) {
	idp.KeysReply.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, list) })))
}

// The provider lists only ES256, for its ID tokens.
func TestAnyPublishedKeyMaySignWhateverItsCertificate(t *testing.T) {
	key := testKey(7)
	for _, extra := range []string{"", `,"x5c":[""]`, `,"x5c":["AAAA"],"x5t":"short"`} {
		s, idp := trusting(t, time.Now)
		publish(idp, fmt.Sprintf(`{"keys":[7,{"kty":"OKP","crv":"Ed25519","x":%q%s}]}`, base64.RawURLEncoding.EncodeToString(key[ed25519.SeedSize:]), extra))
		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"iss": idp.Issuer, "aud": authtest.Audience, "sub": "ann", "groups": "staff", "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix(),
		}).SignedString(key)
		if err != nil {
			t.Fatal(err)
		}
		wantCode(t, s, "with "+extra, token, accepted)
	}
}

func TestAProviderWithNoKeysIsRefusedAndLoggedOnce(t *testing.T) {
	idp := authtest.Start(t)
	for _, list := range []string{`{"keys":[]}`, "<html>"} {
		publish(idp, list)
		if err := (&Provider{Issuer: idp.Issuer}).Reach(); err == nil || !strings.Contains(err.Error(), "/keys") {
			t.Errorf("%s gives %v", list, err)
		}
	}
	var log strings.Builder
	keys := newKeySet(idp.Issuer, time.Now, slog.New(slog.NewTextHandler(&log, nil)))
	for range 2 {
		<-keys.renew()
	}
	if strings.Count(log.String(), "/keys") != 1 {
		t.Errorf("the log has: %s", &log)
	}
}

func TestAPathReachesThroughNamesWithDots(t *testing.T) {
	claims := said{"resource_access": said{"recant": said{"roles": "other"}, "recant.example.com": said{"roles": "audit"}}}
	for path, want := range map[string]any{
		"resource_access.recant.example.com.roles": "audit", "resource_access.recant.roles": "other", "resource_access.recant.example.roles": nil,
		strings.Repeat(".", 200): nil,
	} {
		if got := lookUp(claims, path); got != want {
			t.Errorf("%s gives %v", path, got)
		}
	}
}
