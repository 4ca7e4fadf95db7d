package repair

import (
	"context"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// onNoDisk reports whether a record has been passed over, in a group whose history the recovery found on no disk.
func (s *Shards) onNoDisk(key string) bool {
	return s.unreadable[key] && len(s.mending) == 0 && s.plan != nil && s.plan.Holding(recantpb.ShardOf(key, s.Layout.Shards)).Lacks != 0
}

// Supersede writes a record that is onNoDisk anew from what is known of it elsewhere, or it could never be changed again.
// It does nothing and returns zero for any other, and for one whose version is above the known one.
func (s *Shards) Supersede(ctx context.Context, key string, known hlc.Timestamp, doc any, reason string) (hlc.Timestamp, error) {
	if !s.onNoDisk(key) {
		return 0, nil
	}
	value, err := json.Marshal(doc)
	if err != nil {
		return 0, err
	}
	resp, err := s.supersede.CallFor(ctx, key, &rollbackpb.PutRequest{Key: key, Value: value, Replaces: uint64(known), Reason: reason})
	if resp.GetVersion() != 0 {
		delete(s.unreadable, key)
	}
	return hlc.Timestamp(resp.GetVersion()), err
}

func (c *calls) handleSupersede(ctx context.Context, r *replica.Replica, req *rollbackpb.PutRequest) (*rollbackpb.PutResponse, error) {
	made := &change.Change{Key: req.Key, Op: change.Put, Actor: Author().Actor, Reason: req.Reason}
	err := c.whileShut(ctx, r, func(w *store.Writer) error {
		if head, err := w.VersionAt(req.Key, hlc.Max); err != nil || uint64(head) > req.Replaces {
			return err
		}
		return gate.Of(w).Supersede(made, req.Value)
	})
	return &rollbackpb.PutResponse{Version: uint64(made.Version)}, err
}
