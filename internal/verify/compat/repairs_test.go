package compat_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/store"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestAWriteSettlesAnOldConflictAfterTheUpgrade(t *testing.T) {
	dir, n := unpack(t, "testdata/v2-8c464cd.zip")
	inBubble(t, n.Time.Add(time.Minute), func(t *testing.T) {
		s, ctx := start(t, filepath.Join(dir, clusterDir), n.AdminToken, store.Options{}), t.Context()
		var repair client.Write
		for r, err := range s.Rollbacks(ctx) {
			if must(r, err).State == pb.RollbackState_ROLLBACK_STATE_COMPLETE && r.Counts.Open > 0 {
				repair.Resolves = r.Id
			}
		}
		list := &pb.ListConflictsRequest{Id: repair.Resolves, State: pb.ConflictState_CONFLICT_STATE_OPEN}
		one := &pb.GetConflictRequest{Id: list.Id, Key: must(s.ConflictsPage(ctx, list)).Conflicts[0].Key}
		repair.Key, repair.Value, repair.IfVersion = one.Key, []byte("1"), client.Version(must(s.Conflict(ctx, one)).Current.Version)

		must(s.Put(ctx, repair))
		if d := must(s.Conflict(ctx, one)); d.Conflict.State != pb.ConflictState_CONFLICT_STATE_RESOLVED || string(d.Current.Value) != "1" {
			t.Errorf("the write left %v", d)
		}
	})
}
