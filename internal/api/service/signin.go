package service

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	maxRules = 200
	// maxPolicyRaces is how often an edit of the policy may lose to another before it gives up.
	maxPolicyRaces = 20
)

// RotateKeys begins a generation of signing keys.
func (s *Service) RotateKeys(ctx context.Context, c Caller, req *recantpb.RotateKeysRequest) (*recantpb.SignInChange, error) {
	return s.changePolicy(ctx, c, "rotate_keys", req.Reason, nil, func(p *auth.Policy) error {
		p.Rotate(s.deps.Signer.Stamp())
		return nil
	})
}

// RetireKeys voids the tokens of every generation but the newest.
func (s *Service) RetireKeys(ctx context.Context, c Caller, req *recantpb.RetireKeysRequest) (*recantpb.SignInChange, error) {
	return s.changePolicy(ctx, c, "retire_keys", req.Reason, nil, func(p *auth.Policy) error { return p.Retire(s.deps.Signer.Now()) })
}

// SetProvider sets the identity provider, once this node has reached it, or removes it.
func (s *Service) SetProvider(ctx context.Context, c Caller, req *recantpb.SetProviderRequest) (*recantpb.SignInChange, error) {
	return s.changePolicy(ctx, c, "set_provider", req.Reason, req.Provider, func(p *auth.Policy) error {
		if req.Provider == nil {
			p.SetProvider(nil, c.claims)
			return nil
		}
		if old := p.Provider; old != nil && old.SubjectPrefix == "" && req.Provider.SubjectPrefix == "" {
			return recantpb.Invalidf("the provider's users have no prefix, so they can be taken for the cluster's own subjects. Set subject_prefix, for example to %q. "+
				"That gives them new names in history", auth.DefaultSubjectPrefix)
		}
		provider, err := c.providerOf(req.Provider)
		if err == nil {
			err = s.checkNaming(ctx, c, p, provider.Naming())
		}
		if err == nil {
			err = s.checkPrefixIsFree(ctx, p, provider)
		}
		if err == nil && p.ChangesClaim(provider) {
			_, err = s.revokeUntracedIn(ctx, p) // a user may have issued them
			p.NumberRecallsIn(s.deps.Router.Layout().LastRecovery().Epoch)
			p.RecallUsers(c.claims)
		}
		p.SetProvider(provider, c.claims)
		return err
	})
}

func (c Caller) providerOf(req *recantpb.Provider) (*auth.Provider, error) {
	p := &auth.Provider{
		Issuer: req.Issuer, Audience: req.Audience, SubjectClaim: req.SubjectClaim, SubjectPrefix: cmp.Or(req.SubjectPrefix, auth.DefaultSubjectPrefix),
		Clients: req.Clients, EmailDomains: req.EmailDomains,
	}
	err := cmp.Or(
		recantpb.CheckRequired("the issuer", p.Issuer, recantpb.MaxKeyBytes), auth.CheckProviderURL(p.Issuer),
		recantpb.CheckRequired("the audience", p.Audience, recantpb.MaxNameBytes),
		recantpb.CheckText("subject_claim", p.SubjectClaim, recantpb.MaxNameBytes), recantpb.CheckText("subject_prefix", p.SubjectPrefix, recantpb.MaxNameBytes),
		checkEach("clients", p.Clients, maxRules, func(client string) error { return recantpb.CheckRequired("a client", client, recantpb.MaxNameBytes) }),
		checkEach("email_domains", p.EmailDomains, maxRules, checkDomain),
		require(len(p.EmailDomains) == 0 || p.SubjectClaim == "email", `email_domains goes with the subject_claim "email"`),
		require(!p.Owns("admin") && (c.claims.ID == "" || !p.Owns(c.claims.Subject)), "subject_prefix must not begin any of the cluster's own subjects"),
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
		return nil, recantpb.Invalidf("the provider's discovery document and keys could not be read: %.300s", err)
	}
	return p, nil
}

func checkDomain(domain string) error {
	return cmp.Or(recantpb.CheckRequired("a domain", domain, recantpb.MaxNameBytes),
		require(!strings.ContainsAny(domain, "@*/ "), `a domain is a whole name, such as "example.com"; list each of its subdomains too`))
}

// changePolicy serves a call that edits the policy. what, which may be nil, tells it from others of its name.
func (s *Service) changePolicy(ctx context.Context, c Caller, name, reason string, what proto.Message, edit func(*auth.Policy) error) (*recantpb.SignInChange, error) {
	return serve(ctx, s, c, rule{name: name, anyOf: operators, changes: true}, func() (*recantpb.SignInChange, error) {
		return s.requestEdit(ctx, c, name, reason, what, edit)
	})
}

// requestEdit is changePolicy for a caller who has been let in.
func (s *Service) requestEdit(ctx context.Context, c Caller, name, reason string, what proto.Message, edit func(*auth.Policy) error) (*recantpb.SignInChange, error) {
	if err := cmp.Or(c.checkUnlimited("changing who may sign in"), checkReason(reason)); err != nil {
		return nil, err
	}
	asked, err := proto.MarshalOptions{Deterministic: true}.Marshal(what)
	if err != nil {
		return nil, recantpb.Invalidf("%v", err)
	}
	change, err := s.editPolicy(ctx, c, c.author().Request(name, string(asked)), reason, edit)
	if err == nil {
		change.Standby = s.confirmWithStandby(ctx, auth.PolicyKey, change.Version)
	}
	return change, err
}

// editPolicy applies edit to the newest policy, at most once for a request. This node goes by the result at once.
// The caller's own token must survive it, so that no edit leaves the cluster without an operator.
func (s *Service) editPolicy(ctx context.Context, c Caller, request records.Request, reason string, edit func(*auth.Policy) error) (*recantpb.SignInChange, error) {
	if c.claims.Subject == cluster.Actor { // its changes pass a read-only cluster, and no backup is said to lack them
		return nil, forbiddenf("%q is the name under which the cluster changes its own records; use another operator's token", cluster.Actor)
	}
	for range maxPolicyRaces {
		p, version, err := s.storedPolicy(ctx)
		if err != nil {
			return nil, err
		}
		// Even if this node has not yet heard that the caller was revoked.
		if err := p.Refuses(c.claims); err != nil {
			return nil, err
		}
		by := c.author()
		value, err := s.edited(c, p, edit)
		// A refusal goes to the policy's log too, so that a late attempt cannot be granted after it.
		if by.Refusal = records.FinalRefusal(err); err != nil && (by.Refusal == nil || request.ID() == 0) {
			return nil, err
		}
		w := c.systemPut(request, auth.PolicyKey, value, reason)
		w.IfVersion = version
		switch result := s.deps.Records.Write(ctx, by, []*recantpb.Write{w})[0]; result.Error.GetCode() {
		case recantpb.Code_CODE_UNSPECIFIED:
			if request.ID() != 0 { // the version may be another attempt's, with a value of its own
				written, err := s.systemRead(ctx, auth.PolicyKey, result.Version)
				if err != nil {
					return nil, recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "the change is recorded, but could not be read back (%v); it is safe to ask again", err)
				}
				value = written.Value
			}
			return s.adoptPolicy(ctx, result.Version, value)
		case recantpb.Code_CODE_EXISTS, recantpb.Code_CODE_VERSION_MISMATCH:
		default:
			return nil, result.Error
		}
	}
	return nil, &recantpb.Error{Code: recantpb.Code_CODE_OVERLOADED, Message: "others keep changing who may sign in", RetryAfterMs: 100}
}

// storedPolicy returns the policy to edit, and its record's version.
func (s *Service) storedPolicy(ctx context.Context) (*auth.Policy, uint64, error) {
	adopted, _ := s.deps.Signer.Adopted()
	stored, err := s.systemRead(ctx, auth.PolicyKey, 0)
	if err != nil {
		return nil, 0, err
	}
	if stored.Version != 0 && stored.Version < uint64(min(adopted, s.deps.Router.Layout().LastRecovery().At)) {
		return nil, 0, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the record %s has yet to be repaired after a recovery; ask again", auth.PolicyKey)
	}
	p, err := s.deps.Signer.ParsePolicy(stored.Value)
	return p, stored.Version, err
}

// edited changes p, and returns it as it is stored.
func (s *Service) edited(c Caller, p *auth.Policy, edit func(*auth.Policy) error) ([]byte, error) {
	if err := edit(p); err != nil {
		return nil, err
	}
	if !p.KeepsOperator(c.token, c.claims) {
		return nil, recantpb.Invalidf("this would void the token that asks for it; issue a new operator's token, and use that")
	}
	return p.Encode(s.deps.Signer)
}

// adoptPolicy goes by a change, and returns once enough nodes have it that none can go on without it.
func (s *Service) adoptPolicy(ctx context.Context, version uint64, value []byte) (*recantpb.SignInChange, error) {
	p, err := s.deps.Signer.ParsePolicy(value)
	if err != nil {
		return nil, err
	}
	if err := s.deps.Signer.Adopt(hlc.Timestamp(version), value); err != nil {
		return nil, err
	}
	return &recantpb.SignInChange{Version: version, Generation: p.Signing.Generation}, s.deps.SignIn.Spread(ctx)
}

// ensureKey gives this node a signing key of the newest generation.
func (s *Service) ensureKey(ctx context.Context, c Caller) error {
	signer := s.deps.Signer
	if err := signer.Refresh(); err != nil {
		return err
	}
	// A token that has just been revoked must not beget another.
	if err := signer.Check(c.claims); err != nil || !signer.NeedsKey() {
		return err
	}
	var key *auth.SigningKey
	_, err := s.editPolicy(ctx, c, records.Request{}, "a node made itself a signing key", func(p *auth.Policy) (err error) {
		key, err = p.NewKey()
		return err
	})
	if err == nil {
		signer.SignWith(key)
	}
	return err
}
