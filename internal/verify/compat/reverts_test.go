package compat_test

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/store"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestBeforeFinalizeAFilterCanOnlySkipReverts(t *testing.T) {
	dir, n := unpack(t, "testdata/v2-8c464cd.zip")
	inBubble(t, n.Time.Add(time.Minute), func(t *testing.T) {
		s := start(t, filepath.Join(dir, clusterDir), n.AdminToken, store.Options{})
		plan := func(reverts pb.Reverts) (*pb.Rollback, error) {
			return s.CreateRollback(t.Context(), &pb.CreateRollbackRequest{Select: &pb.Selector{Prefix: "policy/", AllTime: true, Reverts: reverts}, DryRun: true})
		}
		for _, reverts := range []pb.Reverts{pb.Reverts_REVERTS_UNSPECIFIED, pb.Reverts_REVERTS_INCLUDE} {
			if _, err := plan(reverts); pb.CodeOf(err) != pb.Code_CODE_INVALID {
				t.Errorf("with %v, a plan got %v", reverts, err)
			}
		}
		planned := must(s.WaitRollback(t.Context(), must(plan(pb.Reverts_REVERTS_SKIP)).Id, nil))
		stored := must(s.Get(t.Context(), "_rollback/"+planned.Id)).Value
		if planned.Counts.Reverted == 0 || planned.Counts.Deleted != nil || bytes.Contains(stored, []byte(`"reverts"`)) || bytes.Contains(stored, []byte("deleted")) {
			t.Errorf("the plan has the counts {%v}, and is stored as %s", planned.Counts, stored)
		}
	})
}
