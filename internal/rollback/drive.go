package rollback

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/route"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wait"
)

const (
	// traceEvery is how often the trace moves up to the present while the groups decide.
	traceEvery = 500 * time.Millisecond
	// followStep is both how often a complete rollback is followed and the most history in one step.
	followStep = 5 * time.Second
	// followRest times a step's length is how long the node then follows nothing. However many
	// rollbacks have finished, following takes a twentieth of the time; it may fall behind, because
	// whoever reads a conflict list brings its trace up to date.
	followRest = 19
	followFor  = 24 * time.Hour
)

// drive does what one version of a rollback's record calls for. It can be repeated from any point.
func (h *home) drive(ctx context.Context, value []byte, version hlc.Timestamp) error {
	rec, err := parseRecord(value, version)
	if err != nil {
		return err
	}
	switch rec.state {
	case planning, running:
		return h.finish(ctx, rec)
	case paused, cancelled:
		_, _, err := h.sumTallies(ctx, rec)
		return err
	case complete:
		return h.follow(ctx, rec)
	default:
		return nil
	}
}

// finish takes a pass to its end: every group has decided, and the trace has passed all the decisions.
func (h *home) finish(ctx context.Context, rec *record) error {
	t, err := h.tracerOf(rec.pass())
	if err != nil {
		return err
	}
	deciding, decided := context.WithCancel(ctx)
	var tracing sync.WaitGroup
	tracing.Go(func() { h.traceAlongside(deciding, rec, t) })
	tallies := h.decideAll(ctx, rec)
	decided()
	tracing.Wait()
	if err := ctx.Err(); err != nil {
		return err
	}

	end := rec.cut
	rec.Totals = totals{}
	for _, tally := range tallies {
		rec.Totals.add(tally)
		end = max(end, hlc.Timestamp(tally.GetDecidedAt()))
	}
	if err := t.await(ctx, end, true); err != nil {
		return err
	}
	state, by := complete, rec.starter()
	if rec.state == planning {
		state = planned
	}
	by.After = uint64(end)
	if _, err := h.moveTo(ctx, *rec, state, by); !errors.Is(err, errRaced) {
		return err
	}
	return nil
}

func (h *home) decideAll(ctx context.Context, rec *record) []*pb.Tally {
	req := &pb.DecideRequest{Pass: rec.pass(), Targets: rec.targets(), Order: uint64(rec.version), Author: rec.starter(), Reason: rec.Reason}
	return untilDone(ctx, h, rec.key(), h.targetGroups(req.GetTargets()), h.decide, req)
}

// handleDecide works for a short while, and replies with the group's progress.
func (s *Rollbacks) handleDecide(ctx context.Context, r *replica.Replica, req *pb.DecideRequest) (*pb.Tally, error) {
	tally, err := table.ReadTally(r.Store(), req.GetPass())
	if err != nil || tally.GetDone() {
		return tally, err
	}
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetTargets().GetCut())); err != nil {
		return nil, err
	}
	h, err := s.homeOf(r)
	if err != nil {
		return nil, err
	}
	s.decidedAt.Store(time.Now().UnixNano())
	return h.deciding.Work(ctx, s.budget.Start(budget.Rollback, req.GetPass().GetId()), r, s.heldBy(r), req, tally, callWork)
}

func (s *Rollbacks) heldBy(r *replica.Replica) func(key string) bool {
	return func(key string) bool { return s.rt.Layout().GroupOf(key) == r.ID() }
}

func (s *Rollbacks) handleTally(ctx context.Context, r *replica.Replica, req *pb.TallyRequest) (*pb.Tally, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	if h, err := s.homeOf(r); err == nil && req.GetFence() != 0 {
		h.deciding.Forget(req.GetPass())
	}
	if err := table.Obey(ctx, r, table.FenceRow(req.GetPass().GetId()), hlc.Timestamp(req.GetFence()), func(*store.Writer) {}); err != nil {
		return nil, err
	}
	return table.ReadTally(r.Store(), req.GetPass())
}

// progressReport is a group's reply after a spell of work.
type progressReport interface {
	route.Message
	GetDone() bool
}

// untilDone keeps every group working until it is done or ctx ends. One that is down delays no other.
func untilDone[Req route.Message, Resp progressReport](ctx context.Context, h *home, what string, groups []cluster.GroupID, work *route.Method[Req, Resp], req Req) []Resp {
	reports := make([]Resp, len(groups))
	var wg sync.WaitGroup
	for i, g := range groups {
		wg.Go(func() {
			for !reports[i].GetDone() && ctx.Err() == nil {
				h.persist(ctx, what, func() error {
					report, err := work.Call(ctx, g, req)
					if err == nil {
						reports[i] = report
					}
					return err
				})
			}
		})
	}
	wg.Wait()
	return reports
}

// traceAlongside keeps the trace near the present without saving it, so that most keys' spans are
// saved in one row when the pass ends.
func (h *home) traceAlongside(ctx context.Context, rec *record, t *tracer) {
	for upTo := rec.cut; h.persist(ctx, rec.key(), func() error { return t.await(ctx, upTo, false) }) && wait.Sleep(ctx, traceEvery); {
		upTo = max(upTo, h.replica.Store().Applied().Stamp)
	}
}

// follow keeps a complete rollback's trace moving until a day passes with no new flag. It moves only
// for changes to records, so its own barriers and rows give it nothing more to do.
func (h *home) follow(ctx context.Context, rec *record) error {
	t, err := h.tracerOf(rec.pass())
	if err != nil {
		return err
	}
	for behind := false; behind || wait.Sleep(ctx, followStep); {
		if behind = false; time.Since(time.Unix(0, h.decidedAt.Load())) < followStep {
			continue // a rollback at work needs the budget more
		}
		seen := t.progress()
		next, err := earliest(h.nextChange.CallAll(ctx, toEach(h.rt.Layout().AllGroups(), &pb.Stamp{Stamp: uint64(seen.Through)})))
		if err != nil {
			return err
		}
		if min(next, h.rt.Clock().Now()) > max(seen.LastFlag, rec.version).Add(followFor) {
			return nil
		}
		if next != hlc.Max {
			if behind, err = h.followFrom(ctx, t, next); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// followFrom takes one step from the next change, and reports whether that fell well short of the present.
func (h *home) followFrom(ctx context.Context, t *tracer, next hlc.Timestamp) (behind bool, err error) {
	select {
	case h.followTurn <- struct{}{}:
		defer func() { <-h.followTurn }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	now, err := h.now(ctx, next)
	if err != nil {
		return false, err
	}
	upTo, began := min(now, next.Add(followStep)), time.Now()
	if err := t.await(ctx, upTo, true); err != nil {
		return false, err
	}
	wait.Sleep(ctx, followRest*time.Since(began))
	return now > upTo.Add(followStep), nil
}
