package service_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestTurnsAreForWritersAndThePresent(t *testing.T) {
	b := servicetest.New(nil)
	one, two := []string{"a"}, []string{"a", "b"}
	for _, c := range []struct {
		role auth.Role
		req  *pb.GetRequest
		want pb.Code
	}{
		{auth.Writer, &pb.GetRequest{Keys: two, ForUpdate: true}, ok},
		{auth.Writer, &pb.GetRequest{Keys: one, DeclinedTurn: 1}, ok},
		{auth.Reader, &pb.GetRequest{Keys: one, ForUpdate: true}, forbidden},
		{auth.Reader, &pb.GetRequest{Keys: one, DeclinedTurn: 1}, forbidden},
		{auth.Writer, &pb.GetRequest{Keys: one, ForUpdate: true, AsOf: present}, invalid},
		{auth.Writer, &pb.GetRequest{Keys: one, DeclinedTurn: 1, AsOf: present}, invalid},
		{auth.Writer, &pb.GetRequest{Keys: one, DeclinedTurn: 1, ForUpdate: true}, invalid},
		{auth.Writer, &pb.GetRequest{Keys: two, DeclinedTurn: 1}, invalid},
		{auth.Writer, &pb.GetRequest{DeclinedTurn: 1}, invalid},
		{auth.Writer, &pb.GetRequest{Keys: make([]string, pb.MaxForegroundItems+1), ForUpdate: true}, tooLarge},
	} {
		caller := must[service.Caller](t)(authenticate(b, b.Token(t, []auth.Role{c.role})))
		if got := codeOf(b.Service.Get(t.Context(), caller, c.req)); got != c.want {
			t.Errorf("%v by a %v: %v, want %v", c.req, c.role, got, c.want)
		}
	}
}
