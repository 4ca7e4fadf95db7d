package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// FailoverLimit is how soon writes must resume after a node is lost.
const FailoverLimit = 2 * time.Second

func (c *checker) windows(kind history.WindowKind) []history.Window {
	return slices.DeleteFunc(slices.Clone(c.Windows), func(w history.Window) bool { return w.Kind != kind })
}

// recovers: the healed cluster takes writes, finishes its rollbacks and gives back its history.
func (c *checker) recovers() {
	if !c.holds(c.Unsettled == "") {
		c.failf("%s", c.Unsettled)
	}
}

// minorityRefuses: a node that is cut off from the majority acknowledges no new write, answers
// no read of the present, and confirms no value that it offered for an update.
func (c *checker) minorityRefuses() {
	for _, w := range c.windows(history.Minority) {
		inside := func(call *history.Call) bool { return w.Holds(call) && slices.Contains(w.Nodes, call.Node) }
		for _, write := range c.Writes {
			if a := write.Attempts[0]; inside(a.Call) && !c.holds(a.Err != nil) {
				c.failf("during %s, %s was acknowledged (%v)", w.Label, write.Request.Reason, a.Call)
			} else if inside(a.Call) && write.Update != nil && !c.holds(!write.Update.Declined) {
				c.failf("during %s, the value given to %s was confirmed (%v)", w.Label, write.Request.Reason, a.Call)
			}
		}
		for _, g := range c.Gets {
			if g.AsOf == 0 && inside(g.Call) && !c.holds(len(g.Rows) == 0) {
				c.failf("during %s, a read of %s was answered (%v)", w.Label, g.Rows[0].Key, g.Call)
			}
		}
	}
}

// timed returns the acknowledged writes to which the promises about time apply.
func (c *checker) timed() []ack {
	excused := c.windows(history.NoTrueTime)
	return slices.DeleteFunc(slices.Clone(c.acks), func(a ack) bool {
		return c.ClockTolerance == 0 ||
			slices.ContainsFunc(excused, func(w history.Window) bool { return w.Touches(a.write.Attempts[0].Begin, a.End) })
	})
}

// trueTime: a version is within the tolerance of the time at which its write was made.
func (c *checker) trueTime() {
	for _, a := range c.timed() {
		stamped := time.Unix(0, int64(a.Version))
		if off := max(a.write.Attempts[0].Begin.At.Sub(stamped), stamped.Sub(a.End.At)); !c.holds(off <= c.ClockTolerance) {
			c.failf("%s got %v, which is %v outside its call (%v)", a.write.Request.Key, version(a.Version), off, a.Call)
		}
	}
}

// sightings returns the newest write that each read showed, as if that reply had acknowledged it.
func (c *checker) sightings() (seen []ack) {
	excused := c.windows(history.NoTrueTime)
	c.eachReply(func(call *history.Call, rows []history.Row) {
		if len(rows) == 0 {
			return
		}
		newest := slices.MaxFunc(rows, c.compareRows)
		if e := c.find(newest.Key, newest.Version); e != nil && e.write != nil &&
			!slices.ContainsFunc(excused, func(w history.Window) bool { return w.Touches(e.write.Attempts[0].Begin, call.End) }) {
			seen = append(seen, ack{Attempt: history.Attempt{Call: call, Version: e.Version}, write: e.write, commit: e.commit})
		}
	})
	return seen
}

// eachReply gives note what each call was shown.
func (c *checker) eachReply(note func(*history.Call, []history.Row)) {
	for _, g := range c.Gets {
		note(g.Call, g.Rows)
	}
	// Only the first page's call is kept, so a list of several pages has no known end.
	for _, s := range c.Snapshots {
		if len(s.AsOf) == 1 {
			note(s.Call, s.Rows)
		}
	}
	for _, a := range c.Audits {
		if len(a.AsOf) == 1 {
			note(a.Call, a.Rows)
		}
	}
}

// tokenlessOrder: a write that begins after another was acknowledged or read sorts after it, even with no token.
func (c *checker) tokenlessOrder() {
	acks := c.timed()
	known := slices.Concat(acks, c.sightings())
	slices.SortFunc(known, func(a, b ack) int { return cmp.Compare(a.End.Seq, b.End.Seq) })
	markHighest(known)
	for _, a := range acks {
		sent := a.write.Attempts[0]
		if earlier := highestBefore(known, sent.Begin); sent.After == 0 && !c.holds(a.commit > earlier.commit) {
			c.failf("%s got %v (%v), %v before %s, which had been acknowledged or read (%v)", a.write.Request.Key, version(a.Version),
				a.Call, time.Duration(earlier.commit-a.commit), earlier.write.Request.Key, earlier.Call)
		}
	}
}

// futureRefused: no request that names a future time is served, so none can push time forward.
func (c *checker) futureRefused() {
	for _, f := range c.Failures {
		if f.Future {
			c.result.Checked++
		}
	}
	for _, a := range c.acks {
		if a.Future && !c.holds(false) {
			c.failf("a write with a token from the future got %v (%v)", version(a.Version), a.Call)
		}
	}
	for _, s := range c.Snapshots {
		if s.Future && !c.holds(false) {
			c.failf("a snapshot of the future was served (%v)", s.Call)
		}
	}
}

// mishap reports whether a failure is the cluster's doing, and not an answer that the workload asked for.
func mishap(f *history.Failure) bool {
	// A rollback may finish before the request to pause, resume or cancel it arrives.
	// So may a resolution. The refusals of a resolve are judged by faithfulResolves, and of a repair by honestRepairs.
	refused := slices.Contains([]string{"control rollback", "cancel resolution", "resolve", "repair"}, f.What) && f.Err.Code == pb.Code_CODE_INVALID
	// Those of a guard are judged by guardsHold.
	refused = refused || f.Err.Code == pb.Code_CODE_GUARD_VIOLATED
	// A follower may leave any read to its leader.
	refused = refused || f.What == "hedge" && f.Err.Code == pb.Code_CODE_UNAVAILABLE
	return !f.Future && !f.GaveUp && !refused && f.Err.Code != pb.Code_CODE_ACTOR_SUSPENDED
}

// validRequestsAccepted: a fault never makes a good request, token or cursor look like a bad one.
func (c *checker) validRequestsAccepted() {
	blamesCaller := []pb.Code{pb.Code_CODE_INVALID, pb.Code_CODE_UNAUTHENTICATED, pb.Code_CODE_FORBIDDEN, pb.Code_CODE_TOO_LARGE}
	excused := c.windows(history.NoTrueTime)
	for _, f := range c.Failures {
		if !mishap(f) || slices.ContainsFunc(excused, func(w history.Window) bool { return w.Touches(f.Begin, f.End) }) {
			continue
		}
		if !c.holds(!slices.Contains(blamesCaller, f.Err.Code)) {
			c.failf("%s (%v): %v", f.What, f.Call, f.Err)
		}
	}
}

// overloadSparesEdits: however many batches wait, no read or write of one record is refused for them.
func (c *checker) overloadSparesEdits() {
	crowds := c.windows(history.Crowd)
	for _, f := range c.Failures {
		crowded := slices.ContainsFunc(crowds, func(w history.Window) bool { return w.Touches(f.Begin, f.End) })
		if f.Err.Code == pb.Code_CODE_OVERLOADED && !c.holds(!f.Single || crowded) {
			c.failf("%s of one record (%v): %v", f.What, f.Call, f.Err)
		}
	}
}

// fastFailover: soon after a node is lost, every group acknowledges a write that was sent after the loss.
func (c *checker) fastFailover() {
	for _, w := range c.windows(history.Failover) {
		resumed := map[int]bool{}
		took := w.To.Sub(w.From)
		for _, a := range c.acks {
			if w.Holds(a.write.Attempts[0].Call) && w.Holds(a.Call) {
				if resumed[c.GroupOf(a.write.Request.Key)] = true; len(resumed) == len(c.FirstShards) {
					took = a.End.At.Sub(w.From)
					break
				}
			}
		}
		c.report.Failovers = append(c.report.Failovers, Failover{w.Label, took})
		if !c.holds(took <= FailoverLimit && len(resumed) == len(c.FirstShards)) {
			c.failf("%v after %s of %v at %s, %d of %d groups had taken a write", took, w.Label, w.Nodes, history.Clock(w.From), len(resumed), len(c.FirstShards))
		}
	}
}

// calmWithoutFaults: with no fault there is no election, and no error but a refusal of overload.
func (c *checker) calmWithoutFaults() {
	for _, w := range c.windows(history.Calm) {
		var first *history.Terms
		for _, t := range c.Terms {
			switch {
			case !w.Holds(t.Call):
			case first != nil && c.holds(slices.Equal(first.Terms, t.Terms)):
			case first != nil:
				c.failf("with no fault, the terms went from %v to %v by %s", first.Terms, t.Terms, history.Clock(t.End.At))
				fallthrough
			default:
				first = t
			}
		}
		c.noErrors(w)
	}
}

// invisibleCleanStop: while a node stops cleanly, the Go client and the callers of other nodes see no error.
func (c *checker) invisibleCleanStop() {
	for _, w := range c.windows(history.CleanStop) {
		c.noErrors(w)
	}
}

// badClockServes: one wrong clock shows no client an error.
func (c *checker) badClockServes() {
	for _, w := range c.windows(history.BadClock) {
		w.Nodes = nil
		c.noErrors(w)
	}
}

// noErrors excuses only the calls that were sent straight to the window's nodes.
func (c *checker) noErrors(w history.Window) {
	c.result.Checked++
	for _, f := range c.Failures {
		// A call that outlasts the window may have met the next fault.
		if w.Holds(f.Call) && mishap(f) && f.Err.Code != pb.Code_CODE_OVERLOADED && !slices.Contains(w.Nodes, f.Node) {
			c.failf("during %s %v, %s (%v): %v", w.Label, w.Nodes, f.What, f.Call, f.Err)
		}
	}
}
