package workload

import (
	"context"
	"fmt"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// repeatedSwitches is how far back an operator's repeats reach.
const repeatedSwitches = 3

// actAsOperator suspends an actor of its own, or lifts that, and then writes as that actor to see which holds.
// It leaves attempts behind at nodes that may be stalled, and repeats the requests that it has since reversed.
func (c *caller) actAsOperator(ctx context.Context) {
	actor := c.actor("switched", c.id)
	s := &history.Switch{Request: &pb.SetSuspensionRequest{
		Actor: actor, Suspended: len(c.switches)%2 == 0, Reason: fmt.Sprintf("%s-s%d", c.name, c.writes.Add(1)),
	}}
	c.note(func(h *history.History) { h.Switches = append(h.Switches, s) })
	if c.chance(50) {
		early := c.newCaller(pick(c, c.doors.Load().byNode))
		c.loose.Go(func() { early.sendSwitch(ctx, s) })
	}
	for granted := false; !granted; {
		c.move()
		c.next.hasty = true
		if granted = c.sendSwitch(ctx, s); !granted && !c.rest(ctx, retryPause) {
			return
		}
	}
	if earlier := c.switches[max(0, len(c.switches)-repeatedSwitches):]; len(earlier) > 0 && c.chance(50) {
		c.move()
		c.next.hasty = true
		c.sendSwitch(ctx, pick(c, earlier))
	}
	c.switches = append(c.switches, s)

	for range 2 {
		w := &history.Write{Request: c.newWrite(pb.Op_OP_PUT, c.key("switched", c.IntN(totalKeys)), actor, 0)}
		w.Request.Overwrite = true
		c.move()
		c.next.hasty = true
		c.writeAll(ctx, []*history.Write{w}, false)
		s.Trials = append(s.Trials, w)
		if !c.rest(ctx, retryPause) {
			return
		}
	}
}

// sendSwitch makes one attempt, and reports whether it was granted.
func (c *caller) sendSwitch(ctx context.Context, s *history.Switch) bool {
	c.next.idempotencyKey = s.Request.Reason
	resp, call, err := send(ctx, c, "suspension", api.SetSuspension, s.Request)
	attempt := history.Attempt{Call: call, Err: err}
	if err == nil {
		attempt.Version = resp.Version
	}
	c.note(func(*history.History) { s.Attempts = append(s.Attempts, attempt) })
	return err == nil
}
