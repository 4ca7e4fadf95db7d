package check_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func (s *scene) appendResolve(prev *pb.Change, version uint64, reason, run string) *pb.Change {
	c := &pb.Change{
		Key: prev.Key, Version: version, Actor: "admin", Op: pb.Op_OP_RESOLVE, Prev: prev.Version,
		Reads: []*pb.Ref{ref(prev)}, Value: prev.Value, Rollback: "r1", Reason: reason, Run: run,
	}
	s.Ledger = append(s.Ledger, c)
	return c
}

// keep resolves a key singly, on top of prev.
func (s *scene) keep(prev *pb.Change) (*pb.Change, *history.Resolve) {
	call := s.call()
	r := &history.Resolve{
		Request:  &pb.ResolveRequest{Key: prev.Key, Action: pb.ResolveAction_RESOLVE_ACTION_KEEP, IfVersion: prev.Version, Reason: call.String()},
		Attempts: []history.Attempt{{Call: call, Version: call.Token}},
	}
	s.rollback.Resolves = append(s.rollback.Resolves, r)
	return s.appendResolve(prev, call.Token, r.Request.Reason, ""), r
}

// keepAll runs a job that resolves y, and skips z because someone resolved that first.
func (s *scene) keepAll() (*pb.Change, *history.Resolution) {
	asOf := s.call().Token
	s.keep(s.zEdit)
	job := &history.Resolution{
		Request: &pb.CreateResolutionRequest{Action: pb.ResolveAction_RESOLVE_ACTION_KEEP}, Asked: s.now(),
		Statuses: []*pb.Resolution{{
			Id: "j1", AsOf: asOf, State: pb.RollbackState_ROLLBACK_STATE_COMPLETE,
			Counts: &pb.ResolutionCounts{Matched: 2, Resolved: 1, Skipped: 1, Changed: 1},
		}},
		Skipped: map[string]pb.SkipReason{"z": pb.SkipReason_SKIP_REASON_CHANGED},
	}
	c := s.appendResolve(s.y, s.call().Token, "", "j1")
	job.Ended, s.rollback.Resolutions = s.now(), append(s.rollback.Resolutions, job)
	return c, job
}

func TestRightResolvesPass(t *testing.T) {
	s := newScene()
	y, _ := s.keepAll()
	list := &s.rollback.Conflicts[0]
	list.Pages = s.pages()
	for _, conflict := range list.List {
		conflict.State = pb.ConflictState_CONFLICT_STATE_RESOLVED
	}
	s.keep(s.put("y", "ann", y, ref(s.xBad))) // an edit built on the bad value opens it again
	if err := check.All(s.History).Err(); err != nil {
		t.Error(err)
	}
}

func resolveSpoilers() []spoiler {
	refusal := func(code pb.Code) func(*scene) {
		return func(s *scene) {
			c, r := s.keep(s.y)
			s.Ledger, r.Attempts[0].Err = without(s.Ledger, c), &pb.Error{Code: code}
		}
	}
	return []spoiler{
		{"no-double-resolve", "two people resolving one key", func(s *scene) { c, _ := s.keep(s.y); s.keep(c) }},
		{"no-double-resolve", "a job repeating a chunk", func(s *scene) { c, _ := s.keepAll(); s.appendResolve(c, c.Version+1, "", "j1") }},
		{"no-double-resolve", "a resolve over an edit that nobody saw", func(s *scene) { _, r := s.keep(s.zEdit); r.Request.IfVersion = s.zBad.Version }},
		{"faithful-resolves", "a lost resolve", func(s *scene) { c, _ := s.keep(s.y); s.Ledger = without(s.Ledger, c) }},
		{"faithful-resolves", "a restore that kept", func(s *scene) { _, r := s.keep(s.y); r.Request.Action = pb.ResolveAction_RESOLVE_ACTION_RESTORE }},
		{"faithful-resolves", "a merge that is not offered", func(s *scene) { _, r := s.keep(s.zEdit); r.Request.Action = pb.ResolveAction_RESOLVE_ACTION_MERGE }},
		{"faithful-resolves", "a dry run that writes", func(s *scene) { _, job := s.keepAll(); job.Request.DryRun = true }},
		{"faithful-resolves", "an open conflict called resolved", refusal(pb.Code_CODE_INVALID)},
		{"faithful-resolves", "a false mismatch", refusal(pb.Code_CODE_VERSION_MISMATCH)},
		{"resolution-fates", "a key passed over", func(s *scene) {
			c, job := s.keepAll()
			s.Ledger, job.Statuses[0].Counts = without(s.Ledger, c), &pb.ResolutionCounts{Matched: 1, Skipped: 1, Changed: 1}
		}},
		{"resolution-fates", "a wrong count", func(s *scene) { _, job := s.keepAll(); job.Statuses[0].Counts.Resolved++ }},
		{"resolution-fates", "two jobs from one request", func(s *scene) { _, job := s.keepAll(); job.Statuses = append(job.Statuses, &pb.Resolution{Id: "j2"}) }},
		{"exact-conflicts", "a resolved conflict shown as open", func(s *scene) { s.keep(s.y); s.rollback.Conflicts[0].Pages = s.pages() }},
	}
}
