package service_test

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/contain"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestAPanicInACallThatOnlyReadsFailsThatCall(t *testing.T) {
	contain.Enabled = true
	t.Cleanup(func() { contain.Enabled = false })
	r := (&renaming{t: t}).over(func(_ context.Context, req proto.Message) (proto.Message, error) {
		if _, is := req.(*pb.ListRollbacksRequest); is {
			panic("a stored record was not foreseen")
		}
		return nil, nil
	})
	r.name("oidc:", "sub")
	_, err := r.Service.ListRollbacks(t.Context(), r.caller(userOf(r.idp, "ann")), &pb.ListRollbacksRequest{})
	wantEqual(t, pb.CodeOf(err), pb.Code_CODE_UNAVAILABLE)
}
