package service

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	maxKept = 1000
	// keepProvider stands for the provider's settings among the IDs to keep.
	keepProvider = "provider"
)

// Revoke voids one token, or all that a subject has been given so far, and what those have handed out.
func (s *Service) Revoke(ctx context.Context, c Caller, req *recantpb.RevokeRequest) (*recantpb.SignInChange, error) {
	return serve(ctx, s, c, rule{name: "revoke", anyOf: operators, changes: true}, func() (*recantpb.SignInChange, error) {
		what := &recantpb.RevokeRequest{Id: req.Id, Subject: req.Subject, Keep: distinct(req.Keep)}
		var doubt error // about what the subject names, which must not hold up the revocation
		change, err := s.requestEdit(ctx, c, "revoke", req.Reason, what, func(p *auth.Policy) error {
			if doubt = s.checkBareName(ctx, p, req.Subject); doubt != nil && !isTransient(doubt) {
				return doubt
			}
			return s.revoke(ctx, c, what, p)
		})
		if err == nil && doubt != nil {
			return nil, recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN,
				"the revocation holds for the cluster's own tokens; if %q is a user's name from before subject_claim changed, revoke the new name too (%v)", req.Subject, doubt)
		}
		return change, err
	})
}

func (s *Service) revoke(ctx context.Context, c Caller, req *recantpb.RevokeRequest, p *auth.Policy) error {
	if (req.Id == "") == (req.Subject == "") {
		return recantpb.Invalidf("give either a token's id or a subject")
	}
	if err := checkNotFormerName(p, req.Subject); err != nil {
		return err
	}
	// A mistyped ID would end the very token that was meant to be kept.
	err := checkEach("keep", req.Keep, maxKept, func(id string) error {
		if id == keepProvider {
			return require(p.Provider != nil, "there is no provider to keep")
		}
		token, err := s.tokenOnRecord(ctx, id)
		return cmp.Or(err, require(token.Subject != "" && token.Subject != req.Subject && id != req.Id, "neither a join token nor one that is being revoked can be kept"))
	})
	if err != nil {
		return err
	}
	p.NumberRecallsIn(s.deps.Router.Layout().LastRecovery().Epoch)
	if req.Subject != "" {
		p.RevokedSubjects[req.Subject] = s.deps.Signer.Stamp().UTC()
		for _, alias := range p.Aliases(req.Subject) {
			p.Recall(auth.Issuer{Subject: alias}, keptIDs(req, p), c.claims)
		}
		return checkActor("the subject", req.Subject)
	}
	token, err := s.tokenOnRecord(ctx, req.Id)
	if err == nil {
		revokeToken(p, req.Id, token, keptIDs(req, p), c)
	}
	return err
}

func keptIDs(req *recantpb.RevokeRequest, p *auth.Policy) []string {
	ids := slices.DeleteFunc(slices.Clone(req.Keep), func(id string) bool { return id == keepProvider })
	if len(ids) < len(req.Keep) && p.ProviderOrigin.ID != "" {
		ids = append(ids, p.ProviderOrigin.ID)
	}
	return ids
}

func revokeToken(p *auth.Policy, id string, token auth.TokenRecord, keep []string, c Caller) {
	p.RevokedTokens[id] = token.Expires
	if slices.Contains(token.Roles, auth.Operator) {
		p.RevokedTokens[id] = token.Expires.Add(maxJoinTokenTTLS * time.Second) // by when its join tokens have expired too
		p.Recall(auth.IssuerOf(token.Subject, id, token.Issued), keep, c.claims)
	}
}

// tokenOnRecord returns what history has of a token. Of a join token, it has only the expiry.
func (s *Service) tokenOnRecord(ctx context.Context, id string) (token auth.TokenRecord, err error) {
	if err := recantpb.CheckText("the id", id, recantpb.MaxNameBytes); err != nil {
		return token, err
	}
	prefix := auth.TokenKeyPrefix
	if raw, err := hex.DecodeString(id); err == nil && len(raw) == joinTokenIDBytes {
		prefix = joinTokenKeyPrefix
	}
	record, err := s.systemRead(ctx, prefix+id, 0)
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
