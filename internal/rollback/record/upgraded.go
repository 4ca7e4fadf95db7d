package record

import (
	"context"
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// Traced is a rollback's Pass, with the rules by which the cluster traces it now. Its trace must be read by the pass that was awaited.
func (s *Store) Traced(rec *Record) *pb.Pass {
	p := rec.Pass()
	p.Repairs = !table.AsBeforeFormat4
	// A list may yet turn to the plan's pass.
	p.Again = p.Repairs && !rec.Adoptable && s.rt.Layout().Has(format.RetracedPlans)
	return p
}

// RulesSince returns a moment that is above every review of a real pass by the rules before its own, or zero if there was none. The rules
// changed after release 0.1.0, and with format 4. The first call fixes the moment, and any present taken after it is no earlier.
func (s *Store) RulesSince(ctx context.Context, p *pb.Pass) (hlc.Timestamp, error) {
	since, err := s.fixRules(ctx, &pb.Pass{Id: p.GetId()})
	if err != nil || !p.GetRepairs() {
		return since, err
	}
	return s.fixRules(ctx, &pb.Pass{Id: p.GetId(), Repairs: true})
}

func (s *Store) fixRules(ctx context.Context, p *pb.Pass) (hlc.Timestamp, error) {
	if since, ok := s.rulesSince.Load(table.RulesSinceRow(p)); ok {
		return since.(hlc.Timestamp), nil
	}
	resp, err := s.askRulesSince.CallFor(ctx, Prefix+p.GetId(), p)
	if err != nil {
		return 0, system.BeforeWriting(err)
	}
	s.rulesSince.Store(table.RulesSinceRow(p), hlc.Timestamp(resp.GetStamp()))
	return hlc.Timestamp(resp.GetStamp()), nil
}

func (s *Store) handleRulesSince(ctx context.Context, r *replica.Replica, p *pb.Pass) (*pb.Stamp, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	row := table.RulesSinceRow(p)
	since, err := table.ReadVersion(r.Store(), row)
	if err != nil || since != 0 {
		return &pb.Stamp{Stamp: uint64(since)}, err
	}
	if traced, err := table.SpaceOf(r, table.FormerTraceRows(p)).HasRows(); err != nil || !traced {
		return &pb.Stamp{}, err
	}
	now, err := s.system.Now(ctx, 0)
	if err != nil {
		return nil, err
	}
	err = r.Update(ctx, replica.Essential, func(w *store.Writer) (err error) {
		if since, err = table.ReadVersion(w, row); err == nil && since == 0 {
			w.Raise(now)
			since = w.Tick()
			w.SetRow(store.Rollbacks, row, binary.BigEndian.AppendUint64(nil, uint64(since)))
		}
		return err
	})
	if recantpb.CodeOf(err) == recantpb.Code_CODE_OUTCOME_UNKNOWN { // the write is not the caller's
		err = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s could not note the upgrade of rollback %s", s.rt.Layout().Describe(r.ID()), p.GetId())
	}
	return &pb.Stamp{Stamp: uint64(since)}, err
}

// ErrEarlierRules refuses a review from before an upgrade that has traced its rollback again.
func ErrEarlierRules(id string, asOf hlc.Timestamp) error {
	return recantpb.Invalidf("at %s, rollback %s was still judged by an earlier release's rules; review its conflicts again, and give that list's as_of", asOf, id)
}

// LoadReviewed is LoadEnded for a job, which must take only what a review as of its moment showed. It also returns the pass that shows that.
func (s *Store) LoadReviewed(ctx context.Context, id string, asOf hlc.Timestamp, action recantpb.ResolveAction) (*Record, *pb.Pass, error) {
	rec, err := s.LoadEnded(ctx, id, asOf)
	if err != nil {
		return nil, nil, err
	}
	since, err := s.RulesSince(ctx, rec.Pass())
	if asOf != 0 && asOf < since {
		err = ErrEarlierRules(id, asOf)
	}
	if err != nil {
		return nil, nil, err
	}
	p := s.Traced(rec)
	if since, err = s.RulesSince(ctx, p); asOf != 0 && asOf < since {
		if p.Repairs = false; action == recantpb.ResolveAction_RESOLVE_ACTION_RESTORE { // it could bring back a tainted value
			err = ErrEarlierRules(id, asOf)
		}
	}
	return rec, p, err
}
