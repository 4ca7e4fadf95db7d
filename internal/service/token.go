package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/auth"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	defaultTokenTTL = 24 * time.Hour
	maxTokenTTL     = 10 * 366 * 24 * time.Hour
	maxPrefixes     = 100

	tokenKeyPrefix = recantpb.SystemPrefix + "token/"
)

// tokenRecord is what history keeps of a token. It lacks the signature, so it cannot be used as one.
type tokenRecord struct {
	Subject  string      `json:"subject"`
	Roles    []auth.Role `json:"roles"`
	Prefixes []string    `json:"prefixes,omitempty"`
	Expires  time.Time   `json:"expires"`
}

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
		token, claims, err := s.deps.Signer.Issue(grant)
		if err != nil {
			return nil, err
		}
		w, err := c.systemWrite(tokenKeyPrefix+claims.ID, tokenRecord{claims.Subject, claims.Roles, claims.Prefixes, claims.Expires.UTC()}, "")
		if err != nil {
			return nil, err
		}
		if err := s.record(ctx, c, w); err != nil {
			return nil, about("no token was issued, because it could not be recorded", err)
		}
		return &recantpb.IssueTokenResponse{Token: token, Id: claims.ID, ExpiresUnixS: claims.Expires.Unix()}, nil
	})
}

func (c Caller) grantOf(req *recantpb.IssueTokenRequest) (auth.Grant, error) {
	roles, errRoles := auth.ParseRoles(req.Roles)
	err := cmp.Or(checkActor("the subject", req.Subject), errRoles, checkEach("prefixes", req.Prefixes, maxPrefixes, c.checkGrantedPrefix))
	if err == nil && len(req.Prefixes) == 0 {
		err = c.checkUnlimited("a token without prefixes")
	}
	if limit := uint64(maxTokenTTL / time.Second); err == nil && req.TtlS > limit {
		err = recantpb.Invalidf("ttl_s is %d, and the limit is %d, which is ten years", req.TtlS, limit)
	}
	ttl := cmp.Or(time.Duration(req.TtlS)*time.Second, defaultTokenTTL)
	return auth.Grant{Subject: req.Subject, Roles: roles, Prefixes: req.Prefixes, TTL: ttl}, err
}

func (c Caller) checkGrantedPrefix(prefix string) error {
	return cmp.Or(recantpb.CheckRequired("a prefix", prefix, recantpb.MaxKeyBytes), c.checkKey(prefix))
}

// systemWrite returns a write that puts one of the caller's operations in history.
// However often it is sent, it applies once.
func (c Caller) systemWrite(key string, record any, reason string) (*recantpb.Write, error) {
	value, err := json.Marshal(record)
	w := c.systemPut(key, value, reason)
	w.Overwrite = true
	return w, err
}

func (c Caller) systemPut(key string, value []byte, reason string) *recantpb.Write {
	return &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: value, Reason: reason, Actor: c.actor, IdempotencyKey: []byte(rand.Text())}
}

func (s *Service) record(ctx context.Context, c Caller, w *recantpb.Write) error {
	if failure := s.deps.Records.Write(ctx, c.author(), []*recantpb.Write{w})[0].Error; failure != nil {
		return failure
	}
	return nil
}
