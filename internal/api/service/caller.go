package service

import (
	"cmp"
	"strings"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// The headers of a request, in HTTP's spelling. gRPC's metadata uses the same names in lower case.
const (
	HeaderAuthorization  = "Authorization"
	HeaderActor          = "Recant-Actor"
	HeaderAfter          = "Recant-After"
	HeaderIdempotencyKey = "Idempotency-Key"
	HeaderTraceparent    = "Traceparent"
	// HeaderRequestID is on every reply.
	HeaderRequestID = "X-Request-Id"
)

// Caller is who sent a request. Only Authenticate makes one.
type Caller struct {
	token  string
	claims *auth.Claims
	// service is nil outside a node.
	service *Service
	// void is why the token is good for nothing but finishing the recovery that it applied, or nil.
	void error
	// actor is whom a delegate acts for, or "".
	actor string

	// After is the causal token, not yet checked against the clock.
	After          hlc.Timestamp
	IdempotencyKey string
	// Ticket is the request's part of the caller's share, if the transport has taken one.
	Ticket *admit.Ticket
	// Refusal answers a request for a rollback or a resolution, unless it repeats one that was granted.
	Refusal *recantpb.Error
}

// chooser is author for a request that may come with a Refusal.
func (c Caller) chooser() records.Author {
	by := c.author()
	by.Refusal = c.Refusal
	return by
}

// Authenticate finds the caller from a request's headers. Transports call it before they read a body.
func (s *Service) Authenticate(header func(name string) []string) (Caller, error) {
	token, err := bearer(header(HeaderAuthorization))
	if err != nil {
		return Caller{}, err
	}
	claims, void, err := s.deps.Signer.VerifyRecovering(token)
	if err != nil {
		return Caller{}, s.explainUnjudged(err)
	}
	actor, errActor := atMostOne(header, HeaderActor)
	after, errAfter := atMostOne(header, HeaderAfter)
	key, errKey := atMostOne(header, HeaderIdempotencyKey)
	c := Caller{token: token, claims: claims, service: s, void: void, actor: actor, IdempotencyKey: key}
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

// Ticket returns an empty part of the caller's share of this node, for one request on conn.
func (s *Service) Ticket(c Caller, conn *admit.Conn) admit.Ticket {
	conn.Claim(c.claims.Subject)
	ticket := s.shares.Ticket(c.claims.Subject)
	ticket.Conn = conn
	return ticket
}

// Renew returns the caller of a stream with the roles that its token has now, since a provider's
// rules may change. If the token is no longer good, each call says so.
func (s *Service) Renew(c Caller) Caller {
	if s.deps.Signer.Stale(c.claims) {
		if claims, err := s.deps.Signer.Verify(c.token); err == nil && (c.actor == "" || claims.Has(auth.Delegate)) {
			c.claims = claims
		}
	}
	return c
}

func bearer(authorization []string) (token string, err error) {
	if len(authorization) == 1 {
		if scheme, token, _ := strings.Cut(authorization[0], " "); strings.EqualFold(scheme, "Bearer") {
			return strings.TrimSpace(token), nil
		}
	}
	return "", recantpb.Errorf(recantpb.Code_CODE_UNAUTHENTICATED, `send one header "Authorization: Bearer TOKEN"`)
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
		return forbiddenf("only a delegate may act for another actor, and the token lacks that role")
	}
	return checkAuthor("the actor", actor)
}
