package service_test

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	"github.com/harbor-mutual/recant/internal/rollback/warnings"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestGetRefusesKeysOneByOne(t *testing.T) {
	b := servicetest.New(nil)
	c := must[service.Caller](t)(authenticate(b, b.Token(t, []auth.Role{auth.Reader}, "p/", "_")))
	keys := []string{"q/1", "p/1", "", "p/2", "_token/x"}
	resp := must[*pb.GetResponse](t)(b.Service.Get(t.Context(), c, &pb.GetRequest{Keys: append([]string{}, keys...)}))
	for i, want := range []pb.Code{forbidden, ok, invalid, ok, forbidden} {
		wantEqual(t, resp.Records[i].Key, keys[i])
		wantEqual(t, resp.Records[i].Error.GetCode(), want)
	}
	wantEqual(t, b.Calls()[0].Req, &pb.GetRequest{Keys: []string{"p/1", "p/2"}})
}

func TestALimitedOperatorReachesOnlyItsOwnKeys(t *testing.T) {
	earlier := map[string]*pb.Selector{
		"inside": {Prefix: "p/"}, "everywhere": {Run: "7"},
		"undo of inside": {Rollback: "inside"}, "undo of everywhere": {Rollback: "everywhere"}, "loop": {Rollback: "loop"},
	}
	acted := 0
	b := servicetest.New(func(_ context.Context, req proto.Message) (proto.Message, error) {
		if get, isGet := req.(*pb.GetRollbackRequest); isGet {
			return &pb.Rollback{Select: earlier[get.Id]}, nil
		}
		acted++
		return nil, nil
	})
	c := admin(t, b, "p/")
	for want, selectors := range map[pb.Code][]*pb.Selector{
		ok: {
			{Run: "7", Prefix: "p/a"}, {Run: "7", Keys: []string{"p/1"}}, {Changes: []*pb.Ref{{Key: "p/1", Version: 1}}},
			{Rollback: "inside"}, {Rollback: "undo of inside"},
		},
		forbidden: {
			nil, {Run: "7"}, {Run: "7", Prefix: "p"}, {Keys: []string{"p/1", "q/1"}}, {Keys: []string{"p/1"}, Prefix: "q/"},
			{Changes: []*pb.Ref{{Key: "p/1", Version: 1}, {Key: "q/1", Version: 1}}},
			{Rollback: "everywhere"}, {Rollback: "undo of everywhere"}, {Rollback: "loop"},
		},
	} {
		for _, sel := range selectors {
			acted = 0
			if got := codeOf(b.Service.CreateRollback(t.Context(), c, &pb.CreateRollbackRequest{Select: sel})); got != want || (acted > 0) != (want == ok) {
				t.Errorf("%v: %v after %d actions, want %v", sel, got, acted, want)
			}
		}
	}
	wantEqual(t, codeOf(b.Service.CreateRollback(t.Context(), c, &pb.CreateRollbackRequest{Select: earlier["inside"], SuspendActor: true})), forbidden)
	wantEqual(t, codeOf(b.Service.ControlRollback(t.Context(), c, &pb.ControlRollbackRequest{Id: "undo of inside"})), ok)
	wantEqual(t, codeOf(b.Service.ControlRollback(t.Context(), c, &pb.ControlRollbackRequest{Id: "everywhere"})), forbidden)
}

func TestRepliesNameNoKeyOutsideThePrefixes(t *testing.T) {
	in, out := &pb.Ref{Key: "p/r", Version: 1}, &pb.Ref{Key: "q/r", Version: 1}
	changes := func(reads ...*pb.Ref) []*pb.Change { return []*pb.Change{{Key: "p/1", Reads: reads}} }
	b := servicetest.New(func(_ context.Context, req proto.Message) (proto.Message, error) {
		switch req.(type) {
		case *pb.AuditRequest:
			return &pb.AuditResponse{Changes: changes(out, in)}, nil
		case *pb.ListRollbackKeysRequest:
			return &pb.ListRollbackKeysResponse{Keys: []*pb.KeyOutcome{{Key: "p/1"}, {Key: "q/1"}}}, nil
		case *pb.ListConflictsRequest:
			return &pb.ListConflictsResponse{Conflicts: []*pb.Conflict{{Key: "p/1", Because: out}, {Key: "p/2", Because: in}, {Key: "q/1"}}}, nil
		case *pb.GetConflictRequest:
			return &pb.ConflictDetail{Conflict: &pb.Conflict{Key: "p/1", Because: out}, Changes: changes(in, out)}, nil
		case *pb.ListRollbacksRequest:
			return &pb.ListRollbacksResponse{Rollbacks: []*pb.Rollback{
				{Select: &pb.Selector{Prefix: "q/"}}, {Select: &pb.Selector{Changes: []*pb.Ref{in, out}}}, {Select: &pb.Selector{Run: "7"}},
			}}, nil
		default:
			return &pb.Rollback{Id: "r", Select: &pb.Selector{Keys: []string{"p/1", "q/1"}}}, nil
		}
	})
	s, ctx, c, reply := b.Service, t.Context(), admin(t, b, "p/"), must[proto.Message](t)
	wantEqual(t, reply(s.Audit(ctx, c, &pb.AuditRequest{Prefix: "p/"})), &pb.AuditResponse{Changes: changes(in)})
	wantEqual(t, reply(s.ListRollbackKeys(ctx, c, &pb.ListRollbackKeysRequest{Id: "r"})), &pb.ListRollbackKeysResponse{Keys: []*pb.KeyOutcome{{Key: "p/1"}}})
	wantEqual(t, reply(s.ListConflicts(ctx, c, &pb.ListConflictsRequest{Id: "r"})),
		&pb.ListConflictsResponse{Conflicts: []*pb.Conflict{{Key: "p/1"}, {Key: "p/2", Because: in}}})
	wantEqual(t, reply(s.GetConflict(ctx, c, &pb.GetConflictRequest{Id: "r", Key: "p/1"})),
		&pb.ConflictDetail{Conflict: &pb.Conflict{Key: "p/1"}, Changes: changes(in)})
	wantEqual(t, reply(s.ListRollbacks(ctx, c, &pb.ListRollbacksRequest{})),
		&pb.ListRollbacksResponse{Rollbacks: []*pb.Rollback{{Warnings: hidden}, {Warnings: hidden}, {Select: &pb.Selector{Run: "7"}, Warnings: hidden}}})
	wantEqual(t, reply(s.GetRollback(ctx, c, &pb.GetRollbackRequest{Id: "r"})), &pb.Rollback{Id: "r", Warnings: hidden})
}

var hidden = []string{warnings.Hidden}

func TestAStatusTellsNothingOfKeysOutsideThePrefixes(t *testing.T) {
	selectors := map[string]*pb.Selector{
		"everywhere": {Run: "7"}, "outside": {Prefix: "q/"}, "undo": {Rollback: "everywhere"},
		"inside": {Prefix: "p/"}, "inside by keys": {Keys: []string{"p/1"}}, "inside by undo": {Rollback: "inside"},
	}
	b := servicetest.New(func(_ context.Context, req proto.Message) (proto.Message, error) {
		id, some := req.(*pb.GetRollbackRequest).Id, []*pb.NameCount{{Name: "ann", Count: 2}}
		return &pb.Rollback{
			Id: id, State: pb.RollbackState_ROLLBACK_STATE_RUNNING, Select: selectors[id], Reason: "salaries", Counts: &pb.RollbackCounts{Targets: 9},
			Groups: []*pb.GroupProgress{{LastShard: 3, Done: true, Targets: 9, Keys: 9}}, Deciding: &pb.DecidingProgress{TargetsLeft: 1}, Tracing: &pb.TraceProgress{ChangesFound: 1},
			UnconditionalActors: some, BringsBack: some, UndoneBy: some, ResolvesLeft: 1, MatchedNothing: true,
			BeforeFrom: []*pb.Count{{Name: "bob", Changes: 1, First: 4, Last: 4}}, Warnings: []string{"ann, bob"},
		}, nil
	})
	for id, sel := range selectors {
		get := func(c service.Caller) *pb.Rollback {
			return must[*pb.Rollback](t)(b.Service.GetRollback(t.Context(), c, &pb.GetRollbackRequest{Id: id}))
		}
		want := get(admin(t, b))
		wantEqual(t, want.Warnings, []string{"ann, bob"})
		if id == "outside" {
			sel = nil
		}
		if !strings.HasPrefix(id, "inside") {
			want = &pb.Rollback{Id: id, State: want.State, Select: sel, Groups: []*pb.GroupProgress{{LastShard: 3, Done: true}}, Warnings: hidden}
		}
		wantEqual(t, get(admin(t, b, "p/")), want)
	}
}
