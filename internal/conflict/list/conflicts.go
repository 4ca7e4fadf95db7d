package list

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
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
	query = fmt.Appendf(query, "conflicts %d", req.GetAsOf())
	// Only a recovery changes a list as of a moment, and that makes a new layout.
	name := fmt.Sprintf("%d %q %q %q ", s.rt.Layout().Version, by.Caller(), req.GetId(), query)
	l, held := s.ahead.Take(name + req.GetCursor())
	if !held {
		at, err := s.OpenTraced(ctx, by.After, req.GetId(), query, req.GetCursor(), hlc.Timestamp(req.GetAsOf()))
		if err != nil {
			return nil, err
		}
		if at.IsEmpty() {
			return &recantpb.ListConflictsResponse{AsOf: uint64(at.At.AsOf)}, nil
		}
		l = &listing{at, fanout.NewMerge(ctx, &indexes{s, proto.CloneOf(at.Scope(filter, by))}, at.At.Key)}
	}
	limit := fanout.PageRows(req.GetLimit())
	conflicts, next, err := l.Page(ctx, limit)
	if err == nil && req.GetValues() {
		conflicts, next, err = s.withValues(ctx, by, l.Position, conflicts, next)
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	resp := &recantpb.ListConflictsResponse{AsOf: uint64(l.At.AsOf), Conflicts: conflicts, Cursor: l.CursorAt(next)}
	if next == "" || limit < leastRowsAhead || req.GetValues() {
		l.Close()
		return resp, nil
	}
	if held || req.GetCursor() == "" && limit == recantpb.MaxPageRows { // this caller is likely to want it all
		l.ReadAhead(limit)
	}
	s.ahead.Put(name+resp.GetCursor(), l)
	return resp, nil
}

// A list is held for a caller whose pages have leastRowsAhead or more. Its next page then waits for no other node.
const leastRowsAhead = 1000

// listing is one caller's place in a conflict list.
type listing struct {
	*Position
	*fanout.Merge[*recantpb.Conflict]
}

// indexes are the groups' conflict indexes, as a fanout.Source.
type indexes struct {
	of    *Lists
	scope *pb.Scope
}

func (x *indexes) Groups() []cluster.GroupID { return x.of.rt.Layout().AllGroups() }

func (x *indexes) Fetch(ctx context.Context, wants map[cluster.GroupID]fanout.Want) (map[cluster.GroupID]fanout.Stretch, error) {
	reqs, stretches := map[cluster.GroupID]*pb.QueryRequest{}, map[cluster.GroupID]fanout.Stretch{}
	for g, want := range wants {
		reqs[g] = &pb.QueryRequest{Scope: x.scope, From: want.From, Limit: want.Limit}
	}
	resps, err := x.of.query.CallAll(ctx, reqs)
	for g, resp := range resps {
		stretches[g] = fanout.Stretch{Rows: resp.GetConflicts(), Next: resp.GetNext()}
	}
	return stretches, err
}

// Decode lays the rows side by side. Among a busy node's other objects, each would miss the processor's cache several times.
func (*indexes) Decode(encoded [][]byte, rows []*recantpb.Conflict) error {
	type entry struct {
		conflict recantpb.Conflict
		because  recantpb.Ref
	}
	entries := make([]entry, len(encoded))
	for i, row := range encoded {
		c := &entries[i].conflict
		rows[i], c.Because = c, &entries[i].because
		if err := strict.Unmarshal(row, c); err != nil {
			return err
		}
		if c.Because.Version == 0 {
			c.Because = nil
		}
	}
	return nil
}

func (s *Lists) handleQuery(ctx context.Context, r *replica.Replica, req *pb.QueryRequest) (*pb.QueryResponse, error) {
	scope := req.GetScope()
	job := s.budget.StartPage(budget.ListingOf("conflicts of "+scope.GetPass().GetId(), scope.GetAsOf()), budget.Rollback, scope.GetCaller())
	d, err := s.index.Open(ctx, r, scope, job)
	if err != nil {
		return nil, err
	}
	defer d.Job.Pause()
	by, lists := review.Facets(req.GetBy()), req.GetLimit() > 0
	counter := review.NewCounter(by, d.Filter.GetPrefix())
	resp, began, looked := &pb.QueryResponse{}, time.Now(), false
	room := fanout.FetchBytes / len(s.rt.Layout().Ranges)
	for h, err := range d.Keys(req.GetFrom()) {
		if err != nil {
			return nil, err
		}
		if lists && len(resp.Conflicts) == int(req.GetLimit()) || room < 0 || counter.Full() || looked && time.Since(began) > fanout.CallWork {
			resp.Next = h.Key
			break
		}
		looked = true
		switch c, profile, err := d.Admit(h, by); {
		case err != nil:
			return nil, err
		case c == nil:
		case lists:
			row, _ := c.MarshalVT() // no field can fail
			resp.Conflicts, room = append(resp.Conflicts, row), room-len(row)
		default:
			counter.Add(c, profile)
		}
	}
	resp.Buckets = counter.Buckets()
	return resp, nil
}
