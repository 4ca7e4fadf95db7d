package plan

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// findingNames of each kind fit in a rollback's record beside the largest selector.
const findingNames = 20

// askGroups takes each group that can hold a target through an inspection.
func (s *Planner) askGroups(ctx context.Context, method *inspection, req *pb.InspectRequest, take func(*pb.InspectResponse) error) error {
	return fanout.ReadThrough(ctx, s.rollbacks.TargetGroups(req.GetTargets()), func(ctx context.Context, g cluster.GroupID, from string) (*pb.InspectResponse, error) {
		return method.Call(ctx, g, &pb.InspectRequest{Pass: req.GetPass(), Targets: req.GetTargets(), Others: req.GetOthers(), From: from})
	}, take)
}

func countingIn(sum *names.Counts) func(*pb.InspectResponse) error {
	return func(resp *pb.InspectResponse) error {
		sum.Merge(resp.GetCounts())
		return nil
	}
}

// Inspect is for a pass in which every group has decided.
func (s *Planner) Inspect(ctx context.Context, rec *record.Record) (record.Findings, error) {
	sel, req := rec.Selector, &pb.InspectRequest{Pass: rec.Pass(), Targets: rec.Targets()}
	f := record.Findings{BringsBack: rec.Findings.BringsBack}
	var resolves names.Counts
	var err error
	switch {
	case sel.GetRollback() != "":
		err = s.askGroups(ctx, s.standingResolves, req, countingIn(&resolves))
	case (len(sel.GetChanges()) > 0 || target.IncludesReverts(sel)) && rec.Started():
		err = s.askGroups(ctx, s.undid, req, countingIn(&f.Undid))
	}
	if err == nil && sel.GetFrom() != 0 && target.NamesWriter(sel) {
		f.BeforeFrom, f.BeforeFromArchived, err = s.findEarlier(ctx, req)
	}
	if err == nil && !rec.Started() && rec.Totals.Reverted > 0 {
		f.BringsBack, err = s.findBroughtBack(ctx, req)
	}
	f.ResolvesLeft, f.BringsBack = resolves[sel.GetRollback()], f.BringsBack.Top(findingNames)
	return f, err
}

func (s *Planner) findEarlier(ctx context.Context, req *pb.InspectRequest) (_ map[string]record.EarlierChanges, archived bool, err error) {
	found := map[string]record.EarlierChanges{}
	err = s.askGroups(ctx, s.earlier, req, func(resp *pb.InspectResponse) error {
		archived = archived || resp.GetCounts()[names.Archived] > 0
		for _, part := range resp.GetActors() {
			e := found[part.GetName()]
			found[part.GetName()] = record.EarlierChanges{
				Changes: e.Changes + part.GetChanges(), First: min(cmp.Or(e.First, hlc.Max), hlc.Timestamp(part.GetFirst())), Last: max(e.Last, hlc.Timestamp(part.GetLast())),
			}
		}
		return nil
	})
	latestFirst := slices.SortedFunc(maps.Keys(found), func(a, b string) int { return cmp.Or(cmp.Compare(found[b].Last, found[a].Last), cmp.Compare(a, b)) })
	for _, actor := range latestFirst[min(len(found), findingNames):] {
		delete(found, actor)
	}
	return found, archived, err
}

// Started yields the records of all the rollbacks that have been started, a page at a time.
func (s *Planner) Started(ctx context.Context, caller string) iter.Seq2[[]*record.Record, error] {
	return func(yield func([]*record.Record, error) bool) {
		for scan := (&recantpb.ScanRequest{Prefix: record.Prefix, Limit: recantpb.MaxPageRows}); ; {
			page, err := s.records.Scan(ctx, records.Author{Subject: caller}, scan)
			var started []*record.Record
			for _, stored := range page.GetRecords() {
				rec, parseErr := record.Parse(stored.GetValue(), hlc.Timestamp(stored.GetVersion()))
				if err = cmp.Or(err, parseErr); err == nil && rec.Started() {
					started = append(started, rec)
				}
			}
			if scan.Cursor = page.GetCursor(); !yield(started, err) || scan.Cursor == "" {
				return
			}
		}
	}
}

// findBroughtBack compares what a plan would restore with the targets of every rollback that has
// been started. A page of their records goes to the groups at a time.
func (s *Planner) findBroughtBack(ctx context.Context, req *pb.InspectRequest) (sum names.Counts, _ error) {
	for page, err := range s.Started(ctx, req.GetPass().GetId()) {
		if err != nil {
			return nil, err
		}
		req.Others = map[string]*pb.Targets{}
		for _, other := range page {
			req.Others[other.ID] = other.Targets()
		}
		if len(req.Others) == 0 {
			continue
		}
		if err := s.askGroups(ctx, s.broughtBack, req, countingIn(&sum)); err != nil {
			return nil, err
		}
	}
	return sum, nil
}

// UndoneKeys returns the keys on which a rollback has undone the reverts of an earlier one.
func (s *Planner) UndoneKeys(ctx context.Context, rec *record.Record, earlier string) (map[string]bool, error) {
	keys, req := map[string]bool{}, &pb.InspectRequest{Pass: rec.Pass(), Targets: rec.Targets(), Others: map[string]*pb.Targets{earlier: {}}}
	err := s.askGroups(ctx, s.undoneKeys, req, func(resp *pb.InspectResponse) error {
		for key := range resp.GetCounts() {
			keys[key] = true
		}
		return nil
	})
	return keys, err
}

// probePatience bounds the wait for a check that only guards against a slip. If the check cannot be
// finished, the rollback is created, and says in the end that it matched nothing.
const probePatience = 10 * time.Second

var errTargeted = errors.New("the selector has a target")

// CheckNotOnlyReverts refuses to select an actor who has done nothing but run rollbacks. A filter
// skips reverts by default, so it would report success and undo nothing.
func (s *Planner) CheckNotOnlyReverts(ctx context.Context, sel *recantpb.Selector) error {
	if len(sel.GetActors()) == 0 && sel.GetVia() == "" || sel.GetRun() != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	var reverts names.Counts
	onlyReverts := s.askGroups(ctx, s.probe, &pb.InspectRequest{Targets: &pb.Targets{Select: sel}}, func(resp *pb.InspectResponse) error {
		if resp.GetTargeted() {
			return errTargeted
		}
		reverts.Merge(resp.GetCounts())
		return nil
	}) == nil && len(reverts) > 0
	if !onlyReverts {
		return nil
	}
	return recantpb.Invalidf("the selector matches only reverts, which a filter skips by default. They belong to %s. To undo a rollback, select it by its ID: --rollback %s",
		names.Listed(reverts.Sorted(), "revert"), reverts.Sorted()[0].GetName())
}
