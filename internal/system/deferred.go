package system

import (
	"context"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// checkNotDeferred fails if a recovery has yet to mend one of some records. It must come before they are read.
// No record is deferred once its group serves, so a group that has none is asked only once after each recovery.
func (s *Records) checkNotDeferred(ctx context.Context, keys ...string) error {
	layout := s.rt.Layout()
	recovered := layout.LastRecovery().At
	if recovered == 0 {
		return nil
	}
	for _, key := range keys {
		g := layout.GroupOf(key)
		if since, _ := s.noneDeferred.Load(g); since == recovered {
			continue
		}
		deferred, err := s.deferred.CallFor(ctx, key, &pb.Refs{})
		switch {
		case err != nil:
			return err
		case slices.ContainsFunc(deferred.Refs, func(r *recantpb.Ref) bool { return r.Key == key }):
			return term.ErrDeferred(key)
		case len(deferred.Refs) == 0 && s.rt.Layout().GroupOf(key) == g:
			s.noneDeferred.Store(g, recovered)
		}
	}
	return nil
}

func handleDeferred(ctx context.Context, r *replica.Replica, _ *pb.Refs) (*pb.Refs, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	found := &pb.Refs{}
	for row, err := range r.Store().Rows(store.Rollbacks, term.DeferredRows, "") {
		if err != nil {
			return nil, err
		}
		if _, deferred := term.ParseDeferral(row.Value); deferred {
			found.Refs = append(found.Refs, &recantpb.Ref{Key: strings.TrimPrefix(row.Key, term.DeferredRows)})
		}
	}
	return found, nil
}

// Readable returns those of some records that a replica has, whether or not they are deferred.
func (s *Records) Readable(ctx context.Context, keys []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		_, err := s.readStored(ctx, key, 0)
		return err != nil
	})
}
