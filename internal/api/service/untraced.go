package service

import (
	"cmp"
	"context"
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

// untraced is a token or a join token of format 1. It does not say who issued it, and history has only that one's subject.
type untraced struct {
	id, by string
	at     time.Time
	tokenRecord
}

// revokeUntraced revokes by their IDs the tokens of format 1 that may go back to what req revokes.
// No more of those are made, so none can be missed.
func (s *Service) revokeUntraced(ctx context.Context, c Caller, req *recantpb.RevokeRequest, reason string) error {
	if req.Id != "" {
		token, err := s.tokenOnRecord(ctx, req.Id)
		if err != nil || len(token.IssuedBy) > 0 || !slices.Contains(token.Roles, auth.Operator) {
			return err
		}
	}
	tokens, err := s.untracedUnder(ctx, tokenKeyPrefix)
	if err != nil {
		return err
	}
	joinTokens, err := s.untracedUnder(ctx, joinTokenKeyPrefix)
	if err != nil {
		return err
	}
	ended := descendants(append(tokens, joinTokens...), req, c.claims.ID, s.deps.Signer.Now())
	if len(ended) == 0 {
		return nil
	}
	_, err = s.requestEdit(ctx, c, "revoke_untraced", reason, req, func(p *auth.Policy) error {
		for _, token := range ended {
			revokeToken(p, token.id, token.tokenRecord, keptIDs(req, p), c)
		}
		return nil
	})
	return err
}

// descendants takes a token for the issuer of all that its subject issued while it was good. Each must come after its issuer.
func descendants(tokens []untraced, req *recantpb.RevokeRequest, callerID string, now time.Time) (ended []untraced) {
	var issuers []untraced
	for _, token := range tokens {
		mayHaveIssued := func(issuer untraced) bool {
			// A request that has been let in runs to its end.
			return issuer.Subject == token.by && issuer.at.Before(token.at) && token.at.Before(issuer.Expires.Add(time.Hour))
		}
		named := req.Subject != "" && (token.by == req.Subject || token.by == auth.DefaultSubjectPrefix+req.Subject)
		if token.id == callerID || slices.Contains(req.Keep, token.id) || token.id != req.Id && !named && !slices.ContainsFunc(issuers, mayHaveIssued) {
			continue
		}
		operator := slices.Contains(token.Roles, auth.Operator)
		if operator {
			issuers = append(issuers, token)
		}
		if token.id != req.Id && (operator || token.Expires.After(now)) {
			ended = append(ended, token)
		}
	}
	return ended
}

// untracedUnder lists those whose records have a prefix, oldest first. They all precede the first of format 2.
func (s *Service) untracedUnder(ctx context.Context, prefix string) (tokens []untraced, err error) {
	for req := (&recantpb.AuditRequest{Prefix: prefix, Limit: untracedPage}); ; {
		page, err := s.deps.Audits.Page(ctx, records.Author{}, req)
		if err != nil {
			return nil, err
		}
		for _, change := range page.Changes {
			var record struct {
				tokenRecord `json:",inline"`
				MadeWith    *auth.Origin `json:"made_with"`
			}
			if err := json.Unmarshal(change.Value, &record); err != nil || len(record.IssuedBy) > 0 || record.MadeWith != nil {
				return tokens, err
			}
			tokens = append(tokens, untraced{strings.TrimPrefix(change.Key, prefix), cmp.Or(change.Via, change.Actor), hlc.Timestamp(change.Version).Time(), record.tokenRecord})
		}
		if req.Cursor = page.Cursor; page.Cursor == "" {
			return tokens, nil
		}
	}
}
