package service

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

const untracedPage = 1000

// untraced is a token, a join token or a provider's settings, of format 1. It does not say who issued it, and history has only that one's subject.
type untraced struct {
	id, by string
	at     time.Time
	auth.TokenRecord
	// provider is set for settings. They have the roles that their rules give, and expire when they are replaced.
	provider *auth.Provider
}

func (u untraced) isOperator() bool { return slices.Contains(u.Roles, auth.Operator) }

// mayHaveIssued is for an operator's token or settings. operators has all of the first kind.
func (u untraced) mayHaveIssued(token untraced, operators []untraced) bool {
	switch {
	case !u.at.Before(token.at) || !token.at.Before(u.Expires.Add(time.Hour)): // a request that has been let in runs to its end
		return false
	case u.provider == nil:
		return u.Subject == token.by
	case u.provider.SubjectPrefix != "":
		return u.provider.Owns(token.by)
	}
	return !auth.IsBuiltIn(token.by) && !slices.ContainsFunc(operators, func(own untraced) bool { return own.mayHaveIssued(token, nil) })
}

// revokeUntraced revokes by their IDs the tokens and settings of format 1 that may go back to what req revokes.
// No more of those are made, so none can be missed.
func (s *Service) revokeUntraced(ctx context.Context, c Caller, req *recantpb.RevokeRequest, reason string) error {
	if req.Id != "" {
		token, err := s.tokenOnRecord(ctx, req.Id)
		if err != nil || len(token.IssuedBy) > 0 || !slices.Contains(token.Roles, auth.Operator) {
			return err
		}
	}
	tokens, err := s.untracedUnder(ctx, auth.TokenKeyPrefix)
	if err != nil {
		return err
	}
	joinTokens, err := s.untracedUnder(ctx, joinTokenKeyPrefix)
	if err != nil {
		return err
	}
	providers, err := s.untracedProviders(ctx)
	if err != nil {
		return err
	}
	if s.deps.Signer.ContinuesUntracedProvider() && (c.claims.FromProvider() || slices.Contains(req.Keep, keepProvider)) {
		providers = slices.DeleteFunc(providers, func(u untraced) bool { return u.id == auth.UntracedProviderID })
	}
	all := slices.Concat(tokens, joinTokens, providers)
	slices.SortStableFunc(all, func(a, b untraced) int { return a.at.Compare(b.at) })
	ended := descendants(all, req, s.deps.Signer.Aliases(req.Subject), c.claims.ID, s.deps.Signer.Now())
	if len(ended) == 0 {
		return nil
	}
	_, err = s.requestEdit(ctx, c, "revoke_untraced", reason, req, func(p *auth.Policy) error {
		for _, token := range ended {
			if token.provider == nil {
				revokeToken(p, token.id, token.TokenRecord, keptIDs(req, p), c)
			} else if token.id == auth.UntracedProviderID {
				p.RecallUntracedProvider(token.by, keptIDs(req, p), c.claims)
			}
		}
		return nil
	})
	return err
}

// descendants takes a token for the issuer of all that its subject issued while it was good. Each must come after its issuer.
func descendants(tokens []untraced, req *recantpb.RevokeRequest, aliases []string, callerID string, now time.Time) (ended []untraced) {
	var issuers []untraced
	operators := slices.DeleteFunc(slices.Clone(tokens), func(u untraced) bool { return u.provider != nil || !u.isOperator() })
	for _, token := range tokens {
		mayHaveIssued := func(issuer untraced) bool { return issuer.mayHaveIssued(token, operators) }
		named := req.Subject != "" && (slices.Contains(aliases, token.by) || token.by == auth.DefaultSubjectPrefix+req.Subject)
		if token.id == callerID || slices.Contains(req.Keep, token.id) || token.id != req.Id && !named && !slices.ContainsFunc(issuers, mayHaveIssued) {
			continue
		}
		operator := token.isOperator()
		if operator {
			issuers = append(issuers, token)
		}
		if token.id != req.Id && (operator || token.provider != nil || token.Expires.After(now)) {
			ended = append(ended, token)
		}
	}
	return ended
}

// eachChange visits an audit's changes, oldest first, until visit fails or says that it is done.
func (s *Service) eachChange(ctx context.Context, req *recantpb.AuditRequest, visit func(*recantpb.Change) (done bool, err error)) error {
	for req.Limit = untracedPage; ; {
		page, err := s.deps.Audits.Page(ctx, records.Author{}, req)
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			if done, err := visit(change); done || err != nil {
				return err
			}
		}
		if req.Cursor = page.Cursor; page.Cursor == "" {
			return nil
		}
	}
}

func untracedAt(change *recantpb.Change, id string) untraced {
	return untraced{id: id, by: cmp.Or(change.Via, change.Actor), at: hlc.Timestamp(change.Version).Time()}
}

// untracedUnder lists those whose records have a prefix. They all precede the first of format 2.
func (s *Service) untracedUnder(ctx context.Context, prefix string) (tokens []untraced, err error) {
	err = s.eachChange(ctx, &recantpb.AuditRequest{Prefix: prefix}, func(change *recantpb.Change) (bool, error) {
		var record struct {
			auth.TokenRecord `json:",inline"`
			MadeWith         *auth.Origin `json:"made_with"`
		}
		if err := json.Unmarshal(change.Value, &record); err != nil || len(record.IssuedBy) > 0 || record.MadeWith != nil {
			return true, err
		}
		token := untracedAt(change, strings.TrimPrefix(change.Key, prefix))
		token.TokenRecord = record.TokenRecord
		tokens = append(tokens, token)
		return false, nil
	})
	return tokens, err
}

// untracedProviders lists the provider's settings of format 1. The last has auth.UntracedProviderID.
func (s *Service) untracedProviders(ctx context.Context) (all []untraced, err error) {
	var inForce *auth.Provider
	err = s.eachChange(ctx, &recantpb.AuditRequest{Keys: []string{auth.PolicyKey}}, func(change *recantpb.Change) (bool, error) {
		p, err := s.deps.Signer.ParsePolicy(change.Value)
		if err != nil || p.ProviderOrigin.ID != "" || p.Signing.Recalled > 0 { // only format 2 has those
			return true, err
		}
		if reflect.DeepEqual(p.Provider, inForce) {
			return false, nil
		}
		settings := untracedAt(change, hlc.Timestamp(change.Version).String())
		if inForce != nil {
			all[len(all)-1].Expires = settings.at
		}
		if inForce = p.Provider; inForce != nil {
			settings.provider, settings.Expires = inForce, hlc.Max.Time()
			for _, rule := range inForce.Rules {
				settings.Roles = append(settings.Roles, rule.Roles...)
			}
			all = append(all, settings)
		}
		return false, nil
	})
	if len(all) > 0 {
		all[len(all)-1].id = auth.UntracedProviderID
	}
	return all, err
}
