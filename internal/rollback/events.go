package rollback

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// source feeds a trace from the groups. The handlers below are its other end.
type source struct {
	*Rollbacks
	pass    *pb.Pass
	targets *pb.Targets
}

func (s source) Start(ctx context.Context) (hlc.Timestamp, error) {
	first, err := earliest(s.firstTarget.CallAll(ctx, toEach(s.targetGroups(s.targets), s.targets)))
	return min(first-1, hlc.Timestamp(s.targets.GetCut())), err
}

func (s source) Pull(ctx context.Context, g cluster.GroupID, r store.Range) (trace.Batch, error) {
	pull := s.pull
	if _, leads := s.homes.Load(g); leads {
		pull = s.pullElsewhere
	}
	resp, err := pull.Call(ctx, g, &pb.PullRequest{Pass: s.pass, Targets: s.targets, After: uint64(r.After), UpTo: uint64(r.UpTo)})
	return trace.Batch{Events: resp.GetEvents(), Through: hlc.Timestamp(resp.GetThrough())}, err
}

func (s source) Exists(ctx context.Context, ref change.Ref) (bool, error) {
	resp, err := s.missing.Call(ctx, s.rt.Layout().GroupOf(ref.Key), &pb.Refs{Refs: []*recantpb.Ref{ref.Proto()}})
	return len(resp.GetRefs()) == 0, err
}

// never is the reply of a group that has no such change.
var never = &pb.Stamp{Stamp: uint64(hlc.Max)}

func earliest(stamps map[cluster.GroupID]*pb.Stamp, err error) (hlc.Timestamp, error) {
	least := hlc.Max
	for _, s := range stamps {
		least = min(least, hlc.Timestamp(s.GetStamp()))
	}
	return least, err
}

// longestSearch ends the search for a first target well within a call's time limit. The sweep then
// starts from where the search had got to, which is slower and just as right.
const longestSearch = 20 * time.Second

func (s *Rollbacks) handleFirstTarget(ctx context.Context, r *replica.Replica, req *pb.Targets) (*pb.Stamp, error) {
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetCut())); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Rollback, "")
	defer job.Pause()
	set, began := targetSet(req), time.Now()
	for c, err := range set.Candidates(ctx, job, r.Store(), s.heldBy(r), 0) {
		if err != nil {
			return nil, err
		}
		if set.Contains(c) || time.Since(began) > longestSearch {
			return &pb.Stamp{Stamp: uint64(c.Version)}, nil
		}
	}
	return never, nil
}

// handleNextChange finds the first change to a record above a stamp, in whatever the replica has
// applied. It asks for no barrier.
func handleNextChange(_ context.Context, r *replica.Replica, req *pb.Stamp) (*pb.Stamp, error) {
	after, applied := hlc.Timestamp(req.GetStamp()), r.Store().Applied().Stamp
	for c, err := range r.Store().Changes(store.Range{After: min(after, applied), UpTo: applied}) {
		if err != nil {
			return nil, err
		}
		if !isSystem(c) {
			return &pb.Stamp{Stamp: uint64(c.Version)}, nil
		}
	}
	return never, nil
}

func isSystem(c *change.Change) bool { return recantpb.IsSystemKey(c.Key) }

// handleMissing replies with the references that name no change. None may be in the future.
func (s *Rollbacks) handleMissing(ctx context.Context, r *replica.Replica, req *pb.Refs) (*pb.Refs, error) {
	var newest uint64
	for _, ref := range req.GetRefs() {
		newest = max(newest, ref.GetVersion())
	}
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(newest)); err != nil {
		return nil, err
	}
	resp := &pb.Refs{}
	for _, ref := range req.GetRefs() {
		c, err := r.Store().Change(hlc.Timestamp(ref.GetVersion()))
		if err != nil && !errors.Is(err, store.ErrNoVersion) {
			return nil, err
		}
		if err != nil || c.Key != ref.GetKey() {
			resp.Refs = append(resp.Refs, ref)
		}
	}
	return resp, nil
}

// A sweep holds two batches of each group. They share roundBytes, within these bounds.
const (
	roundBytes    = 16 << 20
	minBatchBytes = 8 << 10
	maxBatchBytes = 256 << 10
)

// changesPerStep take about a microsecond, where a step for each would add a tenth to their cost.
const changesPerStep = 4

func (s *Rollbacks) handlePull(ctx context.Context, r *replica.Replica, req *pb.PullRequest) (*pb.PullResponse, error) {
	span := store.Range{After: hlc.Timestamp(req.GetAfter()), UpTo: hlc.Timestamp(req.GetUpTo())}
	if err := s.rt.Reach(ctx, r, span.UpTo); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Trace, req.GetPass().GetId())
	defer job.Pause()
	batchBytes := min(max(roundBytes/len(s.rt.Layout().Groups), minBatchBytes), maxBatchBytes)
	set, cut, seen := targetSet(req.GetTargets()), hlc.Timestamp(req.GetTargets().GetCut()), 0
	feed := &feed{events: trace.NewEncoder(), pass: req.GetPass(), maxBytes: batchBytes, decision: decide.Decision{Stamp: cut}}
	var stop func()
	feed.nextDecision, stop = iter.Pull2(decide.DecisionsAfter(r.Store(), req.GetPass(), span.After))
	defer stop()
	for c, err := range r.Store().Skim(span) {
		if seen++; err == nil && seen%changesPerStep == 1 {
			err = job.Step(ctx)
		}
		if err != nil {
			return nil, err
		}
		if err := feed.decisionsUpTo(c.Version); err != nil || feed.full {
			return feed.finish(), err
		}
		if !isSystem(c) {
			feed.events.Add(kindOf(c, set, cut, req.GetPass().GetId()), c)
		}
		if feed.through = c.Version; feed.events.Len() >= batchBytes {
			return feed.finish(), nil
		}
	}
	if err := feed.decisionsUpTo(span.UpTo); err != nil || feed.full {
		return feed.finish(), err
	}
	feed.through = span.UpTo
	return feed.finish(), nil
}

func kindOf(c *change.Change, set *target.Set, cut hlc.Timestamp, id string) trace.Kind {
	var late trace.Kind
	if set.Selects(c) {
		if c.Version <= cut {
			return trace.Target
		}
		late = trace.AfterCut
	}
	switch {
	case c.Op == change.Revert && c.Rollback == id:
		return trace.Undo
	case c.Op == change.Revert:
		return trace.Revert | late
	case c.Op == change.Resolve && c.Rollback == id:
		return trace.Resolve | late
	case c.ReadPrev():
		return trace.Edit | late
	default:
		return trace.Overwrite | late
	}
}

// feed is a batch that is being built from a group's changes, with its decisions among them.
type feed struct {
	events   *trace.Encoder
	through  hlc.Timestamp
	pass     *pb.Pass
	maxBytes int
	// full says that a decision has ended the batch.
	full bool

	nextDecision func() (decide.Decision, error, bool)
	// decision is the next to add. It starts as an empty one at the cut, below which there is none to look for.
	decision decide.Decision
}

// decisionsUpTo adds those at or below a time. No change has a decision's stamp.
func (f *feed) decisionsUpTo(t hlc.Timestamp) error {
	for f.decision.Stamp <= t && !f.full {
		if f.decision.Keys != nil {
			for kind, key := range f.decision.All() {
				if kind != trace.Revertible || f.pass.GetDry() { // real reverts speak for themselves
					f.events.Add(kind, &change.Change{Key: key, Version: f.decision.Stamp})
				}
			}
			f.through, f.full = f.decision.Stamp, f.events.Len() >= f.maxBytes
		}
		next, err, more := f.nextDecision()
		if err != nil {
			return err
		}
		if f.decision = next; !more {
			f.decision.Stamp = hlc.Max
		}
	}
	return nil
}

func (f *feed) finish() *pb.PullResponse {
	return &pb.PullResponse{Events: f.events.Finish(), Through: uint64(f.through)}
}
