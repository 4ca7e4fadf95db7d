package rollback

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/rollback/marks"
	"github.com/harbor-mutual/recant/internal/rollback/review"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// fileTo waits, from any node, until every group's docket can be read as of a moment.
func (s *Rollbacks) fileTo(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp) error {
	return s.askUntilReached(ctx, s.filed, p, asOf)
}

func (s *Rollbacks) handleFiled(ctx context.Context, r *replica.Replica, req *pb.TraceRequest) (*pb.TraceResponse, error) {
	brief, cancel := context.WithTimeout(ctx, callWork)
	defer cancel()
	asOf := hlc.Timestamp(req.GetAsOf())
	t, err := s.savedTrace(brief, r, req.GetPass(), asOf)
	if err == nil {
		err = t.courier.await(brief, asOf)
	}
	switch {
	case recantpb.CodeOf(err) == recantpb.Code_CODE_OUTCOME_UNKNOWN:
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the conflict list could not be copied to every shard: %s", err)
	case err != nil && !errors.Is(err, brief.Err()):
		return nil, err
	}
	return &pb.TraceResponse{Reached: err == nil}, nil
}

func (s *Rollbacks) handleFile(ctx context.Context, r *replica.Replica, req *pb.FileRequest) (*pb.Stamp, error) {
	h, err := s.homeOf(r)
	if err != nil {
		return nil, err
	}
	p, through := req.GetPass(), hlc.Timestamp(req.GetThrough())
	rows := make([]store.Row, len(req.GetRowKeys()))
	for i := range rows {
		rows[i] = store.Row{Key: string(req.GetRowKeys()[i]), Value: req.GetRowValues()[i]}
	}
	docket := table.SpaceOf(r, table.DocketRows(p))
	if req.GetLarge() {
		if rows, err = trace.PackCopies(docket, store.Range{After: hlc.Timestamp(req.GetAfter()), UpTo: through}, rows); err != nil {
			return nil, err
		}
	}
	if p.GetDry() {
		return &pb.Stamp{}, docket.Save(ctx, rows)
	}
	select {
	case <-h.marksLoaded:
	case <-h.ctx.Done():
		return nil, replica.ErrNotLeader
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := table.Obey(ctx, r, table.DocketIndex+p.GetId(), through, func(*store.Writer) {}); err != nil {
		return nil, err
	}
	if err := docket.Save(ctx, rows); err != nil {
		return nil, err
	}
	h.marks.Set(p.GetId(), through, marks.FiledOpen, req.GetOpen()...)
	h.marks.Set(p.GetId(), through, marks.FiledClosed, req.GetClosed()...)
	return &pb.Stamp{}, nil
}

// markConflicts fills in OpenConflicts for records that were just read from a group that this node leads.
func (s *Rollbacks) markConflicts(g cluster.GroupID, records []*recantpb.Record) {
	if h, ok := s.homes.Load(g); ok {
		h.(*home).marks.Annotate(records)
	}
}

// loadMarks reads every docket, and the resolves made since each was last added to.
func (h *home) loadMarks() error {
	job := h.budget.Start(budget.Export, "")
	defer job.Pause()
	for row, err := range table.SpaceOf(h.replica, table.DocketIndex).Scan("", "") {
		if err != nil {
			return err
		}
		id, filed := row.Key, hlc.Timestamp(binary.BigEndian.Uint64(row.Value))
		g := h.replica.Store()
		for c, err := range g.Changes(store.Range{After: filed, UpTo: max(filed, g.Applied().Stamp)}, store.Term{Field: store.ByRollback, Name: id}) {
			if err := cmp.Or(err, job.Step(h.ctx)); err != nil {
				return err
			}
			if c.Op == change.Resolve {
				h.marks.Set(id, c.Version, marks.SettledHere, c.Key)
			}
		}
		for history, err := range trace.Histories(table.SpaceOf(h.replica, table.DocketRows(&pb.Pass{Id: id})), "", "", filed) {
			if err := cmp.Or(err, job.Step(h.ctx)); err != nil {
				return err
			}
			if history.Open(filed) {
				// The last delivery may have been cut short, so any other news overrides this.
				h.marks.Set(id, 0, marks.FiledOpen, history.Key)
			}
		}
	}
	close(h.marksLoaded)
	return nil
}

// docket reads a group's own conflicts within a scope, on its leader, for the length of one call.
type docket struct {
	examiner
	home   *home
	pass   *pb.Pass
	asOf   hlc.Timestamp
	filter review.Filter
}

// openDocket starts a job, which the caller must pause.
func (s *Rollbacks) openDocket(ctx context.Context, r *replica.Replica, scope *pb.Scope, class budget.Class) (*docket, error) {
	h, err := s.homeOf(r)
	if err != nil {
		return nil, err
	}
	// A deposed leader could have reached the moment without holding the rows filed since.
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	asOf := hlc.Timestamp(scope.GetAsOf())
	if err := s.rt.Reach(ctx, r, asOf); err != nil {
		return nil, err
	}
	e := newExaminer(ctx, s.budget.Start(class, scope.GetCaller()), r.Store(), scope.GetTargets())
	defer e.job.Pause()
	return &docket{e, h, scope.GetPass(), asOf, review.NewFilter(scope.GetFilter())}, h.heads.Advance(asOf, e.changes)
}

// keys yields, in order, the keys that have been listed and have the filter's prefix.
func (d *docket) keys(from string) iter.Seq2[*trace.History, error] {
	return func(yield func(*trace.History, error) bool) {
		for h, err := range trace.Histories(table.SpaceOf(d.home.replica, table.DocketRows(d.pass)), d.filter.GetPrefix(), from, d.asOf) {
			if err == nil {
				err = d.job.Step(d.ctx)
			}
			if !yield(h, err) {
				return
			}
		}
	}
}

func (d *docket) caseAt(h *trace.History, c *recantpb.Conflict, head hlc.Timestamp) review.Case {
	return review.Case{Conflict: c, Head: head, Onset: h.Onset(d.asOf), Flagged: h.Flagged(d.asOf)}
}

// admit returns the key's conflict if it passes the filter, and otherwise nil. The profile is
// there if it was asked for, or the filter needed it.
func (d *docket) admit(h *trace.History, withProfile bool) (*recantpb.Conflict, *review.Profile, error) {
	c := h.Conflict(d.asOf)
	if c == nil || !d.filter.PassesEntry(c) {
		return nil, nil, nil
	}
	if !withProfile && !d.filter.NeedsProfile() {
		return c, nil, nil
	}
	p, err := d.profile(h, c)
	if err != nil || !d.filter.PassesProfile(p) {
		return nil, nil, err
	}
	return c, p, nil
}

func (d *docket) profile(h *trace.History, conflict *recantpb.Conflict) (*review.Profile, error) {
	head, err := d.home.heads.At(h.Key, d.asOf, d.group.VersionAt)
	if err != nil {
		return nil, err
	}
	c := d.caseAt(h, conflict, head)
	if p := d.home.profiles.Get(d.pass.GetId(), c); p != nil {
		return p, nil
	}
	found, err := d.examine(c)
	if err != nil {
		return nil, err
	}
	return d.home.profiles.Put(d.pass.GetId(), c, found.Profile), nil
}
