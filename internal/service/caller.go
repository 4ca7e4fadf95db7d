package service

import (
	"cmp"
	"strings"

	"github.com/harbor-mutual/recant/internal/auth"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// The headers of a request, in HTTP's spelling. gRPC's metadata uses the same names in lower case.
const (
	HeaderAuthorization  = "Authorization"
	HeaderActor          = "Recant-Actor"
	HeaderAfter          = "Recant-After"
	HeaderIdempotencyKey = "Idempotency-Key"
)

// Caller is who sent a request. Only Authenticate makes one.
type Caller struct {
	claims *auth.Claims
	// actor is whom a delegate acts for, or "".
	actor string

	// After is the causal token, not yet checked against the clock.
	After          hlc.Timestamp
	IdempotencyKey string
}

// Authenticate finds the caller from a request's headers. Transports call it before they read a body.
func (s *Service) Authenticate(header func(name string) []string) (Caller, error) {
	claims, err := s.verify(header(HeaderAuthorization))
	if err != nil {
		return Caller{}, err
	}
	actor, errActor := atMostOne(header, HeaderActor)
	after, errAfter := atMostOne(header, HeaderAfter)
	key, errKey := atMostOne(header, HeaderIdempotencyKey)
	c := Caller{claims: claims, actor: actor, IdempotencyKey: key}
	if err := cmp.Or(errActor, errAfter, errKey, c.checkActingFor(actor), checkIdempotencyKey(len(key))); err != nil {
		return Caller{}, err
	}
	if after != "" {
		if c.After, err = hlc.Parse(after); err != nil {
			return Caller{}, recantpb.Invalidf("%s: %v", HeaderAfter, err)
		}
	}
	return c, nil
}

func (s *Service) verify(authorization []string) (*auth.Claims, error) {
	if len(authorization) == 1 {
		if scheme, token, _ := strings.Cut(authorization[0], " "); strings.EqualFold(scheme, "Bearer") {
			return s.deps.Signer.Verify(strings.TrimSpace(token))
		}
	}
	return nil, recantpb.Errorf(recantpb.Code_CODE_UNAUTHENTICATED, `send one header "Authorization: Bearer TOKEN"`)
}

// atMostOne returns a header's value, or "" if it is absent. An empty one is refused, because
// treating it as absent would quietly drop a safeguard or record the wrong actor.
func atMostOne(header func(string) []string, name string) (string, error) {
	switch values := header(name); {
	case len(values) == 0:
		return "", nil
	case len(values) > 1 || values[0] == "":
		return "", recantpb.Invalidf("%s must be sent at most once, and must not be empty", name)
	default:
		return values[0], nil
	}
}

// checkActingFor checks that the caller may name actor, if there is one, as the author of a change.
func (c Caller) checkActingFor(actor string) error {
	if actor == "" {
		return nil
	}
	if !c.claims.Has(auth.Delegate) {
		return forbiddenf("only a delegate may act for another actor, and %q is not one", c.claims.Subject)
	}
	return checkActor("the actor", actor)
}
