package check

import (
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
