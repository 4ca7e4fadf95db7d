package service_test

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestAJoinTokenOfTheFirstReleaseIsRefused(t *testing.T) {
	b := servicetest.New(func(_ context.Context, req proto.Message) (proto.Message, error) {
		if _, ok := req.(*pb.GetRequest); !ok {
			return nil, nil
		}
		record := &pb.Record{Version: uint64(servicetest.Present), Actor: "olga", Value: []byte(`{"expires":"2100-01-01T00:00:00Z"}`)}
		return &pb.GetResponse{Records: []*pb.Record{record}}, nil
	})
	if err := b.Service.CheckJoinToken(t.Context(), "j"); !errors.Is(err, auth.ErrUntraced) {
		t.Errorf("it got %v", err)
	}
}
