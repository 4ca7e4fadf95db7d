package list

import (
	"cmp"
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxBuckets, about 100 MB, bounds the buckets that one request holds while it counts.
const maxBuckets = 250_000

// bucketBytes is about what a bucket takes beyond its text.
const bucketBytes = 256

// GroupConflicts counts the conflicts that pass a filter, by some facets.
func (s *Lists) GroupConflicts(ctx context.Context, by records.Author, req *recantpb.GroupConflictsRequest) (*recantpb.GroupConflictsResponse, error) {
	return route.Replan(func() (*recantpb.GroupConflictsResponse, error) { return s.groupConflicts(ctx, by, req) })
}

func (s *Lists) groupConflicts(ctx context.Context, by records.Author, req *recantpb.GroupConflictsRequest) (*recantpb.GroupConflictsResponse, error) {
	l, err := s.OpenTraced(ctx, by.After, req.GetId(), nil, "", hlc.Timestamp(req.GetAsOf()))
	if err != nil {
		return nil, err
	}
	if l.IsEmpty() {
		return &recantpb.GroupConflictsResponse{AsOf: uint64(l.At.AsOf)}, nil
	}
	sum, held := review.Sum{}, 0
	err = s.Count(ctx, l.Scope(req.GetFilter(), by), req.GetBy(), func(part *recantpb.ConflictGroup) error {
		if len(sum) > maxBuckets {
			return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "there are more than %d groups; narrow the filter, or group by less", maxBuckets)
		}
		buckets, size := len(sum), part.SizeVT()
		if err := sum.Add(part); err != nil || len(sum) == buckets {
			return err
		}
		held += bucketBytes + 2*size // its facets are also its key
		return by.Ticket.HoldRows(int64(held))
	})
	if err != nil {
		return nil, err
	}
	resp := &recantpb.GroupConflictsResponse{AsOf: uint64(l.At.AsOf)}
	largest := sum.Largest()
	shown := min(int(fanout.PageRows(req.GetLimit())), recantpb.Fitting(largest, recantpb.MaxPageBytes))
	for _, bucket := range largest {
		if resp.Total += bucket.GetCount(); len(resp.Groups) < shown {
			resp.Groups = append(resp.Groups, bucket)
		} else {
			resp.Other += bucket.GetCount()
		}
	}
	return resp, nil
}

// Count calls add, from one goroutine at a time, with parts of the buckets in a scope.
func (s *Lists) Count(ctx context.Context, scope *pb.Scope, by review.Facets, add func(*recantpb.ConflictGroup) error) error {
	if err := s.trace.AwaitReadable(ctx, scope.GetPass(), hlc.Timestamp(scope.GetAsOf())); err != nil {
		return err
	}
	return fanout.ReadThrough(ctx, s.rt.Layout().AllGroups(),
		func(ctx context.Context, g cluster.GroupID, from string) (*pb.QueryResponse, error) {
			return s.query.Call(ctx, g, &pb.QueryRequest{Scope: scope, From: from, By: by})
		},
		func(resp *pb.QueryResponse) (err error) {
			for _, part := range resp.GetBuckets() {
				err = cmp.Or(err, add(part))
			}
			return err
		})
}
