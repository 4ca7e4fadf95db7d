package service

import (
	"cmp"
	"context"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// Evidence signs statements about history, and checks history against them.
type Evidence interface {
	SigningKey() *recantpb.SigningKey
	CreateCheckpoint(ctx context.Context, by records.Author, req *recantpb.CreateCheckpointRequest) (*recantpb.SignedCheckpoint, error)
	Verify(ctx context.Context, by records.Author, req *recantpb.VerifyRequest) (*recantpb.Verification, error)
	Export(req *recantpb.ExportRequest, subject string, prefixes []string,
		audit func(*recantpb.AuditRequest) (*recantpb.AuditResponse, error)) (*recantpb.ExportPage, error)
}

// MaxCheckpointBytes holds a checkpoint of a group for each of the most shards, as it is signed, and fits a gRPC message.
const MaxCheckpointBytes = 56 << 20

var verifiers = []auth.Role{auth.Auditor, auth.Operator}

// GetSigningKey returns the public key that checks the cluster's checkpoints and manifests.
func (s *Service) GetSigningKey(ctx context.Context, c Caller, _ *recantpb.GetSigningKeyRequest) (*recantpb.SigningKey, error) {
	return serve(ctx, s, c, rule{name: "signing_key", unordered: true}, func() (*recantpb.SigningKey, error) {
		return s.deps.Evidence.SigningKey(), nil
	})
}

// CreateCheckpoint signs the hash chains of all history so far.
func (s *Service) CreateCheckpoint(ctx context.Context, c Caller, req *recantpb.CreateCheckpointRequest) (*recantpb.SignedCheckpoint, error) {
	return serve(ctx, s, c, rule{name: "create_checkpoint", anyOf: verifiers}, func() (*recantpb.SignedCheckpoint, error) {
		if err := cmp.Or(c.checkUnlimited("a checkpoint"), checkCheckpointSize(req.Previous)); err != nil {
			return nil, err
		}
		return s.deps.Evidence.CreateCheckpoint(ctx, c.author(), req)
	})
}

// Verify checks every replica's history against a checkpoint.
func (s *Service) Verify(ctx context.Context, c Caller, req *recantpb.VerifyRequest) (*recantpb.Verification, error) {
	return serve(ctx, s, c, rule{name: "verify", anyOf: verifiers}, func() (*recantpb.Verification, error) {
		if err := cmp.Or(c.checkUnlimited("verifying history"), checkCheckpointSize(req.Checkpoint)); err != nil {
			return nil, err
		}
		v, err := s.deps.Evidence.Verify(ctx, c.author(), req)
		if err != nil || len(v.GetGaps()) == 0 {
			return v, err
		}
		if err := s.deps.Audits.AddTorn(ctx, c.author(), v); err != nil {
			reason := "torn transactions could not be listed: " + recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message
			v.Intact, v.Unchecked = false, append(v.Unchecked, &recantpb.UncheckedReplica{Node: "any node", Shards: "the gaps", Reason: reason})
		}
		return v, nil
	})
}

func checkCheckpointSize(document []byte) error {
	if len(document) > MaxCheckpointBytes {
		return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "the checkpoint has %d bytes, and the limit is %d", len(document), MaxCheckpointBytes)
	}
	return nil
}

// Export returns a page of an audit as lines, and with the last page a signed manifest.
func (s *Service) Export(ctx context.Context, c Caller, req *recantpb.ExportRequest) (*recantpb.ExportPage, error) {
	return serve(ctx, s, c, rule{name: "export", anyOf: auditors}, func() (*recantpb.ExportPage, error) {
		return s.deps.Evidence.Export(req, c.claims.Subject, c.claims.Prefixes, func(page *recantpb.AuditRequest) (*recantpb.AuditResponse, error) {
			return s.Audit(ctx, c, page)
		})
	})
}
