package service

import (
	"cmp"
	"context"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/auth"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	maxRules = 200
	// maxPolicyRaces is how often an edit of the policy may lose to another before it gives up.
	maxPolicyRaces = 20
)

// Revoke voids one token, or all that a subject has been given so far.
func (s *Service) Revoke(ctx context.Context, c Caller, req *recantpb.RevokeRequest) (*recantpb.SignInChange, error) {
	return s.changePolicy(ctx, c, "revoke", req.Reason, func(p *auth.Policy) error {
		if (req.Id == "") == (req.Subject == "") {
			return recantpb.Invalidf("give either a token's id or a subject")
		}
		if req.Subject != "" {
			p.RevokedSubjects[req.Subject] = s.deps.Signer.Now().UTC()
			return checkActor("the subject", req.Subject)
		}
		token, err := s.issuedToken(ctx, req.Id)
		p.RevokedTokens[req.Id] = token.Expires
		return err
	})
}

func (s *Service) issuedToken(ctx context.Context, id string) (token tokenRecord, err error) {
	if err := recantpb.CheckText("the id", id, recantpb.MaxNameBytes); err != nil {
		return token, err
	}
	record, err := s.systemRead(ctx, tokenKeyPrefix+id)
	if err != nil {
		return token, err
	}
	if len(record.Value) == 0 {
		return token, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND,
			"no token with the id %.40q is on record; revoke the first admin token, or a provider's, by its subject", id)
	}
	err = json.Unmarshal(record.Value, &token)
	return token, err
}

// RotateKeys begins a generation of signing keys.
func (s *Service) RotateKeys(ctx context.Context, c Caller, req *recantpb.RotateKeysRequest) (*recantpb.SignInChange, error) {
	return s.changePolicy(ctx, c, "rotate_keys", req.Reason, func(p *auth.Policy) error {
		p.Rotate(s.deps.Signer.Now())
		return nil
	})
}

// RetireKeys voids the tokens of every generation but the newest.
func (s *Service) RetireKeys(ctx context.Context, c Caller, req *recantpb.RetireKeysRequest) (*recantpb.SignInChange, error) {
	return s.changePolicy(ctx, c, "retire_keys", req.Reason, func(p *auth.Policy) error { return p.Retire(s.deps.Signer.Now()) })
}

// SetProvider sets the identity provider, once this node has reached it, or removes it.
func (s *Service) SetProvider(ctx context.Context, c Caller, req *recantpb.SetProviderRequest) (*recantpb.SignInChange, error) {
	return s.changePolicy(ctx, c, "set_provider", req.Reason, func(p *auth.Policy) (err error) {
		if p.Provider = nil; req.Provider != nil {
			p.Provider, err = c.providerOf(req.Provider)
		}
		return err
	})
}

func (c Caller) providerOf(req *recantpb.Provider) (*auth.Provider, error) {
	p := &auth.Provider{Issuer: req.Issuer, Audience: req.Audience, SubjectClaim: req.SubjectClaim, SubjectPrefix: req.SubjectPrefix}
	err := cmp.Or(
		recantpb.CheckRequired("the issuer", p.Issuer, recantpb.MaxKeyBytes), auth.CheckProviderURL(p.Issuer),
		recantpb.CheckRequired("the audience", p.Audience, recantpb.MaxNameBytes),
		recantpb.CheckText("subject_claim", p.SubjectClaim, recantpb.MaxNameBytes), recantpb.CheckText("subject_prefix", p.SubjectPrefix, recantpb.MaxNameBytes),
		require(len(req.Rules) > 0, "a provider needs at least one rule"),
		checkEach("rules", req.Rules, maxRules, func(r *recantpb.RoleRule) error {
			roles, err := auth.ParseRoles(r.Roles)
			p.Rules = append(p.Rules, auth.Rule{Claim: r.Claim, Value: r.Value, Roles: roles, Prefixes: r.Prefixes})
			return cmp.Or(err, require(len(roles) > 0, "a rule needs at least one role"),
				recantpb.CheckRequired("the claim", r.Claim, recantpb.MaxNameBytes), recantpb.CheckRequired("the value", r.Value, recantpb.MaxNameBytes),
				checkEach("prefixes", r.Prefixes, maxPrefixes, c.checkGrantedPrefix))
		}),
	)
	if err != nil {
		return nil, err
	}
	if err := p.Reach(); err != nil {
		return nil, recantpb.Invalidf("the provider's discovery document could not be read: %.300s", err)
	}
	return p, nil
}

// changePolicy serves a call that edits the policy.
func (s *Service) changePolicy(ctx context.Context, c Caller, name, reason string, edit func(*auth.Policy) error) (*recantpb.SignInChange, error) {
	return serve(ctx, s, c, rule{name: name, anyOf: operators, changes: true}, func() (*recantpb.SignInChange, error) {
		if err := cmp.Or(c.checkUnlimited("changing who may sign in"), checkReason(reason)); err != nil {
			return nil, err
		}
		return s.editPolicy(ctx, c, reason, edit)
	})
}

// editPolicy applies edit to the newest policy. This node goes by the result at once.
// The caller's own token must survive it, so that no edit leaves the cluster without an operator.
func (s *Service) editPolicy(ctx context.Context, c Caller, reason string, edit func(*auth.Policy) error) (*recantpb.SignInChange, error) {
	signer := s.deps.Signer
	for range maxPolicyRaces {
		old, err := s.systemRead(ctx, auth.PolicyKey)
		if err != nil {
			return nil, err
		}
		p, err := signer.ParsePolicy(old.Value)
		if err != nil {
			return nil, err
		}
		// Even if this node has not yet heard that the caller was revoked.
		if err := p.Refuses(c.claims); err != nil {
			return nil, err
		}
		if err := edit(p); err != nil {
			return nil, err
		}
		if p.Refuses(c.claims) != nil {
			return nil, recantpb.Invalidf("this would void the token that asks for it; issue a new operator's token, and use that")
		}
		value, err := p.Encode(signer.Now())
		if err != nil {
			return nil, err
		}
		w := c.systemPut(auth.PolicyKey, value, reason)
		w.IfVersion = old.Version
		switch result := s.deps.Records.Write(ctx, c.author(), []*recantpb.Write{w})[0]; result.Error.GetCode() {
		case recantpb.Code_CODE_UNSPECIFIED:
			return &recantpb.SignInChange{Version: result.Version, Generation: p.Signing.Generation}, signer.Adopt(hlc.Timestamp(result.Version), value)
		case recantpb.Code_CODE_EXISTS, recantpb.Code_CODE_VERSION_MISMATCH:
		default:
			return nil, result.Error
		}
	}
	return nil, &recantpb.Error{Code: recantpb.Code_CODE_OVERLOADED, Message: "others keep changing who may sign in", RetryAfterMs: 100}
}

// ensureKey gives this node a signing key of the newest generation.
func (s *Service) ensureKey(ctx context.Context, c Caller) error {
	signer := s.deps.Signer
	// If the policy's shard is down, the generation last heard of will do.
	_ = signer.Refresh()
	// A token that has just been revoked must not beget another.
	if err := signer.Check(c.claims); err != nil || !signer.NeedsKey() {
		return err
	}
	var key *auth.SigningKey
	_, err := s.editPolicy(ctx, c, "a node made itself a signing key", func(p *auth.Policy) (err error) {
		key, err = p.NewKey()
		return err
	})
	if err == nil {
		signer.SignWith(key)
	}
	return err
}

func (s *Service) systemRead(ctx context.Context, key string) (*recantpb.Record, error) {
	resp, err := s.deps.Records.Get(ctx, &recantpb.GetRequest{Keys: []string{key}})
	if err != nil {
		return nil, err
	}
	if failure := resp.Records[0].Error; failure != nil {
		return nil, failure
	}
	return resp.Records[0], nil
}
