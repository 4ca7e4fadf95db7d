package service

import (
	"cmp"
	"context"
	"encoding/base32"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	defaultTokenTTL = 24 * time.Hour
	maxTokenTTL     = 10 * 366 * 24 * time.Hour
	maxPrefixes     = 100
)

// IssueToken returns a new token, but only once history holds a record of it.
func (s *Service) IssueToken(ctx context.Context, c Caller, req *recantpb.IssueTokenRequest) (*recantpb.IssueTokenResponse, error) {
	return serve(ctx, s, c, rule{name: "issue_token", anyOf: operators, changes: true}, func() (*recantpb.IssueTokenResponse, error) {
		grant, err := c.grantOf(req)
		if err != nil {
			return nil, err
		}
		if err := s.ensureKey(ctx, c); err != nil {
			return nil, about("no token was issued", err)
		}
		if err := s.deps.Signer.CheckOwnSubject(grant.Subject); err != nil {
			return nil, err
		}
		if request := c.author().Request("token", fmt.Sprintf("%q %q %q %d", grant.Subject, grant.Roles, grant.Prefixes, grant.TTL)); request.ID() != 0 {
			grant.ID = base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(request[:])
		}
		token, claims, err := s.deps.Signer.Issue(grant)
		if err != nil {
			return nil, err
		}
		first, err := recordFirst(ctx, s, c, auth.TokenKeyPrefix+claims.ID, claims.Record(), "")
		if err != nil {
			return nil, about("no token was issued, because it could not be recorded", err)
		}
		if first != nil {
			if token, claims, err = s.issueAgain(grant, first); err != nil {
				return nil, err
			}
		}
		return &recantpb.IssueTokenResponse{Token: token, Id: claims.ID, ExpiresUnixS: claims.Expires.Unix()}, nil
	})
}

// issueAgain signs the token that an earlier attempt recorded. Whatever voids that one voids this.
func (s *Service) issueAgain(grant auth.Grant, first *auth.TokenRecord) (string, *auth.Claims, error) {
	grant.By, grant.Issued, grant.Expires, grant.Lineage = nil, first.Issued, first.Expires, first.Lineage
	token, claims, err := s.deps.Signer.Issue(grant)
	if err == nil && (claims.Generation() != first.Generation || s.deps.Signer.Check(claims) != nil) {
		err = recantpb.Invalidf("this idempotency key issued the token %s, which has since expired, been revoked or had its signing key rotated; use a new key", grant.ID)
	}
	return token, claims, err
}

func (c Caller) grantOf(req *recantpb.IssueTokenRequest) (auth.Grant, error) {
	roles, errRoles := auth.ParseRoles(req.Roles)
	err := cmp.Or(checkAuthor("the subject", req.Subject), errRoles, checkEach("prefixes", req.Prefixes, maxPrefixes, c.checkGrantedPrefix))
	if err == nil && len(req.Prefixes) == 0 {
		err = c.checkUnlimited("a token without prefixes")
	}
	if limit := uint64(maxTokenTTL / time.Second); err == nil && req.TtlS > limit {
		err = recantpb.Invalidf("ttl_s is %d, and the limit is %d, which is ten years", req.TtlS, limit)
	}
	ttl := cmp.Or(time.Duration(req.TtlS)*time.Second, defaultTokenTTL)
	return auth.Grant{Subject: req.Subject, Roles: roles, Prefixes: req.Prefixes, TTL: ttl, By: c.claims}, err
}

// CheckAllKeysMeant holds a gRPC request to its recantpb.AllKeysHeader.
func (s *Service) CheckAllKeysMeant(req any, header []string) error {
	grants := recantpb.GrantsOfAllKeys(req)
	if grants == 0 || slices.Equal(header, []string{strconv.Itoa(grants)}) {
		return nil
	}
	return recantpb.Invalidf("a token or a rule with no prefixes reaches every key, and the request has %d. If that is meant, send the metadata \"%s: %[1]d\", "+
		"as this release's command line and Go client do", grants, recantpb.AllKeysHeader)
}

func (c Caller) checkGrantedPrefix(prefix string) error {
	return cmp.Or(recantpb.CheckRequired("a prefix", prefix, recantpb.MaxKeyBytes), c.checkKey(prefix))
}
