package tracer

import (
	"context"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// source is a group's history as one pass sees it, or with no pass, as it is to most complete rollbacks.
type source struct {
	*store.Group
	pass    *pb.Pass
	targets *target.Shared
	// set is their Set, with the group's extra targets once the part has been opened.
	set   *target.Set
	job   *budget.Job
	holds func(key string) bool
	// labels is only for no pass, and takes the names of each change that is read.
	labels target.Labels
	// losses is nil unless the pass lists what was built on those. For no pass it has all that may be lost.
	losses *lookup.Losses
	// leading ends with the leader's term, and so ends the questions about those.
	leading context.Context
	// lateReaders is nil unless a replay has stored sways. It is for the step under way.
	lateReaders *lookup.LateReaders
	// rulesSince is above the resolves that were drafted by the rules before format 4, if the pass has that format's.
	rulesSince hlc.Timestamp
}

func (s *source) KindOf(c *change.Change) trace.Kind {
	var late, unconditional trace.Kind
	if s.labels != nil {
		s.labels.Add(c)
	} else if s.set.Selects(c) {
		if uint64(c.Commit()) <= s.targets.GetCut() {
			return trace.Target
		}
		late = trace.AfterCut
	}
	if c.HadNoCondition() {
		unconditional = trace.Unconditional
	}
	switch own := c.Rollback != "" && c.Rollback == s.pass.GetId(); {
	case c.Op == change.Revert && own:
		return trace.Undo
	case c.Op == change.Revert:
		return trace.Revert | late
	case c.Op == change.Resolve && own:
		return s.kindOfOwnResolve(c) | late
	case c.Op == change.Resolve:
		return trace.Edit | trace.Drawing | late
	case c.ReadPrev():
		return trace.Edit | late | unconditional
	default:
		return trace.Overwrite | late | unconditional
	}
}

func (s *source) kindOfOwnResolve(c *change.Change) trace.Kind {
	kind := trace.Resolve
	if c.Intent.Name == change.ByReplay { // it was shown the good value of all that it declares
		return kind
	}
	if table.FollowsRepairs(s.pass) && readsOthers(c) {
		kind |= trace.Drawing
	}
	if c.Commit() < s.rulesSince && len(c.Drawn())+len(c.ScannedAt()) > 0 {
		kind |= trace.OldRestore
	}
	return kind
}

func readsOthers(c *change.Change) bool {
	return len(c.Scans) > 0 || slices.ContainsFunc(c.Reads, func(read change.Ref) bool { return read.Key != c.Key })
}

func (s *source) Selected(ctx context.Context, r store.Range) iter.Seq2[*change.Change, error] {
	if s.losses != nil { // no index has the readers of a range of versions
		return s.Skim(r)
	}
	return s.withLateReaders(s.set.CutAt(r.UpTo).Candidates(ctx, s.job, s.Group, s.holds, r.After), r)
}

func (s *source) PrefetchRecords(versions []hlc.Timestamp) {
	var w store.Wave
	w.ToSkim(s.Group, versions)
	w.Read()
}

func (s *source) Decisions(r store.Range) iter.Seq2[trace.Decision, error] {
	return func(yield func(trace.Decision, error) bool) {
		if s.pass == nil || r.UpTo <= hlc.Timestamp(s.targets.GetCut()) {
			return
		}
		for d, err := range decide.DecisionsAfter(s.Group, s.pass, r.After) {
			if err == nil && d.Stamp > r.UpTo || !yield(trace.Decision{Stamp: d.Stamp, Keys: s.keysOf(d)}, err) {
				return
			}
		}
	}
}

// keysOf leaves out real reverts, which speak for themselves.
func (s *source) keysOf(d decide.Decision) iter.Seq2[trace.Kind, string] {
	return func(yield func(trace.Kind, string) bool) {
		for kind, key := range d.All() {
			if (kind != trace.Revertible || s.pass.GetDry()) && !yield(kind, key) {
				return
			}
		}
	}
}
