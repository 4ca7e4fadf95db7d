package check

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// operatorsCallsOnce: an operator's keyed request takes effect once. No attempt, however late, undoes the request after it.
func (c *checker) operatorsCallsOnce() {
	for _, s := range c.Switches {
		var first uint64
		for _, a := range s.Attempts {
			switch {
			case a.Err != nil:
			case first == 0:
				first = a.Version
			case !c.holds(a.Version == first):
				c.failf("the request {%v} got %v, and its repeat (%v) got %v", s.Request, version(first), a.Call, version(a.Version))
			}
		}
		for _, w := range s.Trials {
			a := w.Attempts[0]
			refused := a.Err.GetCode() == pb.Code_CODE_ACTOR_SUSPENDED
			if (refused || a.Err == nil) && !c.holds(refused == s.Request.Suspended) {
				c.failf("the last request was {%v}, and the actor's write (%v) got %v, %v", s.Request, a.Call, version(a.Version), a.Err)
			}
		}
	}
	for _, u := range c.undos {
		for _, s := range u.Statuses {
			if u.Resumed.Seq != 0 && s.Begin.Seq > u.Resumed.Seq && !c.holds(s.State != pb.RollbackState_ROLLBACK_STATE_PAUSED) {
				c.failf("rollback %s was resumed, and is paused again (%v)", u.id, s.Call)
			}
		}
	}
}

// guardsHold: once a guard is granted, every shard goes by it, and no late attempt brings an earlier one back. Nothing else breaches one.
func (c *checker) guardsHold() {
	tried := map[*history.Write]bool{}
	for _, r := range c.Rulings {
		for _, w := range r.Trials {
			tried[w] = true
			for _, a := range w.Attempts {
				// An attempt that was left behind may meet the next guard. Only the repeats after a restore can show that.
				refused := a.Err.GetCode() == pb.Code_CODE_GUARD_VIOLATED
				if refused && w.Request.Run == r.Run && a.Begin.Seq > r.Ended.Seq {
					continue
				}
				if (refused || a.Err == nil) && !c.holds(refused == (w.Request.Run != r.Run)) {
					c.failf("the guard allows only the run %s, and a write in %q (%v) got %v, %v", r.Run, w.Request.Run, a.Call, version(a.Version), a.Err)
				}
			}
		}
	}
	for _, w := range c.Writes {
		for _, a := range w.Attempts {
			if a.Err.GetCode() == pb.Code_CODE_GUARD_VIOLATED && !c.holds(tried[w]) {
				c.failf("%s has no guard, and its write (%v) got %v", w.Request.Key, a.Call, a.Err)
			}
		}
	}
}

// plansMark: once a plan that marks is ready, reads show its ID on what it would revert.
func (c *checker) plansMark() {
	for _, rb := range c.Rollbacks {
		for _, r := range rb.ToRevert {
			if id := rb.Statuses[0].Id; r.Error == nil && !c.holds(slices.Contains(r.OpenConflicts, id)) {
				c.failf("the plan %s would revert %s, which was read with the marks %q", id, r.Key, r.OpenConflicts)
			}
		}
	}
}

func (c *checker) replaysAgree() {
	for _, wrong := range c.Days {
		if !c.holds(wrong == "") {
			c.failf("%s", wrong)
		}
	}
}
