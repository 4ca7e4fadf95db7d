package upgrade_test

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// Release 0.3.0 stores the lookups "below X" and "from X" as one that has no bound.
func TestARollbackPassesAStoredLookupWithNoBound(t *testing.T) {
	slow.Test(t)
	last, next := compileRelease(t, thirdRelease), compile(t)
	s := up(t, last)
	c := s.dial(s.Token)
	bad := must(c.Put(t.Context(), client.Write{Key: "policy/1", Value: []byte(`{"premium":5}`), Run: "bad"}))
	for key, field := range map[string]string{"total": "premium", "unrelated": "age"} {
		must(c.Put(t.Context(), client.Write{Key: key, Value: []byte("1"), Scans: []client.ScanRange{
			{Prefix: "policy/", Field: field, To: "1000", AsOf: bad}, {Prefix: "policy/", Field: field, From: "1000", AsOf: bad},
		}}))
	}
	stored := must(c.Service().Audit(t.Context(), &pb.AuditRequest{Keys: []string{"total"}})).Changes[0].Scans
	if len(stored) != 1 || len(stored[0].From)+len(stored[0].To) > 0 {
		t.Fatalf("the release stored %v", stored)
	}
	s.upgrade(next)
	const completeWithConflicts = "exit status 3"
	if _, err := s.try(next, "rollback", "start", "--run", "bad"); err == nil || !strings.Contains(err.Error(), completeWithConflicts) {
		t.Fatalf("the rollback gave %v", err)
	}
	id := must(c.Service().ListRollbacks(t.Context(), &pb.ListRollbacksRequest{})).Rollbacks[0].Id
	if listed := must(c.Service().ListConflicts(t.Context(), &pb.ListConflictsRequest{Id: id})).Conflicts; len(listed) != 1 || listed[0].Key != "total" {
		t.Errorf("the conflicts are %v", listed)
	}
}
