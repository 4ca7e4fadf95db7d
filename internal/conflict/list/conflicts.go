package list

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// ListConflicts returns a page of the conflict list, in key order. The first page covers every
// change acknowledged before the call, and the later ones are as of the same moment.
func (s *Lists) ListConflicts(ctx context.Context, by records.Author, req *recantpb.ListConflictsRequest) (*recantpb.ListConflictsResponse, error) {
	if recantpb.ConflictKind_name[int32(req.GetKind())] == "" || recantpb.ConflictState_name[int32(req.GetState())] == "" {
		return nil, recantpb.Invalidf("the kind must be edited, derived or linked, and the state open or resolved")
	}
	if err := recantpb.CheckText("prefix", req.GetPrefix(), recantpb.MaxKeyBytes); err != nil {
		return nil, err
	}
	filter := req.Filter()
	query, err := filter.MarshalVT()
	if err != nil {
		return nil, err
	}
	l, err := s.OpenTraced(ctx, by.After, req.GetId(), fmt.Appendf(query, "conflicts %d", req.GetAsOf()), req.GetCursor(), hlc.Timestamp(req.GetAsOf()))
	if err != nil {
		return nil, err
	}
	if l.IsEmpty() {
		return &recantpb.ListConflictsResponse{AsOf: uint64(l.At.AsOf)}, nil
	}
	conflicts, next, err := s.pageOf(ctx, l.Scope(filter, by), l.At.Key, fanout.PageRows(req.GetLimit()))
	if err == nil && req.GetValues() {
		conflicts, next, err = s.withValues(ctx, by, l, conflicts, next)
	}
	if err != nil {
		return nil, err
	}
	return &recantpb.ListConflictsResponse{AsOf: uint64(l.At.AsOf), Conflicts: conflicts, Cursor: l.CursorAt(next)}, nil
}

// pageOf merges the groups' conflict indexes.
func (s *Lists) pageOf(ctx context.Context, scope *pb.Scope, from string, limit uint32) ([]*recantpb.Conflict, string, error) {
	name, err := scope.MarshalVT()
	if err != nil {
		return nil, "", err
	}
	scope = proto.CloneOf(scope) // a fetch may outlast the call
	// Only a recovery changes a list as of a moment, and that makes a new layout.
	return s.ahead.FillPage(ctx, fmt.Sprintf("%d %s", s.rt.Layout().Version, name), from, limit, func(ctx context.Context, from string, limit uint32) ([]*recantpb.Conflict, string, error) {
		resps, err := s.query.CallEvery(ctx, &pb.QueryRequest{Scope: scope, From: from, Limit: fanout.ShareOf(limit, s.rt.Layout().AllGroups())})
		conflicts, next := fanout.MergeByKey(resps, (*pb.QueryResponse).GetConflicts)
		return conflicts, next, err
	})
}

func (s *Lists) handleQuery(ctx context.Context, r *replica.Replica, req *pb.QueryRequest) (*pb.QueryResponse, error) {
	scope := req.GetScope()
	job := s.budget.StartPage(budget.ListingOf("conflicts of "+scope.GetPass().GetId(), scope.GetAsOf()), budget.Rollback, scope.GetCaller())
	d, err := s.index.Open(ctx, r, scope, job)
	if err != nil {
		return nil, err
	}
	defer d.Job.Pause()
	by, listing := review.Facets(req.GetBy()), req.GetLimit() > 0
	counter := review.NewCounter(by, d.Filter.GetPrefix())
	resp, began, looked := &pb.QueryResponse{}, time.Now(), false
	room := fanout.FetchBytes / len(s.rt.Layout().Ranges)
	for h, err := range d.Keys(req.GetFrom()) {
		if err != nil {
			return nil, err
		}
		if listing && len(resp.Conflicts) == int(req.GetLimit()) || room < 0 || counter.Full() || looked && time.Since(began) > fanout.CallWork {
			resp.Next = h.Key
			break
		}
		looked = true
		switch c, profile, err := d.Admit(h, by); {
		case err != nil:
			return nil, err
		case c == nil:
		case listing:
			resp.Conflicts, room = append(resp.Conflicts, c), room-c.SizeVT()
		default:
			counter.Add(c, profile)
		}
	}
	resp.Buckets = counter.Buckets()
	return resp, nil
}
