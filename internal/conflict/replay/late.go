package replay

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// A late reader read a swayed key before its resolve, and committed after the replay had looked for readers. If that was after the
// resolve too, the trace taints it, by the sway that the resolve stores (lookup.Sways). Of an earlier one the trace knows nothing.
// So a replay looks again once it has written such a set, and every later replay does too.
// If the reader cannot be replayed, no conflict is left to show that, so its keys get a flag: a resolve that keeps the value,
// and declares a bad version. That is a tainted repair, which opens a conflict.

// flagIntent marks a flag. No caller can give it.
const flagIntent = change.ByReplay + "/flag"

// earlierStrays returns the keys from which the strays of earlier replays can be found.
func (x *session) earlierStrays(ctx context.Context) (keys []string, _ error) {
	scope := &rollbackpb.Scope{Pass: x.deps.Rollbacks.Traced(x.rollback), Targets: x.rollback.Targets(), AsOf: x.at.AsOf, Caller: x.by.Caller()}
	resps, err := x.linked.CallEvery(ctx, scope)
	for _, resp := range resps {
		keys = append(keys, resp.Keys...)
	}
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return !recantpb.Within(x.by.Prefixes, key) }), err
}

// handleLinked gives the links of the replays' resolves that have not been undone, or the first mostAnswerBytes of them.
func (s *Replays) handleLinked(ctx context.Context, r *replica.Replica, scope *rollbackpb.Scope) (*pb.Keys, error) {
	resp := &pb.Keys{}
	return resp, s.view(ctx, r, scope, func(v *index.View) error {
		span, pace := store.Range{After: hlc.Timestamp(scope.Targets.GetCut()), UpTo: v.AsOf.At}, func() error { return v.Job.Step(ctx) }
		found, bytes := map[string]bool{}, 0
		for c, err := range v.Group.ReadersOf([]hlc.Timestamp{recantpb.NeverExisted}, span, pace) {
			if err != nil || bytes > mostAnswerBytes {
				return err
			} else if c.Intent.Name != change.ByReplay || c.Rollback != v.Pass.GetId() {
				continue
			}
			undone, err := isUndone(v, c)
			if err != nil {
				return err
			}
			for _, read := range c.Reads {
				if !undone && read.Version == recantpb.NeverExisted && !found[read.Key] {
					key := string([]byte(read.Key))
					resp.Keys, found[key], bytes = append(resp.Keys, key), true, bytes+len(key)
				}
			}
		}
		return nil
	})
}

func isUndone(v *index.View, resolve *change.Change) (bool, error) {
	version, err := v.Group.VersionAt(resolve.Key, v.AsOf.At)
	for err == nil && version > resolve.Version {
		var c *change.Change
		if c, err = v.Change(version); err == nil {
			if version = c.Prev; c.Op == change.Revert {
				version = c.Restores
			}
		}
	}
	return version < resolve.Version, err
}

// lastReplay returns the commit time of the key's last resolve by a replay that still stands, or zero.
func (l *line) lastReplay() uint64 {
	standing := uint64(hlc.Max)
	for _, e := range slices.Backward(l.changes) {
		switch {
		case e.Version > standing:
		case e.Run != "":
			return e.Commit
		case e.Op == recantpb.Op_OP_REVERT:
			standing = e.Restores
		}
	}
	return 0
}

// sway returns the versions of a key that the trace must take for wrong once its resolve has committed, or nil.
func (l *line) sway(witnesses []*recantpb.Ref) *rollbackpb.Sway {
	if !l.everSwayed || l.watchedAfter == 0 || len(witnesses) == 0 {
		return nil
	}
	head := l.actual(uint64(hlc.Max))
	sway := &rollbackpb.Sway{
		First: max(l.actual(l.watchedAfter).GetVersion(), recantpb.NeverExisted), Last: max(head.Version, recantpb.NeverExisted),
		Since: l.watchedAfter, Witnesses: witnesses,
	}
	if !l.changed() {
		sway.Last, sway.Until = sway.Last-1, head.Commit
	}
	if sway.Last < sway.First {
		return nil
	}
	return sway
}

// isLate reports whether the step is a late reader that no replay has settled.
func (s *step) isLate() bool {
	return s.readTooSoon && slices.ContainsFunc(s.keys, func(l *line) bool { return l.replayedAt < s.commit })
}

// isAstray reports whether a key has no conflict, though a stray has made its value wrong or doubtful, and nobody has decided on that.
func (l *line) isAstray() bool {
	return l.onset == 0 && l.obstacle == nil && l.final.swayed && l.final.unknown != otherRollback && (l.final.unknown != nil || l.changed())
}

// noteWitnesses keeps bad versions of two keys, as one of a flag's own key would not taint it.
func (s *set) noteWitnesses(by *step) {
	note := func(key string, e *pb.Entry) {
		if (e.GetTainted() || e.GetTarget()) && (len(s.witnesses) == 0 || len(s.witnesses) == 1 && s.witnesses[0].Key != key) {
			s.witnesses = append(s.witnesses, &recantpb.Ref{Key: key, Version: e.Version})
		}
	}
	note(by.name, by.first)
	for _, read := range by.declared {
		note(read.key, read.actual(by.readMoment(read)))
	}
}

// abandon leaves some of a set's keys open, and has it flagged if its strays have been written.
func (g *graph) abandon(s *set, lines []*line, why *obstacle) {
	if g.leave(lines, why); s.replayed && len(s.astray) > 0 {
		s.obstacle, g.abandoned = why, append(g.abandoned, s)
	}
}

// flag opens a conflict on each key that is astray in the abandoned sets.
func (g *graph) flag(ctx context.Context) error {
	var lines []*line
	var flags []*txn.Transaction
	header := g.header(true)
	for _, s := range g.abandoned {
		for _, l := range s.astray {
			body, _ := (&pb.Resolve{Same: true, Reads: s.witnesses}).MarshalVT() // no field can fail
			lines, flags = append(lines, l), append(flags, &txn.Transaction{
				Header: header, After: hlc.Timestamp(g.scope.AsOf), Members: []*txn.Member{{Key: l.key, Body: body}}, Work: len(l.head()),
			})
		}
	}
	results := make([]txn.Result, len(flags))
	if !g.dry && len(flags) > 0 {
		results = g.settlements.CommitEach(ctx, true, slices.Values(flags))
	}
	for i, l := range lines {
		if results[i].Err != nil {
			return results[i].Err
		}
		why := l.root().set.obstacle
		g.report(&recantpb.ReplayOutcome{Key: l.key, LeftOpen: why.code, Why: why.why})
	}
	return nil
}
