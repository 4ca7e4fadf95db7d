package service_test

import (
	"context"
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
	r := (&renaming{t: t}).over(func(_ context.Context, req proto.Message) (proto.Message, error) {
		if audit, is := req.(*pb.AuditRequest); is && audit.Prefix == auth.TokenKeyPrefix {
			return &pb.AuditResponse{Changes: tokens}, nil
		}
		return nil, nil
	})
	r.name("", "sub")
	change := func() pb.Code {
		_, err := r.Service.SetSuspension(t.Context(), r.caller(userOf(r.idp, "billing")), &pb.SetSuspensionRequest{Actor: "job", Suspended: true})
		return pb.CodeOf(err)
	}
	wantEqual(t, change(), ok) // it makes the node look
	// The node that issues a token learns its subject as the others do.
	tokens = []*pb.Change{{Key: auth.TokenKeyPrefix + "1", Value: []byte(`{"subject":"billing"}`)}}
	_, err := r.Service.IssueToken(t.Context(), r.caller(userOf(r.idp, "ann")), &pb.IssueTokenRequest{Subject: "billing", Roles: []string{"writer"}})
	wantEqual(t, pb.CodeOf(err), ok)
	wantEqual(t, change(), pb.Code_CODE_FORBIDDEN)
}
