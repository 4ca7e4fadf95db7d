package link

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
)

// handleNamed replies with a page of the group's members that the selector names.
func (s *Linker) handleNamed(ctx context.Context, r *replica.Replica, req *pb.MembersRequest) (_ *pb.Members, err error) {
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetTargets().GetCut())); err != nil {
		return nil, err
	}
	g, resp := r.Store(), &pb.Members{}
	if !g.HasTransactions() { // it may have other targets, and to look would cost more than to assume so
		return &pb.Members{Singles: true}, nil
	}
	var after hlc.Timestamp
	if req.GetFrom() != "" {
		if after, err = hlc.Parse(req.GetFrom()); err != nil {
			return nil, err
		}
	}
	job := s.budget.Start(budget.Rollback, req.GetRollback())
	defer job.Pause()
	const changesPerLook = 64 // at the clock
	set, began, looked := target.SetOf(req.GetTargets()), time.Now(), 0
	for c, err := range set.Candidates(ctx, job, g, fanout.HeldBy(s.rt, r), after) {
		if err != nil {
			return nil, err
		}
		if target.IsMember(c) && set.Contains(c) {
			resp.Members = append(resp.Members, lookup.MemberOf(c))
		} else if !resp.GetSingles() {
			resp.Singles = set.Contains(c)
		}
		if looked++; len(resp.Members) == int(req.GetLimit()) || looked%changesPerLook == 0 && time.Since(began) > fanout.CallWork {
			resp.Next = c.Version.String()
			return resp, nil
		}
	}
	for c, err := range lateMembers(g, set) {
		if err != nil {
			return nil, err
		}
		resp.Members = append(resp.Members, lookup.MemberOf(c))
	}
	return resp, nil
}

type changes = iter.Seq2[*change.Change, error]

// lateMembers yields those that the selector names, and that were stored past its end.
func lateMembers(g *store.Group, set *target.Set) changes {
	return func(yield func(*change.Change, error) bool) {
		for c, err := range g.Late(set.End()) {
			if (err != nil || set.Passes(c) && set.Contains(c)) && !yield(c, err) { // a list's were all among the candidates
				return
			}
		}
	}
}

// allNamed yields all the group's targets that the selector names, members or not.
func (s *Linker) allNamed(ctx context.Context, job *budget.Job, r *replica.Replica, set *target.Set) changes {
	return func(yield func(*change.Change, error) bool) {
		for c, err := range set.Candidates(ctx, job, r.Store(), fanout.HeldBy(s.rt, r), 0) {
			if (err != nil || set.Contains(c)) && !yield(c, err) {
				return
			}
		}
		lateMembers(r.Store(), set)(yield)
	}
}

// handleUnnamed replies with those of some members that the selector does not name, and their versions.
func (s *Linker) handleUnnamed(ctx context.Context, r *replica.Replica, req *pb.Members) (*pb.Members, error) {
	if err := s.rt.Reach(ctx, r, lookup.LastCommit(req.GetMembers())); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Rollback, "")
	defer job.Pause()
	g, set, resp := r.Store(), target.SetOf(req.GetTargets()), &pb.Members{}
	for _, m := range req.GetMembers() {
		commit := hlc.Timestamp(m.GetCommit())
		version, err := g.VersionShown(m.GetKey(), commit)
		if err := cmp.Or(err, job.Step(ctx)); err != nil {
			return nil, err
		}
		if version < commit { // a gap has lost it
			continue
		}
		c, err := g.ChangeWithoutReads(version)
		if err != nil {
			return nil, err
		}
		if c.Txn == lookup.TxnOf(m) && !set.Contains(c) {
			resp.Members = append(resp.Members, lookup.MemberOf(c))
		}
	}
	return resp, nil
}

func keysOf(req *pb.Members) (keys []string) {
	for _, m := range req.GetMembers() {
		keys = append(keys, m.GetKey())
	}
	return keys
}

// handleStore replies with a stamp by which the group had the rows.
func (s *Linker) handleStore(ctx context.Context, r *replica.Replica, req *pb.LinkRows) (*pb.Stamp, error) {
	var rows []store.Row
	for _, name := range slices.Sorted(maps.Keys(req.GetRows())) {
		rows = append(rows, store.Row{Key: name, Value: req.GetRows()[name]})
		if lead, err := s.terms.Of(r); err == nil && table.IsWholeLinksRow(name) {
			id, _, _ := strings.Cut(name, "/")
			s.censuses.drop(censusName{lead, id})
		}
	}
	err := table.SpaceOf(r, "").Save(ctx, rows)
	return &pb.Stamp{Stamp: uint64(r.Store().Applied().Stamp)}, err
}
