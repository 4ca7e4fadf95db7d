package decide

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// This file is a group's part in deciding units. It judges its keys in a batch for the driver, which reverts the units that
// it can. The group then closes the batch: its other keys get their outcomes, and it refuses any late revert.

// tied is a key in a unit, with what its whole history since the first target tells. A line would not do, as that may skip a revert.
type tied struct {
	*pb.Tie
	// through is the newest version that has been read.
	through hlc.Timestamp
	// reverted says that this rollback has reverted the key.
	reverted bool
	targets  uint64
	first    firstTarget
	large    bool
	// last is the newest target, and undone is this rollback's revert.
	last   hlc.Timestamp
	undone swap
}

type firstTarget struct {
	version, prev hlc.Timestamp
	op            change.Op
}

// readTo takes in the key's versions up to head. After an error, t is as it was.
func (w *worker) readTo(t *tied, head hlc.Timestamp, lookup target.Lookup) error {
	next := *t
	for version := head; version > t.through; {
		c, err := lookup(version)
		if err != nil {
			return err
		}
		if c.Op == change.Revert && c.Rollback == w.req.GetPass().GetId() {
			next.reverted, next.undone = true, swap{c.Prev, c.Restores}
		}
		if w.set.Contains(c) {
			next.last = max(next.last, c.Version)
			if next.targets++; t.targets == 0 {
				next.first = firstTarget{c.Version, c.Prev, c.Op}
			}
		}
		version = c.Prev
	}
	next.through = max(head, t.through)
	*t = next
	return nil
}

// versions is a store.Group or a store.Writer.
type versions interface {
	VersionAt(key string, asOf hlc.Timestamp) (hlc.Timestamp, error)
}

// headOf returns the version by which a case is judged. A plan judges all units as of one moment, so that their groups agree.
func (w *worker) headOf(from versions, c *gathered, lookup target.Lookup) (hlc.Timestamp, error) {
	if c.tied != nil && w.req.GetPass().GetDry() {
		return c.tied.through, nil
	}
	head, err := from.VersionAt(c.Key, hlc.Max)
	if err == nil && c.tied != nil {
		err = w.readTo(c.tied, head, lookup)
	}
	return head, err
}

// openTies makes some keys the worker's cases.
func (w *worker) openTies(ctx context.Context, ties []*pb.Tie) error {
	g, lookup, moment := w.replica.Store(), w.lookup(ctx), hlc.Max
	if w.req.GetPass().GetDry() {
		moment = hlc.Timestamp(w.req.GetOrder())
	}
	keys, all := make([]string, len(ties)), make([]tied, len(ties))
	for i, tie := range ties {
		keys[i], all[i] = tie.GetKey(), tied{Tie: tie, through: hlc.Timestamp(w.req.GetTargets().GetLinks().GetFirst() - 1)}
		if t := &all[i]; tie.GetVersion() != 0 {
			t.through, t.last, t.targets = hlc.Timestamp(tie.GetVersion()), hlc.Timestamp(tie.GetVersion()), 1
			t.first = firstTarget{t.through, hlc.Timestamp(tie.GetPrev()), change.Op(tie.GetOp())}
		}
	}
	g.PrefetchKeys(keys)
	w.cases = slices.Grow(w.cases[:0], len(ties))
	for i := range all {
		t := &all[i]
		head, err := g.VersionShown(t.GetKey(), moment)
		if err == nil {
			err = w.readTo(t, head, lookup)
		}
		if err != nil {
			return err
		} else if t.targets == 0 {
			return fmt.Errorf("%.100q is in a unit of rollback %s, and has no target", t.GetKey(), w.req.GetPass().GetId())
		}
		if !w.req.GetPass().GetDry() {
			w.job.Count()
		}
		first := &change.Change{Key: t.GetKey(), Version: t.first.version, Prev: t.first.prev, Op: t.first.op}
		opened, err := w.set.Open(first, lookup)
		if err != nil {
			return err
		}
		w.cases = append(w.cases, gathered{Case: opened, cursorBefore: first.Version - 1, restored: presenceBefore(first), tied: t})
	}
	return nil
}

// Closed reports whether a group has begun to close a batch of units.
func Closed(tally *pb.Tally, batch uint32) bool {
	return tally.GetBatch() > batch || tally.GetBatch() == batch && tally.GetBatchKey() != ""
}

func (s *Decider) handleJudge(ctx context.Context, r *replica.Replica, req *pb.JudgeRequest) (*pb.JudgeResponse, error) {
	resp, done, err := working(ctx, s, r, req.GetOrder(), func(g *Group) *fanout.Long[*pb.JudgeResponse] { return &g.judging }, req.GetCall(),
		func(ctx context.Context, w *worker) (*pb.JudgeResponse, error) { return w.judgeBatch(ctx, req) })
	if !done {
		resp = &pb.JudgeResponse{}
	}
	return resp, err
}

func (w *worker) judgeBatch(ctx context.Context, req *pb.JudgeRequest) (*pb.JudgeResponse, error) {
	g, lookup := w.replica.Store(), w.lookup(ctx)
	ties, err := table.ReadTies(g, w.req.GetTargets().GetLinks(), req.GetBatch())
	if err != nil {
		return nil, err
	}
	ties = slices.DeleteFunc(ties, func(t *pb.Tie) bool {
		return t.GetUnit() == largeUnits || len(req.GetUnits()) > 0 && !has(req.GetUnits(), t.GetUnit())
	})
	if err := w.openTies(ctx, ties); err != nil {
		return nil, err
	}
	if err := w.prejudge(ctx); err != nil {
		return nil, err
	}
	resp, all := &pb.JudgeResponse{Done: true, Closed: Closed(w.tally, req.GetBatch())}, make([]pb.Judged, len(w.cases))
	for i := range all {
		if err := w.judgeTied(ctx, i, &all[i], lookup); err != nil {
			return nil, err
		}
		resp.Keys = append(resp.Keys, &all[i])
	}
	return resp, nil
}

// judgeTied says what is to become of one of the worker's cases, if its unit allows.
func (w *worker) judgeTied(ctx context.Context, i int, j *pb.Judged, lookup target.Lookup) error {
	t := w.cases[i].tied
	if j.Tie = t.Tie; t.reverted {
		return w.measure(ctx, j, t, t.undone)
	}
	verdict, err := w.cases[i].Judge(t.through, lookup)
	if err != nil {
		return err
	}
	j.Head, j.Outcome, j.Restores, j.Targets = uint64(t.through), verdict.Outcome, uint64(verdict.Restores), t.targets
	switch j.Deletes, err = w.deletes(w.replica.Store(), i, t.through, verdict); {
	case err != nil, verdict.Outcome == recantpb.Outcome_OUTCOME_ALREADY_UNDONE:
		return err
	case verdict.Outcome == recantpb.Outcome_OUTCOME_REVERTED:
		return w.measure(ctx, j, t, swap{t.through, verdict.Restores})
	}
	return w.measure(ctx, j, t, swap{t.last, t.first.prev})
}

func has(ascending []uint32, unit uint32) bool {
	_, found := slices.BinarySearch(ascending, unit)
	return found
}

func (s *Decider) handleClose(ctx context.Context, r *replica.Replica, req *pb.CloseRequest) (*pb.CloseResponse, error) {
	end := req.GetFirst() + uint32(len(req.GetBatches()))
	tally, _, err := working(ctx, s, r, req.GetOrder(), func(g *Group) *fanout.Long[*pb.Tally] { return &g.closing }, req.GetCall(),
		func(ctx context.Context, w *worker) (_ *pb.Tally, err error) {
			for err == nil && req.GetFirst() <= w.tally.GetBatch() && w.tally.GetBatch() < end {
				err = w.closeNext(ctx, req)
			}
			return w.finish(ctx, err)
		})
	return &pb.CloseResponse{Done: tally != nil && (tally.GetBatch() >= end || tally.GetBatch() < req.GetFirst()), Batch: tally.GetBatch()}, err
}

// closeNext closes batches from the cursor on, up to the first in which the group has keys left.
func (w *worker) closeNext(ctx context.Context, req *pb.CloseRequest) error {
	for batch, fromKey := w.tally.GetBatch(), w.tally.GetBatchKey(); ; batch, fromKey = batch+1, "" {
		ties, err := table.ReadTies(w.replica.Store(), w.req.GetTargets().GetLinks(), batch)
		if err := cmp.Or(err, w.job.Step(ctx)); err != nil {
			return err
		}
		place := int(batch - req.GetFirst())
		left := req.GetBatches()[place]
		ties = slices.DeleteFunc(ties, func(t *pb.Tie) bool {
			return t.GetKey() < fromKey || !has(left.GetHeld(), t.GetUnit()) && !has(left.GetApart(), t.GetUnit())
		})
		if len(ties) > 0 || place == len(req.GetBatches())-1 {
			return w.closeBatch(ctx, req.GetFirst(), batch, ties, left)
		}
	}
}

// closeBatch gives some keys their outcomes, and moves the cursor past their batch. Every group has closed those before first.
func (w *worker) closeBatch(ctx context.Context, first, batch uint32, ties []*pb.Tie, left *pb.Leftovers) error {
	if err := w.openTies(ctx, ties); err != nil {
		return err
	}
	for i, tie := range ties {
		w.cases[i].held, w.cases[i].tied.large = has(left.GetHeld(), tie.GetUnit()), has(left.GetLarge(), tie.GetUnit())
	}
	return w.commit(ctx, func(_ *store.Writer, next *pb.Tally, done int) {
		next.Batch = batch
		next.Large = slices.DeleteFunc(next.GetLarge(), func(u *pb.UnitOfBatch) bool { return u.GetBatch() < first })
		for _, c := range w.cases[:done] {
			if !c.tied.reverted {
				countTargets(next, w.req.GetOrder(), c.tied.targets)
			}
			if c.tied.large {
				w.countLarge(next, c.tied)
			}
		}
		if done < len(w.cases) {
			next.BatchKey = w.cases[done].Key
		} else {
			next.Batch, next.BatchKey = next.GetBatch()+1, ""
		}
	})
}

// beforeOthersRevert is for a clean key of a unit that is held. If another rollback has made it clean during this pass, it may be what the unit is held
// for, and other groups may have closed their keys already. So it is decided as of just before that revert, and the list names the reason.
func (w *worker) beforeOthersRevert(c *gathered, head hlc.Timestamp, clean target.Verdict, lookup target.Lookup) (target.Verdict, error) {
	if c.tied.large || w.req.GetPass().GetDry() || uint64(head) <= w.req.GetOrder() {
		return clean, nil
	}
	revert, err := lookup(head)
	if err != nil || revert.Op != change.Revert {
		return clean, err
	}
	return target.Verdict{Outcome: recantpb.Outcome_OUTCOME_CONFLICT}, nil
}

// tiedKeys returns the group's keys in all units.
func (w *worker) tiedKeys(ctx context.Context) (map[string]bool, error) {
	links := w.req.GetTargets().GetLinks()
	if links == nil {
		return nil, nil
	}
	keys := map[string]bool{}
	for row, err := range w.replica.Store().Rows(store.Rollbacks, table.TieRows(links), "") {
		ties := &pb.Ties{}
		if err := cmp.Or(err, w.job.Step(ctx), strict.Unmarshal(row.Value, ties)); err != nil {
			return nil, err
		}
		for _, tie := range ties.GetTies() {
			keys[tie.GetKey()] = true
		}
	}
	return keys, nil
}
