package resolve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// settleChunkBytes of old and new values keep the write lock for about as long as table.ChunkKeys small ones do.
const settleChunkBytes = 1 << 20

// settler carries out one group's part of a bulk resolution, on its leader, for the length of one
// call. All reading and merging happens outside the write lock.
type settler struct {
	*index.View
	resolver *Resolver
	req      *pb.SettleRequest
	settled  *pb.Settled // as stored

	// The chunk being gathered:
	resolves []*resolve
	bytes    int
}

// handleSettle works for a short while, and replies with the group's progress.
func (s *Resolver) handleSettle(ctx context.Context, r *replica.Replica, req *pb.SettleRequest) (*pb.Settled, error) {
	d, err := s.index.Open(ctx, r, req.GetScope(), s.budget.Start(budget.Rollback, req.GetScope().GetCaller()))
	if err != nil {
		return nil, err
	}
	defer d.Job.Pause()
	settled, err := readSettled(r.Store(), req.GetJob())
	if err != nil || settled.GetDone() {
		return settled, err
	}
	w := &settler{View: d, resolver: s, req: req, settled: settled}
	if req.GetDry() {
		if err := s.rt.Reach(ctx, r, w.dryMoment()); err != nil {
			return nil, err
		}
	}
	if err := w.run(); !errors.Is(err, table.ErrSuperseded) {
		return w.settled, err
	}
	// An empty update returns once the other call's chunk has been applied.
	if err := r.Update(ctx, replica.Bulk, func(*store.Writer) error { return nil }); err != nil {
		return nil, err
	}
	return readSettled(r.Store(), req.GetJob())
}

// dryMoment is when a dry run was recorded. It judges all its keys as of then, so that the groups of a set agree.
func (w *settler) dryMoment() hlc.Timestamp { return hlc.Timestamp(w.req.GetOrder()) }

func (w *settler) headOf(key string) (hlc.Timestamp, error) {
	if w.req.GetDry() {
		return w.Group.VersionShown(key, w.dryMoment())
	}
	return w.Group.VersionAt(key, hlc.Max)
}

func (w *settler) run() error {
	began, looked := time.Now(), false
	for h, err := range w.Keys(w.settled.GetNext()) {
		if err != nil {
			return err
		}
		late := looked && time.Since(began) > fanout.CallWork
		if late || len(w.resolves) == table.ChunkKeys || w.bytes > settleChunkBytes {
			if err := w.commit(h.Key); err != nil || late {
				return err
			}
		}
		if err := w.gather(h); err != nil {
			return err
		}
		looked = true
	}
	return w.commit("")
}

func (w *settler) gather(h *trace.History) error {
	conflict, _, err := w.Admit(h, nil)
	if conflict == nil {
		return err
	}
	head, err := w.headOf(h.Key)
	if err != nil || head > w.AsOf.For(h.Key) {
		w.resolves = append(w.resolves, &resolve{key: h.Key, skip: changed})
		return err
	}
	if w.req.GetAction() == restore && h.Adrift(w.AsOf.For(h.Key)) {
		w.resolves = append(w.resolves, &resolve{key: h.Key, Draft: &pb.Draft{Replaces: uint64(head)}, skip: notMergeable, linked: w.together()})
		return nil
	}
	c := w.CaseAt(h, conflict, head)
	draft, noMerge, err := w.Draft(c, w.req.GetAction(), nil, true)
	if err != nil {
		return err
	}
	r := &resolve{key: h.Key, Draft: draft}
	if noMerge != "" {
		r.skip = notMergeable
	}
	if w.together() {
		taken, err := w.TakenBack(c, w.req.GetAction())
		if r.linked = len(taken.Members) > 0 || taken.More; err != nil {
			return err
		}
	}
	w.resolves, w.bytes = append(w.resolves, r), w.bytes+int(draft.GetBytes())
	return nil
}

// together reports whether any of the group's keys can be settled in a set.
func (w *settler) together() bool { return w.req.GetTogether() && w.Group.HasTransactions() }

// commit writes the chunk and moves the cursor to next, or to the end if that is empty.
func (w *settler) commit(next string) error {
	w.Job.Pause()
	if err := w.settleLinked(); err != nil {
		return err
	}
	for {
		if err := store.Fetching(w.Ctx, func() error { return w.commitSome(next) }); err != nil || len(w.resolves) == 0 {
			w.bytes = 0
			return err
		}
	}
}

// commitSome writes as much of the chunk as one fragment can.
func (w *settler) commitSome(next string) error {
	var settled *pb.Settled
	var resolved []string
	var some []*resolve
	err := w.resolver.index.Update(w.Ctx, w.Replica, replica.Bulk, func(sw *store.Writer) (err error) {
		if settled, err = w.recheck(sw); err != nil {
			return err
		}
		some = w.beforeLock(sw)
		if resolved, err = w.write(sw, some, settled); err != nil {
			return err
		}
		if settled.Next = next; len(some) < len(w.resolves) {
			settled.Next = w.resolves[len(some)].key
		}
		settled.Done, settled.SettledAt = settled.GetNext() == "", uint64(sw.Tick())
		return table.SetMessage(sw, table.SettledRow(w.req.GetJob()), settled)
	}, func(m *marks.Marks) {
		// No edit can come between a resolve and the stamp that ends its fragment.
		m.Set(w.Pass.GetId(), hlc.Timestamp(settled.GetSettledAt()), marks.SettledHere, resolved...)
	})
	if err != nil {
		return err
	}
	w.settled, w.resolves = settled, slices.Delete(w.resolves, 0, len(some))
	return nil
}

// beforeLock returns the chunk up to a locked key, which the next fragment waits for.
func (w *settler) beforeLock(sw *store.Writer) []*resolve {
	for i, r := range w.resolves {
		if i > 0 && !w.req.GetDry() && sw.CheckUnlocked(r.key) != nil {
			return w.resolves[:i]
		}
	}
	return w.resolves
}

// recheck returns the stored progress if the chunk is still wanted and still the next one.
func (w *settler) recheck(sw *store.Writer) (*pb.Settled, error) {
	fenceErr := table.PassFence(sw, w.req.GetJob(), hlc.Timestamp(w.req.GetOrder()))
	stored, storedErr := readSettled(sw, w.req.GetJob())
	suspended, err := admitResolves(sw, w.req.GetAuthor())
	switch err := cmp.Or(fenceErr, storedErr, err); {
	case err != nil:
		return nil, err
	case stored.GetDone() || stored.GetNext() != w.settled.GetNext():
		return nil, table.ErrSuperseded
	case suspended != nil && !w.req.GetDry():
		return nil, suspended
	}
	return stored, nil
}

// write resolves or skips each of some keys, and returns those that it wrote to.
func (w *settler) write(sw *store.Writer, some []*resolve, settled *pb.Settled) (resolved []string, err error) {
	by, skips := w.req.GetAuthor(), &pb.Skips{}
	labels := change.Change{Rollback: w.Pass.GetId(), Run: w.req.GetJob(), Actor: by.GetActor(), Via: by.GetVia(), Reason: w.req.GetReason()}
	for _, r := range some {
		skip, settledInSet, err := w.fateAt(sw, r)
		switch {
		case err != nil:
			return nil, err
		case settledInSet:
		case skip != 0:
			countSkip(settled, skip)
			skips.Keys = append(skips.Keys, &recantpb.Skip{Key: r.key, Reason: skip})
		case w.req.GetDry():
			countIn(settled, r.Draft)
			for _, draft := range r.along {
				countIn(settled, draft)
			}
		default:
			if err := r.write(sw, r.change(labels)); err != nil {
				return nil, err
			}
			countIn(settled, r.Draft)
			resolved = append(resolved, r.key)
		}
	}
	if n := len(skips.GetKeys()); n > 0 {
		err = table.SetMessage(sw, table.SkipRows(w.req.GetJob())+skips.GetKeys()[n-1].GetKey(), skips)
	}
	return resolved, err
}

// fateAt returns why a key is skipped, if it is, or reports that the job has resolved it already.
func (w *settler) fateAt(sw *store.Writer, r *resolve) (_ recantpb.SkipReason, settledInSet bool, err error) {
	if w.req.GetDry() {
		return r.skip, false, nil
	}
	together := w.together()
	if together {
		err = sw.CheckUnlocked(r.key)
	}
	head, headErr := sw.VersionAt(r.key, hlc.Max)
	if err := cmp.Or(err, headErr); err != nil || uint64(head) == r.GetReplaces() {
		return r.skip, false, err
	} else if !together {
		return changed, false, nil
	}
	next, err := sw.Next(r.key, w.AsOf.For(r.key))
	if err != nil {
		return 0, false, err
	}
	c, err := sw.Change(next)
	return changed, err == nil && c.Op == change.Resolve && c.Run == w.req.GetJob(), err
}

func countSkip(settled *pb.Settled, why recantpb.SkipReason) {
	switch why {
	case changed:
		settled.Changed++
	case notMergeable:
		settled.NotMergeable++
	default:
		settled.Linked++
	}
}

func countIn(settled *pb.Settled, d *pb.Draft) {
	settled.Resolved++
	if d.GetDeletes() {
		settled.Deleted++
	}
	for _, actor := range d.GetLostActors() {
		(*names.Counts)(&settled.LostActors).Add(actor, 1)
	}
	for _, field := range d.GetLostFields() {
		(*names.Counts)(&settled.LostFields).Add(field, 1)
	}
}

func readSettled(rows table.Reader, job string) (*pb.Settled, error) {
	value, err := rows.Row(store.Rollbacks, table.SettledRow(job))
	settled := &pb.Settled{}
	return settled, cmp.Or(err, strict.Unmarshal(value, settled))
}

func (s *Resolver) handleSettled(ctx context.Context, r *replica.Replica, req *pb.SettledRequest) (*pb.Settled, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	if err := table.Fence(ctx, r, req.GetJob(), hlc.Timestamp(req.GetFence())); err != nil {
		return nil, err
	}
	if err := table.Drain(ctx, s.rt, r); err != nil {
		return nil, err
	}
	return readSettled(r.Store(), req.GetJob())
}

// ListSkips returns a page of the keys that a job has skipped so far, in key order.
func (s *Resolver) ListSkips(ctx context.Context, _ records.Author, req *recantpb.ListSkipsRequest) (*recantpb.ListSkipsResponse, error) {
	j, err := s.loadResolution(ctx, req.GetId(), req.GetJob())
	if err != nil {
		return nil, err
	}
	l, err := s.lists.Open(ctx, j.Rollback, fmt.Appendf(nil, "skips %q", j.ID), req.GetCursor())
	if err != nil {
		return nil, err
	}
	skipped, next, err := fanout.FillPage(l.At.Key, fanout.PageRows(req.GetLimit()), func(from string, limit uint32) ([]*recantpb.Skip, string, error) {
		resps, err := s.skips.CallEvery(ctx, &pb.SkipsRequest{Job: j.ID, From: from, Limit: fanout.ShareOf(limit, s.rt.Layout().AllGroups())})
		skipped, next := fanout.MergeByKey(resps, (*pb.SkipsResponse).GetSkipped)
		return skipped, next, err
	})
	if err != nil {
		return nil, err
	}
	return &recantpb.ListSkipsResponse{Skipped: skipped, Cursor: l.CursorAt(next)}, nil
}

func (s *Resolver) handleSkips(ctx context.Context, r *replica.Replica, req *pb.SkipsRequest) (*pb.SkipsResponse, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	job := s.budget.StartPage(budget.ListingOf("skips", 0), budget.Export, req.GetJob())
	defer job.Pause()
	resp := &pb.SkipsResponse{}
	for row, err := range table.SpaceOf(r, table.SkipRows(req.GetJob())).Scan("", req.GetFrom()) {
		skips := &pb.Skips{}
		if err := cmp.Or(err, job.Step(ctx), strict.Unmarshal(row.Value, skips)); err != nil {
			return nil, err
		}
		for _, skip := range skips.GetKeys() {
			if len(resp.Skipped) == int(req.GetLimit()) {
				resp.Next = skip.GetKey()
				return resp, nil
			}
			if skip.GetKey() >= req.GetFrom() {
				resp.Skipped = append(resp.Skipped, skip)
			}
		}
	}
	return resp, nil
}
