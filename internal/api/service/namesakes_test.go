package service_test

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestWithoutAPrefixAUserChangesNothingUnderAJobsName(t *testing.T) {
	down := true
	r := (&renaming{t: t}).over(func(_ context.Context, req proto.Message) (proto.Message, error) {
		if audit, is := req.(*pb.AuditRequest); !is || audit.Prefix != auth.TokenKeyPrefix {
			return nil, nil
		} else if down {
			return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a shard is down")
		}
		return &pb.AuditResponse{Changes: []*pb.Change{{Key: auth.TokenKeyPrefix + "1", Value: []byte(`{"subject":"billing"}`)}}}, nil
	})
	change := func(user string) pb.Code {
		_, err := r.Service.SetSuspension(t.Context(), r.caller(userOf(r.idp, user)), &pb.SetSuspensionRequest{Actor: "job", Suspended: true})
		return pb.CodeOf(err)
	}
	r.name("", "sub")
	wantEqual(t, change("ann"), ok) // an operator can mend the cluster meanwhile
	down = false
	wantEqual(t, change("billing"), pb.Code_CODE_FORBIDDEN)
	wantEqual(t, change("ann"), ok)
	r.name("oidc:", "sub")
	wantEqual(t, change("billing"), ok)
}

func TestWithoutAPrefixAUserChangesNothingUnderANewJobsName(t *testing.T) {
	var tokens []*pb.Change
	records := func(_ context.Context, req proto.Message) (proto.Message, error) {
		if audit, is := req.(*pb.AuditRequest); is && audit.Prefix == auth.TokenKeyPrefix {
			return &pb.AuditResponse{Changes: tokens}, nil
		}
		if write, is := req.(*pb.WriteRequest); is && strings.HasPrefix(write.Writes[0].Key, auth.TokenKeyPrefix) {
			tokens = append(tokens, &pb.Change{Key: write.Writes[0].Key, Value: write.Writes[0].Value})
		}
		return nil, nil
	}
	// Two nodes, since the one that issues a token might simply remember its subject.
	issuer, other := (&renaming{t: t}).over(records), (&renaming{t: t}).over(records)
	issuer.name("", "sub")
	other.name("", "sub")
	ann, namesake := issuer.caller(userOf(issuer.idp, "ann")), other.caller(userOf(other.idp, "billing"))
	change := func() pb.Code {
		_, err := other.Service.SetSuspension(t.Context(), namesake, &pb.SetSuspensionRequest{Actor: "job", Suspended: true})
		return pb.CodeOf(err)
	}
	wantEqual(t, change(), ok) // it makes the node look
	_, err := issuer.Service.IssueToken(t.Context(), ann, &pb.IssueTokenRequest{Subject: "billing", Roles: []string{"writer"}})
	wantEqual(t, pb.CodeOf(err), ok)
	wantEqual(t, change(), pb.Code_CODE_FORBIDDEN)
}
