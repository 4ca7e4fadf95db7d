package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestRightHistoriesPass(t *testing.T) {
	inDoubt := history.Attempt{Err: &pb.Error{Code: pb.Code_CODE_OUTCOME_UNKNOWN}}
	for name, change := range map[string]func(*scene){
		"as it is": func(*scene) {},
		"a write in doubt that was applied": func(s *scene) {
			inDoubt.Call = s.writes[s.y].Attempts[0].Call
			s.writes[s.y].Attempts[0] = inDoubt
		},
		"a write in doubt that was not": func(s *scene) { s.refused.Attempts[0].Err = inDoubt.Err },
		"a stale read that overlaps the write": func(s *scene) {
			s.read.Begin, s.read.Rows[0] = s.writes[s.xBad].Attempts[0].Begin, row(s.xGood)
		},
		"an update":                  func(s *scene) { s.update(s.zEdit.Value, false) },
		"an update that is declined": func(s *scene) { s.update(s.zEdit.Value, true) },
		"an audit left unfinished":   func(s *scene) { s.audit.Rows, s.audit.Partial = s.audit.Rows[:1], true },
		"a read of two keys":         func(s *scene) { s.read.Rows = append(s.read.Rows, row(s.y)) },
		"a repeated lifting":         func(s *scene) { s.switched(false, s.writes[s.w]) },
		"a patch": func(s *scene) {
			c := s.put("w", "ann", s.w)
			req := s.writes[c].Request
			req.Op, req.Value = pb.Op_OP_PATCH, []byte(`{"b":"new"}`)
			c.Op, c.Value = req.Op, append(slices.Clone(s.w.Value[:len(s.w.Value)-1]), `,"b":"new"}`...)
		},
		"an edit built on a bad value after the list was read": func(s *scene) { s.put("late", "ann", nil, ref(s.xBad)) },
		"a scan of a bad value":                                func(s *scene) { s.list(s.total(&pb.ScanRange{Through: "x", AsOf: s.xBad.Version}), s.xBad) },
		"a scan before the bad value":                          func(s *scene) { s.total(&pb.ScanRange{AsOf: s.xBad.Version - 1}) },
		"a scan after the revert":                              func(s *scene) { s.total(&pb.ScanRange{Prefix: "x", AsOf: s.revert.Version}) },
		"a scan beside the bad value":                          func(s *scene) { s.total(&pb.ScanRange{After: "x", AsOf: s.xBad.Version}) },
		"a wrong version while there is no true time": func(s *scene) {
			s.restamp(s.put("late", "ann", nil), uint64(epoch.Add(time.Hour).UnixNano()))
			s.window(history.NoTrueTime)
		},
	} {
		s := newScene()
		change(s)
		if err := check.All(s.History).Err(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

type spoiler struct {
	promise, name string
	spoil         func(*scene)
}

func TestWrongHistoriesFail(t *testing.T) {
	tested := map[string]bool{}
	for _, c := range slices.Concat(writeSpoilers(), querySpoilers(), rollbackSpoilers(), resolveSpoilers(), transactionSpoilers(), gapSpoilers(), serviceSpoilers()) {
		s := newScene()
		c.spoil(s)
		report := check.All(s.History)
		tested[c.promise] = true
		if !slices.ContainsFunc(report.Results, func(r check.Result) bool { return r.Promise == c.promise && r.Violations > 0 }) || report.Err() == nil {
			t.Errorf("%s passed %s; the other checks said: %v", c.promise, c.name, report.Err())
		}
	}
	for _, r := range check.All(newScene().History).Results {
		if !tested[r.Promise] {
			t.Errorf("no wrong history is aimed at %s", r.Promise)
		}
	}
}

func without[T comparable](items []T, item T) []T {
	return slices.DeleteFunc(items, func(other T) bool { return other == item })
}

func writeSpoilers() []spoiler {
	return []spoiler{
		{"durable-writes", "a lost write", func(s *scene) { s.Ledger = without(s.Ledger, s.w) }},
		{"refused-means-not-applied", "an applied write called unavailable", func(s *scene) {
			s.writes[s.w].Attempts[0].Err = &pb.Error{Code: pb.Code_CODE_UNAVAILABLE}
		}},
		{"at-most-once", "a write applied twice", func(s *scene) { s.put("w", "ann", s.w).Reason = s.w.Reason }},
		{"at-most-once", "a repeat that is refused", func(s *scene) {
			w := s.writes[s.w]
			w.Attempts = append(w.Attempts, history.Attempt{Call: s.call(), Err: &pb.Error{Code: pb.Code_CODE_EXISTS}})
		}},
		{"at-most-once", "a repeat that is applied after a refusal", func(s *scene) {
			w := s.writes[s.w]
			w.Attempts = append([]history.Attempt{{Call: w.Attempts[0].Call, Err: &pb.Error{Code: pb.Code_CODE_ACTOR_SUSPENDED}}}, w.Attempts...)
		}},
		{"at-most-once", "a repeat that gets another refusal", func(s *scene) {
			s.refused.Attempts = append(s.refused.Attempts, history.Attempt{Call: s.call(), Err: &pb.Error{Code: pb.Code_CODE_ACTOR_SUSPENDED}})
		}},
		{"at-most-once", "two rollbacks from one request", func(s *scene) { s.Listed = append(s.Listed, &pb.Rollback{Id: "r2", Reason: "undo"}) }},
		{"faithful-records", "a changed value", func(s *scene) { s.w.Value = []byte(`{}`) }},
		{"faithful-records", "another actor", func(s *scene) { s.w.Actor = "bob" }},
		{"faithful-records", "a forgotten read", func(s *scene) { s.w.Reads = nil }},
		{"faithful-records", "a forgotten scan", func(s *scene) { s.total(&pb.ScanRange{Prefix: "w", AsOf: 1}).Scans = nil }},
		{"faithful-records", "a forgotten read set", func(s *scene) { s.writes[s.w].Shown = []*pb.Ref{ref(s.zBad)} }},
		{"faithful-records", "a forgotten absence", func(s *scene) { s.writes[s.w].Shown = []*pb.Ref{{Key: "none", Version: pb.NeverExisted}} }},
		{"faithful-records", "a change that nobody sent", func(s *scene) { s.Writes = without(s.Writes, s.writes[s.w]) }},
		{"linearizable-keys", "a stale leader's read", func(s *scene) { s.read.Rows[0] = row(s.xGood) }},
		{"linearizable-keys", "a read of a revert before its rollback", func(s *scene) { s.read.Rows[0] = row(s.revert) }},
		{"linearizable-keys", "a bad value read after the rollback", func(s *scene) { s.read.Call = s.call() }},
		{"linearizable-keys", "a read of wrong bytes", func(s *scene) { s.read.Rows[0].Sum++ }},
		{"linearizable-keys", "a false mismatch", func(s *scene) { s.refused.Request.IfVersion = s.xBad.Version }},
		{"linearizable-keys", "a lost update", func(s *scene) { s.writes[s.put("z", "ann", s.zEdit)].Request.IfVersion = s.zBad.Version }},
		{"linearizable-keys", "an update built on an older value", func(s *scene) { s.update(s.zBad.Value, false) }},
		{"linearizable-keys", "an update that declines an older value", func(s *scene) { s.update(s.zBad.Value, true) }},
		{"history-never-deleted", "a hole in a key's history", func(s *scene) { s.Ledger = without(s.Ledger, s.zBad) }},
		{"history-never-deleted", "a version that was shown and is gone", func(s *scene) { s.read.Rows[0].Version++ }},
	}
}

func querySpoilers() []spoiler {
	return []spoiler{
		{"causal-order", "an effect without its cause", func(s *scene) { s.snapshot.Rows[0] = row(s.xGood) }},
		{"causal-order", "an effect stamped before its cause", func(s *scene) { s.restamp(s.y, s.xBad.Version-1) }},
		{"causal-order", "an effect stamped before its scan", func(s *scene) { s.total(&pb.ScanRange{Prefix: "w", AsOf: 1 << 62}) }},
		{"causal-order", "a version below its token", func(s *scene) { s.writes[s.w].Attempts[0].After = s.w.Version }},
		{"causal-order", "a batch applied out of order", func(s *scene) { s.writes[s.zBad].Follows = s.writes[s.zEdit] }},
		{"causal-order", "a token below the reply", func(s *scene) { s.read.Token = s.xGood.Version }},
		{"causal-order", "an audit out of order", func(s *scene) { slices.Reverse(s.audit.Rows) }},
		{"reads-agree", "an effect beside what its cause replaced", func(s *scene) { s.read.Rows = []history.Row{row(s.xGood), row(s.y)} }},
		{"reads-agree", "an effect beside its cause's absence", func(s *scene) { s.read.Rows = []history.Row{{Key: "x"}, row(s.y)} }},
		{"exact-snapshots", "a missing record", func(s *scene) { s.snapshot.Rows[1] = history.Row{Key: "y"} }},
		{"exact-snapshots", "a scan that skips keys", func(s *scene) { s.snapshot.Keys = nil }},
		{"exact-snapshots", "pages from two moments", func(s *scene) { s.snapshot.AsOf = append(s.snapshot.AsOf, s.snapshot.AsOf[0]+1) }},
		{"fresh-cuts", "an exact but old audit", func(s *scene) { s.audit.AsOf[0], s.audit.Rows = s.xBad.Version, s.audit.Rows[:1] }},
		{"fresh-cuts", "an old cut", func(s *scene) { s.rollback.Statuses[0].Cut = s.y.Version }},
		{"past-never-changes", "a past read that the ledger contradicts", func(s *scene) { s.pastRead.AsOf = s.xBad.Version }},
		{"past-never-changes", "a closed range that grew", func(s *scene) { s.audit.Query.To, s.audit.Rows = s.w.Version, s.audit.Rows[:1] }},
		{"complete-audits", "a skipped shard", func(s *scene) { s.audit.Rows = s.audit.Rows[1:] }},
		{"complete-audits", "a short list", func(s *scene) { s.audit.Rows = s.audit.Rows[:1] }},
		{"complete-audits", "an extra row", func(s *scene) { s.audit.Rows = append(s.audit.Rows, history.ChangeRow(s.zEdit)) }},
	}
}

func rollbackSpoilers() []spoiler {
	addRevert := func(s *scene, prev, restores *pb.Change) {
		s.Ledger = append(s.Ledger, &pb.Change{
			Key: prev.Key, Version: s.revert.Version + 1, Actor: "admin", Op: pb.Op_OP_REVERT, Prev: prev.Version,
			Rollback: "r1", Restores: restores.GetVersion(), Value: restores.GetValue(),
		})
	}
	return []spoiler{
		{"rollback-outcomes", "a key called reverted and left bad", func(s *scene) { s.Ledger = without(s.Ledger, s.revert) }},
		{"rollback-outcomes", "a wrong restored value", func(s *scene) { s.revert.Value = s.xBad.Value }},
		{"rollback-outcomes", "a human's edit erased", func(s *scene) { addRevert(s, s.zEdit, nil) }},
		{"rollback-outcomes", "a key with no outcome", func(s *scene) { s.rollback.Outcomes[0].Keys = s.rollback.Outcomes[0].Keys[:1] }},
		{"rollback-outcomes", "a conflict called undone", func(s *scene) { s.rollback.Outcomes[0].Keys[1].Outcome = pb.Outcome_OUTCOME_ALREADY_UNDONE }},
		{"rollback-outcomes", "a conflict from an edit after the end", func(s *scene) {
			s.rollback.Record = append(s.rollback.Record, &pb.Change{Version: s.zEdit.Version - 1, Value: []byte(`{"state":"complete"}`)})
		}},
		{"rollback-outcomes", "a dry run that writes", func(s *scene) { s.rollback.Released = history.Moment{} }},
		{"rollback-outcomes", "a wrong count", func(s *scene) { s.rollback.Statuses[0].Counts.Targets++ }},
		{"no-double-revert", "a second revert", func(s *scene) { addRevert(s, s.revert, s.xGood) }},
		{"exact-conflicts", "a missed conflict", func(s *scene) { s.rollback.Conflicts[0].List = s.rollback.Conflicts[0].List[1:] }},
		{"exact-conflicts", "a false conflict", func(s *scene) { s.rollback.Conflicts[0].List[0].Key = "w" }},
		{"exact-conflicts", "a wrong cause", func(s *scene) { s.rollback.Conflicts[0].List[0].Because = ref(s.xGood) }},
		{"exact-conflicts", "a missed second hop", func(s *scene) { s.rollback.Conflicts[0].AsOf[0] = s.put("late", "ann", nil, ref(s.y)).Version }},
		{"exact-conflicts", "a missed scan", func(s *scene) { s.total(&pb.ScanRange{Through: "x", AsOf: s.xBad.Version}) }},
		{"exact-conflicts", "a flag on a clean scan", func(s *scene) { s.list(s.total(&pb.ScanRange{Prefix: "x", AsOf: s.revert.Version}), s.xBad) }},
		{"exact-conflicts", "a cause outside the scan", func(s *scene) { s.list(s.total(&pb.ScanRange{Prefix: "x", AsOf: s.zBad.Version}), s.zBad) }},
		{"suspension-holds", "a suspended actor's write", func(s *scene) { s.put("late", "job", nil) }},
		{"guards-hold", "a write that the guard forbids", func(s *scene) { s.Rulings = []*history.Ruling{{Run: "only", Trials: []*history.Write{s.writes[s.w]}}} }},
		{"replays-agree", "a day that differs", func(s *scene) { s.Days = []string{"", "a balance differs"} }},
		{"guards-hold", "a breach of no guard", func(s *scene) { s.refused.Attempts[0].Err.Code = pb.Code_CODE_GUARD_VIOLATED }},
		{"plans-mark", "a target with no mark", func(s *scene) { s.rollback.ToRevert = []*pb.Record{{Key: "x"}} }},
		{"pause-holds", "a revert in a pause", func(s *scene) { s.rollback.PausedFrom, s.rollback.PausedTo = s.y.Version, s.revert.Version }},
		{"operators-calls-once", "a suspended actor who writes", func(s *scene) { s.switched(true, s.writes[s.w]) }},
		{"operators-calls-once", "a suspension that comes back", func(s *scene) {
			s.refused.Attempts[0].Err.Code = pb.Code_CODE_ACTOR_SUSPENDED
			s.switched(false, s.refused)
		}},
		{"operators-calls-once", "a repeat with a version of its own", func(s *scene) { s.switched(false).Attempts[1].Version++ }},
		{"operators-calls-once", "a pause that comes back", func(s *scene) {
			s.rollback.Resumed, s.rollback.Statuses[0].State = s.rollback.Asked, pb.RollbackState_ROLLBACK_STATE_PAUSED
		}},
		{"rollbacks-recorded", "a revert by nobody", func(s *scene) { s.revert.Actor = "" }},
		{"rollbacks-recorded", "a rollback with no history", func(s *scene) { s.rollback.Record = nil }},
		{"rollbacks-finish", "a stuck rollback", func(s *scene) { s.rollback.Statuses[0].State = pb.RollbackState_ROLLBACK_STATE_RUNNING }},
		{"rollbacks-finish", "a lost rollback", func(s *scene) { s.Listed = nil }},
	}
}

func serviceSpoilers() []spoiler {
	return []spoiler{
		{"recovers", "a ledger that cannot be read", func(s *scene) { s.Ledger, s.Unsettled = nil, "no leader" }},
		{"minority-refuses", "a cut-off node's acknowledgement", func(s *scene) { s.window(history.Minority, "n1") }},
		{"minority-refuses", "a cut-off node that confirms a declined value", func(s *scene) {
			began := s.now().At
			s.update(s.zEdit.Value, true)
			s.window(history.Minority, "n1")
			s.Windows[len(s.Windows)-1].From = began
		}},
		{"true-time", "a version 500 ms ahead", func(s *scene) {
			c := s.put("late", "ann", nil)
			s.restamp(c, c.Version+uint64(500*time.Millisecond))
		}},
		{"tokenless-order", "a write that sorts before one that had been read", func(s *scene) {
			seen := s.put("seen", "ann", nil)
			s.writes[seen].Attempts[0].Err = &pb.Error{Code: pb.Code_CODE_OUTCOME_UNKNOWN}
			s.Gets = append(s.Gets, &history.Get{Call: s.call(), Rows: []history.Row{row(seen)}})
			s.restamp(s.put("late", "ann", nil), seen.Version-1)
		}},
		{"tokenless-order", "a later write that sorts earlier", func(s *scene) { s.restamp(s.w, s.y.Version-1) }},
		{"bad-clock-serves", "an error from the node with the bad clock", func(s *scene) { s.window(history.BadClock, "n1"); s.fail(pb.Code_CODE_UNAVAILABLE) }},
		{"future-refused", "a snapshot of the future", func(s *scene) { s.snapshot.Future = true }},
		{"valid-requests-accepted", "a good token refused", func(s *scene) { s.fail(pb.Code_CODE_UNAUTHENTICATED) }},
		{"overload-spares-edits", "a single read refused", func(s *scene) { s.fail(pb.Code_CODE_OVERLOADED); s.Failures[0].Single = true }},
		{"fast-failover", "a late first write", func(s *scene) { s.Windows[1].From = epoch.Add(-check.FailoverLimit) }},
		{"fast-failover", "no write at all", func(s *scene) { s.Windows[1].From = s.now().At }},
		{"calm-without-faults", "an election", func(s *scene) { s.Terms[1].Terms[0]++ }},
		{"calm-without-faults", "an error", func(s *scene) { s.fail(pb.Code_CODE_OUTCOME_UNKNOWN) }},
		{"invisible-clean-stop", "an error at another node", func(s *scene) { s.window(history.CleanStop, "n2"); s.fail(pb.Code_CODE_UNAVAILABLE) }},
	}
}
