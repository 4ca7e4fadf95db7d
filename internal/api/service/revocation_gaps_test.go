package service_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// endsTokenOfFirstRelease revokes, in a finalized cluster, the issuer of a token whose record names none.
func endsTokenOfFirstRelease(t *testing.T, provider *auth.Provider) bool {
	const id = "job"
	r := &renaming{t: t}
	r.over(func(_ context.Context, req proto.Message) (proto.Message, error) {
		switch req := req.(type) {
		case *pb.GetRequest:
			version, value := r.Signer.Adopted()
			return &pb.GetResponse{Records: []*pb.Record{{Version: uint64(version), Value: value}}}, nil
		case *pb.AuditRequest:
			if req.Prefix == auth.TokenKeyPrefix {
				value, err := json.Marshal(auth.TokenRecord{Subject: "job", Expires: r.Signer.Now().Add(time.Hour)})
				return &pb.AuditResponse{Changes: []*pb.Change{{Key: req.Prefix + id, Actor: "olga", Version: uint64(servicetest.Present), Value: value}}}, err
			}
		case *pb.WriteRequest:
			if w := req.Writes[0]; w.Key == auth.PolicyKey {
				r.store(w.Value)
			}
		}
		return nil, nil
	})
	r.store(must[[]byte](t)((&auth.Policy{Provider: provider}).Encode(r.Signer)))
	r.revoke("olga")
	_, value := r.Signer.Adopted()
	_, ended := must[*auth.Policy](t)(r.Signer.ParsePolicy(value)).RevokedTokens[id]
	return ended
}

func TestATokenOfTheFirstReleaseEndsWithItsIssuerAfterAFinalize(t *testing.T) {
	if !endsTokenOfFirstRelease(t, &auth.Provider{SubjectPrefix: "oidc:"}) {
		t.Error("with a provider of that release, the token is still good")
	}
	var broken error
	if !endsTokenOfFirstRelease(t, nil) {
		broken = errors.New("with no provider, the token is still good")
	}
	knownbug.Shows(t, "finalize-spares-tokens-of-0-1-0", broken)
}
