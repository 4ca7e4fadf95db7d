package check

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// A recovery may contradict what callers were told just before it. Those replies are held only to its gaps.
// The other checks get a history without them.

// atRisk reports whether a call may have been answered from a disk that was then lost.
func atRisk(h *history.History, call *history.Call) bool {
	return h.Recovery != nil && history.Window{From: h.Recovery.Safe, To: h.Recovery.Done}.Touches(call.Begin, call.End)
}

// withoutRisked drops the reads that were at risk, and makes an unknown outcome of each such reply to a write.
// So it does with a repeat's refusal, which may be one that was kept from that time.
func withoutRisked(h *history.History) *history.History {
	if h.Recovery == nil {
		return h
	}
	rest := *h
	rest.Gets = slices.DeleteFunc(slices.Clone(h.Gets), func(g *history.Get) bool { return atRisk(h, g.Call) })
	rest.Snapshots = slices.DeleteFunc(slices.Clone(h.Snapshots), func(s *history.Snapshot) bool { return atRisk(h, s.Call) })
	rest.Audits = slices.DeleteFunc(slices.Clone(h.Audits), func(a *history.Audit) bool { return atRisk(h, a.Call) })
	rest.Writes = slices.Clone(h.Writes)
	repeats, saved := map[*history.Call]bool{}, map[string][]byte{}
	for _, c := range h.Ledger {
		saved[c.Reason] = c.Value
	}
	for i, w := range h.Writes {
		if !wasAtRisk(h, w) {
			continue
		}
		doubted := withRun(*w, saved[w.Request.Reason])
		doubted.Attempts, rest.Writes[i] = slices.Clone(w.Attempts), &doubted
		for n, a := range w.Attempts {
			if atRisk(h, a.Call) || a.Err != nil && w.Txn != nil {
				doubted.Attempts[n] = history.Attempt{Call: a.Call, Err: &pb.Error{Code: pb.Code_CODE_OUTCOME_UNKNOWN}}
				repeats[a.Call] = !atRisk(h, a.Call)
			}
		}
	}
	// The repeat of a torn transaction is invalid.
	rest.Failures = slices.DeleteFunc(slices.Clone(h.Failures), func(f *history.Failure) bool { return repeats[f.Call] })
	return &rest
}

// droppedRun reports whether a value is from a run of an update's function whose save was refused.
func droppedRun(w *history.Write, value []byte) bool {
	if w.Update == nil {
		return false
	}
	_, dropped := w.Update.Dropped[string(value)]
	return dropped
}

// withRun returns an update as if it had ended with the run whose value the ledger has.
func withRun(w history.Write, value []byte) history.Write {
	if droppedRun(&w, value) {
		w.Request, w.Update = proto.CloneOf(w.Request), &history.Update{Given: w.Update.Dropped[string(value)]}
		w.Request.Value = value
	}
	return w
}

func wasAtRisk(h *history.History, w *history.Write) bool {
	return slices.ContainsFunc(w.Attempts, func(a history.Attempt) bool { return atRisk(h, a.Call) })
}

// inGap reports whether a gap has a moment in a key's shard or, for no key, in any.
func (c *checker) inGap(key string, moment uint64) bool {
	if c.Recovery == nil {
		return false
	}
	shard := c.Partitions.ShardOf(key, c.Shards)
	return slices.ContainsFunc(c.Recovery.Gaps, func(g *pb.Gap) bool {
		return (key == "" || g.FirstShard <= shard && shard <= g.LastShard) && g.After < moment && moment <= g.UpTo
	})
}

// lost reports whether a gap accounts for a version that the ledger lacks.
func (c *checker) lost(ref *pb.Ref) bool {
	return c.mayBeLost(ref.Key, ref.Version) && c.find(ref.Key, ref.Version) == nil
}

// mayBeLost is inGap for a version. A takeover's gap can begin before its cut, but all up to the cut is kept.
func (c *checker) mayBeLost(key string, version uint64) bool {
	return c.inGap(key, version) && version > c.Recovery.Cut
}

// meetsGap reports whether a transaction committed within a gap of one of its shards.
func (c *checker) meetsGap(t *history.Transaction, commit uint64) bool {
	return t != nil && (slices.ContainsFunc(t.Writes, func(w *history.Write) bool { return c.inGap(w.Request.Key, commit) }) ||
		slices.ContainsFunc(t.Checks, func(check *pb.Ref) bool { return c.inGap(check.Key, commit) }))
}

// lostOnlyInGaps: whatever was acknowledged or shown before a recovery is in the ledger, or in a gap. A write that
// was refused, and is in the ledger all the same, is in a gap too.
func (c *checker) lostOnlyInGaps() {
	accountFor := func(call *history.Call, rows []history.Row) {
		for _, row := range rows {
			if atRisk(c.told, call) && row.Version != 0 && !c.holds(c.find(row.Key, row.Version) != nil || c.mayBeLost(row.Key, row.Version)) {
				c.failf("a reply (%v) had %s at %v, which is lost, and is before a takeover's cut or in none of the gaps %v", call, row.Key, version(row.Version), c.Recovery.Gaps)
			}
		}
	}
	eachList(c.told, accountFor)
	for _, e := range c.told.Ledger {
		if r := c.Recovery; r != nil && r.Cut != 0 && !c.holds(e.Version <= r.Cut || !c.inGap("", e.Version)) {
			c.failf("%s has the version %v, which is after the takeover's cut and in its gap", e.Key, version(e.Version))
		}
	}
	for _, w := range c.told.Writes {
		for _, a := range w.Attempts {
			accountFor(a.Call, []history.Row{{Key: w.Request.Key, Version: a.Version}})
		}
		for _, e := range c.byReason[w.Request.Reason] {
			refused := droppedRun(w, e.Value) || !slices.ContainsFunc(w.Attempts, history.Attempt.MayHaveApplied)
			if refused && wasAtRisk(c.told, w) && !c.holds(c.unconfirmed(e)) {
				c.failf("%s was refused (%v), and applied as %v, in none of the gaps %v", e.Reason, w.Attempts[0].Call, version(e.Version), c.Recovery.Gaps)
			}
		}
	}
}

// tornListed: a verification lists exactly the transactions of which the ledger has a part.
func (c *checker) tornListed() {
	if c.Recovery == nil {
		return
	}
	got, want := map[string][2]int{}, map[string][2]int{}
	for _, torn := range c.Recovery.Torn {
		got[torn.Txn] = [2]int{int(torn.Kept), int(torn.Changes)}
	}
	for _, t := range c.Transactions {
		for _, e := range c.made(t.Writes) {
			if len(e.members) < len(t.Writes) {
				want[e.Txn] = [2]int{len(e.members), len(t.Writes)}
			}
		}
	}
	if c.Recovery.Cut != 0 && len(want) > 0 {
		c.failf("a takeover has left these transactions in part: %v", want)
	}
	if c.result.Checked = len(want); !maps.Equal(got, want) {
		c.failf("the torn transactions, with how many changes they kept of how many, are listed as %v, and are %v", got, want)
	}
}

// unconfirmed reports whether a change was decided within a gap. The lowest key of a transaction decides it.
func (c *checker) unconfirmed(e *entry) bool {
	if c.Recovery != nil && c.Recovery.Cut != 0 {
		return false
	}
	key := e.Key
	if e.write != nil {
		for _, w := range e.write.Together() {
			key = min(key, w.Request.Key)
		}
	}
	return c.inGap(key, e.commit)
}

// gapsReviewed: the recovery's rollback lists exactly the keys that have a change which read a lost version, declared
// a scan within a gap, or survives within one, or a change that was built on those.
func (c *checker) gapsReviewed() {
	if c.Recovery == nil || c.Recovery.Review.Call == nil { // with no list, "recovers" fails
		return
	}
	u := &undo{Rollback: new(history.Rollback), ledger: c.ledger}
	u.findOutcomes()
	u.findTainted(func(e *entry) bool {
		return c.unconfirmed(e) || slices.ContainsFunc(e.Reads, c.lost) || slices.ContainsFunc(e.Scans, func(s *pb.ScanRange) bool { return c.inGap("", s.AsOf) })
	})
	unlisted := u.conflictsAt(c.Recovery.Review.AsOf[0])
	for _, got := range c.Recovery.Review.List {
		if _, expected := unlisted[got.Key]; !c.holds(expected && got.State == pb.ConflictState_CONFLICT_STATE_OPEN) {
			c.failf("the review of the gaps lists {%v}; it was built on one: %t", got, expected)
		}
		delete(unlisted, got.Key)
	}
	for key, s := range unlisted {
		c.failf("the review of the gaps does not list %s, which has the change %v", key, s.firstTainted)
	}
}
