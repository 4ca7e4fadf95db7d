package service

import (
	"context"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	tokensPage     = 1000
	untracedReason = "release 0.1.0 noted no issuer for these tokens"
)

// revokeUntraced ends the tokens of release 0.1.0 that pass for the cluster's first. It writes nothing if there are none.
func (s *Service) revokeUntraced(ctx context.Context, c Caller) error {
	stored, err := s.systemRead(ctx, auth.PolicyKey, 0)
	if err != nil {
		return err
	}
	draft, err := s.deps.Signer.ParsePolicy(stored.Value)
	if err != nil {
		return err
	}
	if changed, err := s.revokeUntracedIn(ctx, draft); !changed || err != nil {
		return err
	}
	if !draft.KeepsOperator(c.token, c.claims) {
		return recantpb.Invalidf("this ends the tokens that release 0.1.0 issued to admin or rescue, with all that go back to them, and yours is among those. " +
			"Replace them first, by the cluster's first token or a rescue token")
	}
	_, err = s.editPolicy(ctx, c, records.Request{}, untracedReason, func(p *auth.Policy) error {
		_, err := s.revokeUntracedIn(ctx, p)
		return err
	})
	return err
}

// EndUntraced makes one attempt at the same in the cluster's own name, for an upgrade that a recovery has finalized.
func (s *Service) EndUntraced(ctx context.Context) error {
	p, version, err := s.storedPolicy(ctx)
	if err != nil {
		return err
	}
	if changed, err := s.revokeUntracedIn(ctx, p); !changed || err != nil {
		return err
	}
	value, err := p.Encode(s.deps.Signer)
	if err != nil {
		return err
	}
	write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: auth.PolicyKey, Value: value, IfVersion: version, Reason: untracedReason}
	result := s.deps.Records.Write(ctx, records.Author{Subject: cluster.Actor}, []*recantpb.Write{write})[0]
	if result.Error != nil {
		return result.Error
	}
	_, err = s.adoptPolicy(ctx, result.Version, value)
	return err
}

// revokeUntracedIn reads the records, and not their history, so it needs no archive.
func (s *Service) revokeUntracedIn(ctx context.Context, p *auth.Policy) (changed bool, _ error) {
	p.NumberRecallsIn(s.deps.Router.Layout().LastRecovery().Epoch)
	for req := (&recantpb.ScanRequest{Prefix: auth.TokenKeyPrefix, Limit: tokensPage}); ; {
		page, err := s.deps.Records.Scan(ctx, records.Author{}, req)
		if err != nil {
			return false, about("the records of tokens", err)
		}
		for _, record := range page.Records {
			var token auth.TokenRecord
			if err := json.Unmarshal(record.Value, &token); err != nil {
				return false, err
			}
			if token.PassesForFirst() && p.RevokeUntraced(strings.TrimPrefix(record.Key, auth.TokenKeyPrefix), token) {
				changed = true
			}
		}
		if req.Cursor = page.Cursor; page.Cursor == "" {
			return changed, nil
		}
	}
}

// eachChange visits an audit's changes, oldest first, until visit fails or says that it is done.
func (s *Service) eachChange(ctx context.Context, req *recantpb.AuditRequest, visit func(*recantpb.Change) (done bool, err error)) error {
	for req.Limit = tokensPage; ; {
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
