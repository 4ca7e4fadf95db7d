package auth

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/golang-jwt/jwt/v5"

	"github.com/harbor-mutual/recant/recantpb"
)

// maxProviderLead is how far the provider's clock may be ahead. A revocation reaches this far forward,
// and a token that is dated later still is refused.
const maxProviderLead = time.Minute

// errProviderDown goes to callers who are not yet known, so it says nothing of the network.
var errProviderDown = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node cannot get the identity provider's keys")

// Reach checks that the provider calls itself by the name that the settings give, and publishes a key that can sign.
func (p *Provider) Reach() error {
	keys := newKeySet(p.Issuer, time.Now, slog.New(slog.DiscardHandler))
	err := (<-keys.renew()).Err
	if known := keys.known.Load(); err == nil && len(known.keys) == 0 {
		return fmt.Errorf("%s lists no public key for signatures", known.KeysURL)
	}
	return err
}

// checkedPayload is an oidc.KeySet for one token whose signature has been checked.
type checkedPayload []byte

func (p checkedPayload) VerifySignature(context.Context, string) ([]byte, error) { return p, nil }

// verify checks one of the provider's tokens.
func (p *Provider) verify(token string, keys *keySet) (*Claims, error) {
	key, payload, err := keys.signerOf(token)
	if errors.Is(err, errProviderDown) {
		return nil, err
	}
	var verified *oidc.IDToken
	if err == nil {
		// The provider's own list of algorithms speaks only of ID tokens.
		config := &oidc.Config{ClientID: p.Audience, Now: keys.now}
		for _, algorithm := range algorithms {
			config.SupportedSigningAlgs = append(config.SupportedSigningAlgs, string(algorithm))
		}
		verified, err = oidc.NewVerifier(p.Issuer, checkedPayload(payload), config).Verify(context.Background(), token)
	}
	var said map[string]any
	if err == nil {
		err = verified.Claims(&said)
	}
	if err != nil {
		return nil, unauthenticatedf("the identity provider's token is refused: %.200s", err)
	}
	if err := checkPurpose(token, said); err != nil {
		return nil, err
	}
	if verified.IssuedAt.After(keys.now().Add(maxProviderLead)) {
		return nil, unauthenticatedf("the token was issued in the future; check the identity provider's clock")
	}
	// The library allows five minutes.
	if from, ok := said["nbf"].(float64); ok && from > float64(keys.now().Add(maxProviderLead).Unix()) {
		return nil, unauthenticatedf("the token is not yet valid")
	}
	if err := p.checkClient(said["azp"], verified.Audience); err != nil {
		return nil, err
	}
	claims, err := p.claims(said, verified.IssuedAt, verified.Expiry)
	if err == nil {
		claims.providerKeys, claims.providerKey, claims.said = keys, key, payload
	}
	return claims, err
}

// signInTypes are the explicit types (RFC 8725) of access tokens and ID tokens. Other values of the header "typ", such as "JWT", name no purpose.
var signInTypes = []string{"at+jwt", "id+jwt", "id_token+jwt"}

// checkPurpose refuses what a provider signs with the same keys and audience for other ends, such as word of a logout.
// Such tokens need not have a type of their own, so the claims that define them count too.
func checkPurpose(token string, said map[string]any) error {
	parsed, _, err := jwt.NewParser().ParseUnverified(token, jwt.MapClaims{})
	if err != nil {
		return unauthenticatedf("the identity provider's token is refused: %.200s", err)
	}
	kind, _ := parsed.Header["typ"].(string)
	kind = strings.TrimPrefix(strings.ToLower(kind), "application/")
	if strings.Contains(kind, "+") && !slices.Contains(signInTypes, kind) {
		return unauthenticatedf("the token has the type %.40q; send an ID token or an access token", kind)
	}
	_, tellsOfEvents := said["events"].(map[string]any) // RFC 8417
	_, describesToken := said["token_introspection"]    // RFC 9701
	if use, _ := said["typ"].(string); tellsOfEvents || describesToken || slices.Contains([]string{"Logout", "Refresh", "Offline"}, use) {
		return unauthenticatedf("the token is not for signing in; send an ID token or an access token")
	}
	return nil
}
